#include "simulation/worker_host.h"

#include <algorithm>

#include "simulation/worker_trace.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kStatisticsIntervalUs = 500 * kMillisecond;

worker::Config make_config(const WorkerMachine& machine, uint64_t incarnation) {
  return {.name = machine.name,
          .incarnation = incarnation,
          .machine_id = machine.settings.machine_id,
          .cpus = machine.settings.cpus,
          .memory_bytes = machine.settings.memory_bytes,
          .disk_limit_bytes = machine.settings.disk_limit_bytes,
          .drain_timeout_us = machine.world.scenario.drain_timeout_us,
          .time_limit_us = machine.settings.time_limit_us,
          .resource_counts = machine.settings.resource_counts,
          .zone = machine.world.scenario.has_stated_zones ? fmt::format("z{}", machine.settings.zone) : "",
          .is_ephemeral = machine.settings.is_ephemeral};
}

worker::DirectoryState read_directory(const WorkerDisk& disk) {
  worker::DirectoryState state{.identity = disk.identity};
  for (const auto& [id, file] : disk.files) state.replicas.push_back({id, file.content});
  state.jobs.assign(disk.job_directories.begin(), disk.job_directories.end());
  return state;
}

}  // namespace

WorkerHost::WorkerHost(WorkerMachine& machine)
    : machine(machine),
      world(machine.world),
      process(std::make_shared<Process>(world.events)),
      incarnation(world.random.draw_bits()),
      store(*this),
      runner(*this, make_config(machine, incarnation)),
      state_machine_(make_config(machine, incarnation), read_directory(machine.disk), world.get_time()) {
  schedule_effects(world.get_time());
  if (machine.settings.time_limit_us > 0) {
    ++requested_drain_count;
    machine.restart_delay_after_drain_us = world.scenario.deadline;
  }
  if (!world.scenario.hardware.has_cpu_costs()) return;
  process->schedule_periodic_action(kStatisticsIntervalUs, [this] { update_statistics(); });
}

void WorkerHost::update_statistics() {
  const uint64_t sent_bytes = world.network.get_sent_bytes(machine.node);
  const uint64_t received_bytes = world.network.get_received_bytes(machine.node);
  const double busy_us = machine.cores.get_busy_us() / machine.settings.cpus;
  deliver_event(worker::StatisticsUpdated{
      .bytes_sent = sent_bytes, .bytes_received = received_bytes, .busy_us = static_cast<uint64_t>(busy_us)});
}

void WorkerHost::deliver_event(worker::Event event) {
  if (!process->is_alive()) return;
  SIMULATION_TRACE(world, machine.name, "<- {}", describe_event(event));
  state_machine_.handle_event(world.get_time(), std::move(event));
  const bool is_batched = world.random.draw_bool(world.scenario.event_batching_probability);
  schedule_effects(world.get_time() +
                   (is_batched ? world.random.draw_integer(0, world.scenario.max_batching_delay_us) : 0));
}

void WorkerHost::schedule_effects(TimeUs time) {
  if (!timer_times_.empty() && *timer_times_.begin() <= time) return;
  timer_times_.insert(time);
  process->schedule_action(time - world.get_time(), [this, time] {
    timer_times_.erase(time);
    run_effects();
  });
}

void WorkerHost::run_effects() {
  const TimeUs now = world.get_time();
  const std::vector<worker::Effect> effects = state_machine_.take_effects(now);
  const TimeUs deadline = state_machine_.get_next_deadline();
  for (const worker::Effect& variant : effects) {
    SIMULATION_EXPECT(process->is_alive(), "{} has an effect after Exit", machine.name);
    SIMULATION_TRACE(world, machine.name, "-> {}", describe_effect(variant));
    std::visit(
        [this](const auto& effect) {
          if constexpr (requires { store.run_effect(effect); }) {
            store.run_effect(effect);
          } else if constexpr (requires { runner.run_effect(effect); }) {
            runner.run_effect(effect);
          } else if constexpr (requires { orders_.run_effect(effect); }) {
            orders_.run_effect(effect);
          } else {
            run_effect(effect);
          }
        },
        variant);
  }
  if (!process->is_alive()) return;
  SIMULATION_EXPECT(deadline > now || !effects.empty(), "{} spins: get_next_deadline()={} at now_us={}", machine.name,
                    deadline, now);
  schedule_effects(std::clamp(deadline, now, now + 3600 * kSecond));
}

void WorkerHost::stop_process(bool closes_socket) {
  if (socket_ && closes_socket) socket_->close();
  runner.kill_all_tasks();
  world.observer->observe_worker_exit(machine.index);
  process->mark_exited();
}

void WorkerHost::reset_connection() {
  if (socket_) socket_->reset();
}

TimeUs WorkerHost::get_leased_time() const {
  return leased_time_at_update_ + std::max<TimeUs>(0, std::min(world.get_time(), lease_deadline_) - lease_update_time_);
}

void WorkerHost::check_disk_usage() {
  const uint64_t used_bytes = store.get_stored_bytes() + runner.get_sandbox_bytes();
  WorkerStatistics& statistics = machine.statistics;
  statistics.peak_disk_bytes = std::max(statistics.peak_disk_bytes, used_bytes);
  statistics.peak_allocated_bytes =
      std::max(statistics.peak_allocated_bytes, store.get_admitted_bytes() + runner.get_sandbox_bytes());
  // A worker can only react to a task that writes more than was reserved for it.
  SIMULATION_EXPECT(used_bytes <= machine.settings.disk_limit_bytes || statistics.overrun_count > 0,
                    "disk limit: {} has used_bytes={} over disk_limit_bytes={}", machine.name, used_bytes,
                    machine.settings.disk_limit_bytes);
}

void WorkerHost::check_disk_admission() {
  check_disk_usage();
  const uint64_t admitted_bytes = store.get_admitted_bytes() + runner.get_reserved_bytes();
  SIMULATION_EXPECT(admitted_bytes <= machine.settings.disk_limit_bytes,
                    "disk limit: {} has admitted_bytes={} over disk_limit_bytes={}", machine.name, admitted_bytes,
                    machine.settings.disk_limit_bytes);
}

void WorkerHost::check_cleanup(std::string_view activity) {
  const std::optional<ObjectId> id = store.find_unlisted_replica();
  SIMULATION_EXPECT(!id, "promise 4: {} {} while it holds {}, which Welcome did not keep", machine.name, activity, *id);
}

void WorkerHost::receive_frame(const std::string& payload) {
  worker::FrameReceived event;
  SIMULATION_EXPECT(event.frame.ParseFromString(payload), "{} cannot parse a frame", machine.name);
  for (const pb::SchedulerMessage& message : event.frame.messages()) {
    if (message.has_welcome()) store.mark_unlisted_replicas(message.welcome());
    keeps_replicas_ |= message.shutdown().keeps_replicas();
  }
  SIMULATION_EXPECT(!keeps_replicas_ || has_received_signal || machine.settings.time_limit_us > 0,
                    "{} is told to keep its replicas without a signal or a time limit", machine.name);
  deliver_event(std::move(event));
}

void WorkerHost::run_effect(const worker::Connect&) {
  SIMULATION_EXPECT(!socket_, "{} connects while it has a connection", machine.name);
  socket_ = &world.network.connect(machine.node, process, kConnectTimeoutUs);
  socket_->on_open = [this] {
    is_hello_next_ = true;
    deliver_event(worker::Connected{machine.name + ":1"});
  };
  socket_->on_frame = [this](const std::string& payload) { receive_frame(payload); };
  socket_->on_close = [this] {
    socket_ = nullptr;
    deliver_event(worker::Disconnected{});
  };
}

void WorkerHost::run_effect(const worker::Disconnect&) {
  if (socket_) std::exchange(socket_, nullptr)->close();
}

void WorkerHost::run_effect(const worker::SendFrame& effect) {
  world.hash_bytes(effect.payload);
  if (!socket_) return;
  if (std::exchange(is_hello_next_, false)) {
    pb::WorkerFrame frame;
    SIMULATION_EXPECT(frame.ParseFromString(effect.payload) && frame.messages(0).has_hello(),
                      "{} opens a connection without Hello", machine.name);
    store.record_inventory(frame.messages(0).hello());
  }
  socket_->send_frame(effect.payload);
}

void WorkerHost::run_effect(const worker::SaveIdentity& effect) {
  process->schedule_action(machine.draw_disk_duration(world.scenario.hardware.replica_sync_us), [this, effect] {
    machine.disk.identity = effect.identity;
    deliver_event(worker::IdentitySaved{});
  });
}

void WorkerHost::run_effect(const worker::SetLease& effect) {
  if (effect.deadline_us > std::max(lease_deadline_, world.get_time()) ||
      effect.serving_deadline_us > std::max(serving_deadline_, world.get_time())) {
    check_cleanup("renews its lease");
  }
  serving_deadline_ = effect.serving_deadline_us;
  leased_time_at_update_ = get_leased_time();
  lease_update_time_ = world.get_time();
  lease_deadline_ = effect.deadline_us;
  world.observer->observe_lease(machine.index, lease_deadline_);
}

void WorkerHost::run_effect(const worker::StartProbe& effect) {
  const WorkerMachine& source = world.get_worker(effect.probe.source_address());
  const uint64_t size_bytes = effect.probe.size_bytes();
  const auto event = std::make_shared<worker::ProbeFinished>();
  event->result.set_source(effect.probe.source());
  const auto get_source_state = [this, &source, size_bytes] {
    const bool is_serving = source.get_host() && world.network.can_reach_data_port(machine.node, source.node);
    return SourceState{is_serving ? SourceState::kServing : SourceState::kSilent, size_bytes};
  };
  Transfer::start_transfer(world,
                           {.source = source.node,
                            .target = machine.node,
                            .receiver = process,
                            .size_bytes = size_bytes,
                            .get_source_state = get_source_state,
                            .on_chunk =
                                [this, event, start_time = world.get_time()](uint64_t bytes, bool) {
                                  event->result.set_received_bytes(event->result.received_bytes() + bytes);
                                  event->result.set_duration_us(world.get_time() - start_time);
                                },
                            .on_end = [this, event](auto) { deliver_event(*event); },
                            .probe_end_time = world.get_time() + static_cast<TimeUs>(effect.probe.max_duration_us())});
}

void WorkerHost::run_effect(const worker::Log&) {}

void WorkerHost::run_effect(const worker::Exit& effect) {
  SIMULATION_EXPECT(machine.restart_delay_after_drain_us, "{} exits without a drain: {}", machine.name, effect.message);
  SIMULATION_EXPECT(effect.exit_code != 0 || keeps_replicas_ || machine.disk.files.empty(),
                    "{} exits with exit_code=0 and file_count={}", machine.name, machine.disk.files.size());
  // A pause can delay the exit beyond the end of the drain fault.
  world.observer->observe_fault(
      {world.get_time(), FaultKind::kWorkerCrash, machine.index, *machine.restart_delay_after_drain_us});
  machine.stop_process(/*is_power_loss=*/false);
  if (machine.settings.is_ephemeral) machine.disk = {};
  machine.schedule_start(*machine.restart_delay_after_drain_us);
}

}  // namespace handoff::simulation
