#include "scheduler/core/journaled_job.h"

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

void trim_events(JournaledJob& job, size_t max_count) {
  for (; job.events.size() > max_count; job.events.pop_front()) job.event_bytes -= job.events.front().ByteSizeLong();
}

}  // namespace

std::string_view get_array_name(const pb::AttemptReport& report) {
  return std::string_view(report.task_name()).substr(0, report.task_name().find('/'));
}

void ReportLog::add_report(const pb::AttemptReport& report) {
  ++counts_by_array_[std::string(get_array_name(report))];
  size_bytes_ += get_report_bytes(reports_.emplace_back(report));
  trim_to(kMaxReportBytes);
}

void ReportLog::trim_to(size_t max_bytes) {
  constexpr size_t kMaxArrayCount = 100;
  for (; size_bytes_ > max_bytes; reports_.pop_front()) {
    const auto count = counts_by_array_.find(std::string(get_array_name(reports_.front())));
    const bool has_spare_report = reports_.size() > counts_by_array_.size();
    if (count->second == 1 && has_spare_report && counts_by_array_.size() <= kMaxArrayCount) {
      reports_.push_back(std::move(reports_.front()));
      continue;
    }
    size_bytes_ -= get_report_bytes(reports_.front());
    if (--count->second == 0) counts_by_array_.erase(count);
  }
}

const pb::AttemptReport* ReportLog::find_report(std::string_view task_name, uint32_t attempt) const {
  for (auto report = reports_.rbegin(); report != reports_.rend(); ++report) {
    if (report->task_name() == task_name && (attempt == 0 || report->attempt() == attempt)) return &*report;
  }
  return nullptr;
}

void JournaledJob::encode_job(pb::JobRecord* record) const {
  record->set_job(id);
  record->set_token(token);
  record->set_task_count(tasks.size());
  record->set_object_count(objects.size());
  record->set_submitted_at_unix_ms(submitted_at_unix_ms);
}

void encode_task_row(JobId job, TaskIndex task, const TaskRow& row, pb::TaskRecord* record) {
  record->set_job(job);
  record->set_task(task);
  record->set_state(static_cast<uint32_t>(row.state));
  record->set_attempt_count(row.attempt_count);
  record->set_committed_attempt(row.committed_attempt);
  record->set_worker(row.worker + 1);
  record->set_committed_worker(row.committed_worker + 1);
  record->set_run_time_ms(row.run_time_ms);
  record->set_failure_count(row.failure_count);
  record->set_rerun_count(row.rerun_count);
  record->set_loss_count(row.loss_count);
  record->set_is_stale(row.is_stale);
  record->set_is_revoked(row.is_revoked);
  record->set_is_partial(row.is_partial);
  record->set_next_memory_step(row.next_memory_step);
  record->set_retry_at_unix_s(row.retry_at_unix_s);
  record->set_memory_step(row.memory_step);
  record->set_cpu_time_us(row.cpu_time_us);
  record->set_peak_memory_bytes(row.peak_memory_bytes);
  record->set_output_bytes(row.output_bytes);
  record->set_min_disk_bytes(row.min_disk_bytes);
  record->set_has_receipt(row.has_receipt);
  record->set_backup_worker(row.backup_worker + 1);
  record->set_backup_count(row.backup_count);
  record->set_later_attempt_count(row.later_attempt_count);
}

void encode_object_row(const ObjectRow& row, pb::TaskRecord* record) {
  record->add_output_sizes(row.size_bytes);
  record->add_output_checksums(row.checksum.low);
  record->add_output_checksums(row.checksum.high);
  record->add_output_times_ns(row.modified_at_ns);
  record->add_output_attempts(row.attempt);
  record->add_output_flags((row.is_absent ? 16 : 0) | (row.is_exported ? 8 : 0) |
                           static_cast<uint32_t>(row.delivery) << 1 | (row.is_directory ? 1 : 0));
}

bool JournaledJob::apply_task(const pb::TaskRecord& record) {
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
                          .committed_worker = record.committed_worker() - 1,
                          .backup_worker = record.backup_worker() - 1,
                          .run_time_ms = record.run_time_ms(),
                          .failure_count = record.failure_count(),
                          .rerun_count = record.rerun_count(),
                          .loss_count = record.loss_count(),
                          .retry_at_unix_s = record.retry_at_unix_s(),
                          .next_memory_step = static_cast<uint16_t>(record.next_memory_step()),
                          .state = static_cast<TaskState>(record.state()),
                          .is_partial = record.is_partial(),
                          .is_stale = record.is_stale(),
                          .is_revoked = record.is_revoked(),
                          .memory_step = static_cast<uint16_t>(record.memory_step()),
                          .has_receipt = record.has_receipt(),
                          .backup_count = static_cast<uint8_t>(record.backup_count()),
                          .later_attempt_count = static_cast<uint8_t>(record.later_attempt_count()),
                          .cpu_time_us = record.cpu_time_us(),
                          .peak_memory_bytes = record.peak_memory_bytes(),
                          .output_bytes = record.output_bytes(),
                          .min_disk_bytes = record.min_disk_bytes()};
  for (int index = 0; index < output_count; ++index) {
    objects.get_mutable(record.first_output() + index) = {
        .size_bytes = record.output_sizes(index),
        .checksum = {record.output_checksums(2 * index), record.output_checksums(2 * index + 1)},
        .modified_at_ns = index < record.output_times_ns_size() ? record.output_times_ns(index) : 0,
        .attempt = record.output_attempts(index),
        .is_directory = (record.output_flags(index) & 1) != 0,
        .delivery = static_cast<Delivery>(record.output_flags(index) >> 1 & 3),
        .is_exported = (record.output_flags(index) & 8) != 0,
        .is_absent = (record.output_flags(index) & 16) != 0};
  }
  return true;
}

bool JournaledJob::apply_stored_copy(const pb::StoredCopyRecord& record) {
  if (record.object() >= objects.size()) return false;
  objects.get_mutable(record.object()).is_exported = record.is_exported();
  if (record.url().empty()) {
    store_urls.erase(record.object());
  } else {
    store_urls[record.object()] = record.url();
  }
  return true;
}

size_t JournaledJob::get_history_bytes() const {
  return event_bytes + failure_reports.get_size_bytes() + success_reports.get_size_bytes();
}

bool JournaledJob::has_error_capacity() const { return errors.size() < kMaxErrorCount; }

void JournaledJob::add_error(const std::string& message) {
  if (has_error_capacity()) errors.push_back(message);
}

void JournaledJob::add_event(const pb::JobEvent& event) {
  const uint64_t index = events.empty() ? event.index() : events.back().index() + 1;
  events.emplace_back(event).set_index(index);
  event_bytes += events.back().ByteSizeLong();
  trim_events(*this, kMaxEventCount);
}

void JournaledJob::add_report(const pb::AttemptReport& report) {
  (report.exit().outcome() == pb::OUTCOME_SUCCEEDED ? success_reports : failure_reports).add_report(report);
}

void JournaledJob::release_graph() {
  tasks = std::vector<TaskRow>();
  success_reports = {};
  totals.clear_task_digests();
  totals.clear_log_digests();
  totals.clear_absent_objects();
  totals.clear_result_hashes();
  totals.clear_equivalent_result_hashes();
  totals = pb::JobTotals(totals);  // Frees their capacity.
  environment.clear();
  environment.shrink_to_fit();
  failure_reports.trim_to(kMaxReleasedReportBytes);
  trim_events(*this, kMaxReleasedEventCount);
  events.shrink_to_fit();
}

}  // namespace handoff
