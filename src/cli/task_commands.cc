#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/printer.h"
#include "client/scheduler_client.h"
#include "protocol/attempt_exit.h"
#include "storage/container_image.h"
#include "transfer/data_client.h"

namespace handoff {
namespace {

constexpr size_t kMaxJsonLogBytes = 1 << 20;

pb::ClientRequest make_task_request(uint32_t job, const std::string& task, bool includes_full_logs = false) {
  pb::ClientRequest request;
  request.mutable_task()->set_job(job);
  request.mutable_task()->set_name(task);
  request.mutable_task()->set_includes_full_logs(includes_full_logs);
  return request;
}

bool has_failed(const pb::AttemptReport& report) {
  return report.attempt() != 0 && report.exit().outcome() != pb::OUTCOME_SUCCEEDED;
}

std::string format_section(std::string_view title, std::string_view text) {
  if (text.empty()) return "";
  return fmt::format("--- {}\n{}{}", title, text, text.ends_with('\n') ? "" : "\n");
}

std::string format_log(std::string_view stream, std::string_view log) {
  return format_section(fmt::format("{}end of {}", log.size() > kLogTailBytes ? "start to " : "", stream), log);
}

std::string format_report(const pb::AttemptReport& report) {
  const pb::AttemptExit& exit = report.exit();
  std::vector<Column> columns = {
      {"Task", "task_name"}, {"Attempt", "attempt"}, {"Worker", "worker"}, {"Outcome", "exit.outcome"}};
  columns.push_back(exit.signal() != 0 ? Column{"Signal", "exit.signal"} : Column{"Exit code", "exit.exit_code"});
  if (!exit.message().empty()) columns.push_back({"Cause", "exit.message"});
  if (report.run_seconds() > 0) {
    columns.insert(columns.end(), {{"Run time", "run_seconds"},
                                   {"CPU time", "cpu_seconds"},
                                   {"Memory", "peak_memory_bytes", /*hides_zero=*/true}});
  }
  const pb::TaskSpec& spec = report.spec();
  return format_fields(report, columns) +
         format_section("axis values and environment", fmt::to_string(fmt::join(spec.environment(), "\n"))) +
         format_section("command", format_command(spec)) +
         (spec.has_container() ? format_section("container", describe_image(spec.container())) : "") +
         format_section("inputs", fmt::to_string(fmt::join(spec.input_paths(), "\n"))) +
         format_log("stdout", exit.stdout_tail()) + format_log("stderr", exit.stderr_tail());
}

std::string format_explanation(const pb::TaskDetails& details) {
  std::string text = format_fields(details.summary(), {{"Task", "name"},
                                                       {"State", "state"},
                                                       {"Attempts", "attempt_count"},
                                                       {"Reruns", "rerun_count"},
                                                       {"Worker", "worker"}});
  if (details.spec().has_container())
    text += fmt::format("- its container is {}\n", describe_image(details.spec().container()));
  for (const std::string& line : details.explanation()) text += fmt::format("- {}\n", line);
  return text;
}

// Prints the JSON of `details`, in which the output so far of a running attempt is its last report.
absl::Status print_logs_as_json(DataClient& data_client, pb::TaskDetails details) {
  if (details.has_running_attempt()) {
    pb::AttemptReport report;
    report.set_task_name(details.summary().name());
    report.set_attempt(details.running_attempt().attempt());
    report.set_worker(details.summary().worker());
    const auto append_bytes = [&](LogStream stream, std::string_view bytes) {
      pb::AttemptExit& exit = *report.mutable_exit();
      std::string& tail = *(stream == LogStream::kStdout ? exit.mutable_stdout_tail() : exit.mutable_stderr_tail());
      tail += bytes;
      tail.erase(0, tail.size() - std::min(tail.size(), kMaxJsonLogBytes));
    };
    const absl::Status status =
        data_client.read_logs(details.worker_address(), from_proto(details.running_attempt()), false, append_bytes);
    if (status.ok()) *details.mutable_last_report() = report;
    if (!absl::IsNotFound(status)) HANDOFF_RETURN_IF_ERROR(status);
  }
  print_output(format_json(details));
  return absl::OkStatus();
}

// A restarted scheduler learns the address of an attempt's worker only when that reconnects.
absl::Status wait_for_worker_address(SchedulerClient& client, pb::ClientRequest& request, pb::ClientReply& reply) {
  constexpr int kMaxPollCount = 300;
  for (int count = 0; reply.task().has_running_attempt() && reply.task().worker_address().empty(); ++count) {
    if (count == kMaxPollCount) {
      return absl::UnavailableError(
          fmt::format("worker {} has the logs, and has not reconnected since the scheduler started",
                      reply.task().summary().worker()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    HANDOFF_ASSIGN_OR_RETURN(reply, client.call_until_answered(request));
  }
  return absl::OkStatus();
}

void copy_log_bytes(LogStream stream, std::string_view bytes) {
  stream == LogStream::kStdout ? print_output(bytes) : write_all(STDERR_FILENO, bytes).IgnoreError();
}

}  // namespace

std::string format_command(const pb::TaskSpec& spec) {
  return absl::StrJoin(spec.arguments(), " ",
                       [](std::string* text, const std::string& argument) { *text += quote_for_shell(argument); });
}

absl::StatusOr<pb::AttemptReport> fetch_failure_report(SchedulerClient& client, uint32_t job, const std::string& task) {
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call(make_task_request(job, task)));
  if (has_failed(reply.task().last_report())) return reply.task().last_report();
  return absl::NotFoundError(fmt::format("job {} has no report of a failure of task {}", job, task));
}

absl::StatusOr<std::string> describe_failures(SchedulerClient& client, uint32_t job, uint32_t max_count,
                                              bool includes_full_logs) {
  pb::ClientRequest request;
  request.mutable_events()->set_job(job);
  request.mutable_events()->set_state("task_failed");
  request.mutable_events()->set_limit(max_count);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply events, client.call(request));
  std::vector<std::string> reports;
  for (const pb::JobEvent& event : events.events()) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply,
                             client.call(make_task_request(job, event.task(), includes_full_logs)));
    if (has_failed(reply.task().last_report())) reports.push_back(format_report(reply.task().last_report()));
  }
  if (reports.empty()) return absl::NotFoundError("no report of a failed attempt");
  return absl::StrJoin(reports, "\n");
}

CommandResult run_explain_command(const CommonArguments& common, uint32_t job, const std::string& task) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, SchedulerClient(access).call(make_task_request(job, task)));
  const pb::TaskDetails& details = reply.task();
  if (common.print_json) {
    print_output(format_json(details));
  } else {
    const bool has_failure = has_failed(details.last_report());
    print_output(format_explanation(details) + (has_failure ? "\n" + format_report(details.last_report()) : ""));
  }
  return kExitSuccess;
}

CommandResult run_logs_command(const CommonArguments& common, uint32_t job, const std::string& task, uint32_t attempt,
                               bool follow) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  SchedulerClient client(access);
  DataClient data_client(client.get_tls());
  pb::ClientRequest request = make_task_request(job, task, /*includes_full_logs=*/true);
  request.mutable_task()->set_attempt(attempt);
  HANDOFF_ASSIGN_OR_RETURN(pb::ClientReply reply, client.call(request));
  HANDOFF_RETURN_IF_ERROR(wait_for_worker_address(client, request, reply));
  if (common.print_json) {
    HANDOFF_RETURN_IF_ERROR(print_logs_as_json(data_client, reply.task()));
    return kExitSuccess;
  }
  // An assigned attempt has no logs before its start, and none between its end and its report.
  uint32_t copied_attempt = 0;
  while (reply.task().has_running_attempt()) {
    const AttemptId id = from_proto(reply.task().running_attempt());
    if (id.attempt != copied_attempt) {
      if (copied_attempt != 0) print_notice(fmt::format("attempt {} follows", id.attempt));
      const absl::Status status = data_client.read_logs(reply.task().worker_address(), id, follow, copy_log_bytes);
      if (status.ok()) copied_attempt = id.attempt;
      if (!absl::IsNotFound(status)) HANDOFF_RETURN_IF_ERROR(status);
    }
    if (!follow) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    HANDOFF_ASSIGN_OR_RETURN(reply, client.call_until_answered(request));
    HANDOFF_RETURN_IF_ERROR(wait_for_worker_address(client, request, reply));
  }
  pb::AttemptReport& report = *reply.mutable_task()->mutable_last_report();
  if (copied_attempt > report.attempt() ||
      (copied_attempt == report.attempt() && copied_attempt != 0 && !has_failed(report))) {
    return kExitSuccess;
  }
  if (copied_attempt == report.attempt()) truncate_logs(report.mutable_exit());
  print_output(report.attempt() != 0 ? format_report(report) : format_explanation(reply.task()));
  return kExitSuccess;
}

}  // namespace handoff
