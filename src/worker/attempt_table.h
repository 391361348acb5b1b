// The worker's attempts, from their assignment until the scheduler's acknowledgement.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "worker/context.h"
#include "worker/replica_table.h"

namespace handoff::worker {

// A forgotten attempt is one that the scheduler no longer tracks. It stays in the table, without reports, until its
// sandbox is removed.
class AttemptTable {
 public:
  AttemptTable(Context& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {}

  void add_attempt(pb::Assign assign);
  void handle_kill(const pb::KillAttempt& kill);
  void handle_put_ack(const pb::PutAck& ack);
  void handle_log_request(const pb::RequestLogs& request);
  void handle_attempt_ack(const pb::AttemptAck& ack);
  // Forgets every attempt that is not in `resumed_ids`, and repeats the unacknowledged reports of the others.
  void keep_only(const std::set<AttemptId>& resumed_ids);
  void forget_job(JobId job);
  // Ends the attempts that have not started, and the running ones too if `includes_running`.
  void end_attempts(bool includes_running);
  // Notes a lost output of an unacknowledged attempt, to be reported once the scheduler has committed it.
  void record_lost_output(SandboxId owner, const ObjectId& id);

  void handle_event(const AttemptPrepared& event);
  void handle_event(AttemptExited event);
  void handle_event(const PutStored& event);
  void handle_event(const OutputsStored& event);
  void handle_event(const OutputsFailed& event);
  void handle_event(const UsageMeasured& event);
  void handle_event(const MemoryMeasured& event);
  void handle_event(const BackgroundProcessesChanged& event);
  void handle_event(const DiskRequested& event);
  void handle_event(const InputCopyRequested& event);
  void handle_event(const ReplicasDeleted& event);
  void handle_event(const ReplicaAttributesChanged& event);
  void handle_event(const SharedInputWritten& event);
  void handle_event(const SandboxRemoved& event);

  // Prepares and starts queued attempts. Requires a lease.
  void start_attempts();
  void enforce_timeouts();
  // The earliest timeout, assuming that the lease holds.
  TimeUs get_next_deadline() const;

  void list_attempts(pb::Hello* hello) const;
  // Removes the outputs that the host may be storing from `ids`.
  void exclude_unfinished_outputs(std::vector<ObjectId>& ids) const;
  bool is_empty() const { return attempts_.empty(); }
  // Whether short attempts are running and enough are queued to keep the CPUs busy.
  bool has_backlog() const {
    return was_last_attempt_short_ && !running_.empty() && queue_.size() >= 3 * context_.config.cpus;
  }
  bool has_forgotten_attempts() const { return attempts_.size() > sandbox_ids_.size(); }
  bool has_attempts(JobId job) const { return job_attempt_counts_.contains(job); }

 private:
  enum class Phase : uint8_t { kQueued, kPreparing, kPrepared, kRunning, kCollecting, kFinished };

  struct StoredPut {
    ObjectContent content;
    bool is_acknowledged = false;
  };

  // Sorts the imports first, then by descending priority, and then in the order of assignment.
  using QueueKey = std::tuple<bool, int64_t, SandboxId>;

  struct Attempt {
    QueueKey get_queue_key() const { return {!is_import(), -int64_t{assign->priority()}, sandbox}; }
    bool is_import() const { return assign->spec().has_import_source(); }
    ObjectId get_output_id(uint32_t index) const { return {id.job, assign->first_output_object() + index, id.attempt}; }

    SandboxId sandbox = 0;
    AttemptId id;
    std::shared_ptr<const pb::Assign> assign;
    uint32_t cpus = 0;  // Clamped to the worker's capacity, as is memory_bytes. 0 for an import.
    uint64_t memory_bytes = 0;
    uint64_t input_bytes = 0;
    Phase phase = Phase::kQueued;
    bool is_admitted = false;  // It has had a sandbox.
    bool has_sandbox = false;
    bool is_forgotten = false;
    int missing_input_index = 0;   // Where the search for a missing input resumes.
    std::vector<ObjectId> inputs;  // From PrepareAttempt on.
    bool has_pinned_inputs = false;
    pb::Outcome kill_outcome = pb::OUTCOME_UNSPECIFIED;
    std::string kill_message;
    std::string background_processes;
    TimeUs started_at_us = 0;  // On Context::leased_time_us.
    std::map<uint32_t, StoredPut> puts;
    std::vector<ObjectId> stored_outputs;
    std::vector<ObjectId> lost_outputs;
    uint64_t reserved_bytes = 0;  // The scheduler's reservation, or more after a GrantDisk.
    uint64_t required_bytes = 0;  // With a `disk` hint: the scheduler's reservation and the copies that it lacks.
    bool has_waited_for_disk = false;
    uint64_t sandbox_bytes = 0;
    TimeUs grown_at_us = 0;             // When sandbox_bytes last grew.
    uint64_t deleted_input_bytes = 0;   // Of inputs whose last link is in the sandbox.
    std::set<ObjectId> copied_inputs;   // Those with a granted InputCopyRequested.
    std::set<ObjectId> changed_inputs;  // Those with a ReplicaAttributesChanged, which may explain its failure.
    uint64_t private_copy_bytes = 0;
    std::vector<uint64_t> shared_copy_ids;
    uint64_t output_bytes = 0;  // In stored_outputs.
    DiskUsage charged_usage;    // This attempt's part of Context::disk.
    pb::AttemptFinished report;
  };

  struct SharedCopy {
    uint64_t size_bytes = 0;
    uint32_t user_count = 0;
  };

  Attempt* find_attempt(SandboxId sandbox);
  Attempt* find_attempt(const pb::AttemptId& id);
  bool has_local_inputs(Attempt& attempt) const;
  std::optional<ObjectId> find_input(const Attempt& attempt, int index) const;
  // Whether the worker has the units that the attempt requests, in addition to `used_counts`.
  bool has_resources(const Attempt& attempt, const ResourceCounts& used_counts) const;
  // Prepares and starts the queued imports, and returns the first other attempt of the queue.
  std::map<QueueKey, Attempt*>::iterator start_imports();
  // Prepares a queued attempt if the disk has space for it, and ends it as NOT_STARTED if waiting cannot help.
  void admit_attempt(Attempt& attempt);
  void prepare_attempt(Attempt& attempt);
  void start_attempt(Attempt& attempt);
  void unpin_inputs(Attempt& attempt);
  // Ends the attempt with `outcome`, or with NOT_STARTED if its command has not run. The first call decides.
  void kill_attempt(Attempt& attempt, pb::Outcome outcome, std::string message);
  void finish_attempt(Attempt& attempt, pb::Outcome outcome, std::string message);
  // Stored outputs remain as ordinary replicas if `keeps_outputs`. May erase the attempt.
  void forget_attempt(Attempt& attempt, bool keeps_outputs);
  void erase_if_complete(Attempt& attempt);
  void store_output(Attempt& attempt, uint32_t index, const ObjectContent& content);
  void report_start(const Attempt& attempt);
  void report_end(const Attempt& attempt);
  void report_put(const Attempt& attempt, uint32_t index, const ObjectContent& content);
  void update_disk_usage(Attempt& attempt);
  // Leaves the reservation unchanged if the disk has no space for `total_bytes`. Emits GrantDisk in either case.
  void extend_reservation(Attempt& attempt, uint64_t total_bytes);
  bool has_space_for_copy(const InputCopyRequested& request) const;
  // Whether a queued attempt needs one of exclusive_inputs_ that another attempt has, without space for a copy.
  bool waits_for_exclusive_input(const Attempt& attempt) const;
  void release_input_copies(Attempt& attempt);
  // Returns the bytes of the granted copies that no other attempt uses.
  uint64_t get_own_copy_bytes(const Attempt& attempt) const;
  // Adds the copies that the scheduler did not plan to the reservation, so that they take no space from the outputs.
  void reserve_staged_bytes(Attempt& attempt, uint64_t staged_bytes);
  // Returns whether a prepared attempt may start. While copies take the space of its hint, it waits for the running
  // attempts, and then ends as NOT_STARTED, because an input that one of them had changed can be linked afterwards.
  bool secure_hinted_space(Attempt& attempt);
  // Returns the retained bytes above which an attempt that has grown by `growth_bytes` causes a kill or a discard.
  uint64_t get_disk_threshold(bool is_within_hint, uint64_t growth_bytes) const;
  bool is_growing(const Attempt& attempt) const;
  // Returns the running attempt that is furthest over its reservation, if any. One that is growing goes first.
  Attempt* find_disk_victim() const;
  void kill_for_disk(Attempt& attempt);
  // Kills the growing attempts that are further over their reservations than `overrun_bytes`, while `is_short()`.
  void stop_larger_overruns(uint64_t overrun_bytes, const std::function<bool()>& is_short);
  void enforce_disk_limit(Attempt& grown_attempt, uint64_t growth_bytes);
  bool can_keep_outputs(const Attempt& attempt) const;
  std::string describe_full_disk(uint64_t needed_bytes) const;
  TimeUs get_remaining_time(const Attempt& attempt) const;

  Context& context_;
  ReplicaTable& replicas_;
  std::map<SandboxId, Attempt> attempts_;
  std::map<AttemptId, SandboxId> sandbox_ids_;  // The attempts that are not forgotten.
  std::map<JobId, uint32_t> job_attempt_counts_;
  std::map<QueueKey, Attempt*> queue_;     // Not started.
  std::map<SandboxId, Attempt*> running_;  // These occupy the CPUs and the memory.
  std::map<uint64_t, SharedCopy> shared_copies_;
  uint64_t input_copy_bytes_ = 0;        // Of the granted copies, private and shared.
  std::set<ObjectId> exclusive_inputs_;  // The replicas whose changed attributes have ended an attempt.
  uint32_t used_cpus_ = 0;
  uint64_t used_memory_bytes_ = 0;
  ResourceCounts used_resource_counts_;
  bool was_last_attempt_short_ = false;
  TimeUs last_run_time_us_ = 0;
  SandboxId last_sandbox_ = 0;
};

}  // namespace handoff::worker
