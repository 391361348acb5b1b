#include "simulation/worker_machine.h"

#include "simulation/worker_host.h"

namespace handoff::simulation {

WorkerMachine::WorkerMachine(World& world, uint32_t index)
    : world(world),
      index(index),
      node(kFirstWorkerNode + index),
      name(fmt::format("w{}", index)),
      settings(world.scenario.workers[index]) {}

WorkerMachine::~WorkerMachine() = default;

void WorkerMachine::schedule_start(TimeUs delay_us) {
  world.events.schedule_action(delay_us, [this] {
    if (get_host()) return;
    if (disk.identity.worker_id == 0) disk.identity.worker_id = world.random.draw_bits();
    SIMULATION_TRACE(world, name, "starts with worker_id={} file_count={}", disk.identity.worker_id, disk.files.size());
    is_powered_off_ = false;
    start_time_ = world.get_time();
    host_ = std::make_unique<WorkerHost>(*this);
  });
}

void WorkerMachine::stop_process(bool is_power_loss) {
  if (!get_host()) return;
  host_->stop_process(/*closes_socket=*/!is_power_loss);
  is_powered_off_ = is_power_loss;
  for (auto entry = disk.files.begin(); entry != disk.files.end();) {
    ReplicaFile& file = entry->second;
    if (!file.is_complete || (!file.is_synced && world.random.draw_bool(0.5))) {
      entry = disk.files.erase(entry);
      continue;
    }
    if (!file.is_synced && is_power_loss && world.random.draw_bool(0.5)) file.is_corrupt = true;
    file.is_synced = true;
    ++entry;
  }
}

WorkerHost* WorkerMachine::get_host() const { return host_ && host_->process->is_alive() ? host_.get() : nullptr; }

bool WorkerMachine::has_settled() const { return get_host() && world.get_time() - start_time_ > 5 * kSecond; }

SourceState WorkerMachine::get_source_state(NodeId client, const ObjectId& id, const ObjectContent& content) const {
  if (is_powered_off_ || !world.network.can_reach_data_port(client, node)) return {SourceState::kSilent};
  if (!get_host()) return {SourceState::kRefused};
  if (!host_->process->is_running()) return {SourceState::kSilent};
  if (!host_->has_lease()) return {SourceState::kNotFound};
  const ReplicaFile* file = disk.find_file(id.job, id.object, content);
  if (!file) return {SourceState::kNotFound};
  return {SourceState::kServing, file->stored_bytes, file->is_corrupt};
}

TimeUs WorkerMachine::draw_disk_duration(TimeUs base_us) {
  const TimeUs delay_us = world.get_time() < slow_disk_until ? world.random.draw_integer(0, max_disk_delay_us) : 0;
  return world.draw_duration(base_us) + delay_us;
}

}  // namespace handoff::simulation
