// The jobs, disks and faults of random seeds that have shown a bug. A change of the core gives a seed another history,
// so each scenario runs with many timings.
#include <gmock/gmock.h>

#include "simulation/hold_scenario.h"
#include "simulation/random_scenario.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

void expect_no_violation(uint64_t seed, std::optional<Focus> focus, bool holds_jobs) {
  constexpr int kTimingCount = 12;
  Scenario original = generate_random_scenario(seed, focus);
  if (holds_jobs) add_held_jobs(original);
  for (int timing = 0; timing < kTimingCount; ++timing) {
    Scenario scenario = original;
    scenario.seed += timing;
    for (Fault& fault : scenario.faults) fault.time += timing / 4 * 100 * kMillisecond;
    SCOPED_TRACE(testing::Message() << "seed=" << seed << " timing=" << timing);
    const SimulationResult result = run_simulation(scenario);
    EXPECT_EQ(result.violation, "");
    if (focus != Focus::kRedundancy) continue;
    // The checker excuses such an error of a job whose reordered tasks exceed the disks.
    for (const pb::JobStatus& status : result.job_statuses)
      EXPECT_THAT(status.errors(), testing::Each(testing::Not(testing::HasSubstr("replica_count=0"))));
  }
}

TEST(PinnedScenarioTest, RestartKeepsAnAttemptThatIsSyncing) { expect_no_violation(40276710, std::nullopt, false); }

TEST(PinnedScenarioTest, DrainKeepsTheLastCopyOfAnInputFile) { expect_no_violation(40288018, std::nullopt, false); }

TEST(PinnedScenarioTest, JobOnMinimalDisksSurvivesOneLoss) { expect_no_violation(24013882, Focus::kRedundancy, false); }

TEST(PinnedScenarioTest, JobsWithHoldsOnMinimalDisksSurviveOneLoss) {
  for (const uint64_t seed : {700008339, 700011239, 700006014}) expect_no_violation(seed, Focus::kRedundancy, true);
}

TEST(PinnedScenarioTest, TakeoverOnMinimalDisksKeepsIrreplaceableInputs) {
  for (const uint64_t seed : {800002585, 800005296}) expect_no_violation(seed, Focus::kRedundancy, true);
}

TEST(PinnedScenarioTest, JobYieldsNoMirrorCopyOfANeverOutput) {
  expect_no_violation(930001154, Focus::kRedundancy, true);
}

}  // namespace
}  // namespace handoff::simulation
