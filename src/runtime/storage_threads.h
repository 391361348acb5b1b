// Threads for calls to storage outside the cluster, which may block for as long as an outage lasts.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <stop_token>
#include <thread>

#include "base/status.h"

namespace handoff::worker {

// Each operation has a thread of its own, so a cancelled one never waits behind others, and a worker that uses no
// storage has no such thread. To be used on the event loop's thread.
class StorageThreads {
 public:
  using Operation = std::function<absl::Status()>;
  using Callback = std::function<void(const absl::Status&)>;

  // At most `max_active_count` operations run at once, which bounds their connections and buffers.
  explicit StorageThreads(uint32_t max_active_count) : free_slot_count_(max_active_count) {}
  // Cancels the operations and waits for them.
  ~StorageThreads();

  // Runs `operation` in a CancellationScope of the returned source, and then `on_done` with its result on the same
  // thread. An operation that is cancelled before its turn does not run, and its result is kCancelled.
  std::stop_source start_operation(Operation operation, Callback on_done);

 private:
  struct Thread {
    bool has_finished = false;  // Guarded by `mutex_`.
    std::jthread thread;
  };

  absl::Status run_in_slot(const std::stop_token& stop_token, const Operation& operation);

  std::mutex mutex_;
  std::condition_variable_any slot_freed_;
  uint32_t free_slot_count_;
  std::list<Thread> threads_;
};

}  // namespace handoff::worker
