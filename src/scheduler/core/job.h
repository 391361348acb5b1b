// One job in the core: its journaled state, and the tables that are derived from it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "base/zero_pages.h"
#include "job/job_graph.h"
#include "plan/job_plan.h"
#include "scheduler/core/effects.h"
#include "scheduler/core/holder_list.h"
#include "scheduler/core/journaled_job.h"
#include "scheduler/core/prefix_peak_tree.h"
#include "scheduler/core/scan_cursors.h"
#include "scheduler/core/storage_state.h"
#include "scheduler/core/worker_entry.h"

namespace handoff {

struct Task {
  int64_t stored_bytes = 0;          // Its outputs' share of DiskBooking::held_bytes.
  int64_t sandbox_input_bytes = 0;   // Booked for the inputs that its sandbox copies or unpacks.
  uint32_t missing_input_count = 0;  // Inputs that are neither available nor omitted.
  uint32_t component = 0;
  WorkerIndex failed_worker = kNone;  // Where the last failed attempt ran.
  uint8_t worker_error_count = 0;
  uint8_t signal_count = 0;       // Attempts that ended because a signal made their worker exit.
  uint8_t rollback_count = 0;     // Reruns that changed its outputs although its inputs were the same. Saturates.
  bool is_ready = false;          // Pending, neither delayed, deferred nor undecided, and no input is missing.
  bool is_exclusive = false;      // The loss of one more worker would fail it, so it shares that with no other task.
  bool is_delayed = false;        // By its retry_delay.
  bool has_new_omission = false;  // Job::reduced_inputs is out of date.
  bool is_undecided = false;      // It may have absent inputs that decide_task has yet to look at. See skips.h.
  bool may_be_skipped =
      false;  // No input is prefetched for it. False once each entry of `inputs` has a present output.
  bool has_stale_ancestor = false;  // Set only for a committed task.
  bool has_never_descendant = false;
  bool may_have_rejected_rerun = false;  // Its rerun or an ancestor's may have to reproduce the earlier bytes.
  bool needs_input_copies = false;
  bool has_refused_link = false;  // An attempt has ended with OUTCOME_LINK_REFUSED.
  bool has_booked_hint = false;   // Its consumers with copy_inputs have booked its hint, as its outputs are unknown.
};

// kKept: an output of rerun=never that no task of its job needs. A takeover may, so it is not booked as released.
enum class Booking : uint8_t { kNone, kAwaitedUpload, kStored, kKept };

// A job has about ten objects per task, so this fills half a cache line. All bytes are zero once an object is released.
struct Object {
  HolderList holders;               // Workers with a replica in any state, the durable ones first.
  uint32_t reference_count = 0;     // Open consumers, plus one for an undelivered result.
  uint32_t hold_count = 0;          // Consumers that may rerun, if Job::is_held_for_reruns.
  uint32_t present_count = 0;       // Complete replicas on workers that are not silent.
  uint32_t silent_count : 24 = 0;   // The other complete replicas.
  bool is_available = false;        // Consumers may be assigned.
  uint32_t durable_count : 24 = 0;  // The first of `holders`.
  Booking booking = Booking::kNone;

  std::span<const WorkerIndex> get_durable_holders() const { return {holders.data(), durable_count}; }
  bool is_needed() const { return reference_count + hold_count > 0; }
};
static_assert(sizeof(Object) == 32);

// Tasks that are connected through objects that can be recomputed. None of them reruns once `open_count` is zero.
struct Component {
  uint32_t open_count = 0;          // Open tasks and undelivered results.
  uint32_t unsuccessful_count = 0;  // Tasks with TaskRow::is_unsuccessful, and abandoned results.
  bool has_holds = false;
  TaskIndex first_task = kNone;  // Whose holds are not released. The others follow in Job::next_component_task.
};

struct ArrayProgress {
  uint32_t task_count = 0;
  uint32_t finished_count = 0;
  uint32_t skipped_count = 0;  // Not in `finished_count`.
  uint32_t failed_count = 0;
  uint32_t running_count = 0;
  uint64_t run_time_ms = 0;  // Of the finished tasks.
};

// Counts that follow from the task rows and the object rows.
struct JobCounts {
  uint32_t tasks_by_state[5] = {};         // Without uploads.
  uint32_t cancelled_task_count = 0;       // The part of the failed ones with TaskRow::is_cancelled.
  uint32_t skipped_task_count = 0;         // The part of the done ones with TaskRow::is_skipped.
  uint32_t open_task_count = 0;            // With uploads.
  uint32_t open_protected_task_count = 0;  // Those with Job::has_protected_output.
  uint32_t open_upload_count = 0;
  uint32_t open_kept_result_count = 0;  // The part of `open_upload_count` that is not from [files].
  uint32_t result_count = 0;
  uint32_t pending_result_count = 0;
  uint32_t delivered_result_count = 0;
  uint32_t absent_result_count = 0;    // The part of the delivered ones that is absent.
  uint32_t pending_receipt_count = 0;  // Tasks with Job::lacks_check_receipt.
  uint32_t stale_task_count = 0;
  uint32_t open_stale_task_count = 0;  // Non-zero while a rollback is in progress.
  uint64_t attempt_count = 0;
  uint64_t rerun_count = 0;

  bool operator==(const JobCounts&) const = default;
};

struct BookedSizes {
  int64_t peak_bytes = 0;
  std::vector<int64_t> output_bytes;
};

// The sizes that the attempts of one class of tasks have written.
struct SizeSamples {
  uint32_t task_count = 0;  // In the class.
  uint32_t sample_count = 0;
  uint64_t max_peak_bytes = 0;  // Of outputs and scratch files.
  double peak_bytes = 0;        // A sum, as are the next.
  std::vector<double> output_bytes;
  // The means in the profile, for the tasks before DiskBooking::first_outdated_task and for the others.
  BookedSizes current_means;
  BookedSizes outdated_means;
  bool has_new_means = false;  // The two differ.
};

// The disk space that the job holds, and how that would change if its open tasks ran in the serial order.
struct DiskBooking {
  std::vector<SizeSamples> classes;
  // By object. In the serial order, it is deleted after the task of this rank.
  std::vector<uint32_t> release_ranks;
  PrefixPeakTree profile;  // At 2 * rank what that task allocates, and at 2 * rank + 1 what is released after it.
  int64_t held_bytes = 0;  // Needed objects, and the expected writes of assigned attempts.
  int64_t second_copy_bytes = 0;   // The part of `held_bytes` that protection adds.
  int64_t future_bytes = 0;        // The sum of the allocations in `profile`.
  int64_t estimated_bytes = 0;     // The part of `future_bytes` that tasks without a `disk` hint allocate.
  int64_t in_order_bytes = 0;      // The stored outputs of the tasks before `front_rank`.
  int64_t listed_need_bytes = -1;  // Its key in AdmissionState::started_jobs. -1: not listed.
  uint64_t max_output_bytes = 0;   // No object that is known or hinted is larger.
  uint32_t front_rank = 0;         // Of the first open task.
  uint32_t max_sample_count = 1;   // Of any class, and at least 1.
  int64_t copy_count = 2;          // Booked for an object that cannot be recomputed.
  bool has_unhinted_task = false;
  bool has_irreplaceable_output = false;
  bool has_never_task = false;      // Other than an upload.
  bool has_new_class_size = false;  // Since the serial order was chosen.
  bool is_revising_order = false;
  bool is_dirty = false;                  // It is listed in AdmissionState::dirty_jobs.
  TaskIndex first_outdated_task = kNone;  // kNone: no rebuild is in progress.
  TimeUs next_rebuild_at = 0;
};

// Failed transfers with a client, without progress in between.
struct FailureStreak {
  TimeUs first_at = 0;
  TimeUs last_at = 0;  // 0: there is none.
};

struct JobUploads {
  absl::btree_set<std::pair<uint32_t, ObjectIndex>> unplaced;  // With the rank of the upload's task.
  absl::btree_map<ObjectIndex, ConnectionId> in_flight;        // With the connection that was told the target.
  ConnectionId polling_connection = 0;  // Of the last request, unless its reply let the submitter leave.
  absl::btree_map<ObjectIndex, std::string> unavailable;  // The client cannot push these, for that cause.
  TimeUs attached_until = 0;  // Until then, a client that stays for the whole job is expected to ask again.
  TimeUs last_request_at = 0;
  TimeUs last_progress_at = 0;  // A target was listed, or received bytes.
  FailureStreak failures;
};

// What stall.h knows about a job.
struct JobStall {
  TimeUs last_active_at = 0;  // When Job::activity_count last changed.
  // The next three are reset when an attempt of the job starts.
  TimeUs exhausted_at = 0;         // Non-zero: since then, the searches have found no space for it.
  bool has_failed_search = false;  // One of them has moved objects in vain.
  std::string note;                // What it waits for, if that is space.
  // The steps of shortage.h that it has reached.
  bool may_undercut_hints = false;  // A task may start with less space than its `disk` hint.
  bool may_spill = false;           // Replicas may be moved to a store for it.
};

struct Job {
  JournaledJob journaled;                 // Only apply_record changes it.
  std::shared_ptr<const JobGraph> graph;  // Null once released.

  // The rest exists only while the job is live.
  std::shared_ptr<const JobPlan> plan;
  std::vector<Task> tasks;
  std::vector<Object> objects;
  ZeroPageReleaser object_pages;
  std::vector<Component> components;
  std::vector<TaskIndex> next_component_task;
  std::vector<ArrayProgress> arrays;
  JobCounts counts;
  pb::JobTotals totals;  // Journaled with the next batch.
  DiskBooking booking;
  JobStall stall;
  JobUploads uploads;
  JobStorage storage;
  std::vector<uint32_t> replica_counts;              // By worker index; grown on demand.
  absl::btree_set<ObjectIndex> collectable_results;  // Available and not delivered.
  ConnectionId digest_connection = 0;                // The collector that `is_digest_sent` refers to.
  std::vector<bool> is_digest_sent;                  // By task. Also set for those in `digest_stack`.
  std::vector<TaskIndex> digest_stack;               // Tasks whose digests and ancestors are still to be sent.
  absl::flat_hash_map<TaskIndex, std::vector<ObjectIndex>> reduced_inputs;  // See get_inputs.
  absl::btree_set<uint64_t> environment_hashes;                  // Known to be part of journaled.environment.
  absl::btree_map<TaskIndex, std::string> background_processes;  // As in AttemptStarted, if not empty.
  ScanCursors unsaved_output_cursors;
  ScanCursors lost_output_cursors;
  ScanCursors outdated_input_cursors;
  uint32_t ready_task_count = 0;
  uint32_t delayed_task_count = 0;
  uint32_t exhausted_task_count = 0;  // Failed by their own commands.
  uint64_t silent_replica_count = 0;  // While it is positive, every rerun of the job is speculative.
  uint64_t assigned_cpus = 0;         // An import counts as one, so this is 0 only if the job has no attempt.
  uint64_t bytes_stored = 0;
  TimeUs last_collect_at = 0;
  TimeUs hold_started_at = 0;       // If it is held. Later by the time for which no scheduler has run since.
  FailureStreak delivery_failures;  // While only a delivery can advance the job.
  uint64_t activity_count = 0;      // Its part of State::activity_count.
  // By max_failed_tasks or a submit_error. No task is ready, and the job ends once its results are collected.
  bool is_stopped = false;
  bool awaits_protection = false;          // No task with has_protected_output is ready. See update_protection_wait.
  bool has_confirmed_environment = false;  // See expected_environments.h.
  bool awaits_holders = false;             // After a takeover, no task is ready until they have reconnected.
  bool defers_reruns = false;  // During the grace period, a worker may yet report the outputs that seem lost.

  JobId get_id() const { return journaled.id; }
  Key get_key(uint32_t index) const { return make_key(journaled.id, index); }
  bool is_live() const { return !journaled.final_status.has_value(); }
  bool is_held() const { return totals.held_until_unix_ms() != 0; }
  const TaskRow& get_row(TaskIndex task) const { return journaled.tasks[task]; }
  const ObjectRow& get_object_row(ObjectIndex object) const { return journaled.objects[object]; }
  uint32_t get_rank(TaskIndex task) const { return plan->task_ranks[task]; }
  // What the task reads: its inputs without the omitted and the absent ones, at the latest once it is ready. This stays
  // the same while it is assigned. References and holds cover all inputs.
  std::span<const ObjectIndex> get_inputs(TaskIndex task) const {
    return reduced_inputs.empty() || !reduced_inputs.contains(task) ? graph->get_inputs(task) : reduced_inputs.at(task);
  }
  bool is_omitted_input(TaskIndex task, ObjectIndex input) const {
    return graph->is_optional_input(task, input) && get_row(graph->get_producer(input)).has_omitted_outputs();
  }
  // The inputs on which the task's commit depends. Those include the absent ones.
  auto get_dependencies(TaskIndex task) const {
    return graph->get_inputs(task) |
           std::views::filter([this, task](ObjectIndex input) { return !is_omitted_input(task, input); });
  }
  // Whether the last commit of the object's producer has not written it. The job may have ended.
  bool is_absent(ObjectIndex object) const {
    if (!graph->has_optional_outputs()) return false;
    if (!is_live()) return (journaled.totals.absent_objects(static_cast<int>(object / 64)) >> object % 64 & 1) != 0;
    return get_object_row(object).is_absent && get_object_row(object).attempt != 0;
  }
  // The fingerprint under which the collector records the task's results and digest.
  uint64_t get_fingerprint(TaskIndex task) const {
    const uint64_t fingerprint = graph->get_fingerprint(task);
    return get_row(task).is_partial ? make_partial_fingerprint(fingerprint) : fingerprint;
  }
  auto get_outputs(TaskIndex task) const { return graph->get_outputs(task); }
  uint64_t get_size(ObjectIndex object) const { return journaled.objects[object].size_bytes; }
  Demand get_demand(TaskIndex task) const {
    const TaskSettings& settings = graph->get_settings(task);
    return {settings.cpus, settings.get_memory_bytes(get_row(task).next_memory_step), settings.resources,
            is_live() && tasks[task].is_exclusive};
  }
  bool is_deferred_rerun(TaskIndex task) const {
    return defers_reruns && get_row(task).has_committed() && !get_row(task).is_stale;
  }
  // Whether the task has rerun=never and an output that a task or the collector needs.
  bool has_protected_output(TaskIndex task) const {
    return !can_rerun(task) && !is_upload(task) && std::ranges::any_of(get_outputs(task), [&](ObjectIndex output) {
      return graph->is_result(output) || !graph->get_consumers(output).empty();
    });
  }
  bool is_waiting_for_protection(TaskIndex task) const { return awaits_protection && has_protected_output(task); }
  bool is_throttled(TaskIndex task) const {
    const uint32_t array = graph->get_settings(task).array;
    const uint32_t max_concurrent = graph->get_array(array).max_concurrent;
    return max_concurrent != 0 && arrays[array].running_count >= max_concurrent;
  }
  // Whether a client or the workers' exports deliver the results.
  bool has_collector(TimeUs now) const {
    return exports_results() || (last_collect_at != 0 && now - last_collect_at <= 3 * kSecond);
  }
  bool copies_inputs(TaskIndex task) const {
    return tasks[task].needs_input_copies || graph->get_settings(task).copy_inputs;
  }
  bool can_rerun(TaskIndex task) const { return graph->get_settings(task).rerun != RerunMode::kNever; }
  // Whether the task has reported its outputs and waits only for their sync.
  bool is_syncing(TaskIndex task) const { return get_row(task).state == TaskState::kSaving && can_rerun(task); }
  // Whether a consumer's worker should download the object. The consumer itself waits until it is available.
  bool can_prefetch(ObjectIndex object) const {
    return (objects[object].is_available && !is_absent(object)) ||
           (objects[object].present_count > 0 && is_syncing(graph->get_producer(object)));
  }
  bool is_never_output(ObjectIndex object) const {
    return !can_recompute(object) && !is_upload(graph->get_producer(object));
  }
  // The results that --resume kept are restored by another upload.
  bool can_recompute_outputs(TaskIndex task) const { return can_rerun(task) || is_kept(task); }
  bool can_recompute(ObjectIndex object) const { return can_recompute_outputs(graph->get_producer(object)); }
  int64_t get_booked_copy_count(TaskIndex task) const {
    return can_recompute_outputs(task) && !totals.mirrors_outputs() ? 1 : booking.copy_count;
  }
  bool is_kept(TaskIndex task) const { return graph->get_settings(task).is_kept; }
  bool is_upload(TaskIndex task) const { return graph->get_settings(task).is_upload; }
  // Whether consumers that may rerun keep `object` stored after they commit.
  bool is_held_for_reruns(ObjectIndex object) const { return plan->is_hot_object[object] || !can_recompute(object); }
  bool is_pending_result(ObjectIndex object) const {
    return graph->is_result(object) && journaled.objects[object].delivery == Delivery::kPending;
  }
  // Whether the task's outputs, if committed, descend from current bytes only.
  bool is_current(TaskIndex task) const { return !get_row(task).is_stale && !tasks[task].has_stale_ancestor; }
  bool has_store() const { return !graph->get_store_url().empty(); }
  // Whether workers write the results to a URL, in place of a collector.
  bool exports_results() const { return !graph->get_results_url().empty(); }
  // Whether `task` stands for results that a resume has kept at that URL. No client uploads them.
  bool has_kept_exports(TaskIndex task) const { return exports_results() && is_kept(task); }
  // Whether `task` has finished without results or consumers, and no receipt tells a resume of that yet.
  bool lacks_check_receipt(TaskIndex task) const {
    return exports_results() && get_row(task).state == TaskState::kDone && !get_row(task).has_receipt &&
           std::ranges::binary_search(graph->get_checks(), task);
  }
  bool is_in_store(ObjectIndex object) const { return journaled.store_urls.contains(object); }
  // Whether a worker can download the object from a URL.
  bool has_stored_copy(ObjectIndex object) const { return get_object_row(object).is_exported || is_in_store(object); }
  // Whether the stored copy is the only copy that the object needs. Users move and edit their results, so an exported
  // one does not protect what cannot be recomputed.
  bool is_stored_durably(ObjectIndex object) const {
    return is_in_store(object) || (get_object_row(object).is_exported && can_recompute(object));
  }
  // Whether the object has a stored copy, or a complete replica on a worker that is not silent. The journal
  // is the copy of an absent object, so that is never lost.
  bool has_copy(ObjectIndex object) const {
    return objects[object].present_count > 0 || has_stored_copy(object) || is_absent(object);
  }
  bool is_lost(ObjectIndex object) const { return objects[object].reference_count > 0 && !has_copy(object); }
};

// Adds the row of `task` to the job's counts (sign = 1) or removes it (sign = -1).
void count_task(Job& job, TaskIndex task, int sign);

// JobGraph::build_task_spec for the current attempt of `task`.
void build_attempt_spec(const Job& job, TaskIndex task, pb::TaskSpec* spec,
                        google::protobuf::RepeatedField<uint32_t>* input_objects);

// Whether the task lacks an omitted input, or depends on the output of such a task.
bool has_partial_inputs(const Job& job, TaskIndex task);

// Makes job.get_inputs(task) return the inputs that are neither omitted nor absent so far.
void reduce_inputs(Job& job, TaskIndex task);

// Computes the tables of tasks, objects and components from `job.journaled`, with no replica known.
void derive_job_tables(Job& job);

}  // namespace handoff
