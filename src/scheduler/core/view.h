// Read-only access to the core, for the model, the policy and the client API.
#pragma once

#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/jobs.h"
#include "scheduler/core/missing_objects.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/state.h"
#include "scheduler/core/storage_orders.h"
#include "scheduler/core/stored_copies.h"

namespace handoff {

class CoreView {
 public:
  // `state` must outlive the view.
  explicit CoreView(const State& state) : state_(state) {}

  TimeUs get_time() const { return state_.now; }
  TimeUs get_start_time() const { return state_.started_at; }
  const SchedulerOptions& get_options() const { return state_.options; }
  const SchedulerMetrics& get_metrics() const { return state_.metrics; }
  uint64_t get_cluster_id() const { return state_.cluster.cluster_id(); }
  const LogStore& get_logs() const { return state_.logs; }
  const LossHistory& get_loss_history() const { return state_.losses.history; }
  // The longest attempt of `task` that has ended with its worker since its last commit, or 0.
  TimeUs get_interrupted_run_time(Key task) const {
    const auto entry = state_.losses.interruptions.find(task);
    return entry == state_.losses.interruptions.end() ? 0 : entry->second.max_run_time_us;
  }
  // The disk space that admission has booked for the present objects and attempts of all jobs.
  int64_t get_held_bytes() const { return state_.admission.held_bytes; }
  // Positive during the grace period after a restart.
  uint32_t get_awaited_worker_count() const { return state_.awaited_worker_count; }

  size_t get_worker_count() const { return state_.workers.size(); }
  const WorkerEntry& get_worker(WorkerIndex index) const { return state_.get_worker(index); }
  std::span<const WorkerIndex> get_live_workers() const { return state_.live_workers; }
  // Whether it may get tasks and downloads.
  bool is_usable(const WorkerEntry& worker) const { return state_.is_usable(worker); }
  // Whether peers and clients may download from it.
  bool is_source(const WorkerEntry& worker) const { return state_.is_source(worker); }
  uint64_t estimate_free_bytes(const WorkerEntry& worker) const { return handoff::estimate_free_bytes(state_, worker); }

  // These return null if there is no such job.
  const Job* find_live_job(JobId id) const { return state_.find_live_job(id); }
  const Job* find_job(JobId id) const {
    const auto entry = state_.jobs.find(id);
    return entry == state_.jobs.end() ? nullptr : entry->second.get();
  }
  const Job& get_job(Key key) const { return state_.get_job(key); }
  bool has_other_token(const pb::JobToken& token) const { return state_.has_other_token(token); }
  // Live and ended, by id.
  auto get_jobs() const {
    return state_.jobs | std::views::transform([](const auto& entry) -> const Job& { return *entry.second; });
  }
  pb::JobStatus summarize_job(const Job& job) const { return handoff::summarize_job(state_, job); }
  std::string describe_protection_wait(const Job& job) const { return handoff::describe_protection_wait(state_, job); }
  // Returns the names of the workers that are expected to return.
  std::vector<std::string> list_absent_workers() const { return handoff::list_absent_workers(state_); }
  // Returns the keys of the job's objects that are lost and cannot be recomputed, each with the end of its wait.
  auto get_missing_objects(const Job& job) const { return handoff::get_missing_objects(state_, job); }
  TimeUs get_remaining_absence(const Job& job, Key key) const {
    return handoff::get_remaining_absence(state_, job, key);
  }

  std::optional<EvictionCost> get_eviction_cost(Key key, const WorkerEntry& worker) const {
    return handoff::get_eviction_cost(state_, get_job(key), get_index(key), worker);
  }
  bool can_drop_replica(Key key, const WorkerEntry& worker) const {
    return handoff::can_drop_replica(state_, get_job(key), get_index(key), worker);
  }
  bool can_download(Key key, const WorkerEntry& worker, const WorkerEntry& source) const {
    return handoff::can_download(state_, key, worker, source);
  }
  bool can_download_stored_copy(Key key, const WorkerEntry& worker) const {
    return handoff::can_download_stored_copy(state_, get_job(key), get_index(key), worker);
  }
  // Returns what the job, which may have ended, waits for outside the cluster, and why.
  std::vector<std::string> list_storage_notes(const Job& job) const { return handoff::list_storage_notes(state_, job); }

 private:
  const State& state_;
};

}  // namespace handoff
