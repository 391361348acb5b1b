// Decides every copy that no promise requires: one is made when it lowers the expected loss by more than it costs.
// See "Copies" in docs/architecture.md.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

class Replicator {
 public:
  // `state` must outlive the replicator.
  explicit Replicator(PolicyState& state) : state_(state) {}

  void handle_commit(JobState& job, TaskIndex task);
  // For an object that has lost a complete replica.
  void handle_removed_copy(JobState& job, ObjectIndex object);
  void handle_finished_download(JobState& job, ObjectIndex object);
  // `seconds` have passed since the last call.
  void handle_tick(double seconds);
  // Requests the copies that were due at the last tick. Returns whether `budget` has ended that work.
  bool request_copies(const WorkBudget& budget);

 private:
  void queue_review(JobState& job, TaskIndex task);
  void schedule_review(JobState& job, TaskIndex task, TimeUs delay_us);
  void await_hazard(JobState& job, TaskIndex task, double further_hazard);
  void review_task(JobState& job, TaskIndex task);
  void queue_due_reviews(const WorkBudget& budget);
  void queue_ending_workers(const WorkBudget& budget);
  void feed_store_queues(const WorkBudget& budget);
  void prune_hazard_heap();

  PolicyState& state_;
  absl::btree_set<std::pair<float, Key>> reviews_;           // Tasks, by their negated OutputRisk::value.
  absl::btree_set<std::pair<TimeUs, Key>> timed_reviews_;    // Tasks with OutputRisk::has_timer.
  std::vector<std::pair<float, Key>> hazard_heap_;           // Tasks, with their OutputRisk::due_hazard when pushed.
  absl::flat_hash_map<Key, WorkerIndex> requested_targets_;  // By object. The request may have been dropped.
  std::vector<WorkerIndex> ending_workers_;                  // Their replicas have yet to be reviewed.
  // Objects that wait for the store, by their writer and their job, and then by their negated value.
  absl::btree_map<std::pair<WorkerIndex, JobId>, absl::btree_set<std::pair<float, ObjectIndex>>> store_queues_;
  size_t pruned_size_ = 0;
  TimeUs next_deadline_review_at_ = 0;
  double campaign_seconds_ = 0;
  bool has_due_work_ = false;
};

// Returns the note for a job whose outputs will be lost at the workers' time limits, or an empty string.
std::string describe_deadline_risk(const PolicyState& state, const JobState& job);

}  // namespace handoff::policy
