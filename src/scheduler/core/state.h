// The whole state of the core. Only the files of this directory change it; the others read it through a CoreView.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/check.h"
#include "scheduler/core/change.h"
#include "scheduler/core/job.h"
#include "scheduler/core/log_store.h"
#include "scheduler/core/loss_history.h"
#include "scheduler/core/metrics.h"
#include "scheduler/core/options.h"
#include "scheduler/core/outbox.h"
#include "scheduler/core/protection.h"
#include "scheduler/core/removed_jobs.h"
#include "scheduler/core/worker_entry.h"

namespace handoff {

// Work that handlers defer to the end of the turn. This bounds recursion and slices long cascades.
struct Worklists {
  std::deque<Key> lost_objects;               // May be needed and have no replica.
  std::deque<Key> released_objects;           // May have replicas to delete, or a rerun to cancel.
  std::deque<Key> undecided_tasks;            // Have all their inputs, of which some may be absent.
  std::deque<Key> finished_components;        // May be able to release their holds.
  std::deque<Key> underreplicated_objects;    // May lack a durable copy.
  absl::btree_set<WorkerIndex> copy_sources;  // May be able to start their WorkerEntry::waiting_copies.
  absl::btree_set<Key> copy_retries;          // Underreplicated, and found no source or no worker with disk space.
  absl::btree_set<Key> unconfirmed_losses;    // Lost and impossible to recompute, unless a silent worker returns.
  absl::btree_set<Key> retained_objects;      // Unreferenced, and kept for a rollback or a second copy.
  absl::btree_set<Key> unneeded_reruns;       // Assigned, and not cancelled until can_discard_rerun.
  absl::btree_set<Key> deferred_attempts;     // Those with a deferred_report.
  absl::btree_set<JobId> changed_jobs;        // May have ended.
  absl::btree_set<JobId> changed_totals;
  absl::btree_set<WorkerIndex> suspended_receivers;  // Their downloads have yet to be cancelled.
};

struct AdmissionState {
  absl::btree_set<std::pair<int64_t, JobId>> started_jobs;  // They hold disk space. By the further space they need.
  std::vector<JobId> dirty_jobs;                            // Their keys in `started_jobs` are outdated.
  absl::btree_set<JobId> outdated_profiles;                 // Their size estimates have changed.
  absl::btree_set<JobId> rebuilding_profiles;               // Some of their tasks are booked with earlier estimates.
  int64_t held_bytes = 0;                                   // The sums over the live jobs.
  int64_t second_copy_bytes = 0;
  int64_t future_bytes = 0;
  uint64_t max_output_bytes = 0;
  int64_t capacity_bytes = 0;  // What the disks can hold however the objects are placed now.
  int64_t largest_disk_bytes = 0;
  int64_t largest_limit_bytes = 0;  // The largest disk without temporary reductions, such as overdue deletes.
  int64_t copy_count = 2;
  bool is_pool_outdated = false;  // A worker has joined or left since measure_pool. See update_pool.
};

// The core's own search for a task of a stalled job that can run.
struct StallState {
  TimeUs idle_since = 0;
  TimeUs search_started_at = 0;
  TimeUs next_search_at = 0;
  bool is_exhausted = false;   // A search has failed.
  bool is_concurrent = false;  // Other jobs were running when the search started.
  std::deque<std::pair<Key, WorkerIndex>> candidates;
  bool is_forcing = false;  // The search ignores admission.
  bool is_making_space =
      false;  // For the first candidate. Meanwhile the policy's commands are refused, unless `is_concurrent`.
  bool is_last_resort = false;  // The search may undercut hints, evict pinned outputs, and use draining workers.
  bool has_waited = false;      // A candidate failed for a reason that may pass.
  // Since the last attempt started. The policy may not repeat these, so its transfers end and the search can begin.
  absl::btree_set<std::pair<Key, WorkerIndex>> evicted_replicas;
  absl::btree_set<std::pair<Key, WorkerIndex>> moved_replicas;
};

// A worker that has left and may return. See absences.h.
struct Departure {
  TimeUs remaining_us = 0;
  TimeUs inventory_at = 0;  // The worker has no object that was already missing before this time.
  std::vector<Key>
      irreplaceable_keys;  // Of its replicas with may_be_irreplaceable, sorted. Complete unless `inventory_at` is 0.
};

// A file that its worker keeps, and that may be the last copy of an irreplaceable object.
struct UnreadableReplica {
  TimeUs awaited_until = 0;  // On State::wait_clock_us.
  WorkerIndex worker = kNone;
};

// A worker has yet to answer a CheckEnvironment.
struct AwaitedEnvironment {
  uint64_t session_epoch = 0;  // The message is lost with that session.
  uint64_t check_index = 0;    // The first one without an answer.
};

struct State {
  SchedulerOptions options;
  TimeUs now = 0;
  int64_t unix_ms = 0;
  pb::ClusterRecord cluster;  // Journaled: only apply_record changes it.
  LogStore logs;
  LogRateLimiter log_rate_limiter;
  Outbox outbox;
  mutable SchedulerMetrics metrics;  // A search counts its work.
  Worklists worklists;
  AdmissionState admission;
  ClusterProtection protection;
  StallState stall;
  StorageState storage;
  Losses losses;

  // For the policy.
  std::vector<Change> changes;
  std::vector<WorkerIndex> changed_workers;  // Their free slots, free space or transfers have changed.
  // Returns a worker on which a copy of the object would also be useful, or kNone.
  std::function<WorkerIndex(Key)> suggest_copy_target;
  std::function<float(Key)> estimate_copy_value;
  std::function<bool(WorkerIndex source, WorkerIndex worker)> is_cross_zone;

  // An ended job is never modified, only replaced, because a snapshot on another thread may share it.
  absl::btree_map<JobId, std::shared_ptr<Job>> jobs;
  absl::flat_hash_map<JobId, Job*> live_jobs;
  absl::flat_hash_map<std::string, JobId> jobs_by_token;
  RemovedJobs removed_jobs;
  std::deque<JobId> ended_jobs;       // In the order of their ends.
  size_t released_job_count = 0;      // At the front of `ended_jobs`, which have no graph.
  size_t retained_task_count = 0;     // Of the others.
  absl::btree_set<Key> saving_tasks;  // Without the uploads that have no copy yet.
  absl::btree_set<JobId> uploading_jobs;
  absl::btree_set<JobId> held_jobs;
  uint64_t environment_check_index = 0;  // Of the last CheckEnvironment.
  absl::btree_map<WorkerIndex, AwaitedEnvironment> awaited_environments;
  absl::btree_map<JobId, TimeUs> holder_deadlines;        // Of the jobs with Job::awaits_holders.
  absl::btree_set<std::pair<TimeUs, Key>> delayed_tasks;  // By the end of their retry_delay.
  absl::btree_map<Key, TimeUs> missing_objects;           // Lost and impossible to recompute, with the end of the wait.
  absl::btree_map<Key, TimeUs> missing_since;             // The latest start_missing_wait for each of those.
  absl::btree_set<JobId> jobs_with_waits;                 // Their totals list such waits.

  std::vector<std::unique_ptr<WorkerEntry>> workers;
  std::vector<WorkerIndex> live_workers;
  absl::flat_hash_map<uint64_t, WorkerIndex> workers_by_id;
  absl::flat_hash_map<ConnectionId, WorkerIndex> workers_by_connection;
  absl::btree_set<std::pair<uint64_t, WorkerIndex>> workers_by_location;  // By each location_id that they have had.
  absl::btree_set<uint64_t> foreign_worker_ids;  // Refused for their cluster id or history, which is logged once.
  uint32_t awaited_worker_count = 0;
  // Also has the awaited workers that exited without a Hello. Their directories may prove the journal outdated.
  absl::btree_set<WorkerIndex> unreported_workers;
  absl::btree_map<WorkerIndex, Departure> departures;
  absl::btree_map<Key, UnreadableReplica> unreadable_replicas;
  absl::btree_map<WorkerIndex, TimeUs> cleanup_start_times;  // The first heartbeats after a Welcome, until Ready.
  absl::btree_set<WorkerIndex> fenced_workers;               // Refused until their leases have expired.
  uint64_t activity_count = 0;  // Attempts, downloads with a source, promotions, and writes to storage.
  uint64_t next_fetch_id = 1;
  uint64_t target_choice_count = 0;
  // The most bytes that a usable worker without a time limit could take until it is half full, at the last slow tick.
  uint64_t lasting_spare_bytes = 0;
  bool is_mass_silence = false;

  // Unlike `stall`, these outlast the start of an attempt.
  TimeUs next_concurrent_search_at = 0;
  TimeUs next_stall_note_at = 0;
  TimeUs started_at = 0;
  TimeUs last_tick_at = 0;
  TimeUs last_slow_tick_at = 0;
  TimeUs last_contact_at = 0;  // With any worker.
  TimeUs wait_clock_us = 0;    // Advances only while the scheduler runs and hears workers, so that one could return.
  TimeUs next_session_check_at = 0;
  TimeUs stale_reports_until = 0;  // Until then, a report may have waited through a pause of the scheduler.
  TimeUs no_loss_before = 0;       // No worker is declared lost before this.
  TimeUs no_submit_before = 0;     // With `unreported_workers`, no job is created before a tick at this time.

  WorkerEntry& get_worker(WorkerIndex index) const { return *workers[index]; }
  // Returns null if the job is unknown or has ended.
  Job* find_live_job(JobId id) const {
    const auto entry = live_jobs.find(id);
    return entry == live_jobs.end() ? nullptr : entry->second;
  }
  bool has_other_token(const pb::JobToken& job_token) const {
    const auto entry = jobs.find(job_token.job());
    return entry != jobs.end() && entry->second->journaled.token != job_token.token();
  }
  // For keys in a worker's tables, which list live jobs only.
  Job& get_job(Key key) const { return *live_jobs.at(get_job_id(key)); }
  // By id. Linear in the jobs, so not for ordinary events.
  std::vector<Job*> list_live_jobs() const {
    std::vector<Job*> list;
    for (const auto& [id, job] : jobs) {
      if (job->is_live()) list.push_back(job.get());
    }
    return list;
  }

  // Until every journaled worker has reported or is lost, no object is declared lost and none is deleted.
  bool is_in_grace_period() const { return awaited_worker_count > 0; }
  // A loss that is unknown or unprocessed may reopen the consumers of an unreferenced object.
  bool may_have_unprocessed_loss() const { return is_in_grace_period() || !worklists.lost_objects.empty(); }
  // Whether the scheduler itself was paused since the last tick. Valid until the current tick sets last_tick_at.
  bool was_paused() const { return now - last_tick_at > options.lease_us / 5; }
  bool was_recently_paused() const { return was_paused() || now < stale_reports_until; }
  bool hears_workers() const { return !live_workers.empty() && now - last_contact_at < options.lease_us / 3; }
  bool is_responsive(const WorkerEntry& worker) const { return now - worker.last_heard_at < options.lease_us / 3; }
  bool is_usable(const WorkerEntry& worker) const { return worker.accepts_work() && is_responsive(worker); }
  bool is_source(const WorkerEntry& worker) const { return worker.can_serve() && is_responsive(worker); }
  // Whether another replica may be deleted in reliance on a durable one that `worker` has.
  bool is_safe_holder(const WorkerEntry& worker) const { return keeps_replicas(worker) && is_source(worker); }
  // A drain without a timeout pauses for the last resort of a stall, which then uses the worker like any other.
  bool can_pause_drain(const WorkerEntry& worker) const {
    return worker.record.is_draining() && !worker.is_stopping() && is_source(worker) &&
           worker.health.exclusion == Exclusion::kNone;
  }
  bool is_drain_paused(const WorkerEntry& worker) const { return stall.is_last_resort && can_pause_drain(worker); }
  bool keeps_replicas(const WorkerEntry& worker) const { return worker.keeps_replicas() || is_drain_paused(worker); }
  bool can_take_replicas(const WorkerEntry& worker) const { return is_usable(worker) || is_drain_paused(worker); }

  void count_activity(Job& job, int sign) {
    activity_count += sign;
    job.activity_count += sign;
    job.stall.last_active_at = now;
  }
  void notify_change(const Change& change) { changes.push_back(change); }
  void notify_load(WorkerEntry& worker) {
    if (!std::exchange(worker.is_changed, true)) changed_workers.push_back(worker.index);
  }
  pb::JobTotals& change_totals(Job& job) {
    worklists.changed_totals.insert(job.get_id());
    return job.totals;
  }
  void log_line(std::string line) { outbox.get_effects().log_lines.push_back(std::move(line)); }
  // Freeing a large job takes too long for the event loop.
  void free_in_background(std::shared_ptr<const void> garbage) {
    outbox.get_effects().background_work.push_back({[garbage = std::move(garbage)]() mutable { garbage.reset(); }});
  }
};

}  // namespace handoff
