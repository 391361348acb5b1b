#include "simulation/policies.h"

#include <map>

#include "scheduler/policy/default_policy.h"
#include "simulation/task_command.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {
namespace {

class WorldOracle : public Oracle {
 public:
  explicit WorldOracle(World& world) : world_(world) {
    for (const JobScenario& job : world.scenario.jobs) {
      if (!costs_.contains(job.graph.get()))
        costs_[job.graph.get()] = compute_costs(*job.graph, world.scenario.hardware);
    }
  }

  double get_run_seconds(const Job& job, TaskIndex task) const override {
    return costs_.at(job.graph.get()).run_seconds[task];
  }
  double get_size(const Job& job, ObjectIndex object) const override {
    return costs_.at(job.graph.get()).object_bytes[object];
  }

  double get_slowdown(const WorkerEntry& worker) const override {
    const WorkerMachine& machine = get_machine(worker);
    const double sleep_share =
        world_.scenario.hardware.has_exact_sleeps ? costs_.at(world_.scenario.jobs[0].graph.get()).sleep_share : 0;
    return machine.get_slowdown() * (1 - sleep_share + sleep_share / machine.get_base_slowdown());
  }

  double get_link_rate(const WorkerEntry& worker) const override {
    return world_.network.get_link_rate(get_machine(worker).node);
  }

 private:
  const WorkerMachine& get_machine(const WorkerEntry& worker) const {
    return world_.get_worker(worker.get_name() + ":1");
  }

  World& world_;
  std::map<const JobGraph*, JobCosts> costs_;
};

}  // namespace

PolicyFactory make_policy_factory(World& world) {
  switch (world.scenario.policy) {
    case PolicyKind::kGreedy:
      return make_greedy_policy;
    case PolicyKind::kClairvoyant:
      return [oracle = std::make_shared<WorldOracle>(world)](const Commands& commands) {
        return make_default_policy(commands, oracle.get());
      };
    case PolicyKind::kHostile:
      return [seed = world.scenario.seed](const Commands& commands) { return make_hostile_policy(commands, seed); };
    case PolicyKind::kDefault:
      break;
  }
  return nullptr;
}

}  // namespace handoff::simulation
