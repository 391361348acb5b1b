#include "scheduler/core/backups.h"

#include "base/units.h"
#include "protocol/attempt_exit.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// Returns 0 if the command has not started.
TimeUs get_elapsed_time(const State& state, const WorkerEntry& worker, Key attempt_key) {
  const TimeUs started_at = worker.attempts.at(attempt_key).started_at;
  return started_at == 0 ? 0 : state.now - started_at;
}

}  // namespace

bool can_have_backup(const State& state, const Job& job, TaskIndex task) {
  const TaskRow& row = job.get_row(task);
  const Task& entry = job.tasks[task];
  if (!job.graph->get_settings(task).speculate || !job.can_rerun(task) || row.state != TaskState::kAssigned ||
      row.has_backup() || row.backup_count >= kMaxBackupCount || row.is_revoked || job.is_stopped)
    return false;
  const Attempt& attempt = state.get_worker(row.worker).attempts.at(job.get_key(task));
  // An exclusive task is suspected of killing its workers. The last two conditions give both attempts the same inputs.
  return attempt.started_at != 0 && attempt.deferred_report == nullptr && !entry.is_exclusive &&
         entry.missing_input_count == 0 && has_partial_inputs(job, task) == row.is_partial;
}

void start_backup(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes) {
  TaskRow row = job.get_row(task);
  row.backup_worker = worker.index;
  ++row.attempt_count;
  ++row.backup_count;
  ++row.later_attempt_count;
  update_task(state, job, task, row);
  send_attempt(state, job, task, worker, reserved_bytes);
  pb::JobTotals& totals = state.change_totals(job);
  totals.set_backup_count(totals.backup_count() + 1);
  const WorkerEntry& first_worker = state.get_worker(row.worker);
  add_job_event(
      state, job, "backup", task,
      fmt::format("attempt {} starts on worker {}, after attempt {} has run for {} on worker {}", row.attempt_count,
                  worker.get_name(), row.get_attempt(),
                  format_duration(get_elapsed_time(state, first_worker, job.get_key(task))), first_worker.get_name()));
}

bool drop_concurrent_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, std::string_view cause) {
  TaskRow row = job.get_row(task);
  if (!row.has_backup()) return false;
  const AttemptId id = {job.get_id(), task, row.get_attempt_on(worker.index)};
  pb::JobTotals& totals = state.change_totals(job);
  totals.set_task_time_us(totals.task_time_us() + get_elapsed_time(state, worker, job.get_key(task)));
  unregister_attempt(state, job, task, worker);
  // If this message is lost with the connection, the next Welcome omits the attempt.
  to_proto(id, state.outbox.add_message(worker)->mutable_attempt_ack()->mutable_id());
  const WorkerIndex backup_worker = std::exchange(row.backup_worker, kNone);
  if (worker.index != backup_worker) {
    row.worker = backup_worker;
    row.later_attempt_count = 0;
  }
  update_task(state, job, task, row);
  add_job_event(state, job, "attempt_dropped", task,
                fmt::format("attempt {} on worker {}: {}", id.attempt, worker.get_name(), cause));
  return true;
}

bool decide_concurrent_attempts(State& state, Job& job, WorkerEntry& worker, const pb::AttemptFinished& report) {
  const TaskIndex task = report.id().task();
  const TaskRow& row = job.get_row(task);
  if (!row.has_backup()) return true;
  const pb::Outcome outcome = report.exit().outcome();
  if (outcome != pb::OUTCOME_SUCCEEDED) {
    if (outcome != pb::OUTCOME_NOT_STARTED && outcome != pb::OUTCOME_KILLED)
      add_attempt_report(state, job, task, worker, report);
    return !drop_concurrent_attempt(state, job, task, worker, describe_exit(report.exit()));
  }
  WorkerEntry& loser = state.get_worker(worker.index == row.worker ? row.backup_worker : row.worker);
  state.notify_change({Change::kAttemptOvertaken, job.get_key(task), loser.index, worker.index, 0,
                       get_elapsed_time(state, loser, job.get_key(task)), static_cast<TimeUs>(report.run_time_us())});
  return drop_concurrent_attempt(state, job, task, loser,
                                 fmt::format("attempt {} has succeeded first", report.id().attempt()));
}

}  // namespace handoff
