// Applies a scenario's faults to the simulated machines.
#pragma once

#include <deque>
#include <string_view>

#include "simulation/clients.h"
#include "simulation/scheduler_host.h"
#include "simulation/world.h"

namespace handoff::simulation {

std::string_view get_fault_name(FaultKind kind);
// A time by which the fault has no direct effect any more.
TimeUs get_fault_end_time(const Scenario& scenario, const Fault& fault);

class FaultInjector {
 public:
  // Schedules every fault of the world's scenario.
  FaultInjector(World& world, SchedulerHost& scheduler, std::deque<JobClient>& clients);

 private:
  void inject_fault(const Fault& fault);
  void delay_tasks(const TaskDelay& delay);
  void restart_worker(const Fault& fault);
  void corrupt_replica(WorkerMachine& machine);
  void damage_stored_object(bool is_lost);
  void drain_worker(const Fault& fault);

  World& world_;
  SchedulerHost& scheduler_;
  std::deque<JobClient>& clients_;
};

}  // namespace handoff::simulation
