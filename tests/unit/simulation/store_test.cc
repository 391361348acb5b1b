// Scenarios whose jobs have a store.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/hold_scenario.h"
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

// In these seeds a task loses one of its results, and the rerun needs the space of the others on the only disk.
TEST(StoreTest, ResultIsSpilledWhileItsExportWaitsForALostOne) {
  for (const uint64_t seed : {62018443, 62014860, 62016075, 62016606}) {
    Scenario scenario = generate_random_scenario(seed, std::nullopt);
    add_storage(scenario, /*exports_results=*/true);
    EXPECT_EQ(run_simulation(scenario).violation, "") << "seed=" << seed;
  }
}

// In this seed a task fails during its rollback, so a check below it never gets a receipt.
TEST(StoreTest, JobEndsWithoutAReceiptThatCannotBeExported) {
  Scenario scenario = generate_random_scenario(62123077, std::nullopt, {false, /*has_optional_outputs=*/true});
  add_held_jobs(scenario);
  add_storage(scenario, /*exports_results=*/true);
  EXPECT_EQ(run_simulation(scenario).violation, "");
}

// 60 tasks of 2 s write 600 MB for 10 joint tasks, on four workers with one CPU each.
pb::JobStatus run_cohort(uint64_t disk_limit_bytes) {
  std::string text;
  for (int sample = 0; sample < 60; ++sample) {
    std::string outputs, sizes;
    for (int region = 0; region < 10; ++region) {
      outputs += fmt::format(R"({}"r{}")", region == 0 ? "" : ",", region);
      sizes += fmt::format(R"(,"r{}:1000000")", region);
    }
    text += fmt::format(R"({{"name":"call-{0}","outputs":[{1}],"command":["task","call-{0}","--sleep-ms","2000"{2}]}})",
                        sample, outputs, sizes) +
            "\n";
  }
  for (int region = 0; region < 10; ++region) {
    std::string inputs;
    for (int sample = 0; sample < 60; ++sample)
      inputs += fmt::format(R"({}"call-{}/r{}")", sample == 0 ? "" : ",", sample, region);
    text +=
        fmt::format(R"({{"name":"joint-{0}","inputs":[{1}],"command":["task","joint-{0}"]}})", region, inputs) + "\n";
  }
  const SimulationResult result =
      run_simulation({.workers = std::vector<WorkerSettings>(4, {.disk_limit_bytes = disk_limit_bytes}),
                      .jobs = {{.graph = add_store(*compile_json_lines(text).value().graph), .may_exceed_disks = true}},
                      .deadline = 1000 * kSecond});
  EXPECT_EQ(result.violation, "");
  return result.job_statuses.at(0);
}

TEST(StoreTest, JobThatExceedsTheDisksKeepsTheCpusBusy) {
  const pb::JobStatus status = run_cohort(80'000'000);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_LT(status.elapsed_seconds(), 45);  // The tasks take 30 s on all CPUs.
}

TEST(StoreTest, JobThatFillsTwoThirdsOfThePoolSpillsNothing) {
  const pb::JobStatus status = run_cohort(225'000'000);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_EQ(status.bytes_spilled(), 0U);
}

// Each task writes a result of 8 MB. The results fill the disks, because the exports are slower than the tasks.
TEST(StoreTest, ResultIsNotSpilledWhileItIsSynced) {
  std::string text;
  for (int sample = 0; sample < 40; ++sample) {
    text +=
        fmt::format(
            R"({{"name":"s{0}","outputs":["x"],"results":["x"],"disk":"8MB","command":["task","s{0}","x:8000000"]}})",
            sample) +
        "\n";
  }
  Scenario scenario = {.workers = std::vector<WorkerSettings>(
                           2, {.cpus = 2, .disk_limit_bytes = 40'000'000, .link_bytes_per_second = 4e6}),
                       .jobs = {{.graph = compile_json_lines(text).value().graph, .may_exceed_disks = true}},
                       .deadline = 1000 * kSecond};
  scenario.hardware.replica_sync_us = 3 * kSecond;
  add_storage(scenario, /*exports_results=*/true);
  const SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_EQ(result.job_statuses.at(0).bytes_spilled(), 0U);
}

}  // namespace
}  // namespace handoff::simulation
