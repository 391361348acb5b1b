// A model of etcd: one linearizable log per generation, which advances only where a majority of the voters is
// connected.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "group/consensus.h"
#include "net/access_file.h"
#include "simulation/event_queue.h"
#include "simulation/random.h"

namespace handoff::simulation {

// What the members share.
struct GroupNetwork {
  explicit GroupNetwork(uint64_t seed) : random(seed) {}

  void block_link(size_t source, size_t target, TimeUs duration_us) {
    blocked_until[source][target] = std::max(blocked_until[source][target], events.get_time() + duration_us);
  }
  bool can_send(size_t source, size_t target) const { return events.get_time() >= blocked_until[source][target]; }
  bool are_connected(size_t index, size_t other) const { return can_send(index, other) && can_send(other, index); }
  TimeUs draw_delay() { return random.draw_log_uniform(100, 30 * kMillisecond); }

  EventQueue events;
  Random random;
  std::array<std::array<TimeUs, kGroupSize>, kGroupSize> blocked_until{};
};

class ConsensusModel {
 public:
  explicit ConsensusModel(GroupNetwork& network) : network_(network) {}

  // Its callbacks run in `process`, and it takes no part while that is paused.
  std::unique_ptr<Consensus> start_participant(size_t index, std::shared_ptr<Process> process, bool is_founder);
  void crash_participant(size_t index);
  // Called periodically. Holds an election once the leader has been without a majority for etcd's election timeout.
  void check_leader();
  void hold_election();
  // Returns false if that participant has no majority.
  bool elect_leader(size_t index);

  // Counts as received by every participant.
  void add_downloaded_bytes(uint64_t byte_count) { downloaded_bytes_ += byte_count; }

  // The revision of the last entry that has started a term.
  Revision get_term_revision() const { return term_revision_; }

 private:
  class Participant;

  enum class Role { kVoter, kLearner, kRemoved };

  struct Seat {
    Role role = Role::kVoter;
    bool is_unused = true;  // Only one participant ever takes a seat.
    uint64_t admission_count = 0;
    Participant* participant = nullptr;
  };

  struct Proposal {
    size_t proposer = 0;
    uint64_t election_count = 0;
    std::function<absl::Status()> apply_change;
    std::optional<absl::Status> result;
  };

  void schedule_commit(const std::shared_ptr<Proposal>& proposal, TimeUs delay_us);
  bool are_connected(size_t index, size_t other) const;
  bool has_majority(size_t index) const;
  bool can_commit(size_t index) const { return leader_ && are_connected(index, *leader_) && has_majority(*leader_); }

  GroupNetwork& network_;
  std::array<Seat, kGroupSize> seats_;
  std::optional<size_t> leader_;
  uint64_t election_count_ = 0;
  std::optional<TimeUs> election_at_us_;
  std::map<Revision, std::string> entries_;  // Without the compacted ones.
  Revision last_revision_ = kEmptyLogRevision;
  Revision term_revision_ = 0;
  uint64_t downloaded_bytes_ = 0;
};

}  // namespace handoff::simulation
