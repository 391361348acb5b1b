#include "scheduler/api/queries.h"

#include "base/units.h"
#include "job/absent_entry.h"
#include "job/outside_state.h"
#include "job/resumed_graph.h"
#include "scheduler/api/status.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/imports.h"
#include "scheduler/core/usage.h"

namespace handoff {
namespace {

constexpr uint32_t kMaxPageSize = 10000;
constexpr uint64_t kMaxScannedPerPage = 100000;
constexpr int kMaxListedCount = 10;

const char* get_task_state(const Job& job, TaskIndex task) {
  const TaskState state = job.get_row(task).state;
  if (state == TaskState::kDone) return job.get_row(task).is_skipped() ? "skipped" : "finished";
  if (state == TaskState::kFailed) return job.get_row(task).is_cancelled() ? "cancelled" : "failed";
  if (!job.is_live()) return "cancelled";
  if (state != TaskState::kPending) return "running";
  return job.tasks[task].is_ready ? "ready" : "waiting";
}

const char* get_object_state(const CoreView& core, const Job& job, ObjectIndex object) {
  if (job.is_absent(object)) return "absent";
  if (job.has_copy(object)) return "stored";
  if (job.is_kept(job.graph->get_producer(object)) && job.objects[object].reference_count > 0) return "pending";
  // After a restart, a worker may yet report it.
  if (job.get_object_row(object).attempt == 0 || core.get_awaited_worker_count() > 0) return "pending";
  return job.objects[object].reference_count > 0 ? "lost" : "deleted";
}

void summarize_task(const CoreView& core, const Job& job, TaskIndex task, pb::TaskSummary* summary) {
  const TaskRow& row = job.get_row(task);
  summary->set_name(job.graph->get_task_name(task));
  summary->set_state(get_task_state(job, task));
  summary->set_attempt_count(row.attempt_count);
  summary->set_rerun_count(row.rerun_count);
  if (row.worker != kNone) summary->set_worker(core.get_worker(row.worker).get_name());
  summary->set_run_seconds(row.run_time_ms / 1000.0);
}

void describe_object(const CoreView& core, const Job& job, ObjectIndex object, pb::ObjectStatus* status) {
  const ObjectRow& row = job.get_object_row(object);
  status->set_name(job.graph->get_object_name(object));
  status->set_state(get_object_state(core, job, object));
  status->set_size_bytes(row.size_bytes);
  if (row.attempt != 0 && !row.is_absent) status->set_checksum(format_checksum(row.checksum));
  status->set_attempt(row.attempt == kSkipAttempt ? 0 : row.attempt);
  status->set_reference_count(job.objects[object].reference_count);
  for (const WorkerIndex holder : job.objects[object].holders) {
    const WorkerEntry& worker = core.get_worker(holder);
    if (worker.has_present_replica(make_key(job.get_id(), object))) status->add_holders(worker.get_name());
  }
  if (job.has_stored_copy(object)) status->set_stored_url(get_stored_url(job, object));
  if (job.is_pending_result(object)) status->add_needed_by(job.exports_results() ? "(export)" : "(collector)");
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    if (status->needed_by_size() == kMaxListedCount) break;
    if (is_open(job.get_row(consumer).state)) status->add_needed_by(job.graph->get_task_name(consumer));
  }
  if (status->needed_by().empty() && job.objects[object].hold_count > 0) status->add_needed_by("(possible reruns)");
  if (status->needed_by().empty() && is_kept_for_takeover(job, object)) status->add_needed_by("(hold_on_failure)");
}

// Calls `add_entry` for one page of the indexes below `count` that pass the request's filters.
template <typename GetState, typename GetName, typename AddEntry>
void list_page(
    const pb::ListRequest& request, uint64_t count, pb::ClientReply* reply, GetState get_state, GetName get_name,
    AddEntry add_entry, absl::FunctionRef<bool()> is_page_full = [] { return false; }) {
  uint32_t remaining_count = request.limit() == 0 ? kMaxPageSize : std::min(request.limit(), kMaxPageSize);
  uint64_t index = std::min(request.offset(), count);
  const uint64_t end = std::min(count, index + kMaxScannedPerPage);
  for (; index < end && remaining_count > 0 && !is_page_full(); ++index) {
    const std::string_view entry_state = get_state(index);
    if (entry_state.empty() || (!request.state().empty() && request.state() != entry_state)) continue;
    if (!request.name_prefix().empty() && !get_name(index).starts_with(request.name_prefix())) continue;
    add_entry(index);
    --remaining_count;
  }
  if (index < count) reply->set_next_offset(index);
}

void explain_inputs(const Job& job, TaskIndex task, pb::TaskDetails* details) {
  int count = 0;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    const TaskIndex producer = job.graph->get_producer(input);
    const bool is_missing = job.get_row(task).state == TaskState::kFailed || !job.is_live()
                                ? job.get_row(producer).state != TaskState::kDone
                                : !job.objects[input].is_available;
    if (!is_missing || job.is_omitted_input(task, input) || ++count > kMaxListedCount) continue;
    details->add_explanation(fmt::format("input {} is not available: its producer {} is {}",
                                         job.graph->get_object_name(input), job.graph->get_task_name(producer),
                                         job.is_upload(producer) ? "an upload" : get_task_state(job, producer)));
  }
  if (count > kMaxListedCount)
    details->add_explanation(fmt::format("{} more inputs are not available", count - kMaxListedCount));
}

void explain_absences(const Job& job, TaskIndex task, pb::TaskDetails* details) {
  const auto is_absent = [&](ObjectIndex object) { return job.is_absent(object); };
  if (!job.get_row(task).is_skipped()) {
    for (const auto& [count, noun] :
         {std::pair(std::ranges::count_if(job.graph->get_inputs(task), is_absent), "inputs"),
          std::pair(std::ranges::count_if(job.get_outputs(task), is_absent), "optional outputs")}) {
      if (count > 0) details->add_explanation(fmt::format("absent {}: {}", noun, count));
    }
    return;
  }
  // Follows the first absent input back to the task that has not written it. A rollback may have changed any of them.
  for (std::string subject = "it"; details->explanation_size() < kMaxListedCount;) {
    const std::span<const ObjectIndex> entry = job.graph->find_absent_entry(task, is_absent);
    if (entry.empty()) return;
    details->add_explanation(
        fmt::format("{} is skipped, because {}", subject, describe_absent_entry(*job.graph, entry)));
    task = job.graph->get_producer(entry.front());
    subject = job.graph->get_task_name(task);
    if (job.get_row(task).is_skipped()) continue;
    return details->add_explanation(job.is_upload(task)
                                        ? fmt::format("--resume has kept that absent result of {}", subject)
                                        : fmt::format("{} has succeeded without writing that output", subject));
  }
}

void explain_task(const CoreView& core, const Policy& policy, const Job& job, TaskIndex task,
                  pb::TaskDetails* details) {
  const TaskRow& row = job.get_row(task);
  summarize_task(core, job, task, details->mutable_summary());
  google::protobuf::RepeatedField<uint32_t> input_objects;
  if (job.is_upload(task)) {
    details->add_explanation(
        "it does not run in this job: the submitter uploads what other tasks read of it, from [files] or from the "
        "results that --resume kept");
    return;
  }
  build_attempt_spec(job, task, details->mutable_spec(), &input_objects);
  if (row.is_partial) details->add_explanation("it lacks the output of a failed task, so --resume runs it again");
  if (row.state == TaskState::kDone) return explain_absences(job, task, details);
  if (!job.is_live() || row.state == TaskState::kFailed || row.state == TaskState::kPending) {
    explain_inputs(job, task, details);
  } else if (row.state == TaskState::kSaving) {
    details->add_explanation(job.can_rerun(task) ? "its outputs are being synced"
                                                 : "its outputs cannot be recomputed, and wait for their second copy");
  } else {
    const WorkerEntry& worker = core.get_worker(row.worker);
    details->add_explanation(fmt::format("attempt {} is assigned to worker {}", row.get_attempt(), worker.get_name()));
    if (row.has_backup()) {
      details->add_explanation(fmt::format("attempt {} is its backup on worker {}", row.attempt_count,
                                           core.get_worker(row.backup_worker).get_name()));
    }
    if (job.background_processes.contains(task)) {
      details->add_explanation("its command has exited, and it waits for " + job.background_processes.at(task));
    }
    to_proto(AttemptId{job.get_id(), task, row.get_attempt()}, details->mutable_running_attempt());
    details->set_worker_address(worker.data_address);
  }
  if (!job.is_live()) return;
  if (const StorageFailures* outage = find_source_outage(job, task)) {
    details->add_explanation("it keeps trying to reach its source: " + outage->message);
    if (job.tasks[task].is_delayed) return;
  }
  if (row.state == TaskState::kPending && job.tasks[task].is_delayed) {
    const TimeUs delay_us = job.graph->get_settings(task).get_retry_delay_us(row.failure_count);
    return details->add_explanation(fmt::format("it waits for its retry_delay of {} after attempt {}",
                                                format_duration(delay_us), row.get_attempt()));
  }
  if (row.state == TaskState::kPending && job.is_deferred_rerun(task)) {
    return details->add_explanation("its rerun waits until the workers have reported after the scheduler's restart");
  }
  std::string reason = job.tasks[task].is_ready ? describe_unfit_task(core, job, task) : "";
  if (row.state != TaskState::kAssigned && job.is_waiting_for_protection(task))
    reason = core.describe_protection_wait(job);
  if (reason.empty()) reason = policy.explain_task(job, task);
  if (!reason.empty()) details->add_explanation(reason);
}

void add_full_logs(const CoreView& core, const Job& job, pb::AttemptReport* report) {
  const pb::LogRecord* logs = core.get_logs().find_record(job.get_id(), report->task_name(), report->attempt());
  if (logs == nullptr) return;
  report->mutable_exit()->set_stdout_tail(logs->stdout_log());
  report->mutable_exit()->set_stderr_tail(logs->stderr_log());
  report->set_has_truncated_logs(false);
}

void describe_task(const CoreView& core, const Policy& policy, const Job& job, const pb::TaskRequest& request,
                   pb::ClientReply* reply) {
  const std::string& name = request.name();
  const std::optional<TaskIndex> task = job.graph ? job.graph->find_task(name) : std::nullopt;
  const pb::AttemptReport* failure = job.journaled.failure_reports.find_report(name, request.attempt());
  const pb::AttemptReport* success = job.journaled.success_reports.find_report(name, request.attempt());
  const pb::AttemptReport* report =
      success == nullptr || (failure != nullptr && failure->attempt() > success->attempt()) ? failure : success;
  if (!task && report == nullptr) {
    reply->set_error(job.graph ? fmt::format("job {} has no task named {}", job.get_id(), name)
                               : fmt::format("the task details of job {} are no longer kept", job.get_id()));
    return;
  }
  pb::TaskDetails* details = reply->mutable_task();
  if (report != nullptr) *details->mutable_last_report() = *report;
  if (report != nullptr && request.includes_full_logs()) add_full_logs(core, job, details->mutable_last_report());
  if (task) {
    explain_task(core, policy, job, *task, details);
  } else {
    details->mutable_summary()->set_name(name);
  }
  if (request.attempt() != 0 && request.attempt() != details->running_attempt().attempt()) {
    details->clear_running_attempt();
    if (report == nullptr)
      reply->set_error(fmt::format("task {} has no report of attempt {}", name, request.attempt()));
  }
  for (const pb::JobEvent& event : job.journaled.events) {
    if (event.task() == name) details->add_explanation(fmt::format("{}: {}", event.kind(), event.message()));
  }
}

template <typename AddEntry>
void list_task_page(const Job& job, const pb::ListRequest& request, pb::ClientReply* reply, AddEntry add_entry) {
  if (job.graph == nullptr) {
    return reply->set_error(fmt::format("the task details of job {} are no longer kept", job.get_id()));
  }
  list_page(
      request, job.journaled.tasks.size(), reply,
      [&](TaskIndex task) { return job.is_upload(task) ? "" : get_task_state(job, task); },
      [&](TaskIndex task) { return job.graph->get_task_name(task); }, add_entry);
}

void list_tasks(const CoreView& core, const Job& job, const pb::ListRequest& request, pb::ClientReply* reply) {
  list_task_page(job, request, reply, [&](TaskIndex task) { summarize_task(core, job, task, reply->add_tasks()); });
}

void list_usage(const Job& job, const pb::ListRequest& request, pb::ClientReply* reply) {
  *reply->mutable_array_usage() = job.journaled.usage.arrays();
  reply->set_has_only_totals(!reply->array_usage().empty());
  if (reply->has_only_totals()) return;
  if (request.sums_tasks() && job.graph != nullptr) {
    const uint64_t task_count = job.graph->get_task_count();
    const TaskIndex end = sum_usage_page(job, std::min(request.offset(), task_count), reply->mutable_array_usage());
    return reply->set_next_offset(end < task_count ? end : 0);
  }
  list_task_page(job, request, reply, [&](TaskIndex task) {
    pb::TaskUsage* usage = reply->add_task_usage();
    build_task_usage(job, task, usage);
    usage->set_name(job.graph->get_task_name(task));
    usage->set_state(get_task_state(job, task));
  });
}

void list_objects(const CoreView& core, const Job& job, const pb::ListRequest& request, pb::ClientReply* reply) {
  // One object may have thousands of holders and a million consumers.
  constexpr size_t kMaxHolderCount = 100'000;
  constexpr size_t kMaxConsumerCount = 2'000'000;
  size_t holder_count = 0;
  size_t consumer_count = 0;
  list_page(
      request, job.objects.size(), reply, [&](ObjectIndex object) { return get_object_state(core, job, object); },
      [&](ObjectIndex object) { return job.graph->get_object_name(object); },
      [&](ObjectIndex object) {
        describe_object(core, job, object, reply->add_objects());
        holder_count += job.objects[object].holders.size();
        consumer_count += job.graph->get_consumers(object).size();
      },
      [&] { return holder_count >= kMaxHolderCount || consumer_count >= kMaxConsumerCount; });
}

void list_result_paths(const Job& job, const pb::ListRequest& request, pb::ClientReply* reply) {
  const auto get_name = [&](ObjectIndex object) { return job.graph->get_object_name(object); };
  list_page(
      request, job.objects.size(), reply,
      [&](ObjectIndex object) { return job.graph->is_result(object) ? "result" : ""; }, get_name,
      [&](ObjectIndex object) { reply->add_result_paths(get_name(object)); });
}

void list_outside_entries(const Job& job, const pb::ListRequest& request, pb::ClientReply* reply) {
  if (job.graph == nullptr) return;
  const GraphData& data = job.graph->get_data();
  list_page(
      request, count_outside_entries(data), reply, [](size_t) { return "recorded"; },
      [](size_t) { return std::string(); },
      [&](size_t index) { add_outside_entry(data, index, reply->mutable_outside_state()); });
}

void list_checks(const Job& job, const pb::ListRequest& request, pb::ClientReply* reply) {
  if (job.graph == nullptr) return;
  reply->set_environment(job.journaled.environment);
  const std::span<const TaskIndex> checks = job.graph->get_checks();
  std::vector<TaskIndex> succeeded_checks;
  list_page(
      request, checks.size(), reply, [&](size_t index) { return get_task_state(job, checks[index]); },
      [&](size_t index) { return job.graph->get_task_name(checks[index]); },
      [&](size_t index) {
        const bool has_succeeded = is_current_check(job, checks[index]);
        // A job that ended under release 0.4.0 or earlier has no digests, so it neither proves nor revokes a success.
        if (!job.is_live() && job.journaled.totals.task_digests().empty() &&
            job.get_row(checks[index]).state == TaskState::kDone)
          return;
        if (has_succeeded) succeeded_checks.push_back(checks[index]);
        (has_succeeded ? reply->mutable_succeeded_checks() : reply->mutable_other_checks())
            ->Add(job.get_fingerprint(checks[index]));
      });
  add_check_digests(job, succeeded_checks, reply);
}

// An offset is a JobEvent.index, so it stays valid when earlier events are dropped.
void list_events(const Job& job, pb::ListRequest request, pb::ClientReply* reply) {
  const auto& events = job.journaled.events;
  const uint64_t dropped_count = events.empty() ? 0 : events.front().index();
  request.set_offset(request.offset() - std::min(request.offset(), dropped_count));
  list_page(
      request, events.size(), reply, [&](size_t index) -> std::string_view { return events[index].kind(); },
      [&](size_t index) { return events[index].task(); }, [&](size_t index) { *reply->add_events() = events[index]; });
  if (reply->next_offset() != 0) reply->set_next_offset(reply->next_offset() + dropped_count);
}

}  // namespace

const Job* find_requested_job(const CoreView& core, JobId id, pb::ClientReply* reply) {
  if (const Job* job = core.find_job(id)) return job;
  reply->set_error(fmt::format("there is no job {}", id));
  return nullptr;
}

void answer_query(const Core& core, const pb::ClientRequest& request, pb::ClientReply* reply) {
  const CoreView view = core.get_view();
  const auto find_job = [&](JobId id) { return find_requested_job(view, id, reply); };
  switch (request.kind_case()) {
    case pb::ClientRequest::kStatus:
      if (const Job* job = find_job(request.status().job()))
        *reply->mutable_job_status() = build_job_status(core, *job);
      break;
    case pb::ClientRequest::kJobs:
      for (const Job& job : view.get_jobs()) {
        *reply->add_jobs() = build_job_status(core, job);
        if (job.is_live() && job.graph->get_data().stored_version == 1) reply->add_legacy_jobs(job.get_id());
      }
      break;
    case pb::ClientRequest::kWorkers:
      list_workers(view, core.get_policy(), reply);
      break;
    case pb::ClientRequest::kEnvironment:
      reply->set_environment(core.format_worker_environments());
      break;
    case pb::ClientRequest::kTasks:
      if (const Job* job = find_job(request.tasks().job())) list_tasks(view, *job, request.tasks(), reply);
      break;
    case pb::ClientRequest::kUsage:
      if (const Job* job = find_job(request.usage().job())) list_usage(*job, request.usage(), reply);
      break;
    case pb::ClientRequest::kObjects:
      if (const Job* job = find_job(request.objects().job())) list_objects(view, *job, request.objects(), reply);
      break;
    case pb::ClientRequest::kResults:
      if (const Job* job = find_job(request.results().job())) list_result_paths(*job, request.results(), reply);
      break;
    case pb::ClientRequest::kOutsideState:
      if (const Job* job = find_job(request.outside_state().job()))
        list_outside_entries(*job, request.outside_state(), reply);
      break;
    case pb::ClientRequest::kDefinitionOfJob:
      if (const Job* job = find_job(request.definition_of_job()); job != nullptr && job->graph != nullptr)
        reply->set_definition_digest(hash_job_definition(*job->graph));
      break;
    case pb::ClientRequest::kSourcePathsOfJob:
      if (const Job* job = find_job(request.source_paths_of_job()); job != nullptr && job->graph != nullptr)
        reply->set_source_paths(job->graph->get_data().source_paths);
      break;
    case pb::ClientRequest::kEvents:
      if (const Job* job = find_job(request.events().job())) list_events(*job, request.events(), reply);
      break;
    case pb::ClientRequest::kDeliveries:
      if (const Job* job = find_job(request.deliveries().job())) list_deliveries(*job, reply);
      break;
    case pb::ClientRequest::kChecks:
      if (const Job* job = find_job(request.checks().job())) list_checks(*job, request.checks(), reply);
      break;
    case pb::ClientRequest::kTask:
      if (const Job* job = find_job(request.task().job()))
        describe_task(view, core.get_policy(), *job, request.task(), reply);
      break;
    default:
      reply->set_error(fmt::format("request kind {} is not supported", static_cast<int>(request.kind_case())));
  }
}

}  // namespace handoff
