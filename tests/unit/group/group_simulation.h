// Three simulated members, and the faults that a test applies to them.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>

#include "group/journal_comparison.h"
#include "simulated_member.h"

namespace handoff::simulation {

// Every call may throw a Violation. Besides the members' checks, a request must be answered within 5 s whenever two
// healthy members are connected, and only a member that keeps up may report `follower`.
class GroupSimulation {
 public:
  // Starts the members on empty disks in a temporary directory, which the destructor removes.
  explicit GroupSimulation(uint64_t seed);
  ~GroupSimulation();

  GroupWorld& get_world() { return world_; }
  SimulatedMember& get_member(size_t index) { return members_[index]; }

  void run_for(TimeUs duration_us);
  // Returns false if `is_done` is still false after `timeout_us`.
  bool run_until(const std::function<bool()>& is_done, TimeUs timeout_us);
  // Runs until a further record is acknowledged and all members are current.
  void wait_for_recovery();

  // Whether all members run and wait for --confirm-journal.
  bool needs_confirmation() const;
  // Restarts member `index` with the code of its own journal. Requires needs_confirmation().
  void confirm_journal(size_t index);

  void start_members();
  void stop_members();
  // These two require that the member is stopped. An empty `backup` is an empty disk.
  std::filesystem::path back_up_disk(size_t index);
  void restore_disk(size_t index, const std::filesystem::path& backup);
  // Requires that all members are stopped.
  void check_majority_on_disk() const;
  bool has_acknowledged_records(const SimulatedMember& member) const;

 private:
  // By `time_us`, a follower must be connected to a running member and have `position`.
  struct FollowerDeadline {
    TimeUs time_us = 0;
    uint64_t position = 0;
  };

  MemberStatuses get_statuses() const;
  void handle_tick();
  void check_liveness();
  void check_followers();

  const std::filesystem::path directory_;
  GroupWorld world_;
  std::deque<SimulatedMember> members_;
  size_t backup_count_ = 0;
  // By the index of the member that is not in the pair.
  std::array<TimeUs, kGroupSize> pair_healthy_since_us_{};
  std::array<FollowerDeadline, kGroupSize> follower_deadlines_;
};

}  // namespace handoff::simulation
