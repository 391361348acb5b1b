// The sandbox and task effects of one worker process.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "simulation/task_command.h"
#include "simulation/transfer.h"
#include "simulation/world.h"
#include "worker/config.h"
#include "worker/effects.h"

namespace handoff::simulation {

class WorkerHost;

// A task runs in steps of equal length: one before each `handoff put`, one before it writes its other outputs, and a
// short one before it exits.
class TaskRunner {
 public:
  TaskRunner(WorkerHost& host, const worker::Config& config);

  void run_effect(const worker::PrepareAttempt& effect);
  void run_effect(const worker::StartAttempt& effect);
  void run_effect(const worker::KillAttempt& effect);
  void run_effect(const worker::GrantDisk& /*effect*/) {}  // The simulated host sends no DiskRequested.
  void run_effect(const worker::AcknowledgePut& effect);
  void run_effect(const worker::CollectOutputs& effect);
  void run_effect(const worker::RemoveSandbox& effect);

  // What the supervisor does when the worker process dies.
  void kill_all_tasks();

  // Multiplies the time that each running task has left in its present step by `factor`.
  void slow_running_tasks(double factor);
  // Adds `hang_us` to one running task. Returns false if none runs.
  bool hang_running_task(TimeUs hang_us);

  bool has_sandboxes() const { return !sandboxes_.empty(); }
  uint64_t get_sandbox_bytes() const;
  // The part of the attempts' reservations that is in their sandboxes, or that they may still write.
  uint64_t get_reserved_bytes() const;

 private:
  struct Sandbox {
    ObjectId get_output_id(uint32_t index) const {
      return {attempt.job, assign->first_output_object() + index, attempt.attempt};
    }

    worker::SandboxId id = 0;
    std::shared_ptr<const pb::Assign> assign;
    AttemptId attempt;
    TaskCommand command;
    std::shared_ptr<Transfer> import_transfer;
    std::vector<ObjectContent> inputs;
    std::vector<ObjectContent> outputs;
    TimeUs step_us = 0;
    TimeUs step_end_leased_time = 0;
    TimeUs added_us = 0;  // Added to the present step by a TaskDelay.
    double slowdown = 1;
    double cpu_us = 0;
    double core_wait_us = 0;  // The time that it lost to other work on the cores.
    TimeUs start_time = 0;
    TimeUs start_leased_time = 0;
    uint32_t put_count = 0;
    uint64_t reserved_bytes = 0;
    uint64_t stored_bytes = 0;  // Under out/.
    uint64_t written_bytes = 0;
    bool is_running = false;
    bool is_put_answered = false;
  };
  using Step = void (TaskRunner::*)(Sandbox&);

  Sandbox& get_sandbox(worker::SandboxId id);
  Sandbox* find_running_sandbox(worker::SandboxId id);
  // Runs `step` once the task has run for another `duration_us`, unless it is killed first.
  void schedule_step(Sandbox& sandbox, TimeUs duration_us, Step step);
  // Downloads the source from the store, and then continues like a command that writes its output.
  void start_import(Sandbox& sandbox);
  void write_next_outputs(Sandbox& sandbox);
  void write_bytes(Sandbox& sandbox, uint64_t size_bytes);
  void store_output(Sandbox& sandbox, uint32_t output_index, bool is_synced);
  void store_outputs(Sandbox& sandbox, bool is_synced);
  void exit_command(Sandbox& sandbox);
  void end_processes(Sandbox& sandbox, std::optional<int> exit_code);

  WorkerHost& host_;
  World& world_;
  std::map<worker::SandboxId, Sandbox> sandboxes_;
  const uint32_t max_early_report_count_;
  uint32_t early_report_count_ = 0;  // Of the attempts that are reported and not yet synced.
};

}  // namespace handoff::simulation
