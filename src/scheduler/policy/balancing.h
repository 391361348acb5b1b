// Moves pending tasks away from the workers whose transfers would end last, before their inputs are prefetched.
#pragma once

#include "scheduler/policy/planned_loads.h"

namespace handoff::policy {

// Works in passes, of which a large one takes several ticks.
class Balancer {
 public:
  // `state` must outlive the balancer.
  explicit Balancer(PolicyState& state) : state_(state) {}

  void handle_tick();

 private:
  void rank_workers();
  // Returns false if no further task should leave `worker`.
  bool offer_last_task(WorkerIndex worker);

  PolicyState& state_;
  std::unique_ptr<PlannedLoads> loads_;  // Set during a pass.
  std::vector<WorkerIndex> workers_;     // The busiest first. Empty until the loads are counted.
  size_t next_worker_ = 0;               // An index in `workers_`.
  double mean_seconds_ = 0;
  TimeUs started_at_ = 0;
  TimeUs next_pass_at_ = 0;
};

}  // namespace handoff::policy
