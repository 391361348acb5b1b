// The jobs, disks and faults of random seeds that have shown a bug. A change of the core gives a seed another history,
// so each scenario runs with many timings.
#include <gmock/gmock.h>

#include "simulation/hold_scenario.h"
#include "simulation/random_scenario.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

void expect_no_violation(uint64_t seed, std::optional<Focus> focus, bool holds_jobs, int timing_count = 12,
                         PolicyKind policy = PolicyKind::kDefault) {
  Scenario original = generate_random_scenario(seed, focus);
  original.policy = policy;
  if (holds_jobs) add_held_jobs(original);
  for (int timing = 0; timing < timing_count; ++timing) {
    Scenario scenario = original;
    scenario.seed += timing;
    for (Fault& fault : scenario.faults) fault.time += timing / 4 * 100 * kMillisecond;
    SCOPED_TRACE(testing::Message() << "seed=" << seed << " timing=" << timing);
    const SimulationResult result = run_simulation(scenario);
    EXPECT_EQ(result.violation, "");
    if (focus != Focus::kRedundancy) continue;
    // All faults hit one worker, so no input file and no output of rerun=never may be lost.
    const auto is_loss =
        testing::ContainsRegex("replica_count=0(, and the client| and (its producer has|was uploaded))");
    for (const pb::JobStatus& status : result.job_statuses)
      EXPECT_THAT(status.errors(), testing::Each(testing::Not(is_loss)));
  }
}

TEST(PinnedScenarioTest, RestartKeepsAnAttemptThatIsSyncing) { expect_no_violation(40276710, std::nullopt, false); }

TEST(PinnedScenarioTest, DrainKeepsTheLastCopyOfAnInputFile) { expect_no_violation(40288018, std::nullopt, false); }

TEST(PinnedScenarioTest, JobOnMinimalDisksSurvivesOneLoss) { expect_no_violation(24013882, Focus::kRedundancy, false); }

// Each of these slow seeds is a test, so that they run in different shards.
class PinnedHoldTest : public testing::TestWithParam<uint64_t> {};

TEST_P(PinnedHoldTest, JobsWithHoldsOnMinimalDisksSurviveOneLoss) {
  expect_no_violation(GetParam(), Focus::kRedundancy, true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PinnedHoldTest, testing::Values(700008339, 700011239, 700006014));

TEST(PinnedScenarioTest, TakeoverOnMinimalDisksKeepsIrreplaceableInputs) {
  for (const uint64_t seed : {800002585, 800005296}) expect_no_violation(seed, Focus::kRedundancy, true);
}

TEST(PinnedScenarioTest, JobYieldsNoCopyOfANeverOutput) { expect_no_violation(930001154, Focus::kRedundancy, true); }

TEST(PinnedScenarioTest, SmallUncollectedResultsCauseNoEviction) {
  for (const uint64_t seed : {1700315490, 1700319391})
    expect_no_violation(seed, Focus::kRedundancy, false, /*timing_count=*/4);
  for (const uint64_t seed : {1700404990, 1700406628, 6100091, 6101162, 1500500600})
    expect_no_violation(seed, Focus::kRedundancy, true, /*timing_count=*/2);
}

TEST(PinnedScenarioTest, SmallUncollectedResultsCauseNoEvictionUnderAHostilePolicy) {
  expect_no_violation(930002075, std::nullopt, false, /*timing_count=*/12, PolicyKind::kHostile);
}

TEST(PinnedScenarioTest, JobsOnMinimalDisksKeepTheirProtectedObjects) {
  for (const uint64_t seed :
       {1900314484U, 1900302230U, 1401401875U, 2032040492U, 3000305330U, 3000326175U, 3000336011U})
    expect_no_violation(seed, Focus::kRedundancy, true, /*timing_count=*/1);
}

TEST(PinnedScenarioTest, StoppedJobFailsNoReaderOfALostResult) {
  for (const uint64_t seed : {1900321731U, 3000326917U})
    expect_no_violation(seed, Focus::kRedundancy, true, /*timing_count=*/1);
}

TEST(PinnedScenarioTest, JobThatKeepsRollbackInputsEnds) {
  for (const uint64_t seed : {1700213664, 1700218872})
    expect_no_violation(seed, std::nullopt, true, /*timing_count=*/4);
}

TEST(PinnedScenarioTest, TaskDoesNotWaitForALostOutputThatOnlyATakeoverWouldRead) {
  for (const uint64_t seed : {4000000204U, 4000000643U})
    expect_no_violation(seed, Focus::kRedundancy, true, /*timing_count=*/1);
}

TEST(PinnedScenarioTest, PushThatOutlastsItsUploadIsCancelled) { expect_no_violation(2100300547, std::nullopt, true); }

}  // namespace
}  // namespace handoff::simulation
