#include "simulation/worker_machine.h"

#include <algorithm>

#include "simulation/worker_host.h"

namespace handoff::simulation {

WorkerMachine::WorkerMachine(World& world, uint32_t index)
    : world(world),
      index(index),
      node(kFirstWorkerNode + index),
      name(fmt::format("w{}", index)),
      settings(world.scenario.workers[index]),
      cores(world.events, settings.cpus, [this] { add_command_cpus(0); }),
      disk_bandwidth_(world.events, 1) {}

WorkerMachine::~WorkerMachine() = default;

void WorkerMachine::schedule_start(TimeUs delay_us) {
  world.events.schedule_action(delay_us, [this] {
    if (get_host()) return;
    if (disk.identity.worker_id == 0) disk.identity.worker_id = world.random.draw_bits();
    SIMULATION_TRACE(world, name, "starts with worker_id={} file_count={}", disk.identity.worker_id, disk.files.size());
    is_powered_off_ = false;
    start_time_ = world.get_time();
    statistics.lifetimes.emplace_back(start_time_, INT64_MAX);
    host_ = std::make_unique<WorkerHost>(*this);
  });
}

void WorkerMachine::stop_process(bool is_power_loss) {
  if (!get_host()) return;
  host_->stop_process(/*closes_socket=*/!is_power_loss);
  is_powered_off_ = is_power_loss;
  statistics.lifetimes.back().second = world.get_time();
  for (auto entry = disk.files.begin(); entry != disk.files.end();) {
    ReplicaFile& file = entry->second;
    if (!file.is_complete || file.is_cache || (!file.is_synced && world.random.draw_bool(0.5))) {
      entry = disk.files.erase(entry);
      continue;
    }
    if (!file.is_synced && is_power_loss && world.random.draw_bool(0.5)) file.is_corrupt = true;
    file.is_synced = true;
    ++entry;
  }
}

void WorkerMachine::kill_process() {
  if (!get_host()) return;
  stop_process(/*is_power_loss=*/false);
  if (!settings.reports_exit) return;
  pb::WorkerFrame frame;
  pb::WorkerExited* message = frame.add_messages()->mutable_worker_exited();
  message->set_worker_id(disk.identity.worker_id);
  message->set_incarnation(host_->incarnation);
  const auto supervisor = std::make_shared<Process>(world.events);
  constexpr TimeUs kKillDurationUs = 20 * kMillisecond;
  supervisor->schedule_action(world.draw_duration(kKillDurationUs), [this, supervisor, frame] {
    Socket& socket = world.network.connect(node, supervisor, WorkerHost::kConnectTimeoutUs);
    socket.on_close = [] {};
    socket.on_open = [&socket, frame] {
      socket.send_frame(frame.SerializeAsString());
      socket.close();
    };
  });
}

WorkerHost* WorkerMachine::get_host() const { return host_ && host_->process->is_alive() ? host_.get() : nullptr; }

bool WorkerMachine::has_settled() const { return get_host() && world.get_time() - start_time_ > 5 * kSecond; }

SourceState WorkerMachine::get_source_state(NodeId client, const ObjectId& id, const ObjectContent& content) const {
  if (is_powered_off_ || !world.network.can_reach_data_port(client, node)) return {SourceState::kSilent};
  if (!get_host()) return {SourceState::kRefused};
  if (!host_->process->is_running()) return {SourceState::kSilent};
  if (!host_->may_serve()) return {SourceState::kNotFound};
  const ReplicaFile* file = disk.find_file(id.job, id.object, content);
  if (!file) return {SourceState::kNotFound};
  return {SourceState::kServing, file->stored_bytes, file->is_corrupt};
}

TimeUs WorkerMachine::draw_disk_duration(TimeUs base_us) {
  const TimeUs delay_us = world.get_time() < slow_disk_until ? world.random.draw_integer(0, max_disk_delay_us) : 0;
  return world.draw_duration(base_us) + delay_us;
}

// Interpolates between factors that depend only on the seed, the worker and the period, so that two policies meet the
// same machines.
double WorkerMachine::get_base_slowdown() const {
  const HardwareSettings& hardware = world.scenario.hardware;
  if (hardware.speed_drift == 0) return settings.slowdown;
  const auto [period, offset_us] = std::div(world.get_time(), hardware.drift_period_us);
  const auto draw_fraction = [&](uint64_t point) {
    return Random(mix_bits(mix_bits(world.scenario.seed) + index) + point).draw_fraction();
  };
  const double fraction =
      std::lerp(draw_fraction(period), draw_fraction(period + 1), 1.0 * offset_us / hardware.drift_period_us);
  return settings.slowdown * std::pow(1 + hardware.speed_drift, 2 * fraction - 1);
}

double WorkerMachine::get_slowdown() const {
  return get_base_slowdown() *
         (world.get_time() >= settings.degradation.start_time ? settings.degradation.cpu_factor : 1);
}

void WorkerMachine::add_command_cpus(int64_t cpu_change) {
  command_cpu_count_ += cpu_change;
  const int64_t count = std::clamp<int64_t>(cores.get_request_count(), command_cpu_count_, settings.cpus);
  world.timeline.record_cpu_change(world.get_time(), count - std::exchange(busy_cpu_count_, count));
}

void WorkerMachine::queue_background_work(double cpu_us, Action on_end) {
  background_queue_.emplace_back(cpu_us, std::move(on_end));
  start_background_work();
}

void WorkerMachine::start_background_work() {
  // One thread per core, and the kernel's network processing.
  if (background_queue_.empty() || busy_thread_count_ > settings.cpus) return;
  auto [cpu_us, on_end] = std::move(background_queue_.front());
  background_queue_.pop_front();
  ++busy_thread_count_;
  cores.add_request(cpu_us * get_slowdown(), [this, on_end = std::move(on_end)] {
    --busy_thread_count_;
    start_background_work();
    on_end();
  });
}

void WorkerMachine::sync_bytes(uint64_t size_bytes, Action on_end) {
  const HardwareSettings& hardware = world.scenario.hardware;
  Action action = [process = host_->process, duration_us = draw_disk_duration(hardware.replica_sync_us),
                   on_end = std::move(on_end)] { process->schedule_action(duration_us, on_end); };
  if (hardware.sync_bytes_per_second > 0) {
    action = [this, disk_us = size_bytes / hardware.sync_bytes_per_second * kSecond, action] {
      disk_bandwidth_.add_request(disk_us, action);
    };
  }
  if (hardware.store_cpu_seconds_per_gb == 0) return action();
  cores.add_request(size_bytes * hardware.store_cpu_seconds_per_gb / 1e3 * get_slowdown(), std::move(action));
}

}  // namespace handoff::simulation
