#include "journal/journal.h"

#include <chrono>

#include "base/check.h"
#include "journal/journal_directory.h"

namespace handoff {

Journal::Journal(Segment segment, const JournalOptions& options, std::function<void()> notify)
    : options_(options),
      notify_(std::move(notify)),
      appended_position_(segment.get_next_position() - 1),
      durable_position_(appended_position_),
      segment_(std::move(segment)),
      commit_thread_([this] {
        pthread_setname_np(pthread_self(), "journal");
        record_status(run_commit_loop());
        snapshot_thread_ = {};
      }) {}

Journal::~Journal() { close().IgnoreError(); }

uint64_t Journal::append_record(std::string payload) {
  HANDOFF_CHECK(!payload.empty(), "the record after position={} is empty", appended_position_);
  {
    std::lock_guard lock(mutex_);
    queue_.records.push_back(std::move(payload));
  }
  queue_changed_.notify_one();
  return ++appended_position_;
}

void Journal::start_snapshot(SnapshotEncoder encode) {
  HANDOFF_CHECK(!is_snapshot_running_.exchange(true), "a snapshot is running at position={}", appended_position_);
  {
    std::lock_guard lock(mutex_);
    queue_.encode_snapshot = std::move(encode);
    queue_.snapshot_record_count = queue_.records.size();
  }
  queue_changed_.notify_one();
}

absl::Status Journal::get_status() const {
  std::lock_guard lock(mutex_);
  return status_;
}

JournalMetrics Journal::get_metrics() const {
  std::lock_guard lock(mutex_);
  return metrics_;
}

absl::Status Journal::close() {
  {
    std::lock_guard lock(mutex_);
    is_closing_ = true;
  }
  queue_changed_.notify_one();
  commit_thread_ = {};
  return get_status();
}

absl::Status Journal::run_commit_loop() {
  while (true) {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock, [this] { return is_closing_ || !queue_.is_empty(); });
    HANDOFF_RETURN_IF_ERROR(status_);
    Queue queue = std::exchange(queue_, {});
    lock.unlock();
    if (queue.is_empty()) return absl::OkStatus();
    HANDOFF_RETURN_IF_ERROR(commit_queue(std::move(queue)));
  }
}

absl::Status Journal::commit_queue(Queue queue) {
  const std::span<const std::string> records = queue.records;
  if (queue.encode_snapshot.encode_parts) {
    HANDOFF_RETURN_IF_ERROR(commit_records(records.first(queue.snapshot_record_count)));
    HANDOFF_RETURN_IF_ERROR(start_snapshot_thread(std::move(queue.encode_snapshot)));
  }
  return commit_records(records.subspan(queue.snapshot_record_count));
}

absl::Status Journal::commit_records(std::span<const std::string> records) {
  while (!records.empty()) {
    const auto group = records.first(options_.sync_each_record ? 1 : records.size());
    records = records.subspan(group.size());
    const TimeUs start_us = get_time_us();
    HANDOFF_RETURN_IF_ERROR(segment_.commit_marked_group(group));
    std::this_thread::sleep_for(std::chrono::microseconds(options_.fsync_delay_us));
    {
      std::lock_guard lock(mutex_);
      metrics_.record_count += group.size();
      for (const std::string& payload : group) metrics_.payload_bytes += payload.size();
      ++metrics_.sync_count;
      metrics_.sync_time_us += get_time_us() - start_us;
    }
    durable_position_ = segment_.get_next_position() - 1;
    notify_();
  }
  return absl::OkStatus();
}

absl::Status Journal::start_snapshot_thread(SnapshotEncoder encode) {
  const std::filesystem::path directory = segment_.get_path().parent_path();
  const uint64_t position = segment_.get_next_position() - 1;
  if (segment_.get_first_position() <= position) {
    HANDOFF_ASSIGN_OR_RETURN(segment_, create_segment(directory, position + 1));
  }
  snapshot_thread_ = std::jthread([this, directory, position, encode = std::move(encode)]() mutable {
    pthread_setname_np(pthread_self(), "snapshot");
    const absl::Status status = store_snapshot(directory, position, std::exchange(encode, {}));
    record_status(status);
    std::lock_guard lock(mutex_);
    metrics_.snapshot_count += status.ok();
    is_snapshot_running_ = false;
  });
  return absl::OkStatus();
}

void Journal::record_status(const absl::Status& status) {
  if (status.ok()) return;
  {
    std::lock_guard lock(mutex_);
    status_.Update(add_context(status, "cannot write the journal"));
  }
  notify_();
}

}  // namespace handoff
