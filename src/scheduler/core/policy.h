// The interface between the core and whatever decides where and when tasks run.
#pragma once

#include <span>
#include <string>

#include "scheduler/core/commands.h"

namespace handoff {

class Policy {
 public:
  struct TurnResult {
    bool has_idle_workers = false;   // If not, a delay of the next turn leaves no worker idle.
    bool has_deferred_work = false;  // Another turn should follow without waiting for an event.
  };

  virtual ~Policy() = default;

  // Called before each take_turn, with the changes since the last call, including those that commands caused.
  // `loaded_workers` are those whose free slots, free space or transfers have changed.
  virtual void handle_changes(std::span<const Change> changes, std::span<const WorkerIndex> loaded_workers) = 0;
  // Issues commands. `is_tick` is set about every 50 ms.
  virtual TurnResult take_turn(bool is_tick) = 0;

  // Returns a worker on which a copy of the object would also be useful, or kNone. The core may ignore it.
  virtual WorkerIndex suggest_copy_target(Key /*object*/) const { return kNone; }
  // Returns the work that a copy of the object saves, per unit of its cost. It orders the copies of a drain.
  virtual float estimate_copy_value(Key /*object*/) const { return 0; }
  // Returns a note if the job is about to lose its progress, or an empty string.
  virtual std::string describe_risk(const Job& /*job*/) const { return {}; }
  virtual bool is_cross_zone(WorkerIndex /*source*/, WorkerIndex /*worker*/) const { return false; }
  // Returns the name of the worker's zone, for people.
  virtual std::string describe_zone(const WorkerEntry& worker) const { return worker.zone_name; }
  // Says why a ready task waits, or why an assigned one is where it is.
  virtual std::string explain_task(const Job& /*job*/, TaskIndex /*task*/) const { return {}; }
  // Sets the ETAs of a running job and of its arrays, as far as they are known, and its stragglers.
  virtual void add_etas(const Job& /*job*/, pb::JobStatus* /*status*/) const {}
  // Returns the ready tasks that fit no connected worker: their count, and one of them.
  virtual std::pair<size_t, TaskIndex> count_unfit_tasks(const Job& /*job*/) const { return {0, kNone}; }
};

}  // namespace handoff
