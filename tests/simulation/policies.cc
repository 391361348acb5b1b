#include "simulation/policies.h"

namespace handoff::simulation {

PolicyFactory make_policy_factory(World& world) {
  switch (world.scenario.policy) {
    case PolicyKind::kGreedy:
      return make_greedy_policy;
    case PolicyKind::kHostile:
      return [seed = world.scenario.seed](const Commands& commands) { return make_hostile_policy(commands, seed); };
    case PolicyKind::kDefault:
      break;
  }
  return nullptr;
}

}  // namespace handoff::simulation
