#include "transfer/disk_scheduler.h"

#include <algorithm>
#include <asio/post.hpp>

namespace handoff {

DiskScheduler::CallScope::CallScope(DiskScheduler& queue, const void* file) : queue_(queue) {
  const std::lock_guard lock(queue_.mutex_);
  call_ = queue_.start_call(file);
}

void DiskScheduler::add_read(std::weak_ptr<const Read> read) {
  const std::lock_guard lock(mutex_);
  reads_.push_back(std::move(read));
  post_read();
}

void DiskScheduler::add_interval() {
  const std::lock_guard lock(mutex_);
  now_us_ += limits_.interval_us;
}

bool DiskScheduler::needs_extra_thread() const {
  const std::lock_guard lock(mutex_);
  const size_t overdue_count =
      std::ranges::count_if(running_calls_, [this](const RunningCall& call) { return is_overdue(call); });
  // The queued calls may block too, and each round of those takes a timeout. So the count grows exponentially.
  return extra_thread_count_ < std::min(2 * overdue_count, limits_.max_extra_thread_count);
}

void DiskScheduler::add_extra_thread() {
  const std::lock_guard lock(mutex_);
  ++extra_thread_count_;
}

bool DiskScheduler::is_overdue(const void* file) const {
  const std::lock_guard lock(mutex_);
  size_t overdue_count = 0;
  for (const RunningCall& call : running_calls_) {
    if (is_overdue(call) && (call.file == file || ++overdue_count == limits_.thread_count + extra_thread_count_))
      return true;
  }
  return false;
}

void DiskScheduler::post_read() {
  asio::post(disk_context_, [this] { run_next_read(); });
}

void DiskScheduler::run_next_read() {
  std::unique_lock lock(mutex_);
  for (auto position = reads_.begin(); position != reads_.end();) {
    const std::shared_ptr<const Read> read = position->lock();
    if (read && !can_start_read(read->file)) {
      ++position;
      continue;
    }
    position = reads_.erase(position);
    if (!read) continue;
    const auto call = start_call(read->file);
    lock.unlock();
    read->run();
    return finish_call(call);
  }
  deferred_count_ = std::min(deferred_count_ + 1, reads_.size());
}

bool DiskScheduler::can_start_read(const void* file) const {
  size_t read_count = 0;
  return std::ranges::none_of(running_calls_, [&](const RunningCall& call) {
    return call.file == file && (is_overdue(call) || ++read_count == limits_.max_reads_per_file);
  });
}

std::list<DiskScheduler::RunningCall>::iterator DiskScheduler::start_call(const void* file) {
  return running_calls_.insert(running_calls_.end(), {file, now_us_, now_us_});
}

void DiskScheduler::finish_call(std::list<RunningCall>::iterator call) {
  const std::lock_guard lock(mutex_);
  // The calls that started with or after this one may have waited for it in the device's queue.
  for (RunningCall& other : running_calls_) {
    if (other.started_at_us + limits_.interval_us >= call->started_at_us) other.timed_from_us = now_us_;
  }
  running_calls_.erase(call);
  const size_t count = std::min(deferred_count_, limits_.max_reads_per_file);
  deferred_count_ -= count;
  for (size_t index = 0; index < count; ++index) post_read();
}

}  // namespace handoff
