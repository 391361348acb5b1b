#include "simulation/replica_history.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "simulation/fault_injector.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {
namespace {

std::vector<uint32_t> list_workers(const World& world, const auto& is_listed) {
  std::vector<uint32_t> workers;
  for (const auto& machine : world.workers) {
    if (is_listed(machine)) workers.push_back(machine->index);
  }
  return workers;
}

}  // namespace

ReplicaHistory::ReplicaHistory(const World& world, KeptReplicaPredicate is_saved)
    : world_(world), is_saved_(std::move(is_saved)), workers_(world.workers.size()) {}

uint64_t ReplicaHistory::get_worker_id(uint32_t worker) const {
  return world_.workers[worker]->disk.identity.worker_id;
}

void ReplicaHistory::list_replica(uint64_t worker_id, const ObjectId& id, const ObjectContent& content) {
  listings_[worker_id].replicas[id] = content;
}

void ReplicaHistory::apply_arrivals(const ReceivedFrame& received, TimeUs turn_time) {
  Listing& listing = listings_[received.worker_id];
  listing.last_frame_time = received.time;
  listing.last_turn_time = turn_time;
  for (const pb::WorkerMessage& message : received.frame.messages()) {
    if (message.has_hello()) {
      listing.has_sent_hello = true;
      for (const auto& machine : world_.workers) {
        if (machine->name == message.hello().name()) listing.worker = machine->index;
      }
      listing.connection = received.connection;
      listing.last_inventory.clear();
      listing.last_inventory_cache_ids.clear();
      for (const pb::InventoryEntry& entry : message.hello().replicas()) {
        listing.last_inventory[from_proto(entry.id())] = from_proto(entry.content());
        if (entry.is_cache()) listing.last_inventory_cache_ids.insert(from_proto(entry.id()));
      }
    } else if (message.has_ready()) {
      listing.is_ready = true;
    } else if (message.has_fetch_finished()) {
      const auto fetch = listing.fetches.find(from_proto(message.fetch_finished().id()));
      if (fetch == listing.fetches.end() || fetch->second.fetch_id() != message.fetch_finished().fetch_id()) continue;
      list_replica(received.worker_id, fetch->first, from_proto(fetch->second.content()));
      listing.cache_ids.erase(fetch->first);
      if (message.fetch_finished().is_cache()) listing.cache_ids.insert(fetch->first);
      listings_[fetch->second.source_worker_id()].first_failure_times.erase(received.worker_id);
      listings_[fetch->second.source_worker_id()].unreachable_since.reset();
      listing.finished_fetch_ids.insert(fetch->second.fetch_id());
      listing.fetches.erase(fetch);
    } else if (message.has_fetch_failed()) {
      Listing& source = listings_[message.fetch_failed().source_worker_id()];
      const TimeUs first_time = source.first_failure_times.try_emplace(received.worker_id, received.time).first->second;
      if (received.time - first_time >= world_.scenario.scheduler_options.lease_us * 3 / 2) {
        source.may_be_unreachable = true;
        source.unreachable_since = source.unreachable_since.value_or(received.time);
      }
    } else if (message.has_replica_synced()) {
      listing.cache_ids.erase(from_proto(message.replica_synced().id()));
    } else if (message.has_replica_lost()) {
      listing.reported_losses.insert(from_proto(message.replica_lost().id()));
    }
  }
}

void ReplicaHistory::record_disconnect(ConnectionId connection, TimeUs time) {
  for (Listing& listing : listings_ | std::views::values) {
    if (listing.connection == connection && !listing.disconnect_time) listing.disconnect_time = time;
  }
}

void ReplicaHistory::apply_losses(uint64_t worker_id) {
  Listing& listing = listings_[worker_id];
  for (const ObjectId& id : std::exchange(listing.reported_losses, {})) listing.replicas.erase(id);
  listing.finished_fetch_ids.clear();
}

void ReplicaHistory::apply_orders(uint64_t worker_id, const pb::SchedulerFrame& frame, const DeleteHandler& on_delete) {
  Listing& listing = listings_[worker_id];
  // A delete concerns the unfinished download with that id if there is one, and otherwise the complete replica.
  const auto delete_replica = [&](const ObjectId& id) {
    if (listing.fetches.erase(id) > 0) return;
    if (const auto entry = listing.replicas.extract(id)) on_delete(id, entry.mapped(), listing.cache_ids.erase(id) > 0);
  };
  for (const pb::SchedulerMessage& message : frame.messages()) {
    if (message.has_fetch()) {
      const ObjectId id = from_proto(message.fetch().id());
      // A change of source may precede the FetchFinished of its download in the same turn.
      if (listing.finished_fetch_ids.contains(message.fetch().fetch_id())) continue;
      SIMULATION_EXPECT(!listing.replicas.contains(id) || listing.reported_losses.contains(id),
                        "promise 3: worker_id={} must download {}, which it has and has not reported as lost",
                        worker_id, id);
      listing.fetches[id] = message.fetch();
    } else if (message.has_delete_replicas()) {
      const pb::DeleteReplicas& order = message.delete_replicas();
      for (int index = 0; index < order.objects_size(); ++index) {
        delete_replica({order.job(), order.objects(index), order.attempts(index)});
      }
    } else if (message.has_welcome()) {
      listing.last_hello_time = world_.get_time();
      listing.is_ready = listing.has_sent_hello = listing.is_lost = listing.may_be_unreachable = false;
      listing.disconnect_time.reset();
      listing.fetches.clear();
      listing.cache_ids.clear();  // A refused Hello changes nothing.
      std::set<ObjectId> kept_ids;
      for (const pb::ObjectId& id : message.welcome().kept_replicas())
        kept_ids.insert(get_renamed_id(listing, from_proto(id)));
      std::map<ObjectId, ObjectContent> inventory;
      for (const auto& [id, content] : listing.last_inventory) {
        const ObjectId new_id = get_renamed_id(listing, id);
        if (inventory.emplace(new_id, content).second) listing.cache_ids.insert(new_id);
        if (!listing.last_inventory_cache_ids.contains(id)) listing.cache_ids.erase(new_id);
      }
      listing.last_inventory = std::move(inventory);
      std::erase_if(listing.replicas, [&](const auto& entry) { return !listing.last_inventory.contains(entry.first); });
      for (const auto& [id, content] : listing.last_inventory) {
        if (kept_ids.contains(id) && is_saved_(id, message.welcome())) list_replica(worker_id, id, content);
      }
      for (const auto& [id, content] : listing.last_inventory) {
        if (!kept_ids.contains(id)) delete_replica(id);
      }
    } else if (message.has_shutdown() && !message.shutdown().keeps_replicas()) {
      // A drained worker deletes what it has, which excludes what it has reported as lost.
      for (const auto& [id, content] : std::map(listing.replicas)) {
        if (!listing.reported_losses.contains(id)) delete_replica(id);
      }
    }
  }
}

void ReplicaHistory::rename_object(JobId job, ObjectIndex object, const ObjectContent& content,
                                   const ObjectId& new_id) {
  renames_[{job, object}] = {new_id, content};
  for (Listing& listing : listings_ | std::views::values) {
    for (const ObjectId& id : listing.find_ids(job, object, content)) {
      const bool is_cache = listing.cache_ids.contains(id);
      if (is_cache && !listing.replicas.contains(new_id)) listing.cache_ids.insert(new_id);
      if (!is_cache) listing.cache_ids.erase(new_id);
      listing.replicas.erase(id);
      listing.replicas[new_id] = content;
      if (listing.reported_losses.contains(id)) listing.reported_losses.insert(new_id);
    }
  }
}

ObjectId ReplicaHistory::get_renamed_id(const Listing& listing, const ObjectId& id) const {
  const auto rename = renames_.find({id.job, id.object});
  const bool is_renamed = rename != renames_.end() && listing.last_inventory.contains(id) &&
                          listing.last_inventory.at(id) == rename->second.second;
  return is_renamed ? rename->second.first : id;
}

void ReplicaHistory::unlist_worker(uint64_t worker_id) {
  listings_[worker_id].replicas.clear();
  listings_[worker_id].fetches.clear();
}

std::vector<ObjectId> ReplicaHistory::Listing::find_ids(JobId job, ObjectIndex object,
                                                        const ObjectContent& content) const {
  std::vector<ObjectId> ids;
  for (auto entry = replicas.lower_bound({job, object, 0}); entry != replicas.lower_bound({job, object + 1, 0});
       ++entry) {
    if (entry->second == content) ids.push_back(entry->first);
  }
  return ids;
}

bool ReplicaHistory::has_listed_copy(JobId job, ObjectIndex object, const ObjectContent& content,
                                     bool accepts_cache) const {
  return std::ranges::any_of(listings_ | std::views::values, [&](const Listing& listing) {
    return std::ranges::any_of(listing.find_ids(job, object, content),
                               [&](const ObjectId& id) { return accepts_cache || !listing.cache_ids.contains(id); });
  });
}

bool ReplicaHistory::has_reachable_copy(JobId job, ObjectIndex object, const ObjectContent& content,
                                        TimeUs since) const {
  return std::ranges::any_of(listings_ | std::views::values, [&](const Listing& listing) {
    return listing.unreachable_since.value_or(since + 1) > since && !listing.find_ids(job, object, content).empty();
  });
}

bool ReplicaHistory::has_reported_copy(JobId job, ObjectIndex object, const ObjectContent& content) const {
  return std::ranges::any_of(listings_ | std::views::values, [&](const Listing& listing) {
    return listing.has_sent_hello && std::ranges::any_of(listing.last_inventory, [&](const auto& entry) {
             return entry.first.job == job && entry.first.object == object && entry.second == content;
           });
  });
}

std::vector<uint32_t> ReplicaHistory::list_durable_holders(JobId job, ObjectIndex object,
                                                           const ObjectContent& content) const {
  std::vector<uint32_t> holders;
  for (const Listing& listing : listings_ | std::views::values) {
    const auto is_durable = [&](const ObjectId& id) { return !listing.cache_ids.contains(id); };
    if (std::ranges::any_of(listing.find_ids(job, object, content), is_durable)) holders.push_back(listing.worker);
  }
  return holders;
}

std::optional<uint32_t> ReplicaHistory::find_healthy_holder(JobId job, ObjectIndex object, const ObjectContent& content,
                                                            TimeUs time, TimeUs heard_after) const {
  for (uint32_t worker = 0; worker < workers_.size(); ++worker) {
    const auto listing = listings_.find(get_worker_id(worker));
    if (listing == listings_.end() || !is_healthy(worker, time) || listing->second.last_turn_time <= heard_after)
      continue;
    const auto& files = world_.workers[worker]->disk.files;
    for (const ObjectId& id : listing->second.find_ids(job, object, content)) {
      const auto file = files.find(id);
      if (file != files.end() && !file->second.is_corrupt) return worker;
    }
  }
  return std::nullopt;
}

std::vector<uint32_t> ReplicaHistory::list_healthy_workers(TimeUs time) const {
  return list_workers(world_, [&](const auto& machine) {
    if (!is_healthy(machine->index, time)) return false;
    const Listing& listing = listings_.at(get_worker_id(machine->index));
    return listing.is_ready && !listing.has_sent_hello && !listing.disconnect_time;
  });
}

std::vector<uint32_t> ReplicaHistory::list_healthy_holders(JobId job, ObjectIndex object, const ObjectContent& content,
                                                           TimeUs time) const {
  return list_workers(world_, [&](const auto& machine) {
    const auto listing = listings_.find(get_worker_id(machine->index));
    if (listing == listings_.end() || !is_healthy(machine->index, time) || listing->second.disconnect_time)
      return false;
    return std::ranges::any_of(listing->second.find_ids(job, object, content), [&](const ObjectId& id) {
      const auto file = machine->disk.files.find(id);
      return file != machine->disk.files.end() && !file->second.is_corrupt && !listing->second.cache_ids.contains(id);
    });
  });
}

std::optional<TimeUs> ReplicaHistory::find_last_contact(JobId job, ObjectIndex object,
                                                        const ObjectContent& content) const {
  std::optional<TimeUs> time;
  for (const Listing& listing : listings_ | std::views::values) {
    if (!listing.find_ids(job, object, content).empty()) time = std::max(time, {listing.last_frame_time});
  }
  return time;
}

std::optional<TimeUs> ReplicaHistory::find_last_certain_contact(JobId job, ObjectIndex object,
                                                                const ObjectContent& content,
                                                                TimeUs last_delete_time) const {
  std::optional<TimeUs> time;
  for (const Listing& listing : listings_ | std::views::values) {
    const bool may_have_missed_delete = listing.disconnect_time && *listing.disconnect_time <= last_delete_time;
    if (listing.is_lost || listing.may_be_unreachable || may_have_missed_delete) continue;
    const auto is_kept = [&](const ObjectId& id) {
      return !listing.reported_losses.contains(id) && (!listing.has_sent_hello || listing.last_inventory.contains(id));
    };
    if (std::ranges::any_of(listing.find_ids(job, object, content), is_kept))
      time = std::max(time, {listing.last_frame_time});
  }
  return time;
}

void ReplicaHistory::record_fault(const Fault& fault) {
  const TimeUs end_time = get_fault_end_time(world_.scenario, fault);
  const auto extend = [&](TimeUs& time) { time = std::max(time, end_time); };
  WorkerHistory& target = workers_[fault.worker];
  switch (fault.kind) {
    case FaultKind::kCorruptReplica:
      target.has_had_corruption = true;
      return;
    case FaultKind::kPeerPartition:
      for (WorkerHistory* worker : {&target, &workers_[(fault.worker + 1) % workers_.size()]}) {
        extend(worker->fault_end_time);
        extend(worker->data_fault_end_time);
      }
      return;
    case FaultKind::kConnectionReset:
    case FaultKind::kClientCrash:
      return;
    case FaultKind::kSchedulerPause:
    case FaultKind::kSchedulerCrash:
    case FaultKind::kSchedulerPowerLoss:
    case FaultKind::kSchedulerFailover:
    case FaultKind::kSlowJournal:
    case FaultKind::kSchedulerBacklog:
      for (WorkerHistory& worker : workers_) extend(worker.recovery_time);
      return;
    case FaultKind::kSchedulerPartition:
      for (WorkerHistory& worker : workers_) {
        extend(worker.recovery_time);
        extend(worker.fault_end_time);
      }
      return;
    default:
      // The scheduler cannot tell which end of a transfer damages it.
      if (fault.kind == FaultKind::kCorruptTransfer) {
        for (WorkerHistory& worker : workers_) extend(worker.data_fault_end_time);
      }
      extend(target.recovery_time);
      extend(target.fault_end_time);
      extend(target.data_fault_end_time);
  }
}

bool ReplicaHistory::is_affected(uint32_t worker) const {
  return workers_[worker].fault_end_time >= 0 || workers_[worker].has_had_corruption;
}

size_t ReplicaHistory::count_affected_workers() const {
  return std::ranges::count_if(world_.workers, [&](const auto& machine) { return is_affected(machine->index); });
}

bool ReplicaHistory::is_healthy(uint32_t worker, TimeUs time) const {
  // A worker may be in a connect timeout and its backoff when the fault ends.
  constexpr TimeUs kReconnectUs = 7 * kSecond;
  const WorkerHistory& history = workers_[worker];
  const auto listing = listings_.find(get_worker_id(worker));
  return (history.fault_end_time < 0 || time > history.fault_end_time + kReconnectUs) && listing != listings_.end() &&
         listing->second.last_hello_time > history.data_fault_end_time;
}

}  // namespace handoff::simulation
