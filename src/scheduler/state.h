// The whole state of the scheduler. Each of the other files in this directory implements one concern over it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/check.h"
#include "scheduler/job.h"
#include "scheduler/options.h"
#include "scheduler/outbox.h"
#include "scheduler/scheduler.h"
#include "scheduler/worker_entry.h"

namespace handoff {

// Work that handlers defer to the end of the turn. This bounds recursion and slices long cascades.
struct Worklists {
  std::deque<Key> lost_objects;          // May be needed and have no replica.
  std::deque<Key> unreferenced_objects;  // May have replicas to delete.
  std::deque<Key> finished_components;   // May be able to release their holds.
  std::deque<Key> under_replicated;      // May need another copy.
  std::vector<Key> replication_retries;  // Found no worker with disk space.
  std::vector<std::pair<WorkerIndex, Key>> download_retries;
  std::deque<WorkerIndex> dispatch_workers;  // May be able to take a task.
  std::deque<WorkerIndex> transfer_workers;  // May be able to start a transfer.
};

struct ReplicationState {
  double cumulative_hazard = 0;  // The expected number of losses of one worker so far.
  // Both decay exponentially.
  double recent_loss_count = 0;
  double recent_worker_seconds = 0;
  std::vector<std::pair<double, Key>> deferred_copies;  // A min-heap by the hazard at which a copy pays off.
  size_t pruned_copy_count = 0;
  std::deque<std::pair<TimeUs, Key>> waiting_results;
  uint64_t target_choice_count = 0;
  TimeUs next_retry_at = 0;
};

// A client request whose reply waits for an event or a deadline.
struct PendingRequest {
  pb::ClientRequest request;
  TimeUs received_at = 0;
  TimeUs deadline = 0;
};

// A submit that waits for the workers' reports after a restart.
struct PendingSubmit {
  ConnectionId connection = 0;
  std::string token;
  std::shared_ptr<Job> job;
};

struct State {
  SchedulerOptions options;
  TimeUs now = 0;
  int64_t unix_ms = 0;
  pb::ClusterRecord cluster;
  Outbox outbox;
  SchedulerMetrics metrics;
  Worklists worklists;
  ReplicationState replication;

  // An ended job is never modified, only replaced, because a snapshot on another thread may share it.
  absl::btree_map<JobId, std::shared_ptr<Job>> jobs;
  std::vector<Job*> live_jobs;                   // In dispatch order.
  absl::btree_map<Key, TimeUs> missing_objects;  // Lost and impossible to remake, with the end of the wait.
  absl::btree_map<ConnectionId, PendingRequest> pending_requests;
  std::deque<PendingSubmit> pending_submits;

  std::vector<std::unique_ptr<WorkerEntry>> workers;
  std::vector<WorkerIndex> live_workers;
  absl::flat_hash_map<uint64_t, WorkerIndex> workers_by_id;
  absl::flat_hash_map<ConnectionId, WorkerIndex> workers_by_connection;
  absl::btree_set<WorkerIndex> starving_workers;  // They have a free slot and found nothing to run.
  absl::btree_set<uint64_t> foreign_worker_ids;   // Refused for their cluster id, which is logged once.
  uint32_t awaited_worker_count = 0;
  uint64_t next_fetch_id = 1;
  double link_bytes_per_second = 100e6;  // Typical for the cluster; learned from heartbeats.
  bool has_new_shared_work = false;
  bool is_mass_silence = false;

  TimeUs started_at = 0;
  TimeUs last_tick_at = 0;
  TimeUs last_slow_tick_at = 0;
  TimeUs no_loss_before = 0;    // No worker is declared lost before this.
  TimeUs no_submit_before = 0;  // In the grace period, no job is created before this.
  TimeUs next_steal_at = 0;
  TimeUs stalled_since = 0;  // Non-zero: since then a job has had work and nothing has run or moved.

  uint64_t snapshot_due_bytes = 0;
  uint64_t bytes_since_snapshot = 0;

  WorkerEntry& get_worker(WorkerIndex index) const { return *workers[index]; }
  // Returns null if the job is unknown or has ended.
  Job* find_live_job(JobId id) const {
    const auto entry = jobs.find(id);
    return entry != jobs.end() && entry->second->is_live() ? entry->second.get() : nullptr;
  }
  bool has_other_token(const pb::JobToken& job_token) const {
    const auto entry = jobs.find(job_token.job());
    return entry != jobs.end() && entry->second->ledger.token != job_token.token();
  }
  // For keys in a worker's tables, which list live jobs only.
  Job& get_job(Key key) const { return *jobs.at(get_job_id(key)); }
  // Until every journaled worker has reported or is lost, no object is declared lost and none is deleted.
  bool is_in_grace_period() const { return awaited_worker_count > 0; }
  // A loss that is unknown or unprocessed may reopen the consumers of an unreferenced object.
  bool may_have_unprocessed_loss() const { return is_in_grace_period() || !worklists.lost_objects.empty(); }
  // Whether the scheduler itself was paused since the last tick. Valid until the current tick sets last_tick_at.
  bool was_paused() const { return now - last_tick_at > options.lease_us / 5; }
  bool is_responsive(const WorkerEntry& worker) const { return now - worker.last_heard_at < options.lease_us / 3; }

  // Whether another replica may be deleted in reliance on one that `worker` has.
  bool is_safe_holder(const WorkerEntry& worker) const {
    return worker.keeps_replicas() && worker.can_serve() && is_responsive(worker);
  }

  bool is_straggler(const WorkerEntry& worker) const { return now < worker.straggler_until; }

  void request_dispatch(WorkerEntry& worker) {
    if (!std::exchange(worker.is_dirty, true)) worklists.dispatch_workers.push_back(worker.index);
  }
  void request_transfers(WorkerEntry& worker) {
    if (!std::exchange(worker.transfers.is_dirty, true)) worklists.transfer_workers.push_back(worker.index);
  }
  void log_line(std::string line) { outbox.get_effects().log_lines.push_back(std::move(line)); }
};

}  // namespace handoff
