// Group commit for replicas.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "store/replica_log.h"

namespace handoff::worker {

// Syncs all the requests that arrive during one sync as the next batch, on its own thread. Thread-safe. The destructor
// drops the waiting requests.
class SyncQueue {
 public:
  using Callback = std::function<void(const absl::Status& status)>;

  SyncQueue(ReplicaStore& store, bool skip_sync);

  // `on_synced` runs on the queue's thread, or at once if there is nothing to sync.
  void sync_replicas(std::vector<ObjectId> ids, Callback on_synced);

  // The log does not count towards the disk limit, so it is used only while much of that limit is free.
  void set_free_disk_bytes(uint64_t free_bytes);

 private:
  struct Request {
    std::vector<ObjectId> ids;
    Callback on_synced;
  };

  void run_batches(const std::stop_token& stop_token);
  void sync_batch(const std::vector<Request>& batch);

  ReplicaStore& store_;
  const bool skip_sync_;
  ReplicaLog log_{store_};
  std::atomic<bool> is_log_enabled_ = false;
  std::mutex mutex_;
  std::condition_variable_any has_requests_;
  std::vector<Request> requests_;
  std::jthread thread_;
};

}  // namespace handoff::worker
