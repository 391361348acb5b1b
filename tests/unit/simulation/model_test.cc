// The simulator itself: exact replay, and the models on which performance mode's figures rest.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdio>

#include "job/job_file.h"
#include "simulation/disk_demand.h"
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

// Returns when the last of the transfers of 100 MB has ended, on links of 100 MB/s. Workers 2 and 3 are in a second
// zone.
double measure_transfer_seconds(const std::vector<std::pair<uint32_t, uint32_t>>& sources_and_targets,
                                const HardwareSettings& hardware = {}) {
  constexpr uint64_t kSizeBytes = 100'000'000;
  const Scenario scenario = {.hardware = hardware, .workers = {{}, {}, {.zone = 1}, {.zone = 1}}};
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

TEST(LinkTest, OnlyTransfersBetweenZonesPayTheirCosts) {
  const HardwareSettings pair_limit = {.cross_zone = {.pair_bytes_per_second = 50e6}};
  EXPECT_NEAR(measure_transfer_seconds({{0, 1}, {2, 3}}, pair_limit), 1, 0.02);
  EXPECT_NEAR(measure_transfer_seconds({{0, 2}, {1, 3}}, pair_limit), 2, 0.04);
  const HardwareSettings shared_limit = {.cross_zone = {.shared_bytes_per_second = 50e6}};
  EXPECT_NEAR(measure_transfer_seconds({{0, 2}, {3, 1}}, shared_limit), 2, 0.04);
  EXPECT_NEAR(measure_transfer_seconds({{0, 2}, {1, 3}}, shared_limit), 4, 0.08);
  EXPECT_NEAR(measure_transfer_seconds({{0, 2}, {0, 3}}, {.cross_zone = {.extra_cpu_seconds_per_gb = 50}}), 10, 0.2);
}

TEST(MachineCostTest, SendingAndReceivingShareOneCore) {
  const HardwareSettings hardware = {.transfer_cpu_seconds_per_gb = 50};
  EXPECT_NEAR(measure_transfer_seconds({{0, 1}, {0, 2}}, hardware), 10, 0.2);
  EXPECT_NEAR(measure_transfer_seconds({{0, 1}, {0, 2}, {2, 0}, {3, 0}}, hardware), 20, 0.4);
}

// Chains of three tasks, which take 1 s each and write 4, 40 and 1 MB.
std::shared_ptr<const JobGraph> make_chains(int chain_count, bool has_hints) {
  std::string text;
  for (int chain = 0; chain < chain_count; ++chain) {
    std::string input;
    for (const int megabytes : {4, 40, 1}) {
      const std::string name = fmt::format("t{}-{}", megabytes, chain);
      text += fmt::format(R"({{"name":"{0}","inputs":[{1}],"outputs":["o"]{2},)"
                          R"("command":["task","{0}","--sleep-ms","1000","o:{3}000000"]}})"
                          "\n",
                          name, input, has_hints ? fmt::format(R"(,"disk":"{}MB")", megabytes) : "", megabytes);
      input = fmt::format(R"("{}/o")", name);
    }
  }
  return compile_json_lines(text, {}).value().graph;
}

SimulationResult run_chain(const HardwareSettings& hardware, const WorkerSettings& worker = {}) {
  return run_simulation({.hardware = hardware,
                         .workers = {worker},
                         .jobs = {{.graph = make_chains(1, true)}},
                         .deadline = 100 * kSecond,
                         .is_measured = true});
}

TEST(MachineCostTest, SyncsDelayConsumersAndLeaveTheCpuIdle) {
  const SimulationResult result = run_chain({.sync_bytes_per_second = 10e6});
  EXPECT_NEAR(result.makespan_us / 1e6, 3 + 4.5, 0.2);
  EXPECT_NEAR(result.timeline.get_half_busy_us() / 1e6, 3, 0.1);
  EXPECT_LT(result.timeline.get_wait_quantile(1), 20 * kMillisecond);
}

TEST(MachineCostTest, DegradationSlowsTheTasksThatStartLater) {
  EXPECT_NEAR(run_chain({}, {.degradation = {1500 * kMillisecond, 10}}).makespan_us / 1e6, 2 + 10, 0.4);
}

TEST(MachineCostTest, EveryStartTakesCpuTime) {
  EXPECT_NEAR(run_chain({.start_cpu_us = kSecond}).makespan_us / 1e6, 3 + 3, 0.2);
}

TEST(MachineCostTest, SpeedsDriftWithinTheirBounds) {
  const Scenario scenario = {.hardware = {.speed_drift = 0.25}, .workers = {{.slowdown = 2}}};
  World world(scenario);
  std::vector<double> slowdowns;
  for (int index = 0; index < 1000; ++index) {
    world.events.schedule_action(index * kSecond, [&] { slowdowns.push_back(world.workers[0]->get_slowdown()); });
  }
  while (slowdowns.size() < 1000) world.events.run_step();
  EXPECT_NEAR(std::ranges::min(slowdowns), 1.65, 0.05);
  EXPECT_NEAR(std::ranges::max(slowdowns), 2.4, 0.1);
}

TEST(DiskDemandTest, ChainsNeedTheSpaceOfOneChain) {
  const auto graph = make_chains(60, /*has_hints=*/true);
  const DiskDemand demand(*graph);
  EXPECT_EQ(demand.compute_peak_bytes(), 44'000'000);
  EXPECT_EQ(demand.get_peak_factor(), 1);
  EXPECT_EQ(DiskDemand(*make_chains(60, /*has_hints=*/false)).get_peak_factor(), 2);

  std::vector<bool> is_remaining(graph->get_task_count(), true), is_stored(graph->get_object_count());
  const TaskIndex saved_task = graph->find_task("t4-59").value();
  is_remaining[saved_task] = false;
  is_stored[graph->get_first_output(saved_task)] = true;
  EXPECT_EQ(demand.compute_peak_bytes(is_remaining, is_stored), 48'000'000);
}

}  // namespace
}  // namespace handoff::simulation
