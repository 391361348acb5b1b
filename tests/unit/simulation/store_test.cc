// Scenarios whose jobs have a store.
#include <gtest/gtest.h>

#include "simulation/random_scenario.h"
#include "simulation/simulation.h"
#include "simulation/store_scenario.h"

namespace handoff::simulation {
namespace {

// In these seeds a result of rerun=never loses its last replica before its task is done.
TEST(StoreTest, CollectorGetsResultThatOnlyTheStoreHas) {
  for (const uint64_t seed : {23, 37, 171}) {
    Scenario scenario = generate_random_scenario(seed, Focus::kRedundancy);
    add_storage(scenario, /*exports_results=*/false);
    EXPECT_EQ(run_simulation(scenario).violation, "") << "seed=" << seed;
  }
}

}  // namespace
}  // namespace handoff::simulation
