#include "scheduler/core/held_jobs.h"

#include "base/units.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/recovery.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/retry_delays.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// A task whose earlier commit is still valid counts as finished.
void close_task(State& state, Job& job, TaskIndex task) {
  // The outputs of rerun=never are synced, and the held job makes their second copies.
  if (job.is_upload(task) || (job.get_row(task).state == TaskState::kSaving && !job.can_rerun(task)))
    return mark_saved(state, job, task);
  if (job.get_row(task).state == TaskState::kSaving) discard_unsaved_outputs(state, job, task);
  TaskRow row = job.get_row(task);
  row.backup_worker = kNone;
  row.is_revoked = !row.has_committed() || row.is_stale;
  row.state = row.is_revoked ? TaskState::kFailed : TaskState::kDone;
  update_task(state, job, task, row);
}

}  // namespace

uint64_t get_hold_duration_ms(const Job& job) {
  constexpr uint64_t kIncompleteSubmitHoldMs = uint64_t{24} * 3600 * 1000;
  if (const uint64_t duration_ms = job.graph->get_hold_on_failure_ms(); duration_ms > 0) return duration_ms;
  const bool is_incomplete_takeover = job.journaled.takeover.held_job() != 0 && !job.totals.submit_error().empty();
  return is_incomplete_takeover || job.totals.has_blocked_upload() ? kIncompleteSubmitHoldMs : 0;
}

int64_t get_remaining_hold_ms(const State& state, const Job& job) {
  return static_cast<int64_t>(get_hold_duration_ms(job)) - (state.now - job.hold_started_at) / kMillisecond;
}

int64_t get_hold_deadline_unix_ms(const State& state, const Job& job) {
  constexpr int64_t kMaxDeviationMs = 60'000;
  const int64_t journaled_ms = job.totals.held_until_unix_ms();
  const int64_t expected_ms = state.unix_ms + get_remaining_hold_ms(state, job);
  return job.is_held() && std::abs(expected_ms - journaled_ms) > kMaxDeviationMs ? expected_ms : journaled_ms;
}

void record_hold_progress(State& state, Job& job) {
  const uint64_t interval_ms = std::clamp<uint64_t>(get_hold_duration_ms(job) / 20, 1, 60'000);
  const auto elapsed_ms = static_cast<uint64_t>((state.now - job.hold_started_at) / kMillisecond);
  if (elapsed_ms < job.totals.held_elapsed_ms() + interval_ms) return;
  state.change_totals(job).set_held_elapsed_ms(elapsed_ms);
  record_changed_totals(state);
}

void hold_job(State& state, Job& job) {
  const auto duration_ms = static_cast<int64_t>(get_hold_duration_ms(job));
  const std::string duration = format_duration(duration_ms * kMillisecond);
  add_job_event(state, job, "held", kNone, "for " + duration);
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (unregister_job_attempts(state, job, worker))
      state.outbox.add_message(worker)->mutable_drop_attempts()->set_job(job.get_id());
  }
  forget_retry_delays(state, job);
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    if (is_open(job.get_row(task).state)) close_task(state, job, task);
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (job.is_pending_result(output)) set_delivery(state, job, output, Delivery::kAbandoned);
      delete_incomplete_replicas(state, job, output);
    }
  }
  state.change_totals(job).set_held_until_unix_ms(state.unix_ms + duration_ms);
  job.hold_started_at = state.now;
  state.held_jobs.insert(job.get_id());
  state.worklists.changed_jobs.insert(job.get_id());
  state.stall = {};
  state.log_line(fmt::format("job {} failed and is held for {}", job.get_id(), duration));
}

}  // namespace handoff
