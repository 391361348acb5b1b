// Group commit for replicas.
#pragma once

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

  SyncQueue(ReplicaStore& store, bool skip_sync, uint64_t log_capacity_bytes);

  // `on_synced` runs on the queue's thread, or at once if there is nothing to sync.
  void sync_replicas(std::vector<ObjectId> ids, Callback on_synced);

 private:
  struct Request {
    std::vector<ObjectId> ids;
    Callback on_synced;
  };

  void run_batches(const std::stop_token& stop_token);
  void sync_batch(const std::vector<Request>& batch);

  ReplicaStore& store_;
  const bool skip_sync_;
  ReplicaLog log_;
  std::mutex mutex_;
  std::condition_variable_any has_requests_;
  std::vector<Request> requests_;
  std::jthread thread_;
};

}  // namespace handoff::worker
