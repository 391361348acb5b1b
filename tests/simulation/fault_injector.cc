#include "simulation/fault_injector.h"

#include <algorithm>
#include <array>

#include "simulation/worker_host.h"

namespace handoff::simulation {

std::string_view get_fault_name(FaultKind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>({"connection_reset",   "delay",
                                                                  "partition",          "outgoing_partition",
                                                                  "incoming_partition", "control_partition",
                                                                  "peer_partition",     "blocked_data_port",
                                                                  "worker_pause",       "worker_crash",
                                                                  "worker_power_loss",  "empty_disk",
                                                                  "stale_disk",         "corrupt_replica",
                                                                  "corrupt_transfer",   "failing_disk",
                                                                  "slow_worker_disk",   "drain",
                                                                  "drain_request",      "scheduler_pause",
                                                                  "scheduler_crash",    "scheduler_power_loss",
                                                                  "scheduler_failover", "scheduler_partition",
                                                                  "slow_journal",       "scheduler_backlog",
                                                                  "client_crash"});
  static_assert(kNames.size() == static_cast<size_t>(FaultKind::kCount));
  static constexpr auto kStorageNames = std::to_array<std::string_view>(
      {"store_outage", "store_refusal", "store_partition", "lost_stored_object", "corrupt_stored_object"});
  if (kind > FaultKind::kCount) return kStorageNames.at(static_cast<size_t>(kind) - kNames.size() - 1);
  return kNames[static_cast<size_t>(kind)];
}

TimeUs get_fault_end_time(const Scenario& scenario, const Fault& fault) {
  const bool is_drain = fault.kind == FaultKind::kDrain || fault.kind == FaultKind::kDrainRequest;
  return fault.time + fault.duration_us + 2 * fault.magnitude + (is_drain ? 2 * scenario.drain_timeout_us : 0);
}

FaultInjector::FaultInjector(World& world, SchedulerHost& scheduler, std::deque<JobClient>& clients)
    : world_(world), scheduler_(scheduler), clients_(clients) {
  for (const Fault& fault : world.scenario.faults) {
    if (fault.kind != FaultKind::kStaleDisk) {
      world.events.schedule_action(fault.time, [this, &fault] { inject_fault(fault); });
      continue;
    }
    const auto backup = std::make_shared<WorkerDisk>();
    WorkerMachine& machine = *world.workers[fault.worker];
    world.events.schedule_action(world.random.draw_integer(0, fault.time), [backup, &machine] {
      *backup = machine.disk;
      absl::erase_if(backup->files, [](const auto& entry) { return !entry.second.is_synced; });
    });
    world.events.schedule_action(fault.time, [this, backup, &machine, &fault] {
      inject_fault(fault);
      machine.disk = *backup;
    });
  }
  for (const TaskDelay& delay : world.scenario.task_delays)
    world.events.schedule_action(delay.time, [this, &delay] { delay_tasks(delay); });
}

void FaultInjector::delay_tasks(const TaskDelay& delay) {
  if (WorkerHost* host = world_.workers[delay.worker]->get_host()) host->runner.slow_running_tasks(delay.factor);
  for (size_t step = 0; delay.hang_us > 0 && step < world_.workers.size(); ++step) {
    WorkerHost* host = world_.workers[(delay.worker + step) % world_.workers.size()]->get_host();
    if (host && host->runner.hang_running_task(delay.hang_us)) return;
  }
}

void FaultInjector::inject_fault(const Fault& fault) {
  SIMULATION_TRACE(world_, "FAULT", "{} w{} duration_us={} magnitude={}", get_fault_name(fault.kind), fault.worker,
                   fault.duration_us, fault.magnitude);
  if (fault.kind < FaultKind::kCount) world_.observer->observe_fault(fault);
  Network& network = world_.network;
  WorkerMachine& machine = *world_.workers[fault.worker];
  WorkerHost* host = machine.get_host();
  const TimeUs end_time = world_.get_time() + fault.duration_us;
  const auto block_both_ways = [&](NodeId node, NodeId peer) {
    network.block_path(node, peer, fault.duration_us);
    network.block_path(peer, node, fault.duration_us);
  };
  switch (fault.kind) {
    case FaultKind::kConnectionReset:
      if (host) host->reset_connection();
      return;
    case FaultKind::kDelay:
      return network.delay_packets(machine.node, fault.magnitude, fault.duration_us);
    case FaultKind::kPartition:
      return block_both_ways(machine.node, kAnyNode);
    case FaultKind::kOutgoingPartition:
      return network.block_path(machine.node, kAnyNode, fault.duration_us);
    case FaultKind::kIncomingPartition:
      return network.block_path(kAnyNode, machine.node, fault.duration_us);
    case FaultKind::kControlPartition:
      return block_both_ways(machine.node, kSchedulerNode);
    case FaultKind::kPeerPartition:
      return network.block_path(machine.node, world_.workers[(fault.worker + 1) % world_.workers.size()]->node,
                                fault.duration_us);
    case FaultKind::kBlockedDataPort:
      return network.block_data_port(machine.node, fault.duration_us);
    case FaultKind::kWorkerPause:
      if (host) host->process->pause_for(fault.duration_us);
      return;
    case FaultKind::kWorkerCrash:
    case FaultKind::kWorkerPowerLoss:
    case FaultKind::kEmptyDisk:
    case FaultKind::kStaleDisk:
      return restart_worker(fault);
    case FaultKind::kCorruptReplica:
      return corrupt_replica(machine);
    case FaultKind::kCorruptTransfer:
      machine.corrupt_transfers_until = end_time;
      return;
    case FaultKind::kFailingDisk:
      machine.failing_disk_until = end_time;
      return;
    case FaultKind::kSlowWorkerDisk:
      machine.slow_disk_until = end_time;
      machine.max_disk_delay_us = fault.magnitude;
      return;
    case FaultKind::kDrain:
    case FaultKind::kDrainRequest:
      return drain_worker(fault);
    case FaultKind::kSchedulerPause:
      return scheduler_.pause_process(fault.duration_us);
    case FaultKind::kSchedulerCrash:
    case FaultKind::kSchedulerPowerLoss:
      scheduler_.delay_next_restore(fault.magnitude);
      scheduler_.stop_process(fault.kind == FaultKind::kSchedulerPowerLoss);
      return scheduler_.schedule_start(fault.duration_us);
    case FaultKind::kSchedulerFailover:
      scheduler_.delay_next_restore(fault.magnitude);
      return scheduler_.depose_leader(fault.duration_us);
    case FaultKind::kSchedulerPartition:
      return block_both_ways(kSchedulerNode, kAnyNode);
    case FaultKind::kSlowJournal:
      return scheduler_.delay_journal(fault.magnitude, fault.duration_us);
    case FaultKind::kSchedulerBacklog:
      return scheduler_.delay_reports(fault.magnitude, fault.duration_us);
    case FaultKind::kClientCrash:
      for (JobClient& client : clients_) client.restart_process(fault.duration_us);
      return;
    case FaultKind::kStoreOutage:
      world_.object_store.unavailable_until = end_time;
      return;
    case FaultKind::kStoreRefusal:
      world_.object_store.refusing_until = end_time;
      return;
    case FaultKind::kStorePartition:
      return block_both_ways(machine.node, network.get_store_node());
    case FaultKind::kLostStoredObject:
    case FaultKind::kCorruptStoredObject:
      return damage_stored_object(/*is_lost=*/fault.kind == FaultKind::kLostStoredObject);
    case FaultKind::kCount:
      return;
  }
}

void FaultInjector::restart_worker(const Fault& fault) {
  WorkerMachine& machine = *world_.workers[fault.worker];
  if (fault.kind == FaultKind::kWorkerCrash) {
    machine.kill_process();
  } else {
    machine.stop_process(/*is_power_loss=*/true);
  }
  if (fault.kind == FaultKind::kEmptyDisk) machine.disk = {};
  machine.schedule_start(fault.duration_us);
}

void FaultInjector::corrupt_replica(WorkerMachine& machine) {
  std::vector<ObjectId> ids;
  for (const auto& [id, file] : machine.disk.files) {
    if (file.stored_bytes > 0) ids.push_back(id);
  }
  if (ids.empty()) return;
  const ObjectId id = world_.random.draw_element(ids);
  SIMULATION_TRACE(world_, "FAULT", "{} is corrupt on {}", id, machine.name);
  machine.disk.files.at(id).is_corrupt = true;
}

void FaultInjector::damage_stored_object(bool is_lost) {
  ObjectStore& store = world_.object_store;
  if (store.objects.empty()) return;
  const auto entry = std::next(store.objects.begin(), world_.random.draw_integer(0, store.objects.size() - 1));
  SIMULATION_TRACE(world_, "FAULT", "{} is damaged", entry->first);
  store.damaged_urls.insert(entry->first);
  entry->second.is_corrupt = true;
  if (is_lost) store.objects.erase(entry);
}

void FaultInjector::drain_worker(const Fault& fault) {
  WorkerMachine& machine = *world_.workers[fault.worker];
  WorkerHost* host = machine.get_host();
  if (!host) return;
  machine.restart_delay_after_drain_us = fault.duration_us;
  host->requested_drain_count += fault.kind == FaultKind::kDrainRequest ? 1 : 0;
  // A requested drain has no end while no peer can take the replicas, so SIGTERM follows.
  host->process->schedule_action(fault.kind == FaultKind::kDrain ? 0 : world_.scenario.drain_timeout_us, [host] {
    host->has_received_signal = true;
    ++host->requested_drain_count;
    host->deliver_event(worker::DrainRequested{});
  });
  if (fault.kind == FaultKind::kDrain) return;
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_drain_worker()->set_name(machine.name);
  request.mutable_drain_worker()->set_kill_after_ms(world_.scenario.drain_timeout_us / 2 / kMillisecond);
  scheduler_.handle_local_request(request);
}

}  // namespace handoff::simulation
