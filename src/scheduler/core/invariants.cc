#include "scheduler/core/invariants.h"

#include <absl/container/flat_hash_set.h>

#include "base/status.h"
#include "scheduler/core/booking.h"

#define HANDOFF_REQUIRE(condition, ...) \
  if (!(condition)) return absl::InternalError(std::string(#condition ": ") + fmt::format(__VA_ARGS__))

namespace handoff {
namespace {

absl::Status check_objects(const State& state, const Job& job, const Job& expected) {
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    const Object& entry = job.objects[object];
    const TaskIndex producer = job.graph->get_producer(object);
    uint32_t present_count = 0;
    uint32_t silent_count = 0;
    for (const WorkerIndex holder : entry.holders) {
      const WorkerEntry& worker = state.get_worker(holder);
      HANDOFF_REQUIRE(worker.replicas.contains(job.get_key(object)), "object={} worker={}", object, holder);
      (worker.is_silent ? silent_count : present_count) += worker.has_present_replica(job.get_key(object)) ? 1 : 0;
    }
    for (size_t index = 0; index < entry.holders.size(); ++index) {
      const ReplicaState replica_state = state.get_worker(entry.holders[index]).get_replica_state(job.get_key(object));
      HANDOFF_REQUIRE((replica_state == ReplicaState::kDurable) == (index < entry.durable_count), "object={}", object);
    }
    HANDOFF_REQUIRE(entry.present_count == present_count && entry.silent_count == silent_count, "object={}", object);
    HANDOFF_REQUIRE(entry.reference_count == expected.objects[object].reference_count, "object={}", object);
    // Holds are released from a worklist, so they may lag.
    HANDOFF_REQUIRE(entry.hold_count >= expected.objects[object].hold_count, "object={}", object);
    HANDOFF_REQUIRE(entry.is_available ==
                        (job.has_copy(object) && job.get_row(producer).has_committed() && job.is_current(producer)),
                    "object={}", object);
  }
  return absl::OkStatus();
}

// Promise 3: an object that a pending task or the collector waits for has a replica, or its recovery is under way.
absl::Status check_needed_objects(const State& state, const Job& job) {
  if (state.is_in_grace_period()) return absl::OkStatus();
  const Worklists& lists = state.worklists;
  const absl::flat_hash_set<Key> queued_keys(lists.lost_objects.begin(), lists.lost_objects.end());
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    const auto is_waiting = [&](TaskIndex consumer) {
      return job.get_row(consumer).state == TaskState::kPending && !job.is_omitted_input(consumer, object);
    };
    if (!job.is_lost(object) || is_open(job.get_row(job.graph->get_producer(object)).state)) continue;
    if (!job.is_pending_result(object) && std::ranges::none_of(job.graph->get_consumers(object), is_waiting)) continue;
    const Key key = job.get_key(object);
    HANDOFF_REQUIRE(
        queued_keys.contains(key) || lists.unconfirmed_losses.contains(key) || state.missing_objects.contains(key),
        "promise 3: object={} is needed and lost", object);
  }
  return absl::OkStatus();
}

absl::Status check_job(const State& state, const Job& job) {
  Job expected = {.journaled = {.tasks = job.journaled.tasks, .objects = job.journaled.objects},
                  .graph = job.graph,
                  .plan = job.plan};
  derive_job_tables(expected);
  HANDOFF_REQUIRE(job.counts == expected.counts, "open_task_count={}", job.counts.open_task_count);
  HANDOFF_RETURN_IF_ERROR(check_objects(state, job, expected));
  HANDOFF_REQUIRE(job.is_held() == state.held_jobs.contains(job.get_id()) &&
                      (!job.is_held() || job.counts.open_task_count + job.counts.pending_result_count == 0),
                  "is_held={} open_task_count={}", job.is_held(), job.counts.open_task_count);
  HANDOFF_RETURN_IF_ERROR(check_needed_objects(state, job));
  uint64_t bytes_in_store = 0;
  for (const auto& [object, url] : job.journaled.store_urls) bytes_in_store += job.get_size(object);
  HANDOFF_REQUIRE(job.storage.bytes_in_store == bytes_in_store, "bytes_in_store={}", job.storage.bytes_in_store);
  HANDOFF_REQUIRE(is_booking_consistent(job), "held_bytes={}", job.booking.held_bytes);
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const Task& entry = job.tasks[task];
    const TaskRow& row = job.get_row(task);
    const uint32_t missing_count = std::ranges::count_if(job.graph->get_inputs(task), [&](ObjectIndex input) {
      return !job.objects[input].is_available && !job.is_omitted_input(task, input);
    });
    const auto is_absent = [&](ObjectIndex input) { return job.is_absent(input); };
    HANDOFF_REQUIRE(!entry.is_ready ||
                        (job.graph->find_absent_entry(task, is_absent).empty() &&
                         std::ranges::equal(job.get_inputs(task),
                                            job.get_dependencies(task) | std::views::filter(std::not_fn(is_absent)))),
                    "task={}", task);
    HANDOFF_REQUIRE((missing_count > 0 && row.attempt_count == 0) || job.graph->has_optional_outputs() ||
                        std::ranges::equal(job.get_inputs(task), expected.get_inputs(task)),
                    "task={}", task);
    HANDOFF_REQUIRE(entry.missing_input_count == missing_count, "task={}", task);
    HANDOFF_REQUIRE(entry.is_ready == (missing_count == 0 && !entry.is_delayed && !entry.is_undecided &&
                                       row.state == TaskState::kPending && !job.is_stopped && !job.awaits_holders &&
                                       !job.is_deferred_rerun(task) && !job.is_waiting_for_protection(task)),
                    "task={}", task);
    HANDOFF_REQUIRE(entry.has_stale_ancestor == expected.tasks[task].has_stale_ancestor, "task={}", task);
    HANDOFF_REQUIRE(
        row.state != TaskState::kAssigned || state.get_worker(row.worker).attempts.contains(job.get_key(task)),
        "task={}", task);
    HANDOFF_REQUIRE(!row.has_backup() || state.get_worker(row.backup_worker).attempts.contains(job.get_key(task)),
                    "task={}", task);
  }
  return absl::OkStatus();
}

absl::Status check_worker(const State& state, const WorkerEntry& worker) {
  HANDOFF_REQUIRE(worker.is_live() || (worker.replicas.empty() && worker.attempts.empty()), "worker={}", worker.index);
  uint64_t used_bytes = 0;
  for (const auto& [key, replica] : worker.replicas) {
    const Job* job = state.find_live_job(get_job_id(key));
    HANDOFF_REQUIRE(job != nullptr, "worker={} job={}", worker.index, get_job_id(key));
    HANDOFF_REQUIRE(std::ranges::count(job->objects[get_index(key)].holders, worker.index) == 1, "worker={}",
                    worker.index);
    HANDOFF_REQUIRE(replica.is_present() != worker.downloads.contains(key), "worker={}", worker.index);
    used_bytes += replica.size_bytes;
  }
  uint32_t slot_count = 0;
  for (const auto& [key, attempt] : worker.attempts) {
    used_bytes += attempt.reserved_bytes;
    slot_count += attempt.slot_count;
    const TaskRow& row = state.get_job(key).get_row(get_index(key));
    HANDOFF_REQUIRE(
        row.state == TaskState::kAssigned && (row.worker == worker.index) != (row.backup_worker == worker.index),
        "worker={} task={}", worker.index, get_index(key));
  }
  HANDOFF_REQUIRE(worker.used_bytes == used_bytes, "worker={}", worker.index);
  HANDOFF_REQUIRE(worker.used_slots == slot_count, "worker={}", worker.index);
  return absl::OkStatus();
}

}  // namespace

absl::Status check_invariants(const State& state) {
  for (const Job* job : state.list_live_jobs()) {
    HANDOFF_RETURN_IF_ERROR(add_context(check_job(state, *job), fmt::format("job {}", job->get_id())));
  }
  uint64_t activity_count = 0;
  for (const auto& worker : state.workers) {
    HANDOFF_RETURN_IF_ERROR(check_worker(state, *worker));
    activity_count += worker->attempts.size() + worker->incoming.transfer_count + worker->syncing_count;
    for (const auto& [id, order] : worker->storage.orders) activity_count += order.kind == StorageKind::kDelete ? 0 : 1;
  }
  HANDOFF_REQUIRE(state.activity_count == activity_count, "activity_count={}", state.activity_count);
  return absl::OkStatus();
}

}  // namespace handoff
