// The simulator itself: exact replay, and the links on which performance mode's figures rest.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdio>

#include "simulation/random_scenario.h"
#include "simulation/simulation.h"
#include "simulation/transfer.h"

namespace handoff::simulation {
namespace {

std::string run_simulator(const std::string& arguments) {
  FILE* pipe = popen(fmt::format("'{}' {}", SIMULATOR_PATH, arguments).c_str(), "r");
  std::string output;
  for (int byte = 0; (byte = std::fgetc(pipe)) != EOF;) output += static_cast<char>(byte);
  EXPECT_EQ(pclose(pipe), 0) << output;
  return output;
}

// Abseil seeds its hash tables from addresses, which differ between processes.
TEST(ReplayTest, SeedsHaveTheSameHistoryInEveryProcess) {
  uint64_t expected_hash = 0;
  for (uint64_t seed = 0; seed < 200; ++seed)
    expected_hash += run_simulation(generate_random_scenario(seed)).history_hash;
  EXPECT_THAT(run_simulator("faults --count 200 --processes 2"),
              testing::HasSubstr(fmt::format("history_hash={:016x}", expected_hash)));
}

TEST(ReplayTest, TracingDoesNotChangeTheHistory) {
  const std::string trace = run_simulator("faults --seed 3 --trace");
  EXPECT_THAT(trace, testing::HasSubstr("FAULT"));
  EXPECT_THAT(trace, testing::EndsWith(run_simulator("faults --seed 3")));
}

// Returns when the last of the transfers of 100 MB has ended, on links of 100 MB/s.
double measure_transfer_seconds(const std::vector<std::pair<uint32_t, uint32_t>>& sources_and_targets) {
  constexpr uint64_t kSizeBytes = 100'000'000;
  const Scenario scenario = {.workers = std::vector<WorkerSettings>(4)};
  World world(scenario);
  size_t running_count = sources_and_targets.size();
  for (const auto& [source, target] : sources_and_targets) {
    Transfer::start_transfer(world, {.source = kFirstWorkerNode + source,
                                     .target = kFirstWorkerNode + target,
                                     .receiver = std::make_shared<Process>(world.events),
                                     .size_bytes = kSizeBytes,
                                     .get_source_state =
                                         [] {
                                           return SourceState{SourceState::kServing, kSizeBytes};
                                         },
                                     .on_chunk = [](uint64_t, bool) {},
                                     .on_end = [&](auto failure) { running_count -= failure ? 0 : 1; }});
  }
  while (running_count > 0) world.events.run_step();
  return world.get_time() / 1e6;
}

TEST(LinkTest, TransfersShareEachDirectionOfALink) {
  EXPECT_NEAR(measure_transfer_seconds({{0, 1}}), 1, 0.02);
  EXPECT_NEAR(measure_transfer_seconds({{0, 1}, {1, 0}, {2, 3}}), 1, 0.02);
  EXPECT_NEAR(measure_transfer_seconds({{0, 1}, {0, 2}, {0, 3}}), 3, 0.02);
  EXPECT_NEAR(measure_transfer_seconds({{1, 0}, {2, 0}, {3, 0}}), 3, 0.02);
}

}  // namespace
}  // namespace handoff::simulation
