// The state machine of one member of a group: which generation it joins, when it leads, and what is durable.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "group/consensus.h"
#include "group/journal_copy.h"
#include "group/leader_log.h"
#include "net/access_file.h"

namespace handoff {

// No call may call back into the Member.
class MemberHost {
 public:
  virtual ~MemberHost() = default;

  virtual TimeUs get_time() const = 0;
  virtual uint64_t generate_id() = 0;  // Random and non-zero.
  virtual std::unique_ptr<Consensus> start_consensus(const pb::Generation& generation, bool is_founder) = 0;
  // For the JournalCopy, in order. The host reports with handle_copy_progress.
  virtual void queue_copy_command(CopyCommand command) = 0;
  virtual void publish_status(const pb::MemberStatus& status) = 0;

  // The journal on disk is complete and ends at `position`. It stays unchanged until the host adds to Member::get_log
  // or the term ends.
  virtual void begin_term(uint64_t position) = 0;
  virtual void report_term_progress(const LeaderProgress& progress, bool is_checkpoint_requested) = 0;
  virtual void end_term() = 0;
  // The member cannot continue.
  virtual void report_failure(const absl::Status& cause) = 0;
};

// How the operator chooses a journal when the members cannot prove that one is complete.
struct JournalConfirmation {
  std::string code;     // Of --confirm-journal.
  std::string command;  // The shell command that starts this member, without that option.
};

// A member never votes with state from before its start, because its disk may be old. It either joins the running
// generation as a new participant, which the other two must commit, or all three members compare their journals and
// found a new generation. Timeouts count ticks, which stop while the process is paused. Deterministic and without I/O;
// not thread-safe.
class Member {
 public:
  static constexpr TimeUs kTickIntervalUs = 50 * kMillisecond;
  // The member fails if one step of its copy takes longer.
  static constexpr TimeUs kDiskTimeoutUs = 60 * kSecond;

  Member(size_t index, CopyState copy, MemberHost& host, std::string etcd_release = "",
         JournalConfirmation confirmation = {});

  void handle_tick();
  // The number of workers that this member reaches.
  void set_worker_count(size_t worker_count) { worker_count_ = worker_count; }
  // The thread that runs the scheduler has not been blocked since the last call. It is expected at least every second.
  void handle_scheduler_progress() { scheduler_wait_us_ = 0; }
  void handle_peer_status(size_t index, const pb::MemberStatus& status);
  // The copy has completed a step of the pending commands.
  void handle_copy_step() { copy_step_wait_us_ = 0; }
  // The copy has applied `command_count` further commands.
  void handle_copy_progress(const CopyState& copy, size_t command_count);
  void handle_damaged_graph(std::string token);

  // Null outside begin_term and end_term. Call advance_log after adding to it.
  LeaderLog* get_log() { return has_term_begun_ ? &*log_ : nullptr; }
  void advance_log();

  pb::MemberStatus get_status() const;
  // 0 while the member waits for a generation.
  uint64_t get_generation_id() const { return membership_ ? membership_->generation.id() : 0; }

 private:
  struct Peer {
    pb::MemberStatus status;
    std::optional<TimeUs> sent_after_us;  // By this member's clock.
  };

  // The state that ends with the membership in one generation.
  struct Membership {
    pb::Generation generation;
    std::unique_ptr<Consensus> consensus;
    bool is_watching = false;
    Revision received_revision = 0;  // 0: the member does not follow the log yet.
    Revision gap_revision = 0;       // Entries up to this one are missing. 0: none.
    uint64_t checkpoint_request = 0;
    TimeUs last_entry_at_us = 0;
    TimeUs deadlock_us = 0;  // For how long nothing has arrived although all three members are responsive.
    uint64_t downloaded_bytes = 0;
    TimeUs no_contact_us = 0;  // For how long the leader of the consensus has had no contact.
    size_t blind_transfer_count = 0;
    TimeUs term_changed_at_us = 0;
    uint64_t election_count = 0;
    std::optional<TimeUs> commit_deadline_us;  // After an election, the term ends unless an entry commits by then.
    // By member index, for a founder of a new group: it has not seen that member's journal get a generation's number.
    std::array<bool, kGroupSize> awaits_identity{};
    std::array<uint64_t, kGroupSize> admitted_incarnations{};
    std::array<uint64_t, kGroupSize> served_checkpoint_requests{};  // In this term.
    bool is_admitting = false;
    TimeUs next_reconfiguration_us = 0;
    TimeUs next_transfer_us = 0;
    TimeUs next_compaction_us = 0;
    TimeUs isolation_us = 0;  // For how long a follower has reached far more workers than this leader.
  };

  // member_generations.cc
  absl::Status check_etcd_release() const;
  void seek_generation();
  // All three members have exchanged statuses since the other two began to wait for a generation.
  bool are_peers_waiting() const;
  void found_generation();
  void join_generation(const pb::Generation& generation, bool is_founder);
  void leave_generation(std::string_view reason);
  void check_membership();
  void reconfigure_consensus();
  void admit_peer(size_t index);
  // Null unless `index` is another member whose status is at most `max_age_us` old.
  const pb::MemberStatus* find_peer(size_t index, TimeUs max_age_us = kSecond) const;
  bool is_in_generation(const pb::MemberStatus* status) const;

  // member_leadership.cc
  bool is_disk_hung() const;
  bool is_scheduler_hung() const;
  bool can_lead() const;
  size_t count_contacts() const;
  void check_election();
  void seek_term();
  void end_term(std::string_view reason);
  void transfer_leadership_if_unable();
  void transfer_leadership_if_isolated();
  void transfer_leadership_without_contact();

  // member.cc
  bool is_current() const;
  void follow_log();
  void handle_entry(Revision revision, const std::string& bytes);
  void handle_gap();
  void queue_copy_command(CopyCommand command);
  void probe_idle_disk();
  bool can_peers_continue() const;
  // Returns a member that would look like a new one if it alone survived. Until there is none, nothing is acknowledged.
  std::optional<size_t> find_member_without_identity() const;
  void record_identities();
  void report_missing_identity();
  Revision get_majority_revision() const;
  void compact_log();
  void update_free_space();

  const size_t index_;
  MemberHost& host_;
  const std::string etcd_release_;
  const JournalConfirmation confirmation_;
  CopyState copy_;
  size_t pending_command_count_ = 0;
  bool is_only_probe_pending_ = false;  // Meaningless if pending_command_count_ is 0.

  TimeUs copy_wait_us_ = 0;       // Since the last progress of the pending commands.
  TimeUs copy_step_wait_us_ = 0;  // Since their last step.
  TimeUs copy_idle_us_ = 0;       // For how long no command has been pending.
  TimeUs scheduler_wait_us_ = 0;  // Since the last handle_scheduler_progress.
  uint64_t incarnation_;
  size_t worker_count_ = 0;
  std::array<Peer, kGroupSize> peers_;
  TimeUs next_notice_us_ = 0;
  TimeUs next_conflict_notice_us_ = 0;
  std::optional<Membership> membership_;
  std::optional<LeaderLog> log_;  // From the attempt to start a term until its end.
  uint64_t log_count_ = 0;        // Identifies log_ in callbacks.
  bool has_term_begun_ = false;
};

}  // namespace handoff
