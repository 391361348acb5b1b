#include "store/sync_queue.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/shortage.h"

namespace handoff::worker {
namespace {

constexpr std::chrono::milliseconds kCheckpointInterval(50);

}  // namespace

SyncQueue::SyncQueue(ReplicaStore& store, bool skip_sync, uint64_t log_capacity_bytes)
    : store_(store),
      skip_sync_(skip_sync),
      log_(store, log_capacity_bytes),
      thread_([this](std::stop_token token) { run_batches(token); }) {}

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
    const auto timeout = log_.is_empty() ? std::chrono::hours(1) : kCheckpointInterval;
    has_requests_.wait_for(lock, stop_token, timeout, [this] { return !requests_.empty(); });
    if (stop_token.stop_requested()) return;
    const std::vector<Request> batch = std::exchange(requests_, {});
    lock.unlock();
    const ShortageScope shortage;
    sync_batch(batch);
    log_.checkpoint_segments(false);
  }
}

void SyncQueue::sync_batch(const std::vector<Request>& batch) {
  std::vector<ObjectId> ids;
  for (const Request& request : batch) ids.insert(ids.end(), request.ids.begin(), request.ids.end());
  ids = log_.append_replicas(ids);
  const std::vector<absl::Status> statuses = store_.sync_replicas(ids);
  std::map<ObjectId, absl::Status> errors;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (!statuses[index].ok()) errors.emplace(ids[index], statuses[index]);
  }
  for (const Request& request : batch) {
    const auto failed_id = std::ranges::find_if(request.ids, [&](const ObjectId& id) { return errors.contains(id); });
    request.on_synced(failed_id == request.ids.end() ? absl::OkStatus() : errors.at(*failed_id));
  }
}

}  // namespace handoff::worker
