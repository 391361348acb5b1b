// The part of PromiseChecker for tasks with `speculate`, which may have two attempts at a time.
#include <algorithm>

#include "simulation/promise_checker.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {

void PromiseChecker::check_backup_change(JobHistory& job, TaskIndex task, const TaskRow& previous) {
  const TaskRow& row = job.journaled.tasks[task];
  const AttemptId id = {job.journaled.id, task, row.attempt_count};
  SIMULATION_EXPECT(previous.state == TaskState::kAssigned && row.state == TaskState::kAssigned &&
                        row.committed_attempt == previous.committed_attempt && !row.is_revoked,
                    "promise 1: the task of {} commits or is revoked while it has two attempts", id);
  SIMULATION_EXPECT(row.failure_count == previous.failure_count && row.loss_count == previous.loss_count,
                    "the end of one of two attempts counts against the task of {}", id);
  if (!previous.has_backup()) {
    SIMULATION_EXPECT(job.graph.get_settings(task).speculate, "promise 5: {} is a backup without speculate", id);
    SIMULATION_EXPECT(row.backup_worker != row.worker && row.get_attempt() == previous.get_attempt() &&
                          row.attempt_count == previous.attempt_count + 1,
                      "the backup {} replaces the current attempt, or shares its worker", id);
    return;
  }
  SIMULATION_EXPECT(!row.has_backup() && row.attempt_count == previous.attempt_count,
                    "promise 5: the task of {} has three attempts", id);
  const uint32_t number = row.get_attempt() == row.attempt_count ? previous.get_attempt() : row.attempt_count;
  job.dropped_attempts[{task, number}] = world_.get_time();
  // However long an attempt takes, only the other's success ends it, or a cause that ends any attempt.
  const AttemptHistory* other = job.find_attempt(task, row.get_attempt());
  if (!other || !other->outputs || other->has_failed) check_discarded_attempt(job, task, number);
}

void PromiseChecker::check_dropped_attempts(JobHistory& job) {
  constexpr TimeUs kTimeoutUs = 5 * kSecond;
  for (const auto& [key, drop_time] : job.dropped_attempts) {
    const AttemptId id = {job.journaled.id, key.first, key.second};
    const AttemptHistory* attempt = job.find_attempt(id.task, id.attempt);
    if (!attempt || world_.get_time() < drop_time + kTimeoutUs ||
        world_.get_time() < replicas_.get_recovery_time(attempt->worker) + kCleanupTimeoutUs)
      continue;
    SIMULATION_EXPECT(!attempt->has_processes, "promise 5: the dropped {} still runs", id);
    for (const ObjectIndex output : job.list_outputs(id.task)) {
      // A worker that has missed the drop reports these as replicas, which stay if they have the committed bytes.
      const ObjectId object = {id.job, output, id.attempt};
      SIMULATION_EXPECT(!world_.workers[attempt->worker]->disk.files.contains(object) ||
                            replicas_.is_listed(attempt->worker_id, object) || replicas_.is_affected(attempt->worker),
                        "promise 4: the output {} of a dropped attempt stays", object);
    }
  }
}

}  // namespace handoff::simulation
