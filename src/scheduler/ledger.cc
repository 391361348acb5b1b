#include "scheduler/ledger.h"

#include <algorithm>

namespace handoff {
namespace {

constexpr size_t kMaxErrorCount = 50;
constexpr size_t kMaxEventCount = 5000;
constexpr size_t kMaxReportBytes = 4 << 20;
constexpr size_t kMaxReleasedEventCount = 50;
constexpr size_t kMaxReleasedReportBytes = 128 << 10;

size_t get_report_bytes(const pb::AttemptReport& report) {
  constexpr size_t kAllocationBytes = 512;
  return report.ByteSizeLong() + kAllocationBytes;
}

}  // namespace

void ReportLog::add_report(const pb::AttemptReport& report) {
  size_bytes_ += get_report_bytes(reports_.emplace_back(report));
  trim_to(kMaxReportBytes);
}

void ReportLog::trim_to(size_t max_bytes) {
  for (; size_bytes_ > max_bytes; reports_.pop_front()) size_bytes_ -= get_report_bytes(reports_.front());
}

const pb::AttemptReport* ReportLog::find_report(std::string_view task_name) const {
  for (auto report = reports_.rbegin(); report != reports_.rend(); ++report) {
    if (report->task_name() == task_name) return &*report;
  }
  return nullptr;
}

void Ledger::encode_job(pb::JobRecord* record) const {
  record->set_job(id);
  record->set_token(token);
  record->set_task_count(tasks.size());
  record->set_object_count(objects.size());
  record->set_submitted_at_unix_ms(submitted_at_unix_ms);
}

void Ledger::encode_task(TaskIndex task, ObjectIndex first_output, uint32_t output_count,
                         pb::TaskRecord* record) const {
  const TaskRow& row = tasks[task];
  record->set_job(id);
  record->set_task(task);
  record->set_state(static_cast<uint32_t>(row.state));
  record->set_attempt_count(row.attempt_count);
  record->set_committed_attempt(row.committed_attempt);
  record->set_worker(row.worker + 1);
  record->set_run_time_ms(row.run_time_ms);
  record->set_failure_count(row.failure_count);
  record->set_rerun_count(row.rerun_count);
  record->set_loss_count(row.loss_count);
  record->set_is_stale(row.is_stale);
  record->set_is_revoked(row.is_revoked);
  if (output_count == 0) return;
  record->set_first_output(first_output);
  for (ObjectIndex object = first_output; object < first_output + output_count; ++object) {
    const ObjectRow& output = objects[object];
    record->add_output_sizes(output.size_bytes);
    record->add_output_checksums(output.checksum.low);
    record->add_output_checksums(output.checksum.high);
    record->add_output_attempts(output.attempt);
    record->add_output_flags(static_cast<uint32_t>(output.delivery) << 1 | (output.is_directory ? 1 : 0));
  }
}

bool Ledger::apply_task(const pb::TaskRecord& record) {
  const int output_count = record.output_sizes_size();
  if (record.task() >= tasks.size() || record.state() > static_cast<uint32_t>(TaskState::kFailed) ||
      size_t{record.first_output()} + output_count > objects.size() ||
      record.output_checksums_size() != 2 * output_count || record.output_attempts_size() != output_count ||
      record.output_flags_size() != output_count) {
    return false;
  }
  tasks[record.task()] = {.attempt_count = record.attempt_count(),
                          .committed_attempt = record.committed_attempt(),
                          .worker = record.worker() - 1,
                          .run_time_ms = record.run_time_ms(),
                          .failure_count = record.failure_count(),
                          .rerun_count = record.rerun_count(),
                          .loss_count = record.loss_count(),
                          .state = static_cast<TaskState>(record.state()),
                          .is_stale = record.is_stale(),
                          .is_revoked = record.is_revoked()};
  for (int index = 0; index < output_count; ++index) {
    objects.get_mutable(record.first_output() + index) = {
        .size_bytes = record.output_sizes(index),
        .checksum = {record.output_checksums(2 * index), record.output_checksums(2 * index + 1)},
        .attempt = record.output_attempts(index),
        .is_directory = (record.output_flags(index) & 1) != 0,
        .delivery = static_cast<Delivery>(record.output_flags(index) >> 1)};
  }
  return true;
}

bool Ledger::apply_part(const pb::PartRecord& record) {
  if (record.tasks().empty()) {
    if (record.index() >= parts.size()) return false;
    parts[record.index()].set_worker(record.worker());
    return true;
  }
  if (record.index() > parts.size() || std::ranges::max(record.tasks()) >= tasks.size()) return false;
  parts.resize(record.index());
  parts.push_back(record);
  return true;
}

void Ledger::add_error(const std::string& message) {
  if (errors.size() < kMaxErrorCount) errors.push_back(message);
}

void Ledger::add_event(const pb::JobEvent& event) {
  events.push_back(event);
  if (events.size() > kMaxEventCount) events.pop_front();
}

void Ledger::add_report(const pb::AttemptReport& report) {
  (report.exit().outcome() == pb::OUTCOME_SUCCEEDED ? success_reports : failure_reports).add_report(report);
}

void Ledger::release_graph() {
  tasks = std::vector<TaskRow>();
  success_reports = {};
  failure_reports.trim_to(kMaxReleasedReportBytes);
  while (events.size() > kMaxReleasedEventCount) events.pop_front();
  events.shrink_to_fit();
}

}  // namespace handoff
