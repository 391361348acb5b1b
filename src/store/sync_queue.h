// Group commit for replicas.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "store/replica_store.h"

namespace handoff {

// Syncs all the requests that arrive during one sync as the next batch, on its own thread. Thread-safe. The destructor
// drops the waiting requests.
class SyncQueue {
 public:
  using Callback = std::function<void(const absl::Status& status)>;

  SyncQueue(ReplicaStore& store, bool skip_sync);

  // `on_synced` runs on the queue's thread, or at once if there is nothing to sync.
  void sync_replicas(std::vector<ObjectId> ids, Callback on_synced);

 private:
  struct Request {
    std::vector<ObjectId> ids;
    Callback on_synced;
  };

  void run_batches(const std::stop_token& stop_token);

  ReplicaStore& store_;
  const bool skip_sync_;
  std::mutex mutex_;
  std::condition_variable_any has_requests_;
  std::vector<Request> requests_;
  std::jthread thread_;
};

}  // namespace handoff
