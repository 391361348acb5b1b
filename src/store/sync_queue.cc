#include "store/sync_queue.h"

#include <utility>

namespace handoff {

SyncQueue::SyncQueue(ReplicaStore& store, bool skip_sync)
    : store_(store), skip_sync_(skip_sync), thread_([this](std::stop_token token) { run_batches(token); }) {}

void SyncQueue::sync_replicas(std::vector<ObjectId> ids, Callback on_synced) {
  if (skip_sync_ || ids.empty()) return on_synced(absl::OkStatus());
  {
    const std::lock_guard lock(mutex_);
    requests_.push_back({std::move(ids), std::move(on_synced)});
  }
  has_requests_.notify_one();
}

void SyncQueue::run_batches(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    has_requests_.wait(lock, stop_token, [this] { return !requests_.empty(); });
    if (stop_token.stop_requested()) return;
    const std::vector<Request> batch = std::exchange(requests_, {});
    lock.unlock();

    std::vector<ObjectId> ids;
    for (const Request& request : batch) ids.insert(ids.end(), request.ids.begin(), request.ids.end());
    const std::vector<absl::Status> statuses = store_.sync_replicas(ids);
    auto next_status = statuses.begin();
    for (const Request& request : batch) {
      absl::Status status;
      for (size_t index = 0; index < request.ids.size(); ++index) status.Update(*next_status++);
      request.on_synced(status);
    }
  }
}

}  // namespace handoff
