#include "scheduler/api/failures.h"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "base/units.h"
#include "protocol/attempt_exit.h"

namespace handoff {
namespace {

constexpr size_t kMaxFailureCount = 12;
constexpr size_t kMaxFailureCountPerArray = 3;

// Returns what became of the task after this attempt, or "" if it has run again, is ready to, or was cancelled.
std::string describe_consequence(const Job& job, const pb::AttemptReport& report) {
  if (job.graph == nullptr) {
    const auto is_task_failure = [&](const pb::JobEvent& event) {
      return event.kind() == "task_failed" && event.task() == report.task_name();
    };
    const bool is_last = job.journaled.failure_reports.find_report(report.task_name(), 0) == &report;
    return is_last && std::ranges::any_of(job.journaled.events, is_task_failure) ? "failed" : "";
  }
  const std::optional<TaskIndex> task = job.graph->find_task(report.task_name());
  if (!task || job.get_row(*task).get_attempt() != report.attempt()) return "";
  const TaskRow& row = job.get_row(*task);
  if (row.state == TaskState::kFailed) return row.is_cancelled() ? "" : "failed";
  if (!job.is_live() || !job.tasks[*task].is_delayed) return "";
  return "waits for its retry_delay of " +
         format_duration(job.graph->get_settings(*task).get_retry_delay_us(row.failure_count));
}

}  // namespace

std::vector<pb::TaskFailure> select_failures(const Job& job) {
  if (job.delayed_task_count == 0 && job.journaled.errors.empty()) return {};
  std::map<std::string_view, std::vector<pb::TaskFailure>> failures_by_array;
  for (const pb::AttemptReport& report : job.journaled.failure_reports.get_reports() | std::views::reverse) {
    const std::string_view array = get_array_name(report);
    const auto entry = failures_by_array.find(array);
    const bool is_full = entry == failures_by_array.end() ? failures_by_array.size() == kMaxFailureCount
                                                          : entry->second.size() == kMaxFailureCountPerArray;
    const std::string consequence = is_full ? "" : describe_consequence(job, report);
    if (consequence.empty()) continue;
    pb::TaskFailure& failure = failures_by_array[array].emplace_back();
    failure.set_task_name(report.task_name());
    failure.set_is_final(consequence == "failed");
    failure.set_message(fmt::format("task {} {}: attempt {} on worker {}: {}", report.task_name(), consequence,
                                    report.attempt(), report.worker(), describe_exit(report.exit())));
    *failure.mutable_exit() = report.exit();
  }
  std::vector<pb::TaskFailure> selected;
  for (auto& [array, failures] : failures_by_array) {
    failures.resize(std::min(failures.size(), kMaxFailureCount / failures_by_array.size()));
    std::ranges::move(failures | std::views::reverse, std::back_inserter(selected));
  }
  return selected;
}

}  // namespace handoff
