// Finds the attempts that run far beyond their estimates or may lose their workers before they end, and gives those
// with `speculate` a backup on an idle slot. See "Backup attempts" in docs/scheduler-core.md.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

class Stragglers {
 public:
  // `state` must outlive the object.
  explicit Stragglers(PolicyState& state) : state_(state) {}

  // Call once per tick, after the dispatch has given the free slots to ready tasks.
  void handle_tick();
  // For a Change::kAttemptOvertaken.
  void handle_overtaken_attempt(JobState& job, const Change& change);
  void describe_stragglers(const Job& job, pb::JobStatus* status) const;

 private:
  struct Straggler {
    uint32_t attempt = 0;
    double expected_seconds = 0;
    bool is_late = false;        // Otherwise it is listed because its worker may be lost before it ends.
    WorkerIndex target = kNone;  // It has been asked to download the inputs.
    TimeUs next_target_at = 0;   // No other worker is asked before this.
    // Those that have had a backup of this attempt.
    absl::InlinedVector<WorkerIndex, 2> used_workers;
  };

  // Returns the largest mean run time of any array of `job`, as of the present scan.
  double get_longest_mean_seconds(const Job& job);
  // Returns the run time of `task` on a typical worker if an attempt is a straggler after `elapsed_seconds`.
  std::optional<double> find_exceeded_estimate(const JobState& job, TaskIndex task, double elapsed_seconds);
  // Whether an attempt with `speculate` should have a backup in case its worker is lost.
  bool is_at_risk(const JobState& job, TaskIndex task, WorkerIndex worker, double elapsed_seconds) const;
  // Looks at the attempts of the next workers.
  void continue_scan();
  // Returns null if the attempt of `straggler` has ended.
  const Attempt* find_attempt(Key key, const Straggler& straggler) const;
  double get_elapsed_seconds(const Attempt& attempt) const;
  // Returns the worker with idle slots on which a backup would end first, or kNone.
  WorkerIndex choose_worker(Key key, const Straggler& straggler);
  // Assigns a backup, or requests the inputs for one.
  void advance_backup(Key key, Straggler& straggler);

  PolicyState& state_;
  absl::btree_map<Key, Straggler> stragglers_;
  size_t next_worker_position_ = 0;  // In the list of live workers.
  TimeUs next_scan_at_ = 0;
  absl::flat_hash_map<JobId, double> longest_mean_seconds_;
  Key last_reviewed_key_ = 0;
  absl::flat_hash_map<WorkerIndex, uint32_t> planned_slots_;  // In this tick, for backups that await their inputs.
};

}  // namespace handoff::policy
