#include "scheduler/recovery.h"

#include "scheduler/commit.h"
#include "scheduler/directory.h"
#include "scheduler/missing_objects.h"
#include "scheduler/persistence.h"
#include "scheduler/tasks.h"
#include "scheduler/work_budget.h"

namespace handoff {
namespace {

bool is_lost(const Job& job, ObjectIndex object) {
  return job.objects[object].reference_count > 0 && job.objects[object].present_count == 0;
}

bool is_rerun_unneeded(const Job& job, TaskIndex task) {
  const TaskRow& row = job.ledger.tasks[task];
  return row.state == TaskState::kPending && row.has_committed() && !row.is_stale &&
         std::ranges::none_of(job.get_outputs(task), [&](ObjectIndex output) { return is_lost(job, output); });
}

// Fails what still waits for `object`. An attempt that is assigned may still succeed; if not, this is called again.
void abandon_object(State& state, Job& job, ObjectIndex object, const std::string& reason) {
  const auto describe = [&](const char* role) {
    return reason.empty() ? "" : fmt::format("{} {} {}", role, job.graph->get_object_name(object), reason);
  };
  if (job.is_pending_result(object)) {
    set_delivery(state, job, object, Delivery::kAbandoned);
    if (!reason.empty()) add_job_error(state, job, describe("result"));
  }
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    const TaskRow& row = job.ledger.tasks[consumer];
    if (row.state == TaskState::kPending) fail_task(state, job, consumer, row, describe("input"));
  }
}

// The committed consumers of a task that is stale and cannot rerun have outputs that can never be confirmed.
void fail_committed_consumers(State& state, Job& job, ObjectIndex object) {
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    TaskRow row = job.ledger.tasks[consumer];
    if (!row.has_committed() || row.is_stale || row.state == TaskState::kAssigned) continue;
    row.is_stale = true;
    fail_task(state, job, consumer, row, "");
  }
}

void recover_object(State& state, Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.ledger.tasks[producer];
  if (entry.is_available) return;
  if (row.state == TaskState::kSaving && job.is_upload(producer)) {
    if (entry.present_count > 0 || job.uploads.in_flight.contains(object) || !entry.is_needed()) return;
    delete_incomplete_replicas(state, job, object);
    job.uploads.unplaced.push_back(object);
    return;
  }
  if (entry.present_count == 0) delete_incomplete_replicas(state, job, object);
  if (row.state == TaskState::kFailed) {
    if (row.is_stale) fail_committed_consumers(state, job, object);
    if (entry.present_count > 0 && row.has_committed() && !row.is_stale) return;
    const bool is_explained = !row.has_committed() || row.is_stale;
    return abandon_object(state, job, object,
                          is_explained ? "" : "has replica_count=0 and its producer failed to rerun");
  }
  if (row.state == TaskState::kSaving && entry.present_count == 0 && entry.is_needed()) {
    return discard_unsaved_outputs(state, job, producer);
  }
  if (row.state != TaskState::kDone || !is_lost(job, object)) return;
  if (!job.can_rerun(producer)) return start_missing_wait(state, job, object);
  add_job_event(state, job, "rerun", producer,
                fmt::format("output {} is needed and has replica_count=0", job.graph->get_object_name(object)));
  set_task_state(state, job, producer, TaskState::kPending);
}

// Returns whether the list is empty afterwards.
template <typename Handler>
bool process_worklist(State& state, std::deque<Key>& list, Handler handle_entry) {
  for (const WorkBudget budget(state, WorkBudget::kWorklist); !list.empty() && !budget.is_spent();
       ++state.metrics.lookup_count) {
    const Key key = list.front();
    list.pop_front();
    if (Job* job = state.find_live_job(get_job_id(key))) handle_entry(state, *job, get_index(key));
  }
  return list.empty();
}

void release_object(State& state, Job& job, ObjectIndex object) {
  close_if_unneeded(state, job, job.graph->get_producer(object));
  collect_garbage(state, job, object);
}

}  // namespace

void review_retained_objects(State& state, Job& job) {
  std::erase_if(job.retained_objects, [&](ObjectIndex object) {
    if (is_retained_for_rollback(state, job, object)) return false;
    state.worklists.unreferenced_objects.push_back(make_key(job.get_id(), object));
    return true;
  });
}

void process_object_worklists(State& state) {
  Worklists& lists = state.worklists;
  // A rerun may need an unreferenced object, so nothing is deleted while a loss is unprocessed.
  if (state.is_in_grace_period() || !process_worklist(state, lists.lost_objects, recover_object)) return;
  for (Job* job : state.live_jobs) {
    if (job->counts.open_stale_task_count == 0) review_retained_objects(state, *job);
  }
  process_worklist(state, lists.finished_components, release_holds);
  process_worklist(state, lists.unreferenced_objects, release_object);
}

void review_inputs(State& state, const Job& job, TaskIndex task) {
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (!job.objects[input].is_available) state.worklists.lost_objects.push_back(make_key(job.get_id(), input));
  }
}

void review_all_objects(State& state) {
  for (const Job* job : state.live_jobs) {
    for (TaskIndex task = 0; task < job->tasks.size(); ++task) {
      const TaskRow& row = job->ledger.tasks[task];
      if (row.committed_attempt == 0 && row.state != TaskState::kFailed) continue;
      for (const ObjectIndex output : job->get_outputs(task)) {
        const Object& entry = job->objects[output];
        const Key key = make_key(job->get_id(), output);
        if (!entry.is_available && (entry.is_needed() || row.is_stale)) state.worklists.lost_objects.push_back(key);
        if (entry.reference_count == 0 && row.state == TaskState::kPending) {
          state.worklists.unreferenced_objects.push_back(key);
        }
      }
    }
  }
}

void expire_missing_objects(State& state) {
  restart_quarantined_waits(state);
  record_missing_waits(state);
  std::vector<Key> expired_keys;
  for (const auto& [key, deadline] : state.missing_objects) {
    if (deadline <= state.now) expired_keys.push_back(key);
  }
  for (const Key key : expired_keys) {
    Job* job = state.find_live_job(get_job_id(key));
    const ObjectIndex object = get_index(key);
    if (job == nullptr || !is_lost(*job, object)) {
      state.missing_objects.erase(key);
    } else {
      abandon_object(state, *job, object,
                     job->is_upload(job->graph->get_producer(object))
                         ? "has replica_count=0 and was uploaded by the submitter"
                         : "has replica_count=0 and its producer has rerun=never");
    }
  }
}

bool close_if_unneeded(State& state, Job& job, TaskIndex task) {
  if (!is_rerun_unneeded(job, task)) return false;
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex next = stack.back();
    stack.pop_back();
    if (!is_rerun_unneeded(job, next)) continue;
    set_task_state(state, job, next, TaskState::kDone);
    for (const ObjectIndex input : job.graph->get_inputs(next)) stack.push_back(job.graph->get_producer(input));
  }
  return true;
}

void fail_task(State& state, Job& job, TaskIndex task, TaskRow row, const std::string& cause) {
  row.state = TaskState::kFailed;
  row.is_revoked = false;
  update_task(state, job, task, row);
  for (const ObjectIndex output : job.get_outputs(task)) {
    state.worklists.lost_objects.push_back(make_key(job.get_id(), output));
  }
  if (cause.empty()) return;
  add_job_error(state, job, fmt::format("task {} failed: {}", job.graph->get_task_name(task), cause));
  add_job_event(state, job, "task_failed", task, cause);
}

}  // namespace handoff
