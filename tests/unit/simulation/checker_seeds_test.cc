// Random seeds with a correct history that the checker has rejected.
#include <gmock/gmock.h>

#include "simulation/backup_scenario.h"
#include "simulation/hold_scenario.h"
#include "simulation/random_scenario.h"
#include "simulation/simulation.h"
#include "simulation/store_scenario.h"

namespace handoff::simulation {
namespace {

TEST(CheckerSeedsTest, ReplicaOfDiscardedAttemptDoesNotPreventRerun) {
  EXPECT_EQ(run_simulation(generate_random_scenario(1741001995, std::nullopt)).violation, "");
}

TEST(CheckerSeedsTest, StoppedJobAbandonsLostResult) {
  Scenario scenario = generate_random_scenario(1861000781, Focus::kRedundancy);
  add_held_jobs(scenario);
  EXPECT_EQ(run_simulation(scenario).violation, "");
}

TEST(CheckerSeedsTest, JobSpillsResultsThatFillTheDisksBeforeItsCollectorStarts) {
  Scenario scenario = generate_random_scenario(10107152, std::nullopt);
  add_storage(scenario, /*exports_results=*/false);
  EXPECT_EQ(run_simulation(scenario).violation, "");
}

TEST(CheckerSeedsTest, RollbackReachesARerunThatHasABackupAttempt) {
  Scenario scenario = generate_random_scenario(32301885, std::nullopt);
  scenario.policy = PolicyKind::kHostile;
  add_held_jobs(scenario);
  add_stragglers(scenario);
  EXPECT_EQ(run_simulation(scenario).violation, "");
}

}  // namespace
}  // namespace handoff::simulation
