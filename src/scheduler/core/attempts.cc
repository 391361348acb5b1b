#include "scheduler/core/attempts.h"

#include <numeric>

#include "base/units.h"
#include "base/utf8.h"
#include "protocol/attempt_exit.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/backups.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/health.h"
#include "scheduler/core/imports.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/loss_evidence.h"
#include "scheduler/core/recovery.h"
#include "scheduler/core/retry_delays.h"
#include "scheduler/core/shortage.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/usage.h"

namespace handoff {
namespace {

// After this many, errors of the worker count as failures of the task, which is then their likely cause.
constexpr uint32_t kMaxWorkerErrors = 10;

// Returns the attempt if `id` is assigned to `worker`.
Attempt* find_attempt(const State& state, WorkerEntry& worker, const pb::AttemptId& id) {
  const auto entry = worker.attempts.find(make_key(id.job(), id.task()));
  if (entry == worker.attempts.end()) return nullptr;
  const TaskRow& row = state.get_job(entry->first).get_row(id.task());
  return row.get_attempt_on(worker.index) == id.attempt() ? &entry->second : nullptr;
}

// An import has none, so it cannot be the cause of a worker's exit.
bool has_command(const Job& job, TaskIndex task) { return !job.graph->get_settings(task).is_import; }

// Makes the task pending again, with `row` as its row.
void requeue_task(State& state, Job& job, TaskIndex task, TaskRow row) {
  row.state = TaskState::kPending;
  row.is_revoked = false;
  update_task(state, job, task, row);
  review_inputs(state, job, task);
  cancel_unneeded_rerun(state, job, task);
}

void requeue_unstarted_task(State& state, Job& job, TaskIndex task) {
  TaskRow row = job.get_row(task);
  if (row.later_attempt_count == 0) --row.attempt_count;  // The number of a dropped backup is never used again.
  requeue_task(state, job, task, row);
}

void raise_min_disk_bytes(State& state, Job& job, TaskIndex task, uint64_t bytes) {
  TaskRow row = job.get_row(task);
  row.min_disk_bytes = std::max(bytes, row.min_disk_bytes + 1);
  update_task(state, job, task, row);
}

// Acts on the cause of a failure, and returns whether it was the task's own.
bool handle_failure_cause(State& state, Job& job, TaskIndex task, WorkerEntry& worker,
                          const pb::AttemptFinished& report, uint64_t reserved_bytes) {
  const pb::Outcome outcome = report.exit().outcome();
  Task& entry = job.tasks[task];
  if (outcome == pb::OUTCOME_DISK_FULL && report.peak_disk_bytes() >= reserved_bytes - reserved_bytes / 8) {
    // Both numbers include the inputs in the sandbox, which a reservation adds separately.
    const uint64_t input_bytes = get_sandbox_input_bytes(job, task);
    raise_min_disk_bytes(state, job, task, std::max(report.peak_disk_bytes(), input_bytes) - input_bytes);
    // No reservation may help against a full file system, so those attempts count.
    if (!report.exit().was_file_system_full()) return false;
  }
  if (outcome == pb::OUTCOME_INPUT_WRITTEN) {
    entry.needs_input_copies = true;
  } else if (outcome == pb::OUTCOME_SOURCE_CHANGED) {
    return true;  // No worker is to blame.
  } else if (outcome == pb::OUTCOME_CONTAINER_UNAVAILABLE) {
    // Each other worker gets one chance. A suspension would delay the failure of a job whose image no worker has.
    ++worker.health.consecutive_failure_count;
    entry.failed_worker = worker.index;
    if (entry.worker_error_count + 1U >= std::min<size_t>(state.live_workers.size(), kMaxWorkerErrors)) return true;
    ++entry.worker_error_count;
  } else if (outcome == pb::OUTCOME_LINK_REFUSED) {
    entry.has_refused_link = true;
  } else if ((outcome == pb::OUTCOME_WORKER_ERROR || outcome == pb::OUTCOME_DISK_FULL) &&
             entry.worker_error_count < kMaxWorkerErrors) {
    ++entry.worker_error_count;
    suspend_worker(state, worker, describe_exit(report.exit()));
  } else {
    ++worker.health.consecutive_failure_count;
    entry.failed_worker = worker.index;
    return true;
  }
  return false;
}

// Whether `task` has a further value of `memory`, which fits `last_worker` or a connected worker that is not draining.
bool is_next_memory_offered(const State& state, const Job& job, TaskIndex task, const WorkerEntry& last_worker) {
  const std::vector<uint64_t>& retry_memory_bytes = job.graph->get_settings(task).retry_memory_bytes;
  const size_t step = job.get_row(task).next_memory_step;
  if (step >= retry_memory_bytes.size()) return false;
  Demand demand = job.get_demand(task);
  demand.memory_bytes = retry_memory_bytes[step];
  return last_worker.can_fit(demand) || std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
           const WorkerEntry& worker = state.get_worker(index);
           return worker.can_serve() && !worker.record.is_draining() && worker.can_fit(demand);
         });
}

// The cause is in the job file or in its sources, so the failure uses up the retries.
bool is_permanent_failure(pb::Outcome outcome) {
  return outcome == pb::OUTCOME_BACKGROUND_TIMEOUT || outcome == pb::OUTCOME_UNDECLARED_OUTPUT ||
         outcome == pb::OUTCOME_LOG_REOPENED || outcome == pb::OUTCOME_SOURCE_CHANGED;
}

// Whether an attempt that ends with `outcome` leaves `task` without a retry.
bool is_last_failure(const Job& job, TaskIndex task, pb::Outcome outcome) {
  const bool uses_retry = outcome == pb::OUTCOME_FAILED || outcome == pb::OUTCOME_MISSING_OUTPUT ||
                          outcome == pb::OUTCOME_TIMEOUT || outcome == pb::OUTCOME_OUT_OF_MEMORY;
  return is_permanent_failure(outcome) ||
         (uses_retry && job.get_row(task).failure_count >= job.graph->get_settings(task).retries);
}

void handle_failure(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const pb::AttemptFinished& report,
                    uint64_t reserved_bytes) {
  const pb::AttemptExit& exit = report.exit();
  const bool uses_retry = handle_failure_cause(state, job, task, worker, report, reserved_bytes);
  TaskRow row = job.get_row(task);
  row.failure_count += uses_retry ? 1 : 0;
  if (is_permanent_failure(exit.outcome()) || (uses_retry && exit.outcome() == pb::OUTCOME_CONTAINER_UNAVAILABLE))
    row.failure_count = job.graph->get_settings(task).retries + 1;
  // A program such as the JVM enforces its own limit, so any failure may be a lack of memory.
  if (exit.outcome() == pb::OUTCOME_OUT_OF_MEMORY || (uses_retry && is_next_memory_offered(state, job, task, worker)))
    ++row.next_memory_step;
  // After a commit, the run time of that attempt stays, because estimates are derived from it.
  if (!row.has_committed()) record_usage(job, report, &row);
  const std::string cause =
      fmt::format("attempt {} on worker {}: {}", row.get_attempt(), worker.get_name(), describe_exit(exit));
  ++state.metrics.failed_attempt_count;
  add_attempt_report(state, job, task, worker, report);
  add_job_event(state, job, "attempt_failed", task, cause);
  if (row.failure_count > job.graph->get_settings(task).retries) {
    ++job.exhausted_task_count;
    fail_task(state, job, task, row, cause);
  } else if (exit.outcome() == pb::OUTCOME_DISK_FULL && exceeds_every_disk(state, job, task)) {
    fail_oversized_task(state, job, task);
  } else {
    if (uses_retry) start_retry_delay(state, job, task, &row);
    requeue_task(state, job, task, row);
  }
}

// The tasks on a lost worker are all suspects. Each runs alone before it fails, so that it fails only for its own
// fault.
bool is_last_attempt(uint64_t loss_count, uint64_t max_loss_count) {
  return loss_count > 0 && loss_count + 1 >= max_loss_count;
}

// Requeues the task without using a retry. But it may be what makes its workers exit, as by a shutdown of the machine.
void discard_attempt(State& state, Job& job, TaskIndex task, const WorkerEntry& worker, bool was_signaled) {
  const uint64_t max_signal_count = std::min<uint64_t>(uint64_t{2} * state.options.max_worker_losses, UINT8_MAX);
  Task& entry = job.tasks[task];
  if (was_signaled) entry.signal_count = weigh_signal(state, job, task, worker);
  if (!was_signaled || entry.signal_count < max_signal_count) {
    entry.is_exclusive |= is_last_attempt(entry.signal_count, max_signal_count);
    return requeue_task(state, job, task, job.get_row(task));
  }
  fail_task(
      state, job, task, job.get_row(task),
      fmt::format("a signal made {} workers exit while it ran on them (twice max_worker_losses={}); the last was {}",
                  max_signal_count, state.options.max_worker_losses, worker.get_name()));
}

enum class Verdict : uint8_t { kCommit, kDefer, kNotStarted, kDiscard, kOutage, kNoSpace, kUnreproduced, kFailure };

Verdict validate_report(const State& state, const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  const TaskRow& row = job.get_row(task);
  const pb::Outcome outcome = report.exit().outcome();
  if (outcome == pb::OUTCOME_NOT_STARTED) return Verdict::kNotStarted;
  if (row.is_revoked || outcome == pb::OUTCOME_KILLED) return Verdict::kDiscard;
  if (outcome == pb::OUTCOME_STORAGE_UNAVAILABLE) return Verdict::kOutage;
  const bool is_complete = outcome == pb::OUTCOME_SUCCEEDED &&
                           static_cast<uint32_t>(report.outputs_size()) == job.graph->get_output_count(task);
  // While a silent worker may return with the lost outputs, a rerun uses no retry and causes no rollback.
  if (row.has_committed() && !row.is_stale && (!is_complete || changes_outputs(job, task, report))) {
    if (can_discard_rerun(state, job, task)) return Verdict::kDiscard;
    if (job.silent_replica_count > 0 || state.may_have_unprocessed_loss() || is_rerun_unneeded(state, job, task))
      return Verdict::kDefer;
    // The failure of the task is final, and so is the deletion of an unsaved output of rerun=never. Both wait for a
    // worker that may return with the lost outputs.
    const bool is_final =
        is_complete ? !matches_expected_digest(job, task, report) || contradicts_never_output(job, task, report)
                    : is_last_failure(job, task, outcome);
    if (is_final && may_regain_lost_object(state, job)) return Verdict::kDefer;
  }
  if (!is_complete) return Verdict::kFailure;
  const bool is_accepted = matches_expected_digest(job, task, report) && !find_contradicted_task(job, task, report);
  return is_accepted ? Verdict::kCommit : Verdict::kUnreproduced;
}

}  // namespace

bool has_all_inputs(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return std::ranges::all_of(job.get_inputs(task),
                             [&](ObjectIndex input) { return worker.has_present_replica(job.get_key(input)); });
}

uint64_t count_input_bytes(const Job& job, TaskIndex task) {
  uint64_t bytes = get_sandbox_input_bytes(job, task);
  for (const ObjectIndex input : job.get_inputs(task)) bytes += job.get_size(input);
  return bytes;
}

void fail_oversized_task(State& state, Job& job, TaskIndex task) {
  ++job.exhausted_task_count;
  TaskRow row = job.get_row(task);
  row.failure_count = job.graph->get_settings(task).retries + 1;  // A restart counts the exhausted tasks by this.
  fail_task(state, job, task, row,
            fmt::format("it does not fit on a worker's disk: it needs {} for its inputs and more than {} for its "
                        "outputs, and the largest disk limit is {}. Raise --disk-limit if the task is right",
                        format_size(count_input_bytes(job, task)), format_size(job.get_row(task).min_disk_bytes),
                        format_size(state.admission.largest_disk_bytes)));
}

void restore_failure_history(const State& state, Job& job, TaskIndex task) {
  const TaskRow& row = job.get_row(task);
  job.tasks[task].is_exclusive = is_last_attempt(row.loss_count, state.options.max_worker_losses);
  if (row.state == TaskState::kPending && row.failure_count > 0 && !row.has_committed())
    job.tasks[task].failed_worker = row.worker;
}

void register_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes) {
  const TaskSettings& settings = job.graph->get_settings(task);
  const Attempt& attempt = worker.attempts[job.get_key(task)] = {.reserved_bytes = reserved_bytes,
                                                                 .assigned_at = state.now,
                                                                 .slot_count = worker.count_slots(job.get_demand(task)),
                                                                 .is_exclusive = job.tasks[task].is_exclusive,
                                                                 .is_guessed = !estimate_max_disk_bytes(job, task)};
  for (const ObjectIndex input : job.get_inputs(task)) ++worker.input_user_counts[job.get_key(input)];
  worker.used_slots += attempt.slot_count;
  worker.used_bytes += reserved_bytes;
  worker.guessed_attempt_count += attempt.is_guessed ? 1 : 0;
  worker.exclusive_attempt_count += attempt.is_exclusive ? 1 : 0;
  for (const auto& [name, count] : settings.resources) worker.used_resources[name] += count;
  job.assigned_cpus += std::max(settings.cpus, 1U);
  state.count_activity(job, 1);
}

void unregister_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  const Attempt attempt = worker.attempts.extract(job.get_key(task)).mapped();
  for (const ObjectIndex input : job.get_inputs(task)) {
    const auto users = worker.input_user_counts.find(job.get_key(input));
    if (--users->second == 0) worker.input_user_counts.erase(users);
  }
  worker.used_slots -= attempt.slot_count;
  worker.used_bytes -= attempt.reserved_bytes;
  worker.guessed_attempt_count -= attempt.is_guessed ? 1 : 0;
  worker.exclusive_attempt_count -= attempt.is_exclusive ? 1 : 0;
  worker.unstarted_assignment_bytes -= attempt.assignment_bytes;
  for (const auto& [name, count] : job.get_demand(task).resources) worker.used_resources[name] -= count;
  job.assigned_cpus -= std::max(job.graph->get_settings(task).cpus, 1U);
  job.background_processes.erase(task);
  state.count_activity(job, -1);
  if (attempt.deferred_report != nullptr) state.worklists.deferred_attempts.erase(job.get_key(task));
  state.notify_load(worker);
}

bool unregister_job_attempts(State& state, Job& job, WorkerEntry& worker) {
  const size_t attempt_count = worker.attempts.size();
  for (auto attempt = worker.attempts.lower_bound(job.get_key(0));
       attempt != worker.attempts.end() && get_job_id(attempt->first) == job.get_id();
       attempt = worker.attempts.lower_bound(job.get_key(0))) {
    unregister_attempt(state, job, get_index(attempt->first), worker);
  }
  return worker.attempts.size() < attempt_count;
}

void start_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes) {
  TaskRow row = job.get_row(task);
  row.state = TaskState::kAssigned;
  if (row.has_committed() && row.committed_worker == kNone) row.committed_worker = row.worker;
  row.worker = worker.index;
  row.is_partial = has_partial_inputs(job, task);
  ++row.attempt_count;
  row.backup_count = row.later_attempt_count = 0;
  update_task(state, job, task, row);
  state.stall = {};
  job.stall.exhausted_at = 0;
  job.stall.has_failed_search = false;
  job.stall.note.clear();
  send_attempt(state, job, task, worker, reserved_bytes);
}

void send_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes) {
  const TaskRow& row = job.get_row(task);
  register_attempt(state, job, task, worker, reserved_bytes);
  ++state.metrics.attempt_count;
  pb::Assign* assign = state.outbox.add_message(worker)->mutable_assign();
  to_proto(AttemptId{job.get_id(), task, row.attempt_count}, assign->mutable_id());
  build_attempt_spec(job, task, assign->mutable_spec(), assign->mutable_input_objects());
  for (const ObjectIndex input : assign->input_objects()) {
    if (!job.can_recompute(input)) assign->add_irreplaceable_inputs(assign->input_contents_size());
    to_proto(job.get_object_row(input).get_content(), assign->add_input_contents());
  }
  assign->set_first_output_object(job.graph->get_first_output(task));
  assign->set_reserved_disk_bytes(reserved_bytes);
  assign->set_copy_inputs(job.copies_inputs(task));
  assign->set_follows_failure(row.failure_count > 0 || job.tasks[task].has_refused_link);
  assign->set_is_unrepeatable(!job.can_rerun(task));
  assign->set_priority(job.graph->get_priority());
  // A later attempt reports only synced outputs, so that a failing disk is blamed and a rerun replaces nothing early.
  if (row.attempt_count == 1 && !row.is_skipped() && job.can_rerun(task)) {
    assign->set_early_report_delay_us(state.options.early_report_delay_us);
  }
  assign->set_has_disk_hint(job.graph->get_settings(task).disk_hint_bytes > 0);
  worker.unstarted_assignment_bytes += worker.attempts.at(job.get_key(task)).assignment_bytes = assign->ByteSizeLong();
}

void resume_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  worker.attempts.at(job.get_key(task)).is_retracted = false;
  if (job.get_row(task).is_revoked) return send_kill(state, worker, job.get_key(task), false);
  if (!has_all_inputs(job, task, worker)) retract_attempt(state, worker, job.get_key(task));
}

void handle_attempt_started(State& state, WorkerEntry& worker, const pb::AttemptStarted& message) {
  Attempt* attempt = find_attempt(state, worker, message.id());
  if (attempt == nullptr) return;
  if (attempt->started_at == 0) attempt->started_at = std::max<TimeUs>(state.now, 1);
  if (!worker.can_take_attempt()) state.notify_load(worker);
  worker.unstarted_assignment_bytes -= std::exchange(attempt->assignment_bytes, 0);
  if (message.background_processes().empty()) return;
  state.find_live_job(message.id().job())->background_processes[message.id().task()] =
      replace_invalid_utf8(message.background_processes());
}

void handle_put(State& state, WorkerEntry& worker, const pb::Put& put) {
  if (find_attempt(state, worker, put.id()) == nullptr) return;
  commit_record(state, [&](pb::JournalRecord& record) {
    *record.mutable_put()->mutable_id() = put.id();
    record.mutable_put()->set_output_index(put.output_index());
    *record.mutable_put()->mutable_content() = put.content();
  });
  pb::PutAck* ack = state.outbox.add_message(worker)->mutable_put_ack();
  *ack->mutable_id() = put.id();
  ack->set_output_index(put.output_index());
}

void handle_attempt_finished(State& state, WorkerEntry& worker, const pb::AttemptFinished& report) {
  Attempt* attempt = find_attempt(state, worker, report.id());
  if (attempt == nullptr) return;  // The worker forgets the attempt with the DropJob that crossed this report.
  Job& job = *state.find_live_job(report.id().job());
  const TaskIndex task = report.id().task();
  if (!decide_concurrent_attempts(state, job, worker, report)) return;
  if (const std::optional<pb::AttemptFinished> failure = reject_changed_import(job, task, report))
    return handle_attempt_finished(state, worker, *failure);
  std::vector<uint64_t> sizes;
  for (const pb::ObjectContent& output : report.outputs()) sizes.push_back(output.size_bytes());
  const uint64_t output_bytes = std::reduce(sizes.begin(), sizes.end());
  const uint64_t reserved_bytes = attempt->reserved_bytes;
  Verdict verdict = validate_report(state, job, task, report);
  if (verdict == Verdict::kCommit) {
    learn_sizes(state, job, task, sizes, report.peak_disk_bytes());
    if (attempt->is_guessed) rebuild_profiles(state);
    const bool is_unexpected =
        (attempt->is_guessed || output_bytes > reserved_bytes) &&
        output_bytes > std::max(job.get_row(task).min_disk_bytes, job.graph->get_settings(task).disk_hint_bytes);
    if (is_unexpected && !is_commit_admitted(state, job, task, output_bytes)) verdict = Verdict::kNoSpace;
  }
  if (verdict == Verdict::kDefer) {
    attempt->deferred_report = std::make_shared<const pb::AttemptFinished>(report);
    worker.used_slots -= std::exchange(attempt->slot_count, 0);
    worker.exclusive_attempt_count -= std::exchange(attempt->is_exclusive, false) ? 1 : 0;
    state.worklists.deferred_attempts.insert(job.get_key(task));
    return state.notify_load(worker);
  }
  // The failure takes effect with the next report, so that the logs are durable before the job can end.
  if (verdict == Verdict::kFailure && report.full_log_bytes() > 0 && attempt->deferred_report == nullptr &&
      state.log_rate_limiter.try_acquire_bytes(state.now, report.full_log_bytes())) {
    *state.outbox.add_message(worker)->mutable_request_logs()->mutable_id() = report.id();
    return;
  }
  pb::AttemptAck* ack = state.outbox.add_message(worker)->mutable_attempt_ack();
  *ack->mutable_id() = report.id();
  ack->set_is_committed(verdict == Verdict::kCommit);
  const auto run_time_us = static_cast<TimeUs>(report.run_time_us());
  const TimeUs delay_us = attempt->started_at == 0 ? 0 : state.now - attempt->started_at - run_time_us;
  unregister_attempt(state, job, task, worker);
  pb::JobTotals& totals = state.change_totals(job);
  totals.set_task_time_us(totals.task_time_us() + run_time_us);
  if (job.get_row(task).has_committed()) totals.set_rerun_time_us(totals.rerun_time_us() + run_time_us);
  if (verdict != Verdict::kOutage && verdict != Verdict::kNotStarted) job.storage.source_outages.erase(task);

  switch (verdict) {
    case Verdict::kCommit:
      if (!has_command(job, task)) totals.set_bytes_imported(totals.bytes_imported() + output_bytes);
      record_attempt_success(state, job, task, worker);
      state.losses.interruptions.erase(job.get_key(task));
      state.notify_change({Change::kTaskCommitted, job.get_key(task), worker.index, kNone, 0, run_time_us, delay_us});
      return commit_attempt(state, job, task, worker, report);
    case Verdict::kNoSpace:
      raise_min_disk_bytes(state, job, task, output_bytes);
      add_job_event(state, job, "attempt_failed", task,
                    fmt::format("attempt {} wrote {} and was discarded, because earlier tasks need the disk space",
                                report.id().attempt(), format_size(output_bytes)));
      return requeue_task(state, job, task, job.get_row(task));
    case Verdict::kUnreproduced:
      return fail_unreproduced_task(state, job, task, find_contradicted_task(job, task, report));
    case Verdict::kNotStarted:
      return requeue_unstarted_task(state, job, task);
    case Verdict::kOutage:
      delay_after_outage(state, job, task, worker, report.exit());
      return requeue_task(state, job, task, job.get_row(task));
    case Verdict::kFailure:
      return handle_failure(state, job, task, worker, report, reserved_bytes);
    default: {
      const bool was_killed = report.exit().outcome() == pb::OUTCOME_KILLED && has_command(job, task);
      const bool was_signaled = was_killed && report.exit().follows_signal();
      if (was_signaled || (was_killed && worker.record.is_draining()))
        record_interruption(state, job, task, run_time_us);
      return discard_attempt(state, job, task, worker, was_signaled);
    }
  }
}

void review_deferred_reports(State& state) {
  for (const Key key :
       std::vector(state.worklists.deferred_attempts.begin(), state.worklists.deferred_attempts.end())) {
    WorkerEntry& worker = state.get_worker(state.get_job(key).get_row(get_index(key)).worker);
    if (worker.session != SessionState::kActive) continue;
    const std::shared_ptr<const pb::AttemptFinished> report = worker.attempts.at(key).deferred_report;
    handle_attempt_finished(state, worker, *report);
  }
}

void withdraw_attempt(State& state, WorkerEntry& worker, Key attempt_key) {
  Job& job = state.get_job(attempt_key);
  if (drop_concurrent_attempt(state, job, get_index(attempt_key), worker, "the worker has not received it")) return;
  unregister_attempt(state, job, get_index(attempt_key), worker);
  requeue_unstarted_task(state, job, get_index(attempt_key));
}

void lose_attempt(State& state, WorkerEntry& worker, Key attempt_key, bool counts_against_task) {
  Job& job = state.get_job(attempt_key);
  const TaskIndex task = get_index(attempt_key);
  if (drop_concurrent_attempt(state, job, task, worker, "the worker is lost")) return;
  const Attempt& attempt = worker.attempts.at(attempt_key);
  TaskRow row = job.get_row(task);
  const TimeUs started_at = attempt.started_at;
  counts_against_task &= has_command(job, task) && attempt.started_at != 0 && attempt.deferred_report == nullptr;
  unregister_attempt(state, job, task, worker);
  add_job_event(state, job, "worker_lost", task,
                fmt::format("attempt {} was lost with worker {}", row.get_attempt(), worker.get_name()));
  if (counts_against_task) {
    record_interruption(state, job, task, worker.last_heard_at - started_at);
    // A worker that has announced its exit was not taken down by surprise.
    if (worker.is_stopping()) return discard_attempt(state, job, task, worker, worker.was_signaled);
    row.loss_count = weigh_loss(state, job, task, worker, started_at);
  }
  job.tasks[task].is_exclusive |= is_last_attempt(row.loss_count, state.options.max_worker_losses);
  if (row.loss_count < state.options.max_worker_losses) return requeue_task(state, job, task, row);
  fail_task(state, job, task, row,
            fmt::format("{} workers were lost while it ran on them (max_worker_losses={}); the last was {}",
                        row.loss_count, state.options.max_worker_losses, worker.get_name()));
}

}  // namespace handoff
