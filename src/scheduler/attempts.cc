#include "scheduler/attempts.h"

#include <cmath>

#include "base/utf8.h"
#include "scheduler/commit.h"
#include "scheduler/digests.h"
#include "scheduler/disk.h"
#include "scheduler/health.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"
#include "scheduler/recovery.h"
#include "scheduler/tasks.h"
#include "scheduler/transfers.h"

namespace handoff {
namespace {

// After this many, errors of the worker count as failures of the task, which is then their likely cause.
constexpr uint32_t kMaxWorkerErrors = 10;

// A task occupies the larger of its shares of the CPUs and of the memory.
uint32_t count_slots(const TaskSettings& settings, const WorkerEntry& worker) {
  if (settings.memory_bytes == 0 || worker.memory_bytes == 0) return settings.cpus;
  const double memory_share = static_cast<double>(settings.memory_bytes) / static_cast<double>(worker.memory_bytes);
  return std::max(settings.cpus, static_cast<uint32_t>(std::ceil(memory_share * worker.cpus)));
}

bool is_critical(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  constexpr uint64_t kMinHeight = 8;
  const uint64_t height = job.tasks[task].height;
  return height >= kMinHeight &&
         5 * height * state.live_workers.size() * worker.cpus > 4 * uint64_t{job.counts.open_task_count};
}

void count_attempt_slots(const State& state, WorkerEntry& worker, const Attempt& attempt, int sign) {
  const bool is_fetching = attempt.absent_input_count > 0;
  if (!is_fetching && (sign < 0 || worker.runnable_slots < worker.cpus)) worker.last_progress_at = state.now;
  (is_fetching ? worker.fetching_slots : worker.runnable_slots) += sign * attempt.slot_count;
  worker.fetching_count += is_fetching ? sign : 0;
  worker.critical_count += attempt.is_critical ? sign : 0;
}

void send_kill(State& state, const Job& job, TaskIndex task, bool only_if_queued) {
  const TaskRow& row = job.ledger.tasks[task];
  pb::KillAttempt* kill = state.outbox.add_message(state.get_worker(row.worker))->mutable_kill_attempt();
  to_proto(AttemptId{job.get_id(), task, row.attempt_count}, kill->mutable_id());
  kill->set_only_if_queued(only_if_queued);
}

// Returns the job if `id` is the current attempt of its task and is assigned to `worker`.
Job* find_attempt_job(const State& state, const WorkerEntry& worker, const AttemptId& id) {
  if (!worker.attempts.contains(make_key(id.job, id.task))) return nullptr;
  Job* job = state.find_live_job(id.job);
  return job->ledger.tasks[id.task].attempt_count == id.attempt ? job : nullptr;
}

// Makes the task pending again, with `row` as its row.
void requeue_task(State& state, Job& job, TaskIndex task, TaskRow row) {
  row.state = TaskState::kPending;
  row.is_revoked = false;
  update_task(state, job, task, row);
  review_inputs(state, job, task);
  close_if_unneeded(state, job, task);
}

void requeue_unstarted_task(State& state, Job& job, TaskIndex task) {
  TaskRow row = job.ledger.tasks[task];
  --row.attempt_count;
  requeue_task(state, job, task, row);
}

std::string describe_exit(const pb::AttemptExit& exit) {
  if (!exit.message().empty()) return replace_invalid_utf8(exit.message());
  if (exit.outcome() == pb::OUTCOME_TIMEOUT) return "timeout";
  if (exit.outcome() == pb::OUTCOME_OUT_OF_MEMORY) return "out of memory";
  if (exit.signal() != 0) return fmt::format("killed by signal {}", exit.signal());
  return fmt::format("exit code {}", exit.exit_code());
}

void handle_failure(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const pb::AttemptFinished& report,
                    bool uses_retry) {
  const pb::AttemptExit& exit = report.exit();
  TaskRow row = job.ledger.tasks[task];
  // After a commit, the run time of that attempt stays, because estimates are derived from it.
  if (!row.has_committed()) row.run_time_ms = report.run_time_us() / kMillisecond;
  const std::string cause =
      fmt::format("attempt {} on worker {}: {}", row.attempt_count, worker.get_name(), describe_exit(exit));
  ++state.metrics.failed_attempt_count;
  add_attempt_report(state, job, task, worker, exit);
  add_job_event(state, job, "attempt_failed", task, cause);
  if (uses_retry) {
    ++row.failure_count;
    ++worker.consecutive_failure_count;
    job.tasks[task].failed_worker = worker.index;
  }
  if (row.failure_count <= job.graph->get_settings(task).retries) return requeue_task(state, job, task, row);
  ++job.exhausted_task_count;
  fail_task(state, job, task, row, cause);
}

// Otherwise a disk that was full is the worker's error.
bool has_outgrown_reservation(const pb::AttemptFinished& report, uint64_t reserved_bytes) {
  return report.exit().outcome() == pb::OUTCOME_DISK_FULL &&
         report.peak_disk_bytes() >= reserved_bytes - reserved_bytes / 8;
}

void raise_min_disk_bytes(Job& job, TaskIndex task, uint64_t reserved_bytes, uint64_t peak_bytes) {
  // Both numbers include the inputs in the sandbox, which admission adds separately.
  const uint64_t input_bytes = get_sandbox_input_bytes(job, task);
  const uint64_t insufficient_bytes = std::max({peak_bytes, reserved_bytes, input_bytes}) - input_bytes;
  job.tasks[task].min_disk_bytes = std::max(insufficient_bytes, job.tasks[task].min_disk_bytes) + 1;
}

}  // namespace

void register_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes) {
  const TaskSettings& settings = job.graph->get_settings(task);
  Attempt attempt = {.reserved_bytes = reserved_bytes,
                     .initial_reserved_bytes = reserved_bytes,
                     .assigned_at = state.now,
                     .slot_count = count_slots(settings, worker),
                     .is_critical = is_critical(state, job, task, worker)};
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    const Key key = make_key(job.get_id(), input);
    worker.input_users[key].push_back(task);
    if (!worker.has_present_replica(key)) ++attempt.absent_input_count;
  }
  count_attempt_slots(state, worker, attempt, 1);
  worker.used_bytes += reserved_bytes;
  job.assigned_cpus += settings.cpus;
  worker.attempts[make_key(job.get_id(), task)] = attempt;
  if (!estimate_disk_bytes(job, task)) worker.unestimated_attempts.push_back(make_key(job.get_id(), task));
}

void unregister_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  const Attempt attempt = worker.attempts.extract(make_key(job.get_id(), task)).mapped();
  std::erase(worker.unestimated_attempts, make_key(job.get_id(), task));
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    const auto users = worker.input_users.find(make_key(job.get_id(), input));
    users->second.erase(std::ranges::find(users->second, task));
    if (users->second.empty()) worker.input_users.erase(users);
  }
  count_attempt_slots(state, worker, attempt, -1);
  worker.used_bytes -= attempt.reserved_bytes;
  worker.next_eviction_at = 0;
  job.assigned_cpus -= job.graph->get_settings(task).cpus;
  state.request_dispatch(worker);
}

void assign_task(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes) {
  TaskRow row = job.ledger.tasks[task];
  row.state = TaskState::kAssigned;
  row.worker = worker.index;
  ++row.attempt_count;
  update_task(state, job, task, row);
  register_attempt(state, job, task, worker, reserved_bytes);
  ++state.metrics.attempt_count;
  worker.has_idle_claim = false;
  worker.disk_blocked_at = 0;

  pb::Assign* assign = state.outbox.add_message(worker)->mutable_assign();
  to_proto(AttemptId{job.get_id(), task, row.attempt_count}, assign->mutable_id());
  job.graph->build_task_spec(task, assign->mutable_spec(), assign->mutable_input_objects());
  for (const ObjectIndex input : assign->input_objects()) {
    if (!job.can_rerun(job.graph->get_producer(input))) assign->add_irreplaceable_inputs(assign->input_contents_size());
    to_proto(job.ledger.objects[input].get_content(), assign->add_input_contents());
  }
  assign->set_first_output_object(job.graph->get_first_output(task));
  assign->set_reserved_disk_bytes(reserved_bytes);
  assign->set_copy_inputs(job.tasks[task].needs_input_copies);
  assign->set_follows_failure(row.failure_count > 0);
  assign->set_priority(job.graph->get_priority());
  assign->set_has_disk_hint(job.graph->get_settings(task).disk_hint_bytes > 0);
  if (worker.attempts.at(make_key(job.get_id(), task)).absent_input_count == 0) return;
  for (const ObjectIndex input : job.graph->get_inputs(task)) request_download(state, job, input, worker, true);
}

void resume_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  worker.attempts.at(make_key(job.get_id(), task)).retracted_at.reset();
  if (job.ledger.tasks[task].is_revoked) return send_kill(state, job, task, false);
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (job.objects[input].present_count == 0) state.worklists.lost_objects.push_back(make_key(job.get_id(), input));
    request_download(state, job, input, worker, true);
  }
}

void retract_attempt(State& state, WorkerEntry& worker, Key attempt_key) {
  Attempt& attempt = worker.attempts.at(attempt_key);
  if (attempt.retracted_at) return;
  attempt.retracted_at = state.now;
  send_kill(state, state.get_job(attempt_key), get_index(attempt_key), true);
}

void retract_input_users(State& state, WorkerEntry& worker, Key object_key) {
  const auto users = worker.input_users.find(object_key);
  if (users == worker.input_users.end()) return;
  for (const TaskIndex task : users->second) retract_attempt(state, worker, make_key(get_job_id(object_key), task));
}

void revoke_attempt(State& state, Job& job, TaskIndex task) {
  TaskRow row = job.ledger.tasks[task];
  if (std::exchange(row.is_revoked, true)) return;
  update_task(state, job, task, row);
  send_kill(state, job, task, false);
}

void count_present_input(State& state, WorkerEntry& worker, Key object_key, bool is_present) {
  const auto users = worker.input_users.find(object_key);
  if (users == worker.input_users.end()) return;
  for (const TaskIndex task : users->second) {
    Attempt& attempt = worker.attempts.at(make_key(get_job_id(object_key), task));
    count_attempt_slots(state, worker, attempt, -1);
    attempt.absent_input_count += is_present ? -1 : 1;
    count_attempt_slots(state, worker, attempt, 1);
  }
  state.request_dispatch(worker);
}

void handle_put(State& state, WorkerEntry& worker, const pb::Put& put) {
  if (find_attempt_job(state, worker, from_proto(put.id())) == nullptr) return;
  pb::PutRecord* record = state.outbox.add_record()->mutable_put();
  *record->mutable_id() = put.id();
  record->set_output_index(put.output_index());
  *record->mutable_content() = put.content();
  pb::PutAck* ack = state.outbox.add_message(worker)->mutable_put_ack();
  *ack->mutable_id() = put.id();
  ack->set_output_index(put.output_index());
}

void handle_attempt_finished(State& state, WorkerEntry& worker, const pb::AttemptFinished& report) {
  const AttemptId id = from_proto(report.id());
  const TaskIndex task = id.task;
  Job* job = find_attempt_job(state, worker, id);
  if (job == nullptr) return;  // The worker forgets the attempt with the DropJob that crossed this report.
  const pb::Outcome outcome = report.exit().outcome();
  const bool is_revoked = job->ledger.tasks[task].is_revoked;
  const bool is_complete = outcome == pb::OUTCOME_SUCCEEDED && !is_revoked &&
                           static_cast<uint32_t>(report.outputs_size()) == job->graph->get_output_count(task);
  const bool is_committed = is_complete && matches_expected_digest(*job, task, report);
  pb::AttemptAck* ack = state.outbox.add_message(worker)->mutable_attempt_ack();
  *ack->mutable_id() = report.id();
  ack->set_is_committed(is_committed);

  const uint64_t reserved_bytes = worker.attempts.at(make_key(id.job, task)).initial_reserved_bytes;
  unregister_attempt(state, *job, task, worker);
  pb::JobTotals& totals = job->ledger.totals;
  totals.set_task_time_us(totals.task_time_us() + report.run_time_us());
  if (job->ledger.tasks[task].has_committed()) totals.set_rerun_time_us(totals.rerun_time_us() + report.run_time_us());
  job->are_totals_dirty = true;

  if (is_committed) {
    learn_from_success(state, *job, task, worker, to_seconds(static_cast<TimeUs>(report.run_time_us())));
    commit_attempt(state, *job, task, worker, report);
  } else if (is_complete) {
    fail_unreproduced_task(state, *job, task);
  } else if (outcome == pb::OUTCOME_NOT_STARTED) {
    requeue_unstarted_task(state, *job, task);
  } else if (is_revoked || outcome == pb::OUTCOME_KILLED) {
    requeue_task(state, *job, task, job->ledger.tasks[task]);
  } else {
    bool uses_retry = false;
    if (outcome == pb::OUTCOME_INPUT_WRITTEN) {
      job->tasks[task].needs_input_copies = true;
    } else if (has_outgrown_reservation(report, reserved_bytes)) {
      raise_min_disk_bytes(*job, task, reserved_bytes, report.peak_disk_bytes());
    } else if ((outcome == pb::OUTCOME_WORKER_ERROR || outcome == pb::OUTCOME_DISK_FULL) &&
               job->tasks[task].worker_error_count < kMaxWorkerErrors) {
      ++job->tasks[task].worker_error_count;
      suspend_worker(state, worker, describe_exit(report.exit()));
    } else {
      uses_retry = true;
    }
    handle_failure(state, *job, task, worker, report, uses_retry);
  }
  release_throttled_task(state, *job, job->graph->get_settings(task).array);
}

void withdraw_attempt(State& state, WorkerEntry& worker, Key attempt_key) {
  Job& job = state.get_job(attempt_key);
  unregister_attempt(state, job, get_index(attempt_key), worker);
  requeue_unstarted_task(state, job, get_index(attempt_key));
}

void lose_attempt(State& state, WorkerEntry& worker, Key attempt_key, bool counts_against_task) {
  Job& job = state.get_job(attempt_key);
  const TaskIndex task = get_index(attempt_key);
  const bool had_inputs = worker.attempts.at(attempt_key).absent_input_count == 0;
  unregister_attempt(state, job, task, worker);
  TaskRow row = job.ledger.tasks[task];
  row.loss_count += counts_against_task && had_inputs ? 1 : 0;
  add_job_event(state, job, "worker_lost", task,
                fmt::format("attempt {} was lost with worker {}", row.attempt_count, worker.get_name()));
  if (row.loss_count < state.options.max_worker_losses) return requeue_task(state, job, task, row);
  fail_task(state, job, task, row,
            fmt::format("{} workers were lost while it ran on them (max_worker_losses={}); the last was {}",
                        row.loss_count, state.options.max_worker_losses, worker.get_name()));
}

}  // namespace handoff
