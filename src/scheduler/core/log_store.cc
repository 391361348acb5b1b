#include "scheduler/core/log_store.h"

#include <algorithm>

namespace handoff {
namespace {

constexpr size_t kMaxBytes = 32 << 20;
constexpr size_t kMaxBytesPerJob = 16 << 20;
constexpr size_t kBytesPerSecond = 1 << 20;

size_t count_log_bytes(const pb::LogRecord& record) { return record.stdout_log().size() + record.stderr_log().size(); }

TimeUs get_refill_time_us(uint64_t bytes) { return static_cast<TimeUs>(bytes * kSecond / kBytesPerSecond); }

}  // namespace

void LogStore::add_record(const pb::LogRecord& record) {
  records_.push_back(std::make_shared<const pb::LogRecord>(record));
  size_bytes_ += count_log_bytes(record);
  bytes_by_job_[record.job()] += count_log_bytes(record);
  while (bytes_by_job_[record.job()] > kMaxBytesPerJob) remove_oldest_record(record.job());
  while (size_bytes_ > kMaxBytes) remove_oldest_record(records_.front()->job());
}

void LogStore::remove_oldest_record(JobId job) {
  const auto oldest = std::ranges::find(records_, job, &pb::LogRecord::job);
  size_bytes_ -= count_log_bytes(**oldest);
  bytes_by_job_[job] -= count_log_bytes(**oldest);
  if (bytes_by_job_[job] == 0) bytes_by_job_.erase(job);
  records_.erase(oldest);
}

const pb::LogRecord* LogStore::find_record(JobId job, std::string_view task_name, uint32_t attempt) const {
  const auto entry = std::ranges::find_if(records_, [&](const auto& record) {
    return record->job() == job && record->attempt() == attempt && record->task_name() == task_name;
  });
  return entry == records_.end() ? nullptr : entry->get();
}

bool LogRateLimiter::try_acquire_bytes(TimeUs now, uint64_t bytes) {
  const TimeUs full_at = std::max(full_at_, now) + get_refill_time_us(bytes);
  if (full_at - now > get_refill_time_us(kMaxBytes)) return false;
  full_at_ = full_at;
  return true;
}

}  // namespace handoff
