// Policies that run on the production core in place of the default one.
#pragma once

#include <cstdint>

#include "scheduler/core/policy.h"
#include "simulation/world.h"

namespace handoff::simulation {

// List scheduling: the first ready task in the serial order goes to the free worker that has most of its input bytes.
std::unique_ptr<Policy> make_greedy_policy(const Commands& commands);
// Proposes random commands, with valid and invalid arguments, and pauses between bursts of them.
std::unique_ptr<Policy> make_hostile_policy(const Commands& commands, uint64_t seed);

// Returns the factory for the scenario's policy.
PolicyFactory make_policy_factory(World& world);

}  // namespace handoff::simulation
