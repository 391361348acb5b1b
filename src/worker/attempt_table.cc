// The life cycle of attempts. attempt_resources.cc has the decisions about CPUs, memory, disk and time.
#include "worker/attempt_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "protocol/attempt_exit.h"

namespace handoff::worker {
namespace {

// After an attempt shorter than this, a worker with a long queue holds its reports.
constexpr TimeUs kShortAttemptUs = 200 * kMillisecond;

}  // namespace

AttemptTable::Attempt* AttemptTable::find_attempt(SandboxId sandbox) {
  const auto entry = attempts_.find(sandbox);
  return entry == attempts_.end() ? nullptr : &entry->second;
}

AttemptTable::Attempt* AttemptTable::find_attempt(const pb::AttemptId& id) {
  const auto entry = sandbox_ids_.find(from_proto(id));
  return entry == sandbox_ids_.end() ? nullptr : find_attempt(entry->second);
}

void AttemptTable::add_attempt(pb::Assign assign) {
  const AttemptId id = from_proto(assign.id());
  const pb::TaskSpec& spec = assign.spec();
  HANDOFF_CHECK(
      assign.input_objects_size() == spec.input_paths_size() && assign.input_contents_size() == spec.input_paths_size(),
      "task {} has {} input paths, {} input objects and {} input contents", spec.name(), spec.input_paths_size(),
      assign.input_objects_size(), assign.input_contents_size());
  if (!sandbox_ids_.emplace(id, last_sandbox_ + 1).second) return;
  Attempt& attempt = attempts_[++last_sandbox_];
  attempt.sandbox = last_sandbox_;
  attempt.id = id;
  attempt.cpus = spec.has_import_source() ? 0 : std::clamp(spec.cpus(), 1U, context_.config.cpus);
  attempt.memory_bytes = std::min(spec.memory_bytes(), context_.config.memory_bytes);
  attempt.reserved_bytes = assign.reserved_disk_bytes();
  for (const pb::ObjectContent& content : assign.input_contents()) attempt.input_bytes += content.size_bytes();
  attempt.assign = std::make_shared<const pb::Assign>(std::move(assign));
  ++job_attempt_counts_[id.job];
  queue_.emplace(attempt.get_queue_key(), &attempt);
  if (!has_resources(attempt, {})) {
    finish_attempt(attempt, pb::OUTCOME_WORKER_ERROR, "the task requests more `resources` than the worker offers");
  }
}

void AttemptTable::handle_kill(const pb::KillAttempt& kill) {
  Attempt* attempt = find_attempt(kill.id());
  if (attempt == nullptr || (kill.only_if_queued() && attempt->phase >= Phase::kRunning)) return;
  kill_attempt(*attempt, pb::OUTCOME_KILLED, "");
}

void AttemptTable::handle_put_ack(const pb::PutAck& ack) {
  Attempt* attempt = find_attempt(ack.id());
  if (attempt == nullptr) return;
  const auto put = attempt->puts.find(ack.output_index());
  if (put == attempt->puts.end() || std::exchange(put->second.is_acknowledged, true)) return;
  if (attempt->phase != Phase::kRunning) return;
  context_.effects.emplace_back(AcknowledgePut{attempt->sandbox, ack.output_index()});
}

void AttemptTable::handle_log_request(const pb::RequestLogs& request) {
  const Attempt* attempt = find_attempt(request.id());
  if (attempt == nullptr || attempt->phase != Phase::kFinished) return;
  *context_.add_report()->mutable_attempt_finished() = attempt->report;
}

void AttemptTable::handle_attempt_ack(const pb::AttemptAck& ack) {
  Attempt* attempt = find_attempt(ack.id());
  if (attempt == nullptr) return;
  if (ack.is_committed() && attempt->report.is_syncing()) {
    for (const ObjectId& id : attempt->stored_outputs) replicas_.report_when_synced(id);
  } else if (ack.is_committed()) {
    for (const ObjectId& id : attempt->lost_outputs) replicas_.report_loss(id);
  }
  forget_attempt(*attempt, ack.is_committed());
}

void AttemptTable::keep_only(const std::set<AttemptId>& resumed_ids) {
  for (const auto& [id, sandbox] : std::map(sandbox_ids_)) {
    Attempt& attempt = attempts_.at(sandbox);
    if (!resumed_ids.contains(id)) {
      // The attempt may have been committed, so the list of kept replicas decides about its outputs.
      forget_attempt(attempt, true);
      continue;
    }
    if (attempt.phase == Phase::kRunning || attempt.phase == Phase::kCollecting) report_start(attempt);
    for (const auto& [index, put] : attempt.puts) {
      if (!put.is_acknowledged) report_put(attempt, index, put.content);
    }
    if (attempt.phase == Phase::kFinished) report_end(attempt);
  }
}

void AttemptTable::forget_job(JobId job) {
  std::erase_if(exclusive_inputs_, [job](const ObjectId& id) { return id.job == job; });
  for (auto entry = sandbox_ids_.lower_bound({job, 0, 0}); entry != sandbox_ids_.end() && entry->first.job == job;) {
    forget_attempt(attempts_.at((entry++)->second), false);
  }
}

void AttemptTable::end_attempts(bool includes_running) {
  for (const auto& [key, attempt] : std::map(queue_)) kill_attempt(*attempt, pb::OUTCOME_NOT_STARTED, "");
  if (!includes_running) return;
  for (const auto& [sandbox, attempt] : running_) {
    kill_attempt(*attempt, pb::OUTCOME_KILLED, "the worker reached its drain deadline");
  }
}

void AttemptTable::record_lost_output(SandboxId owner, const ObjectId& id) {
  if (Attempt* attempt = find_attempt(owner)) attempt->lost_outputs.push_back(id);
}

void AttemptTable::kill_attempt(Attempt& attempt, pb::Outcome outcome, std::string message) {
  if (attempt.phase == Phase::kCollecting && outcome == pb::OUTCOME_KILLED) {
    context_.effects.emplace_back(KillAttempt{attempt.sandbox});
  }
  if (attempt.phase >= Phase::kCollecting || attempt.kill_outcome != pb::OUTCOME_UNSPECIFIED) return;
  if (attempt.phase == Phase::kRunning) {
    attempt.kill_outcome = outcome;
    attempt.kill_message = std::move(message);
    context_.effects.emplace_back(KillAttempt{attempt.sandbox});
    update_disk_usage(attempt);
  } else if (attempt.phase == Phase::kPreparing) {
    attempt.kill_outcome = pb::OUTCOME_NOT_STARTED;
    context_.effects.emplace_back(KillAttempt{attempt.sandbox});
    queue_.erase(attempt.get_queue_key());
  } else {
    finish_attempt(attempt, pb::OUTCOME_NOT_STARTED, "");
  }
}

void AttemptTable::finish_attempt(Attempt& attempt, pb::Outcome outcome, std::string message) {
  // After either outcome, the scheduler would demand space for a copy, which no disk may have.
  const bool has_failed_copy = outcome == pb::OUTCOME_DISK_FULL && attempt.phase == Phase::kPreparing;
  if (!attempt.changed_inputs.empty() && (outcome == pb::OUTCOME_INPUT_WRITTEN || has_failed_copy)) {
    outcome = pb::OUTCOME_LINK_REFUSED;
    message = "a task has changed the mode, owner or time of a shared input";
    attempt.report.clear_peak_disk_bytes();
    if (!attempt.is_forgotten) exclusive_inputs_.merge(attempt.changed_inputs);
  }
  attempt.phase = Phase::kFinished;
  queue_.erase(attempt.get_queue_key());
  if (attempt.has_sandbox) context_.effects.emplace_back(RemoveSandbox{attempt.sandbox});
  update_disk_usage(attempt);
  if (attempt.is_forgotten) return;
  to_proto(attempt.id, attempt.report.mutable_id());
  attempt.report.mutable_exit()->set_outcome(outcome);
  if (!message.empty()) attempt.report.mutable_exit()->set_message(std::move(message));
  report_end(attempt);
}

void AttemptTable::forget_attempt(Attempt& attempt, bool keeps_outputs) {
  attempt.is_forgotten = true;
  sandbox_ids_.erase(attempt.id);
  for (const ObjectId& id : attempt.stored_outputs) {
    if (replicas_.clear_owner(id) && !keeps_outputs) replicas_.remove_replica(id);
  }
  kill_attempt(attempt, pb::OUTCOME_KILLED, "");
  erase_if_complete(attempt);
}

void AttemptTable::erase_if_complete(Attempt& attempt) {
  if (!attempt.is_forgotten || attempt.has_sandbox) return;
  if (--job_attempt_counts_[attempt.id.job] == 0) job_attempt_counts_.erase(attempt.id.job);
  context_.admitted_attempt_count -= attempt.is_admitted ? 1 : 0;
  attempts_.erase(SandboxId{attempt.sandbox});
}

void AttemptTable::prepare_attempt(Attempt& attempt) {
  for (int index = 0; index < attempt.assign->input_objects_size(); ++index) {
    attempt.inputs.push_back(*find_input(attempt, index));
    replicas_.pin_replica(attempt.inputs.back());
  }
  attempt.has_pinned_inputs = true;
  attempt.phase = Phase::kPreparing;
  attempt.has_sandbox = attempt.is_admitted = true;
  ++context_.admitted_attempt_count;
  update_disk_usage(attempt);
  context_.effects.emplace_back(PrepareAttempt{attempt.sandbox, attempt.assign, attempt.inputs});
}

void AttemptTable::unpin_inputs(Attempt& attempt) {
  if (!std::exchange(attempt.has_pinned_inputs, false)) return;
  for (const ObjectId& id : attempt.inputs) replicas_.unpin_replica(id);
}

void AttemptTable::start_attempt(Attempt& attempt) {
  attempt.phase = Phase::kRunning;
  attempt.started_at_us = context_.leased_time_us;
  queue_.erase(attempt.get_queue_key());
  running_.emplace(attempt.sandbox, &attempt);
  used_cpus_ += attempt.cpus;
  used_memory_bytes_ += attempt.memory_bytes;
  for (const auto& resource : attempt.assign->spec().resources())
    used_resource_counts_[resource.name()] += resource.count();
  context_.effects.emplace_back(StartAttempt{attempt.sandbox});
  // A command may kill its worker at once, and that loss counts against the task only if its start was reported.
  context_.has_urgent_report |= attempt.id.attempt > 1 || last_run_time_us_ >= kReportIntervalUs;
  report_start(attempt);
}

void AttemptTable::report_start(const Attempt& attempt) {
  pb::AttemptStarted* report = context_.add_report()->mutable_attempt_started();
  to_proto(attempt.id, report->mutable_id());
  if (!attempt.background_processes.empty()) report->set_background_processes(attempt.background_processes);
}

void AttemptTable::handle_event(const BackgroundProcessesChanged& event) {
  Attempt* attempt = find_attempt(event.sandbox);
  if (attempt == nullptr || attempt->phase != Phase::kRunning || attempt->is_forgotten) return;
  attempt->background_processes = event.processes;
  report_start(*attempt);
}

void AttemptTable::report_end(const Attempt& attempt) {
  pb::AttemptFinished& report = *context_.add_report()->mutable_attempt_finished() = attempt.report;
  report.set_full_log_bytes(count_long_log_bytes(report.exit()));
  truncate_logs(report.mutable_exit());
  // Until this report arrives, a loss of the worker counts against the task.
  context_.has_urgent_report |= attempt.id.attempt > 1;
}

void AttemptTable::handle_event(const AttemptPrepared& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  unpin_inputs(attempt);
  attempt.phase = Phase::kPrepared;
  if (attempt.kill_outcome != pb::OUTCOME_UNSPECIFIED) return finish_attempt(attempt, pb::OUTCOME_NOT_STARTED, "");
  reserve_staged_bytes(attempt, event.staged_bytes);
}

void AttemptTable::handle_event(AttemptExited event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  unpin_inputs(attempt);
  if (running_.erase(attempt.sandbox) > 0) {
    used_cpus_ -= attempt.cpus;
    used_memory_bytes_ -= attempt.memory_bytes;
    for (const auto& resource : attempt.assign->spec().resources())
      used_resource_counts_[resource.name()] -= resource.count();
    const TimeUs run_time_us = context_.leased_time_us - attempt.started_at_us;
    attempt.report.set_run_time_us(run_time_us);
    attempt.report.set_cpu_time_us(event.cpu_time_us);
    attempt.report.set_peak_memory_bytes(event.peak_memory_bytes);
    last_run_time_us_ = run_time_us;
    was_last_attempt_short_ = run_time_us < kShortAttemptUs;
  }
  const pb::Outcome outcome = event.exit.outcome();
  *attempt.report.mutable_exit() = std::move(event.exit);
  // A background timeout also stands for a process that has survived the kill, and then no retry may follow.
  if (attempt.kill_outcome != pb::OUTCOME_UNSPECIFIED && outcome != pb::OUTCOME_BACKGROUND_TIMEOUT) {
    finish_attempt(attempt, attempt.kill_outcome, attempt.kill_message);
  } else if (outcome != pb::OUTCOME_SUCCEEDED) {
    finish_attempt(attempt, outcome, "");
  } else {
    attempt.phase = Phase::kCollecting;
    context_.effects.emplace_back(CollectOutputs{attempt.sandbox});
  }
}

void AttemptTable::store_output(Attempt& attempt, uint32_t index, const ObjectContent& content) {
  const ObjectId id = attempt.get_output_id(index);
  replicas_.add_replica(id, content, attempt.sandbox);
  if (attempt.report.is_syncing()) replicas_.await_sync(id);
  if (attempt.is_forgotten) return replicas_.remove_replica(id);
  attempt.stored_outputs.push_back(id);
  attempt.output_bytes += content.size_bytes;
}

void AttemptTable::report_put(const Attempt& attempt, uint32_t index, const ObjectContent& content) {
  pb::Put* put = context_.add_report()->mutable_put();
  to_proto(attempt.id, put->mutable_id());
  put->set_output_index(index);
  to_proto(content, put->mutable_content());
}

void AttemptTable::handle_event(const PutStored& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  attempt.puts.emplace(event.output_index, StoredPut{event.content});
  store_output(attempt, event.output_index, event.content);
  // The host measures a put that is in progress as a part of the sandbox.
  attempt.sandbox_bytes = subtract_saturating(attempt.sandbox_bytes, event.content.size_bytes);
  update_disk_usage(attempt);
  if (attempt.is_forgotten) return;
  report_put(attempt, event.output_index, event.content);
  attempt.grown_at_us = context_.now_us;
  enforce_disk_limit(attempt, 0);
}

void AttemptTable::handle_event(const OutputsStored& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  attempt.report.set_is_syncing(event.is_syncing);
  for (uint32_t index = 0; index < event.outputs.size(); ++index) {
    if (attempt.puts.contains(index) || event.outputs[index].is_absent) continue;
    store_output(attempt, index, event.outputs[index]);
    attempt.sandbox_bytes = subtract_saturating(attempt.sandbox_bytes, event.outputs[index].size_bytes);
  }
  update_disk_usage(attempt);
  stop_larger_overruns(attempt.charged_usage.overrun_bytes, [&] { return !can_keep_outputs(attempt); });
  if (!can_keep_outputs(attempt)) {
    std::string message = describe_full_disk(attempt.sandbox_bytes + attempt.output_bytes);
    for (const ObjectId& id : attempt.stored_outputs) replicas_.remove_replica(id);
    return finish_attempt(attempt, pb::OUTCOME_DISK_FULL, std::move(message));
  }
  for (const ObjectContent& content : event.outputs) to_proto(content, attempt.report.add_outputs());
  finish_attempt(attempt, pb::OUTCOME_SUCCEEDED, "");
}

void AttemptTable::handle_event(const OutputsFailed& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  attempt.report.mutable_exit()->MergeFrom(event.logs);
  finish_attempt(attempt, event.outcome, event.message);
}

void AttemptTable::handle_event(const SharedInputWritten& event) {
  if (Attempt* attempt = find_attempt(event.sandbox)) {
    kill_attempt(*attempt, pb::OUTCOME_INPUT_WRITTEN, "a shared input was changed or opened for writing");
  }
}

void AttemptTable::handle_event(const SandboxRemoved& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  attempt.has_sandbox = false;
  attempt.sandbox_bytes = attempt.deleted_input_bytes = 0;
  release_input_copies(attempt);
  update_disk_usage(attempt);
  erase_if_complete(attempt);
}

void AttemptTable::list_attempts(pb::Hello* hello) const {
  for (const auto& [id, sandbox] : sandbox_ids_) to_proto(id, hello->add_attempts());
}

void AttemptTable::exclude_unfinished_outputs(std::vector<ObjectId>& ids) const {
  std::vector<ObjectId> output_ids;
  for (const auto& [sandbox, attempt] : attempts_) {
    if (attempt.phase != Phase::kRunning && attempt.phase != Phase::kCollecting) continue;
    for (int index = 0; index < attempt.assign->spec().output_names_size(); ++index) {
      output_ids.push_back(attempt.get_output_id(index));
    }
  }
  std::ranges::sort(output_ids);
  std::erase_if(ids, [&](const ObjectId& id) { return std::ranges::binary_search(output_ids, id); });
}

}  // namespace handoff::worker
