#include "simulation/task_runner.h"

#include <algorithm>

#include "simulation/worker_host.h"

namespace handoff::simulation {
namespace {

worker::AttemptExited make_exit_event(worker::SandboxId sandbox, pb::Outcome outcome) {
  worker::AttemptExited event{sandbox};
  event.exit.set_outcome(outcome);
  return event;
}

// The outputs are a function of the task and its inputs, except where the command says otherwise.
std::vector<ObjectContent> compute_outputs(const AttemptId& id, const pb::TaskSpec& spec, const TaskCommand& command,
                                           const std::vector<ObjectContent>& inputs, Random& random) {
  uint64_t seed = mix_bits(id.task + 1);
  for (const ObjectContent& input : inputs) seed = mix_bits(seed + input.checksum.low);
  std::vector<ObjectContent> outputs;
  for (const uint64_t size_bytes : command.output_sizes) {
    const bool is_random = outputs.size() < command.random_outputs || id.attempt <= command.fail_attempts;
    const uint64_t word = is_random ? random.draw_bits() : mix_bits(seed + outputs.size());
    const bool is_absent = outputs.size() >= command.put_count && word % 100 < command.absent_percent &&
                           std::ranges::binary_search(spec.optional_outputs(), outputs.size());
    // All empty objects have the same bytes.
    outputs.push_back(is_absent ? kAbsentContent : ObjectContent{size_bytes, {size_bytes == 0 ? 1 : word, 1}});
  }
  return outputs;
}

}  // namespace

TaskRunner::TaskRunner(WorkerHost& host, const worker::Config& config)
    : host_(host), world_(host.world), max_early_report_count_(config.get_max_early_report_count()) {}

TaskRunner::Sandbox& TaskRunner::get_sandbox(worker::SandboxId id) {
  const auto entry = sandboxes_.find(id);
  SIMULATION_EXPECT(entry != sandboxes_.end(), "{} uses sandbox={}, which does not exist", host_.machine.name, id);
  return entry->second;
}

TaskRunner::Sandbox* TaskRunner::find_running_sandbox(worker::SandboxId id) {
  const auto entry = sandboxes_.find(id);
  return entry != sandboxes_.end() && entry->second.is_running ? &entry->second : nullptr;
}

void TaskRunner::run_effect(const worker::PrepareAttempt& effect) {
  Sandbox& sandbox = sandboxes_[effect.sandbox] = {.id = effect.sandbox,
                                                   .assign = effect.assign,
                                                   .attempt = from_proto(effect.assign->id()),
                                                   .command = parse_task_command(effect.assign->spec()),
                                                   .reserved_bytes = effect.assign->reserved_disk_bytes()};
  WorkerMachine& machine = host_.machine;
  machine.disk.job_directories.insert(sandbox.attempt.job);
  if (sandbox.reserved_bytes > 0) host_.check_disk_admission();
  const TimeUs duration_us = machine.draw_disk_duration(world_.scenario.hardware.spawn_us / 2);
  host_.process->schedule_action(duration_us, [this, &machine, effect] {
    Sandbox& sandbox = get_sandbox(effect.sandbox);
    for (const ObjectId& id : effect.inputs) {
      const auto entry = machine.disk.files.find(id);
      if (entry == machine.disk.files.end() || entry->second.is_corrupt) {
        sandbox.reserved_bytes = 0;
        host_.deliver_event(worker::ReplicaCorrupt{id});
        return host_.deliver_event(make_exit_event(sandbox.id, pb::OUTCOME_NOT_STARTED));
      }
      SIMULATION_EXPECT(entry->second.is_complete, "promise 1: {} gets the partial input {}", sandbox.attempt, id);
      sandbox.inputs.push_back(entry->second.content);
    }
    if (world_.get_time() >= machine.failing_disk_until)
      return host_.deliver_event(worker::AttemptPrepared{sandbox.id});
    sandbox.reserved_bytes = 0;
    host_.deliver_event(make_exit_event(sandbox.id, pb::OUTCOME_WORKER_ERROR));
  });
}

void TaskRunner::run_effect(const worker::StartAttempt& effect) {
  Sandbox& sandbox = get_sandbox(effect.sandbox);
  WorkerMachine& machine = host_.machine;
  SIMULATION_EXPECT(host_.may_serve(), "{} starts {} without a lease", machine.name, sandbox.attempt);
  host_.check_cleanup("starts an attempt");
  sandbox.is_running = true;
  uint32_t used_cpus = 0;
  for (const auto& [id, other] : sandboxes_) used_cpus += other.is_running ? other.assign->spec().cpus() : 0;
  SIMULATION_EXPECT(used_cpus <= machine.settings.cpus, "{} has used_cpus={} of cpus={}", machine.name, used_cpus,
                    machine.settings.cpus);
  world_.observer->observe_attempt_start(machine.index, *sandbox.assign, sandbox.inputs);

  const HardwareSettings& hardware = world_.scenario.hardware;
  sandbox.outputs =
      compute_outputs(sandbox.attempt, sandbox.assign->spec(), sandbox.command, sandbox.inputs, world_.random);
  double io_seconds = 0;
  for (const ObjectContent& input : sandbox.inputs) io_seconds += input.size_bytes / hardware.read_bytes_per_second;
  for (const ObjectContent& output : sandbox.outputs) io_seconds += output.size_bytes / hardware.write_bytes_per_second;
  const double io_us = io_seconds * kSecond, shared_us = hardware.has_cpu_costs() ? io_us : 0;
  sandbox.slowdown = machine.get_slowdown();
  sandbox.cpu_us = shared_us * sandbox.slowdown;
  const double sleep_us = sandbox.command.sleep_us / (hardware.has_exact_sleeps ? machine.get_base_slowdown() : 1);
  sandbox.step_us = (sleep_us + io_us - shared_us) * sandbox.slowdown / (sandbox.command.put_count + 1);
  sandbox.start_time = world_.get_time();
  sandbox.start_leased_time = host_.get_leased_time();
  host_.machine.add_command_cpus(sandbox.assign->spec().cpus());
  if (sandbox.assign->spec().has_import_source()) return start_import(sandbox);
  const double core_us = hardware.start_cpu_us + shared_us;
  if (core_us == 0) return schedule_step(sandbox, sandbox.step_us, &TaskRunner::write_next_outputs);
  const Action start_first_step = [this, id = sandbox.id, shared_us] {
    Sandbox* sandbox = find_running_sandbox(id);
    if (!sandbox) return;
    sandbox->core_wait_us = world_.get_time() - sandbox->start_time - shared_us * sandbox->slowdown;
    schedule_step(*sandbox, sandbox->step_us, &TaskRunner::write_next_outputs);
  };
  machine.cores.add_request(core_us * sandbox.slowdown,
                            [process = host_.process, start_first_step] { process->run_action(start_first_step); });
}

void TaskRunner::start_import(Sandbox& sandbox) {
  const uint64_t size_bytes = sandbox.outputs[0].size_bytes;
  const auto get_source_state = [this, size_bytes] {
    // A refusal would use retries, which the checker expects only of commands that fail.
    const bool is_serving = world_.object_store.get_availability(host_.machine.node) == SourceState::kServing;
    return SourceState{is_serving ? SourceState::kServing : SourceState::kSilent, size_bytes};
  };
  const auto finish_download = [this, id = sandbox.id](std::optional<pb::FetchFailed::Cause> failure) {
    Sandbox& sandbox = get_sandbox(id);
    if (!failure) return schedule_step(sandbox, 0, &TaskRunner::write_next_outputs);
    end_processes(sandbox, std::nullopt);
    world_.observer->observe_disk_error(sandbox.attempt);  // Like that, an outage is not the task's failure.
    host_.deliver_event(make_exit_event(id, pb::OUTCOME_STORAGE_UNAVAILABLE));
  };
  sandbox.import_transfer = Transfer::start_transfer(world_, {.source = world_.network.get_store_node(),
                                                              .target = host_.machine.node,
                                                              .receiver = host_.process,
                                                              .size_bytes = size_bytes,
                                                              .get_source_state = get_source_state,
                                                              .on_chunk = [](uint64_t, bool) {},
                                                              .on_end = finish_download});
}

void TaskRunner::schedule_step(Sandbox& sandbox, TimeUs duration_us, Step step) {
  const TimeUs due_leased_time = host_.get_leased_time() + duration_us;
  sandbox.step_end_leased_time = due_leased_time;
  const TimeUs delay_us = host_.has_lease() ? duration_us : std::max(duration_us, 100 * kMillisecond);
  host_.process->schedule_action(delay_us, [this, id = sandbox.id, due_leased_time, step] {
    Sandbox* sandbox = find_running_sandbox(id);
    if (!sandbox) return;
    const TimeUs remaining_us = due_leased_time + std::exchange(sandbox->added_us, 0) - host_.get_leased_time();
    if (remaining_us > 0) return schedule_step(*sandbox, remaining_us, step);
    (this->*step)(*sandbox);
  });
}

void TaskRunner::write_next_outputs(Sandbox& sandbox) {
  const uint32_t index = sandbox.put_count;
  if (index < sandbox.command.put_count) {
    write_bytes(sandbox, sandbox.outputs[index].size_bytes);
    store_output(sandbox, index, /*is_synced=*/true);
    ++sandbox.put_count;
    sandbox.is_put_answered = false;
    return host_.deliver_event(worker::PutStored{sandbox.id, index, sandbox.outputs[index]});
  }
  for (uint32_t output = index; output < sandbox.outputs.size(); ++output) {
    write_bytes(sandbox, sandbox.outputs[output].size_bytes);
  }
  schedule_step(sandbox, world_.draw_duration(world_.scenario.hardware.spawn_us / 2), &TaskRunner::exit_command);
  if (world_.random.draw_bool(0.5)) host_.deliver_event(worker::UsageMeasured{sandbox.id, sandbox.stored_bytes});
}

void TaskRunner::write_bytes(Sandbox& sandbox, uint64_t size_bytes) {
  const uint64_t reservation_bytes = sandbox.assign->reserved_disk_bytes();
  if (sandbox.written_bytes <= reservation_bytes && sandbox.written_bytes + size_bytes > reservation_bytes) {
    ++host_.machine.statistics.overrun_count;
  }
  sandbox.written_bytes += size_bytes;
  sandbox.stored_bytes += size_bytes;
  host_.check_disk_usage();
}

void TaskRunner::store_output(Sandbox& sandbox, uint32_t output_index, bool is_synced) {
  const ObjectContent& content = sandbox.outputs[output_index];
  if (content.is_absent) return;
  sandbox.stored_bytes -= content.size_bytes;
  sandbox.reserved_bytes -= std::min(sandbox.reserved_bytes, content.size_bytes);
  host_.store.add_output(sandbox.get_output_id(output_index), content, is_synced);
}

void TaskRunner::store_outputs(Sandbox& sandbox, bool is_synced) {
  for (uint32_t index = sandbox.put_count; index < sandbox.outputs.size(); ++index)
    store_output(sandbox, index, is_synced);
  world_.observer->observe_outputs(sandbox.attempt, sandbox.outputs);
  host_.deliver_event(worker::OutputsStored{sandbox.id, sandbox.outputs, !is_synced});
}

void TaskRunner::run_effect(const worker::AcknowledgePut& effect) {
  Sandbox& sandbox = get_sandbox(effect.sandbox);
  if (!sandbox.is_running) return;
  SIMULATION_EXPECT(effect.output_index + 1 == sandbox.put_count && !std::exchange(sandbox.is_put_answered, true),
                    "{} gets an unexpected answer for output_index={}", sandbox.attempt, effect.output_index);
  world_.observer->observe_put_return(sandbox.attempt, effect.output_index, sandbox.outputs[effect.output_index]);
  schedule_step(sandbox, sandbox.step_us, &TaskRunner::write_next_outputs);
}

void TaskRunner::exit_command(Sandbox& sandbox) {
  if (sandbox.assign->spec().memory_bytes() < sandbox.command.memory_bytes) {
    end_processes(sandbox, 1);
    return host_.deliver_event(make_exit_event(sandbox.id, pb::OUTCOME_OUT_OF_MEMORY));
  }
  const bool has_failed = sandbox.attempt.attempt <= sandbox.command.fail_attempts;
  end_processes(sandbox, has_failed ? 1 : 0);
  worker::AttemptExited event = make_exit_event(sandbox.id, has_failed ? pb::OUTCOME_FAILED : pb::OUTCOME_SUCCEEDED);
  event.cpu_time_us = static_cast<TimeUs>(sandbox.cpu_us);
  host_.deliver_event(std::move(event));
}

void TaskRunner::end_processes(Sandbox& sandbox, std::optional<int> exit_code) {
  sandbox.is_running = false;
  if (sandbox.import_transfer) sandbox.import_transfer->cancel();
  sandbox.reserved_bytes = std::min(sandbox.reserved_bytes, sandbox.stored_bytes);
  const TimeUs run_time_us = host_.get_leased_time() - sandbox.start_leased_time;
  const int64_t cpus = sandbox.assign->spec().cpus();
  host_.machine.statistics.busy_cpu_seconds += cpus * run_time_us / 1e6;
  host_.machine.statistics.work_cpu_seconds += cpus * (run_time_us - sandbox.core_wait_us) / sandbox.slowdown / 1e6;
  host_.machine.add_command_cpus(-cpus);
  world_.observer->observe_attempt_exit(sandbox.attempt, exit_code);
}

void TaskRunner::run_effect(const worker::KillAttempt& effect) {
  if (!get_sandbox(effect.sandbox).is_running) return;
  // The processes take a moment to die, and may exit by themselves first.
  host_.process->schedule_action(world_.draw_duration(world_.scenario.hardware.spawn_us), [this, id = effect.sandbox] {
    Sandbox* sandbox = find_running_sandbox(id);
    if (!sandbox) return;
    end_processes(*sandbox, std::nullopt);
    host_.deliver_event(make_exit_event(id, pb::OUTCOME_FAILED));
  });
}

void TaskRunner::run_effect(const worker::CollectOutputs& effect) {
  const Sandbox& sandbox = get_sandbox(effect.sandbox);
  const auto is_reported = std::make_shared<bool>();
  if (const TimeUs delay_us = sandbox.assign->early_report_delay_us(); delay_us > 0) {
    host_.process->schedule_action(delay_us, [this, id = sandbox.id, is_reported] {
      if (early_report_count_ == max_early_report_count_ || std::exchange(*is_reported, true)) return;
      ++early_report_count_;
      store_outputs(get_sandbox(id), /*is_synced=*/false);
    });
  }
  // The sandbox is copied, because an early report lets the worker remove it.
  host_.machine.sync_bytes(sandbox.stored_bytes, [this, sandbox, is_reported] {
    const bool has_failed = world_.get_time() < host_.machine.failing_disk_until;
    if (!has_failed && world_.scenario.is_measured)
      world_.timeline.record_success(*sandbox.assign, sandbox.start_time, world_.get_time());
    if (std::exchange(*is_reported, true)) {
      --early_report_count_;
      for (uint32_t index = sandbox.put_count; index < sandbox.outputs.size(); ++index) {
        if (!sandbox.outputs[index].is_absent) host_.store.finish_sync(sandbox.get_output_id(index));
      }
    } else if (has_failed) {
      world_.observer->observe_disk_error(sandbox.attempt);
      host_.deliver_event(worker::OutputsFailed{sandbox.id, pb::OUTCOME_WORKER_ERROR, "Input/output error"});
    } else {
      store_outputs(get_sandbox(sandbox.id), /*is_synced=*/true);
    }
  });
}

void TaskRunner::run_effect(const worker::RemoveSandbox& effect) {
  Sandbox& sandbox = get_sandbox(effect.sandbox);
  SIMULATION_EXPECT(!sandbox.is_running, "{} loses its sandbox while it runs", sandbox.attempt);
  sandbox.reserved_bytes = std::min(sandbox.reserved_bytes, sandbox.stored_bytes);
  const TimeUs duration_us = host_.machine.draw_disk_duration(world_.scenario.hardware.delete_us);
  host_.process->schedule_action(duration_us, [this, id = effect.sandbox] {
    sandboxes_.erase(id);
    host_.deliver_event(worker::SandboxRemoved{id});
  });
}

void TaskRunner::slow_running_tasks(double factor) {
  for (auto& [id, sandbox] : sandboxes_) {
    const TimeUs remaining_us = sandbox.step_end_leased_time + sandbox.added_us - host_.get_leased_time();
    if (sandbox.is_running && remaining_us > 0) sandbox.added_us += static_cast<TimeUs>((factor - 1) * remaining_us);
  }
}

bool TaskRunner::hang_running_task(TimeUs hang_us) {
  const auto entry = std::ranges::find_if(sandboxes_, [](const auto& item) { return item.second.is_running; });
  if (entry != sandboxes_.end()) entry->second.added_us += hang_us;
  return entry != sandboxes_.end();
}

void TaskRunner::kill_all_tasks() {
  for (auto& [id, sandbox] : sandboxes_) {
    if (sandbox.is_running) end_processes(sandbox, std::nullopt);
  }
}

uint64_t TaskRunner::get_sandbox_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [id, sandbox] : sandboxes_) total_bytes += sandbox.stored_bytes;
  return total_bytes;
}

uint64_t TaskRunner::get_reserved_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [id, sandbox] : sandboxes_) total_bytes += sandbox.reserved_bytes;
  return total_bytes;
}

}  // namespace handoff::simulation
