// The journaled state of one job. Everything else about the job is derived from it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/ids.h"
#include "protocol/journal.pb.h"
#include "scheduler/core/copy_on_write_array.h"

namespace handoff {

using WorkerIndex = uint32_t;
inline constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();

// The values of these two enums are stored.
enum class TaskState : uint8_t {
  kPending = 0,
  kAssigned = 1,
  kSaving = 2,  // The outputs are not synced yet, or cannot be recomputed and lack their second copy.
  kDone = 3,
  kFailed = 4,
};
enum class Delivery : uint8_t { kPending = 0, kDelivered = 1, kAbandoned = 2 };

// The `committed_attempt` of a skipped task. A skip is no attempt, so `attempt_count` does not include it.
inline constexpr uint32_t kSkipAttempt = UINT32_MAX;

// An open task holds a reference on each of its inputs.
inline bool is_open(TaskState state) { return state < TaskState::kDone; }

struct TaskRow {
  uint32_t attempt_count = 0;            // Also the number of the latest attempt.
  uint32_t committed_attempt = 0;        // Stays set while the task is reopened for a rerun.
  WorkerIndex worker = kNone;            // Of the current or last attempt. In state kDone, of the committed one.
  WorkerIndex committed_worker = kNone;  // Of the committed attempt, once a rerun has replaced `worker`.
  WorkerIndex backup_worker = kNone;     // It has the latest attempt, beside the current one. See backups.h.
  uint32_t run_time_ms = 0;
  uint32_t failure_count = 0;
  uint32_t rerun_count = 0;
  uint32_t loss_count = 0;        // Workers lost while the task was assigned to them. Of an upload, its reopenings.
  uint32_t retry_at_unix_s = 0;   // The end of its retry_delay, rounded up. 0: none.
  uint16_t next_memory_step = 0;  // Selects the value of a `memory` list.
  TaskState state = TaskState::kPending;
  bool is_partial = false;  // Its attempts lack an omitted input, or read the output of such a task.
  bool is_stale = false;    // An input changed after the commit, so the outputs are invalid.
  bool is_revoked = false;  // The current attempt must not commit.
  // These and `run_time_ms` are of the committed attempt, or else of the last failed one.
  uint16_t memory_step = 0;         // Its `next_memory_step` at its start.
  bool has_receipt = false;         // As in pb::TaskRecord.
  uint8_t backup_count = 0;         // Since the task was last pending.
  uint8_t later_attempt_count = 0;  // The part of those that was assigned after the current attempt.
  uint64_t cpu_time_us = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t output_bytes = 0;
  uint64_t min_disk_bytes = 0;  // An attempt ran out of disk with less for its outputs.

  // Returns the number of the current or last attempt, which is that on `worker`.
  uint32_t get_attempt() const { return attempt_count - later_attempt_count; }
  // Requires that the task has an attempt on the worker `index`.
  uint32_t get_attempt_on(WorkerIndex index) const { return index == backup_worker ? attempt_count : get_attempt(); }
  bool has_backup() const { return backup_worker != kNone; }
  // Whether consumers may have seen the outputs.
  bool has_committed() const { return committed_attempt != 0 && state != TaskState::kSaving; }
  // Whether its last commit was made without a worker, because of absent inputs. A rollback may have reopened it.
  bool is_skipped() const { return committed_attempt == kSkipAttempt; }
  // Whether it was open when its job became held.
  bool is_cancelled() const { return state == TaskState::kFailed && is_revoked; }
  // Whether a job that takes over from this one runs it again.
  bool is_unsuccessful() const { return state == TaskState::kFailed || (state == TaskState::kDone && is_partial); }
  // Whether optional consumers run without the outputs. This is final, and never true for outputs that were lost.
  bool has_omitted_outputs() const { return state == TaskState::kFailed && committed_attempt == 0; }
};

struct ObjectRow {
  uint64_t size_bytes = 0;
  Checksum checksum;
  int64_t modified_at_ns = 0;  // Of the attempt that first produced these bytes.
  uint32_t attempt = 0;        // The attempt that first produced these bytes. 0: not put.
  bool is_directory = false;
  Delivery delivery = Delivery::kPending;
  bool is_exported = false;  // Its path below the job's results URL has these bytes.
  bool is_absent = false;

  ObjectContent get_content() const { return {size_bytes, checksum, is_directory, modified_at_ns, is_absent}; }
};

inline ObjectRow make_object_row(const ObjectContent& content, uint32_t attempt) {
  return {.size_bytes = content.size_bytes,
          .checksum = content.checksum,
          .modified_at_ns = content.modified_at_ns,
          .attempt = attempt,
          .is_directory = content.is_directory,
          .is_absent = content.is_absent};
}

using ObjectRows = CopyOnWriteArray<ObjectRow>;

// Returns the part of the task's name before the first slash.
std::string_view get_array_name(const pb::AttemptReport& report);

// The most recent reports within a budget of bytes. Unless there are many arrays, each keeps its last report.
class ReportLog {
 public:
  void add_report(const pb::AttemptReport& report);
  void trim_to(size_t max_bytes);
  // An `attempt` of 0 selects the task's last report.
  const pb::AttemptReport* find_report(std::string_view task_name, uint32_t attempt) const;
  const std::deque<pb::AttemptReport>& get_reports() const { return reports_; }
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  std::deque<pb::AttemptReport> reports_;
  std::map<std::string, size_t> counts_by_array_;
  size_t size_bytes_ = 0;
};

struct JournaledJob {
  JobId id = 0;
  std::string token;
  int64_t submitted_at_unix_ms = 0;
  std::vector<TaskRow> tasks;                            // Empty once the graph is released.
  ObjectRows objects;                                    // Empty once the job has ended.
  absl::btree_map<ObjectIndex, std::string> store_urls;  // Of the complete copies in a store. Likewise.
  pb::JobTotals totals;
  pb::TakeoverRecord takeover;                       // Empty once the job has ended.
  absl::flat_hash_set<ObjectIndex> adopted_objects;  // An index of takeover.objects.
  std::string environment;                           // EnvironmentRecord.digests.
  std::vector<std::string> errors;
  std::deque<pb::JobEvent> events;
  size_t event_bytes = 0;  // The encoded size of `events`.
  ReportLog failure_reports;
  ReportLog success_reports;
  std::optional<pb::JobStatus> final_status;
  pb::UsageRecord usage;  // Empty until the graph is released.

  void encode_job(pb::JobRecord* record) const;
  // These two return false if `record` does not fit the job's tables.
  bool apply_task(const pb::TaskRecord& record);
  bool apply_stored_copy(const pb::StoredCopyRecord& record);

  // The size of the events and the reports.
  size_t get_history_bytes() const;

  // These keep a bounded number of entries.
  bool has_error_capacity() const;
  void add_error(const std::string& message);
  void add_event(const pb::JobEvent& event);
  void add_report(const pb::AttemptReport& report);
  void release_graph();
};

void encode_task_row(JobId job, TaskIndex task, const TaskRow& row, pb::TaskRecord* record);
// Appends the row of the task's next output.
void encode_object_row(const ObjectRow& row, pb::TaskRecord* record);

}  // namespace handoff
