// The state of the default policy. None of it is journaled, and no promise depends on it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "scheduler/core/commands.h"
#include "scheduler/model/cluster_model.h"
#include "scheduler/model/job_model.h"
#include "scheduler/model/risk_model.h"
#include "scheduler/model/zone_model.h"
#include "scheduler/policy/min_heap.h"
#include "scheduler/policy/prefix_sum_tree.h"

namespace handoff::policy {

using TaskQueue = absl::btree_set<Priority>;
// Tasks of one kind need about the same CPUs, memory and resources, and either all take disk space or all free it. So
// the head of their queue stands for all.
using DemandKind = uint32_t;

enum class Stage : uint8_t {
  kNone,      // It is neither ready nor assigned.
  kShared,    // It has no home, and any worker may claim it.
  kFetching,  // Its home lacks an input.
  kRunnable,
  kAssigned,
  kNotAdmitted,  // Tasks in this and the following stages wait in JobState::deferred_tasks.
  kThrottled,
  kUnfit,
};

struct TaskPlacement {
  Priority priority = 0;     // Its key in its queue.
  WorkerIndex home = kNone;  // Where it is expected to run, or has run.
  uint32_t part = kNone;     // kNone: its whole group.
  uint32_t absent_count = 0;
  uint32_t prefetch_count = 0;  // Inputs that have appeared on other workers than its home.
  DemandKind kind = 0;
  uint32_t slot_count = 0;          // Its term in WorkerState::queued_slots.
  float slot_seconds = 0;           // Its term in WorkerState::queued_slot_seconds or assigned_slot_seconds.
  float open_seconds = 0;           // Its term in PolicyState::open_cpu_seconds.
  float waiting_bytes = 0;          // Its term in JobState::waiting_output_bytes.
  uint32_t waiting_cpus = 0;        // Its term in JobState::waiting_cpus.
  WorkerIndex listed_home = kNone;  // Its key in JobState::homes.
  TimeUs expected_end = 0;          // In the last plan that covered it.
  TimeUs exited_at = 0;             // Set while its outputs are being saved.
  bool is_planned = false;          // A plan has chosen its home with all inputs known.
  Stage stage = Stage::kNone;
  bool has_left_part = false;            // Its consumers in that part may follow it.
  bool has_deferred_prefetches = false;  // An input has appeared while the task could still be skipped.
  bool is_oversized = false;             // Some worker has too little memory for it.

  // `kind` without its bit for disk growth, which can change between a reservation and the assignment.
  DemandKind get_slot_kind() const { return kind / 2; }
};

// Tasks of a split group that one worker claims together.
struct Part {
  std::vector<TaskIndex> tasks;  // By rank.
  WorkerIndex worker = kNone;    // The one that has claimed it.
  double peak_bytes = 0;
  bool has_next_part = false;  // Its group needs several disks, and frees them only when the next part has run too.
};

// What was known when a group was first claimed.
struct GroupPlan {
  double output_bytes = 0;
  uint32_t worker_count = 0;
  uint32_t part_count = 1;
  WorkerIndex zone_worker = kNone;  // Its parts are for the zone of this worker. kNone: for any.
};

// The open tasks of a job that have one worker as their home.
struct HomeTasks {
  absl::btree_set<uint32_t> ranks;
  double cpu_seconds = 0;
  TimeUs planned_at = 0;
};

// What the loss of a committed task's outputs would cost. See replication.h.
struct OutputRisk {
  float recompute_seconds = 0;  // Of a worker, with the ancestors that would rerun too.
  float value = 0;              // That time over the time of one copy of each needed output.
  float committed_seconds = 0;  // After JobState::started_at.
  float due_hazard = 0;         // The cumulative hazard at which the outputs are reviewed again.
  // So many copies of each output are worth the last free space of a disk. The index is PolicyState::is_space_scarce.
  std::array<uint8_t, 2> kept_copy_counts = {1, 1};
  bool is_queued = false;  // For a review.
  bool has_timer = false;
};

// When the open tasks of a job are expected to end, in seconds after `made_at`.
struct Forecast {
  TimeUs made_at = 0;
  std::vector<float> task_seconds;                        // Empty before the first forecast.
  absl::flat_hash_map<std::string, float> array_seconds;  // By name.
  float job_seconds = 0;
  bool is_lower_bound = false;  // Some class of tasks has no sample, and counts as taking no time.
};

// Lower goes first: the negated priority, JobState::reservation, the assigned CPUs and the id. So a small job never
// waits behind a large one.
using JobOrder = std::tuple<int64_t, uint64_t, uint64_t, JobId>;
inline constexpr uint64_t kNoReservation = UINT64_MAX;

struct JobState {
  explicit JobState(const Job& job)
      : job(job),
        negated_priority(-int64_t{job.graph->get_priority()}),
        model(job),
        tasks(job.tasks.size()),
        waiting_output_bytes(job.tasks.size()),
        waiting_cpus(job.tasks.size()),
        risks(job.tasks.size()) {}

  const Job& job;
  const int64_t negated_priority;
  JobModel model;
  std::vector<TaskPlacement> tasks;
  absl::btree_map<WorkerIndex, HomeTasks> homes;  // Only workers with open tasks.
  std::vector<Part> parts;
  absl::btree_map<uint32_t, GroupPlan> claimed_groups;
  absl::btree_map<DemandKind, TaskQueue> shared_queues;  // No queue is empty.
  // Ranks, by stage and, for kThrottled, by array. No set is empty.
  absl::btree_map<std::pair<Stage, uint32_t>, absl::btree_set<uint32_t>> deferred_tasks;
  // By rank, for the ready tasks that wait for a slot, an input or admission.
  PrefixSumTree waiting_output_bytes;
  PrefixSumTree waiting_cpus;
  std::optional<JobOrder> listed_order;  // Its key in PolicyState::sharing_jobs.
  std::vector<OutputRisk> risks;         // By task.
  TaskIndex next_refreshed_task = 0;     // The first task to which the model's last refresh has not been applied.
  uint32_t next_reviewed_group = 0;      // The first group that has not been reviewed since that refresh.
  uint64_t request_count = 0;
  double open_cpu_seconds = 0;
  double part_count_remainder = 0;
  uint32_t partition_count = 0;  // Partitioner runs in progress.
  Forecast forecast;
  TimeUs next_forecast_at = 0;
  TimeUs started_at = 0;
  uint64_t reservation = kNoReservation;  // Its position among the jobs that wait to start a task of `reserved_kind`.
  DemandKind reserved_kind = 0;
  TimeUs planned_at = 0;
  TimeUs improved_at = 0;          // The start of the last plan that saved more than noise.
  double unclaimed_seconds = 0;    // In the last problem.
  double plan_seconds = 0;         // The time that the last plan covers.
  int low_gain_plan_count = 0;     // Plans in a row that gained little.
  bool accepts_claims = false;     // All its tasks have been added, and their homes recovered.
  bool has_empty_problem = false;  // The last problem had no task, and none has been queued or assigned since.
  bool has_new_work = false;       // Since the last plan, a part was claimed or the estimates have changed.

  // Returns the tasks that are claimed together with `task`. Some may have moved to other parts.
  std::span<const TaskIndex> get_part_tasks(TaskIndex task) const {
    return tasks[task].part == kNone ? job.plan->get_group_tasks(job.plan->task_groups[task])
                                     : parts[tasks[task].part].tasks;
  }
  // Whether `producer` has left the part that it shared with `task`.
  bool may_follow(TaskIndex task, TaskIndex producer) const {
    return tasks[producer].has_left_part && tasks[task].part != kNone && tasks[producer].part == tasks[task].part;
  }
  JobOrder get_order() const { return {negated_priority, reservation, job.assigned_cpus, job.get_id()}; }
};

// Added to the priority of a download whose consumer is not ready.
inline constexpr Priority kPrefetchOffset = Priority{1} << 62;
inline bool is_prefetch(Priority priority) { return priority > kPrefetchOffset / 2; }

// An object that a worker should download.
struct FetchRequest {
  Priority priority = 0;
  uint64_t remaining_bytes = 0;
  TaskIndex task = kNone;      // The consumer that gave it its priority. kNone: it is a second copy.
  WorkerIndex source = kNone;  // Until it starts, only the likely one. The worker itself stands for a stored copy.
  uint8_t redirect_count = 0;
  bool is_started = false;
  bool is_broadcast = false;                  // Most workers will need the object, and may get it through this one.
  bool has_relay = false;                     // Its source had no complete replica when it started.
  bool follows_relay = false;                 // Since `sampled_at`, it may have waited for its source's own download.
  absl::InlinedVector<TaskIndex, 4> waiters;  // Sorted. The worker's tasks in stage kFetching that read the object.
  std::array<LinkSample, 2> sampled_links;    // The counters of its two ends at `sampled_at`.
  uint64_t sampled_bytes = 0;                 // `remaining_bytes` at that time.
  TimeUs sampled_at = 0;
  TimeUs expected_end = 0;
};

// The bytes that one direction of a link has yet to carry.
struct LinkBacklog {
  int64_t requested_bytes = 0;
  double carried_bytes = 0;  // Cumulative.
};

struct WorkerQueue {
  TaskQueue runnable;
  TaskQueue fetching;
};

// Lower is a better choice for a new task: whether queued tasks will take its free slots, its slowdown and its index.
using IdleOrder = std::tuple<bool, float, WorkerIndex>;

// A worker's requests from one source. While it has unstarted ones, it is open, or awaits its source's upload window,
// or is listed for a retry. So only an event or that list leads to another look at it.
struct SourceQueue {
  static constexpr Priority kUnlisted = std::numeric_limits<Priority>::max();

  Priority open_priority = kUnlisted;     // Of its current entry in WorkerState::open_sources.
  Priority waiting_priority = kUnlisted;  // Of its current entry in WorkerState::waiting_destinations of the source.
  uint32_t unstarted_count = 0;
  bool awaits_retry = false;  // It is listed in WorkerState::retried_sources.
  int64_t requested_bytes = 0;
  LinkLoad load;                                         // The started requests.
  MinHeap<std::pair<Priority, Key>> unstarted_requests;  // It may have outdated entries.
};

struct WorkerState {
  // By the job's negated priority, its id and the kind. No queue is empty.
  absl::btree_map<std::tuple<int64_t, JobId, DemandKind>, WorkerQueue> queues;
  uint64_t queued_slots = 0;
  double queued_slot_seconds = 0;
  double assigned_slot_seconds = 0;
  TimeUs blocked_since = 0;                         // Since then it has had a free slot and a task that must not start.
  std::tuple<TimeUs, JobId, DemandKind> last_turn;  // The last assignment that ended a reservation.
  TimeUs no_lookahead_until = 0;                    // It runs a task whose successor is critical.
  bool is_unpredictable = true;  // Its speed is unknown, or attempts have waited too long behind one.
  TimeUs changed_at = 0;         // The last change of its attempts, replicas or queues.
  TimeUs reviewed_at = 0;
  std::optional<IdleOrder> idle_order;  // Its key in PolicyState::idle_workers.
  float link_share = 0;                 // The share of its busy time for which it downloads in the last plan.
  bool is_usable = false;
  bool needs_dispatch = false;
  bool awaits_claims = false;  // Its last dispatch has found a task of a job that accepts no claims yet.
  bool is_listed_as_loaded = false;
  bool was_interrupted = false;  // The work budget ended its last pass over `open_sources`.
  bool needs_transfers = false;
  uint32_t cpus = 0;            // Its term in PolicyState::usable_cpus.
  uint64_t capacity_bytes = 0;  // Its term in PolicyState::usable_capacity_bytes.
  uint32_t scan_count = 0;
  int64_t scan_delay = 0;  // Changes that must happen before its replicas are searched for evictions again.
  std::array<TimeUs, 2> next_scan_at = {};  // Index 1 is for a stuck worker, whose search has more candidates.

  absl::flat_hash_map<Key, FetchRequest> requests;
  uint32_t fetching_task_count = 0;                       // Its tasks in stage kFetching.
  absl::flat_hash_map<WorkerIndex, SourceQueue> sources;  // Only sources with requests.
  // Sources from which it may be able to start a download, and destinations that wait for its upload window. Both may
  // have outdated entries.
  MinHeap<std::pair<Priority, WorkerIndex>> open_sources;
  MinHeap<std::pair<Priority, WorkerIndex>> waiting_destinations;
  // No single event announces that their first requests can start, as when another holder has become the better source.
  std::vector<WorkerIndex> retried_sources;
  // Those of `retried_sources` whose first requests wait for disk space. It may have outdated entries.
  absl::btree_set<std::pair<Priority, WorkerIndex>> postponed_sources;
  uint64_t retry_free_bytes = 0;  // `postponed_sources` are retried once this many bytes are free.
  TimeUs next_retry_at = 0;       // When `retried_sources` are opened.
  uint32_t broadcast_count = 0;   // Its started requests with `is_broadcast`.
  LinkBacklog incoming;
  LinkBacklog outgoing;

  // Whether it has a free slot and no queued task for it.
  bool is_starving() const { return idle_order && !std::get<0>(*idle_order); }
  LinkLoad get_source_load(WorkerIndex source) const {
    const auto queue = sources.find(source);
    return queue == sources.end() ? LinkLoad() : queue->second.load;
  }
};

struct PolicyState {
  explicit PolicyState(const Commands& commands) : commands(commands), core(commands.get_view()), cluster(core) {}

  Commands commands;
  const CoreView core;
  ClusterModel cluster;
  ZoneModel zones;
  RiskModel risk{core, cluster, zones};

  absl::flat_hash_map<JobId, std::unique_ptr<JobState>> jobs;
  absl::btree_set<JobOrder> sharing_jobs;  // Those with shared tasks.
  absl::btree_set<JobId> placed_jobs;      // Those with open tasks that have a home.
  absl::btree_set<JobId> deferring_jobs;
  absl::btree_set<JobId> outdated_jobs;
  double open_cpu_seconds = 0;
  uint64_t queued_slots = 0;  // Of all workers.
  uint64_t reservation_count = 0;
  bool has_new_shared_tasks = false;
  Key last_claimed_part = 0;  // The job and the index of the last claimed part with `has_next_part`.

  std::deque<WorkerState> workers;
  uint32_t usable_worker_count = 0;
  uint64_t usable_cpus = 0;
  double usable_capacity_bytes = 0;
  absl::btree_set<IdleOrder> idle_workers;  // They have a free slot and nothing to start.
  std::deque<WorkerIndex> dispatch_workers;
  // Those of `dispatch_workers` that have queued tasks. It may have outdated entries.
  std::deque<WorkerIndex> loaded_workers;
  std::deque<WorkerIndex> transfer_workers;
  std::vector<std::function<void()>> background_results;  // Applied in the next turn, after the core's changes.
  uint64_t random_count = 0;
  JobId last_forecast_job = 0;
  bool is_forecasting = false;

  // Returns null if the job has ended.
  JobState* find_job(JobId id) const {
    const auto entry = jobs.find(id);
    return entry == jobs.end() ? nullptr : entry->second.get();
  }
  JobState& get_job(Key key) const { return *jobs.at(get_job_id(key)); }
  // Returns kNone unless the task's home is usable.
  WorkerIndex get_home(const JobState& job, TaskIndex task) const {
    const WorkerIndex home = job.tasks[task].home;
    return home != kNone && workers[home].is_usable ? home : kNone;
  }
  double get_lifetime_seconds(WorkerIndex worker) const {
    const std::optional<TimeUs>& end = core.get_worker(worker).lifetime_end;
    return end ? to_seconds(*end - core.get_time()) : std::numeric_limits<double>::infinity();
  }
  // The time that all open tasks need if no CPU idles.
  double get_horizon_seconds() const {
    return open_cpu_seconds / static_cast<double>(std::max<uint64_t>(usable_cpus, 1));
  }
  // Whether a second copy of every object would take the fifth of the disks that admission leaves free. Admission does
  // not count the policy's copies, so they could then leave no space for any task.
  bool is_space_scarce() const { return static_cast<double>(core.get_held_bytes()) > 0.4 * usable_capacity_bytes; }
  uint32_t get_kept_copy_count(const JobState& job, ObjectIndex object) const {
    return job.risks[job.job.graph->get_producer(object)].kept_copy_counts[is_space_scarce() ? 1 : 0];
  }
  // Whether a worker has a free slot and no queued task for it.
  bool has_starving_worker() const { return !idle_workers.empty() && !std::get<0>(*idle_workers.begin()); }
  size_t draw_index(size_t count) { return mix_bits(++random_count) % count; }
  WorkBudget make_budget(WorkBudget::Phase phase) const { return {core.get_metrics(), core.get_options(), phase}; }

  void request_dispatch(WorkerIndex worker) {
    if (!std::exchange(workers[worker].needs_dispatch, true)) dispatch_workers.push_back(worker);
    if (!workers[worker].queues.empty() && !std::exchange(workers[worker].is_listed_as_loaded, true))
      loaded_workers.push_back(worker);
  }
  void request_transfers(WorkerIndex worker) {
    if (!std::exchange(workers[worker].needs_transfers, true)) transfer_workers.push_back(worker);
  }
};

}  // namespace handoff::policy
