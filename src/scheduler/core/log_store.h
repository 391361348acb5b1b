// The full logs of recent failed attempts, within limits of size and rate.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string_view>

#include "protocol/ids.h"
#include "protocol/journal.pb.h"

namespace handoff {

// Journaled: only apply_record changes it. Drops the oldest logs of a job, or of all jobs, at their limits.
class LogStore {
 public:
  // Oldest first. A snapshot on another thread may share the records.
  using Records = std::deque<std::shared_ptr<const pb::LogRecord>>;

  void add_record(const pb::LogRecord& record);
  // Returns null if the logs are not kept.
  const pb::LogRecord* find_record(JobId job, std::string_view task_name, uint32_t attempt) const;
  const Records& get_records() const { return records_; }

 private:
  void remove_oldest_record(JobId job);

  Records records_;
  absl::flat_hash_map<JobId, size_t> bytes_by_job_;
  size_t size_bytes_ = 0;
};

// A token bucket, so that the logs of a mass failure flood neither the control connections nor the journal.
class LogRateLimiter {
 public:
  bool try_acquire_bytes(TimeUs now, uint64_t bytes);

 private:
  TimeUs full_at_ = 0;  // When the bucket is full again.
};

}  // namespace handoff
