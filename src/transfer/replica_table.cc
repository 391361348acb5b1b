#include "transfer/replica_table.h"

#include <fmt/format.h>

#include "base/file.h"

namespace handoff {

std::shared_ptr<const FileLocation> make_open_location(FileDescriptor file) {
  const std::string path = get_descriptor_path(file.get());
  return std::make_shared<FileLocation>(path, std::move(file));
}

bool has_same_bytes(const ObjectContent& left, const ObjectContent& right) {
  return left.size_bytes == right.size_bytes && left.checksum == right.checksum;
}

std::string describe_object(const ObjectId& id) { return fmt::format("job={} object={}", id.job, id.object); }

ServedReplica* ReplicaTable::find_replica(const ObjectId& id) {
  const auto position = replicas_.find(id);
  return position == replicas_.end() ? nullptr : &position->second;
}

std::optional<ObjectId> ReplicaTable::select_replica(const ObjectId& id, const ObjectContent& content) const {
  std::optional<ObjectId> best_id;
  uint64_t best_bytes = 0;
  const auto end = replicas_.upper_bound({id.job, id.object, UINT32_MAX});
  for (auto position = replicas_.lower_bound({id.job, id.object, 0}); position != end; ++position) {
    const auto& [candidate_id, replica] = *position;
    if (!replica.is_available() || !has_same_bytes(replica.content, content)) continue;
    if (replica.is_complete) return candidate_id;
    if (!best_id || replica.readable_bytes > best_bytes) {
      best_id = candidate_id;
      best_bytes = replica.readable_bytes;
    }
  }
  return best_id;
}

ServedReplica& ReplicaTable::put_replica(const ObjectId& id, ServedReplica replica) {
  wake_waiters(id);
  return replicas_.insert_or_assign(id, std::move(replica)).first->second;
}

void ReplicaTable::erase_replica(const ObjectId& id) {
  wake_waiters(id);
  replicas_.erase(id);
}

void ReplicaTable::add_waiter(const ObjectId& id, std::function<void()> wake) {
  waiters_[{id.job, id.object}].push_back(std::move(wake));
}

void ReplicaTable::wake_waiters(const ObjectId& id) {
  if (const auto node = waiters_.extract({id.job, id.object})) {
    for (const auto& wake : node.mapped()) wake();
  }
}

void ReplicaTable::wake_all_waiters() {
  for (const auto& [object, waiters] : std::exchange(waiters_, {})) {
    for (const auto& wake : waiters) wake();
  }
}

}  // namespace handoff
