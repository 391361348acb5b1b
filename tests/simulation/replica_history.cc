#include "simulation/replica_history.h"

#include <algorithm>
#include <set>

#include "simulation/fault_injector.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {

ReplicaHistory::ReplicaHistory(const World& world, ReplicaPredicate is_saved)
    : world_(world), is_saved_(std::move(is_saved)), workers_(world.workers.size()) {}

void ReplicaHistory::list_replica(uint32_t worker, const ObjectId& id, const ObjectContent& content) {
  workers_[worker].replicas[id] = content;
}

void ReplicaHistory::apply_arrivals(uint32_t worker, const pb::WorkerFrame& frame) {
  WorkerHistory& history = workers_[worker];
  for (const pb::WorkerMessage& message : frame.messages()) {
    if (message.has_hello()) {
      history.last_inventory.clear();
      for (const pb::InventoryEntry& entry : message.hello().replicas()) {
        history.last_inventory[from_proto(entry.id())] = from_proto(entry.content());
      }
    } else if (message.has_fetch_finished()) {
      const auto fetch = history.fetches.find(from_proto(message.fetch_finished().id()));
      if (fetch == history.fetches.end() || fetch->second.fetch_id() != message.fetch_finished().fetch_id()) continue;
      list_replica(worker, fetch->first, from_proto(fetch->second.content()));
      history.fetches.erase(fetch);
    }
  }
}

void ReplicaHistory::apply_losses(uint32_t worker, const pb::WorkerFrame& frame) {
  for (const pb::WorkerMessage& message : frame.messages()) {
    if (message.has_replica_lost()) workers_[worker].replicas.erase(from_proto(message.replica_lost().id()));
  }
}

void ReplicaHistory::apply_orders(uint32_t worker, const pb::SchedulerFrame& frame, const DeleteHandler& on_delete) {
  WorkerHistory& history = workers_[worker];
  const auto delete_replica = [&](const ObjectId& id) {
    history.fetches.erase(id);
    if (const auto entry = history.replicas.extract(id)) on_delete(id, entry.mapped());
  };
  for (const pb::SchedulerMessage& message : frame.messages()) {
    if (message.has_fetch()) {
      history.fetches[from_proto(message.fetch().id())] = message.fetch();
    } else if (message.has_delete_replicas()) {
      const pb::DeleteReplicas& order = message.delete_replicas();
      for (int index = 0; index < order.objects_size(); ++index) {
        delete_replica({order.job(), order.objects(index), order.attempts(index)});
      }
    } else if (message.has_welcome()) {
      history.last_hello_time = world_.get_time();
      history.fetches.clear();
      std::set<ObjectId> kept_ids;
      for (const pb::ObjectId& id : message.welcome().kept_replicas()) kept_ids.insert(from_proto(id));
      std::erase_if(history.replicas, [&](const auto& entry) { return !history.last_inventory.contains(entry.first); });
      for (const auto& [id, content] : history.last_inventory) {
        if (kept_ids.contains(id) && is_saved_(id)) list_replica(worker, id, content);
      }
      for (const auto& [id, content] : history.last_inventory) {
        if (!kept_ids.contains(id)) delete_replica(id);
      }
    } else if (message.has_shutdown()) {
      while (!history.replicas.empty()) delete_replica(ObjectId(history.replicas.begin()->first));
    }
  }
}

void ReplicaHistory::unlist_worker(uint32_t worker) {
  workers_[worker].replicas.clear();
  workers_[worker].fetches.clear();
}

std::vector<ObjectId> ReplicaHistory::find_listed_ids(uint32_t worker, JobId job, ObjectIndex object,
                                                      const ObjectContent& content) const {
  const auto& replicas = workers_[worker].replicas;
  std::vector<ObjectId> ids;
  for (auto entry = replicas.lower_bound({job, object, 0}); entry != replicas.lower_bound({job, object + 1, 0});
       ++entry) {
    if (entry->second == content) ids.push_back(entry->first);
  }
  return ids;
}

bool ReplicaHistory::has_listed_copy(JobId job, ObjectIndex object, const ObjectContent& content) const {
  for (uint32_t worker = 0; worker < workers_.size(); ++worker) {
    if (!find_listed_ids(worker, job, object, content).empty()) return true;
  }
  return false;
}

std::optional<uint32_t> ReplicaHistory::find_healthy_holder(JobId job, ObjectIndex object, const ObjectContent& content,
                                                            TimeUs time) const {
  for (uint32_t worker = 0; worker < workers_.size(); ++worker) {
    const auto& files = world_.workers[worker]->disk.files;
    for (const ObjectId& id : find_listed_ids(worker, job, object, content)) {
      const auto file = files.find(id);
      if (file != files.end() && !file->second.is_corrupt && is_healthy(worker, time)) return worker;
    }
  }
  return std::nullopt;
}

void ReplicaHistory::record_fault(const Fault& fault) {
  const TimeUs end_time = get_fault_end_time(world_.scenario, fault);
  const auto extend = [&](TimeUs& time) { time = std::max(time, end_time); };
  WorkerHistory& target = workers_[fault.worker];
  switch (fault.kind) {
    case FaultKind::kCorruptReplica:
      target.has_had_corruption = true;
      return;
    case FaultKind::kConnectionReset:
    case FaultKind::kClientCrash:
      return;
    case FaultKind::kSchedulerPause:
    case FaultKind::kSchedulerCrash:
    case FaultKind::kSchedulerPowerLoss:
    case FaultKind::kSlowJournal:
      for (WorkerHistory& worker : workers_) extend(worker.recovery_time);
      return;
    case FaultKind::kSchedulerPartition:
      for (WorkerHistory& worker : workers_) {
        extend(worker.recovery_time);
        extend(worker.fault_end_time);
      }
      return;
    default:
      extend(target.recovery_time);
      extend(target.fault_end_time);
      extend(target.data_fault_end_time);
  }
}

size_t ReplicaHistory::count_affected_workers() const {
  return std::ranges::count_if(
      workers_, [](const WorkerHistory& worker) { return worker.fault_end_time >= 0 || worker.has_had_corruption; });
}

bool ReplicaHistory::is_healthy(uint32_t worker, TimeUs time) const {
  // A worker may be in a connect timeout and its backoff when the fault ends.
  constexpr TimeUs kReconnectUs = 7 * kSecond;
  const WorkerHistory& history = workers_[worker];
  return history.fault_end_time < 0 ||
         (time > history.fault_end_time + kReconnectUs && history.last_hello_time > history.data_fault_end_time);
}

}  // namespace handoff::simulation
