// Group commit of journal records, and snapshots, each on a thread of its own.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "journal/journal_backend.h"
#include "journal/segment.h"

namespace handoff {

struct JournalOptions {
  // For benchmarks; see ServerOptions.
  TimeUs fsync_delay_us = 0;
  bool sync_each_record = false;
};

// Thread-safe, except that one thread makes all calls to append_record, start_snapshot and close. After the first
// failed write or sync, the durable position stops advancing and get_status returns the error.
class Journal {
 public:
  // `segment` comes from recover_journal. `notify` is called on a journal thread whenever the durable position or the
  // status has changed.
  Journal(Segment segment, const JournalOptions& options, std::function<void()> notify);
  ~Journal();

  // Queues a non-empty record and returns its position. Performs no I/O.
  uint64_t append_record(std::string payload);

  // Stores the result of `encode` as the state after the records appended so far, once those are durable.
  // Requires !is_snapshot_running().
  void start_snapshot(SnapshotEncoder encode);
  bool is_snapshot_running() const { return is_snapshot_running_; }

  uint64_t get_durable_position() const { return durable_position_; }
  absl::Status get_status() const;
  JournalMetrics get_metrics() const;

  // Completes the queued records and the snapshot, stops the threads and returns the status.
  absl::Status close();

 private:
  struct Queue {
    std::vector<std::string> records;
    SnapshotEncoder encode_snapshot;
    size_t snapshot_record_count = 0;  // The records that precede the snapshot.

    bool is_empty() const { return records.empty() && !encode_snapshot.encode_parts; }
  };

  absl::Status run_commit_loop();
  absl::Status commit_queue(Queue queue);
  absl::Status commit_records(std::span<const std::string> records);
  absl::Status start_snapshot_thread(SnapshotEncoder encode);
  void record_status(const absl::Status& status);

  const JournalOptions options_;
  const std::function<void()> notify_;
  uint64_t appended_position_;
  std::atomic<uint64_t> durable_position_;
  std::atomic<bool> is_snapshot_running_ = false;

  mutable std::mutex mutex_;  // Guards the next four members.
  Queue queue_;
  bool is_closing_ = false;
  absl::Status status_;
  JournalMetrics metrics_;
  std::condition_variable queue_changed_;

  Segment segment_;  // Belongs to the commit thread, as does snapshot_thread_.
  std::jthread snapshot_thread_;
  std::jthread commit_thread_;
};

}  // namespace handoff
