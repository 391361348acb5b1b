// One job in the scheduler: its ledger and what is derived from it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <memory>
#include <ranges>
#include <vector>

#include "job/job_graph.h"
#include "plan/job_plan.h"
#include "scheduler/effects.h"
#include "scheduler/estimates.h"
#include "scheduler/ledger.h"

namespace handoff {

// Values of Task::queue besides a worker index and kNone.
inline constexpr uint32_t kSharedQueue = kNone - 1;
inline constexpr uint32_t kThrottledQueue = kNone - 2;
inline constexpr uint32_t kUnfitQueue = kNone - 3;
inline constexpr uint32_t kUnreachableQueue = kNone - 4;

// How a ready task relates to the worker where it waits.
enum class Lane : uint8_t {
  kLocal,   // A consumer whose inputs are there.
  kRemote,  // A consumer that needs downloads.
  kRoot,
};

struct Task {
  uint64_t min_disk_bytes = 0;       // An attempt ran out of disk with less for its outputs.
  uint32_t missing_input_count = 0;  // Inputs that are not available.
  uint32_t component = 0;
  uint32_t height = 0;  // Tasks on the longest path from it to the end of the job.
  uint32_t part = kNone;
  uint32_t queue = kNone;                // Where the ready task waits.
  WorkerIndex preferred_worker = kNone;  // Overrides the worker of the part.
  WorkerIndex failed_worker = kNone;     // Where the last failed attempt ran.
  float recompute_seconds = 0;           // Run time of the task and of the ancestors that a rerun would need.
  uint8_t worker_error_count = 0;
  uint8_t rollback_count = 0;       // Reruns that changed its outputs although its inputs were the same.
  bool is_ready = false;            // Pending, and every input is available.
  bool has_stale_ancestor = false;  // Set only for a committed task.
  bool is_root = false;             // Running it frees no disk space, so it is admitted last.
  Lane lane = Lane::kRemote;        // While it is queued.

  bool is_displaced = false;  // Some input is not where the plan expects it.
  bool needs_input_copies = false;
};

struct Object {
  absl::InlinedVector<WorkerIndex, 4> holders;  // Workers with a replica in any state.
  uint32_t reference_count = 0;                 // Open consumers, plus one for an undelivered result.
  uint32_t hold_count = 0;                      // Consumers that may rerun, if the object is hot or cannot be remade.
  uint32_t present_count = 0;                   // Complete replicas.
  bool is_available = false;                    // Consumers may be assigned.
  bool needs_second_copy = false;               // By the replication policy.

  bool is_needed() const { return reference_count + hold_count > 0; }
};

// Tasks that are connected through objects that can be remade. None of them reruns once `open_count` is zero.
struct Component {
  uint32_t open_count = 0;  // Open tasks and undelivered results.
  bool has_holds = false;
  TaskIndex first_task = kNone;  // Whose holds are not released. The others follow in Job::next_component_task.
};

enum class GroupState : uint8_t { kClosed, kQueued, kPlanning, kOpen, kClaimed };

// The tasks of one group that are planned for one worker.
struct Part {
  std::vector<TaskIndex> tasks;
  uint32_t group = 0;
  WorkerIndex worker = kNone;
  uint64_t peak_bytes = 0;
  TimeUs created_at = 0;
  bool has_ready_task = false;  // Meaningful while the part has no worker.
};

// Ranks of ready tasks.
using RankQueue = absl::btree_set<uint32_t>;

struct ReadyQueue {
  std::array<RankQueue, 3> lanes;

  RankQueue& get_lane(Lane lane) { return lanes[static_cast<size_t>(lane)]; }
  size_t size() const { return lanes[0].size() + lanes[1].size() + lanes[2].size(); }
};

struct ArrayProgress {
  uint32_t task_count = 0;
  uint32_t finished_count = 0;
  uint32_t failed_count = 0;
  uint32_t running_count = 0;
  uint64_t run_time_ms = 0;  // Of the finished tasks.
  RankQueue throttled;       // Ready, but the array is at max_concurrent.
};

// Counts that follow from the task rows and the object rows.
struct JobCounts {
  uint32_t tasks_by_state[5] = {};  // Without uploads.
  uint32_t open_task_count = 0;     // With uploads.
  uint32_t result_count = 0;
  uint32_t pending_result_count = 0;
  uint32_t delivered_result_count = 0;
  uint32_t stale_task_count = 0;
  uint32_t open_stale_task_count = 0;  // Non-zero while a rollback is in progress.
  uint64_t attempt_count = 0;
  uint64_t rerun_count = 0;

  bool operator==(const JobCounts&) const = default;
};

struct JobPlacement {
  std::vector<GroupState> group_states;
  absl::btree_set<uint32_t> queued_groups;  // Closed groups with a ready task.
  std::vector<Part> parts;
  absl::btree_set<std::pair<uint32_t, uint32_t>> unclaimed_parts;  // Group and part.
  absl::btree_map<WorkerIndex, std::vector<uint32_t>> worker_parts;
  std::deque<ReadyQueue> worker_queues;  // By worker index; grown on demand, which keeps references valid.
  RankQueue shared_queue;                // Ready tasks that any worker may take.
  RankQueue unfit_queue;                 // Ready tasks that fit no usable worker.
  RankQueue unreachable_queue;           // Ready tasks with an input that only absent workers have.
  uint64_t generation = 0;               // Of the plan; results for an older one are dropped.
  uint32_t planning_part_count = 0;      // Expected from the partitions in progress.
  uint32_t last_part_count = 0;
  uint32_t planned_task_count = 0;    // Open tasks when the plan was started.
  uint32_t planned_worker_count = 0;  // 0 until a group is opened.
  double planned_object_bytes = 0;
  double part_count_remainder = 0;  // Rounding remainder of the groups' shares of the workers.
};

struct GroupRoots {
  uint32_t peak_count = 0;  // The most roots whose outputs are stored at once in the planned order.
  uint32_t ready_count = 0;
  uint32_t ready_consumer_count = 0;
  TaskIndex sample_task = kNone;  // Stands for all roots in size estimates.
  bool is_started = false;        // A root was assigned or a consumer was ready, so the group may have outputs stored.
};

struct RootAdmission {
  std::vector<GroupRoots> groups;
  // The ready_count and the index of each started group that has a ready task.
  absl::btree_set<std::pair<uint32_t, uint32_t>> started_groups;
};

struct JobUploads {
  std::deque<ObjectIndex> unplaced;
  absl::btree_map<ObjectIndex, ConnectionId> in_flight;  // With the connection that was told the target.
  uint32_t open_task_count = 0;
  ConnectionId polling_connection = 0;  // Of the last request, unless its reply let the submitter leave.
  TimeUs last_request_at = 0;
  TimeUs last_progress_at = 0;  // A target was listed, or received bytes.
};

struct Job {
  Ledger ledger;
  std::shared_ptr<const JobGraph> graph;  // Null once released.

  // The rest exists only while the job is live.
  std::shared_ptr<const JobPlan> plan;
  std::vector<Task> tasks;
  std::vector<Object> objects;
  std::vector<Component> components;
  std::vector<TaskIndex> next_component_task;
  std::vector<ArrayProgress> arrays;
  JobCounts counts;
  Estimates estimates;
  JobPlacement placement;
  RootAdmission admission;
  JobUploads uploads;
  absl::btree_set<TaskIndex> saving_tasks;
  std::vector<uint32_t> replica_counts;              // By worker index; grown on demand.
  std::set<ObjectIndex> retained_objects;            // Unreferenced, and kept for a rollback.
  absl::btree_set<ObjectIndex> collectable_results;  // Available and not delivered.
  ConnectionId digest_connection = 0;                // The collector that `is_digest_sent` refers to.
  std::vector<bool> is_digest_sent;                  // By task. Also set for those in `digest_stack`.
  std::vector<TaskIndex> digest_stack;               // Tasks whose digests and ancestors are still to be sent.
  uint32_t ready_task_count = 0;
  uint32_t exhausted_task_count = 0;  // Failed by their own commands.
  uint32_t spill_count = 0;           // Disk stalls that copies resolved since the last first-time commit.

  uint64_t assigned_cpus = 0;
  uint64_t bytes_stored = 0;
  TimeUs last_collect_at = 0;
  bool are_totals_dirty = false;
  bool is_stopped = false;  // By max_failed_tasks. No task is ready, and the job ends once its results are collected.

  JobId get_id() const { return ledger.id; }
  bool is_live() const { return !ledger.final_status.has_value(); }
  auto get_outputs(TaskIndex task) const { return graph->get_outputs(task); }
  uint64_t get_size(ObjectIndex object) const { return ledger.objects[object].size_bytes; }
  bool can_rerun(TaskIndex task) const { return graph->get_settings(task).rerun != RerunMode::kNever; }
  bool can_remake(ObjectIndex object) const { return can_rerun(graph->get_producer(object)); }
  bool is_upload(TaskIndex task) const { return graph->get_settings(task).is_upload; }
  bool is_hot(ObjectIndex object) const { return plan->is_hot_object[object]; }
  // Whether consumers that may rerun keep `object` stored after they commit.
  bool is_held_for_reruns(ObjectIndex object) const { return is_hot(object) || !can_remake(object); }
  bool is_pending_result(ObjectIndex object) const {
    return graph->is_result(object) && ledger.objects[object].delivery == Delivery::kPending;
  }
  // Whether the task's outputs, if committed, descend from current bytes only.
  // Remaking a deleted output of a nondeterministic task can restart the rollback that needs it, without end.
  bool is_pinned_for_rollback(ObjectIndex object) const {
    return counts.open_stale_task_count > 0 && tasks[graph->get_producer(object)].rollback_count > 1;
  }
  bool is_current(TaskIndex task) const { return !ledger.tasks[task].is_stale && !tasks[task].has_stale_ancestor; }
};

// Adds the row of `task` to the job's counts (sign = 1) or removes it (sign = -1).
void count_task(Job& job, TaskIndex task, int sign);

// Computes the derived tables from `job.ledger`, `job.graph` and `job.plan`, with no replica known.
void derive_job_tables(Job& job);

// Builds a job from its journaled state. Slow for a large graph; callable on any thread.
std::shared_ptr<Job> restore_job(std::shared_ptr<const JobGraph> graph, Ledger ledger);

}  // namespace handoff
