#include "runtime/storage_threads.h"

#include "base/cancellation.h"
#include "base/shortage.h"

namespace handoff::worker {

StorageThreads::~StorageThreads() {
  for (Thread& entry : threads_) entry.thread.request_stop();
}

std::stop_source StorageThreads::start_operation(Operation operation, Callback on_done) {
  {
    const std::lock_guard lock(mutex_);
    threads_.remove_if([](const Thread& entry) { return entry.has_finished; });
  }
  Thread& entry = threads_.emplace_back();
  entry.thread = std::jthread([this, &entry, operation = std::move(operation),
                               on_done = std::move(on_done)](const std::stop_token& stop_token) {
    on_done(run_in_slot(stop_token, operation));
    const std::lock_guard lock(mutex_);
    entry.has_finished = true;
  });
  return entry.thread.get_stop_source();
}

absl::Status StorageThreads::run_in_slot(const std::stop_token& stop_token, const Operation& operation) {
  const CancellationScope cancellation(stop_token);
  const ShortageScope shortage;
  std::unique_lock lock(mutex_);
  slot_freed_.wait(lock, stop_token, [this] { return free_slot_count_ > 0; });
  HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  --free_slot_count_;
  lock.unlock();
  absl::Status status = operation();
  lock.lock();
  ++free_slot_count_;
  slot_freed_.notify_all();
  return status;
}

}  // namespace handoff::worker
