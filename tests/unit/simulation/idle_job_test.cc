// Three jobs share two disks of 20 MB. The first has no collector for 200 s, and keeps outputs for its small results.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// Each of three samples is a chain whose first task has rerun=never, and whose last output is a result.
JobScenario compile_chain_job(const std::vector<int>& sizes_kb) {
  std::string text = "{\"store\":\"file:///store\"}\n";
  for (int sample = 0; sample < 3; ++sample) {
    for (size_t step = 0; step < sizes_kb.size(); ++step) {
      std::string keys = step == 0 ? R"("rerun":"never")" : fmt::format(R"("inputs":["s{}_{}/o"])", sample, step - 1);
      keys += fmt::format(R"(,"disk":{}000)", sizes_kb[step] + 20);
      if (step + 1 == sizes_kb.size()) keys += R"(,"results":["o"])";
      text += fmt::format(
          R"({{"name":"s{0}_{1}","outputs":["o"],{2},"command":["task","s{0}_{1}","--sleep-ms","50","o:{3}000"]}})",
          sample, step, keys, sizes_kb[step]);
      text += '\n';
    }
  }
  return {.graph = compile_json_lines(text).value().graph};
}

void expect_no_wait_for_collector(const std::vector<std::vector<int>>& sizes_kb_by_job, TimeUs submit_interval_us) {
  Scenario scenario = {.workers = {{.cpus = 4, .disk_limit_bytes = 20'000'000, .machine_id = 1},
                                   {.cpus = 2, .disk_limit_bytes = 20'000'000, .machine_id = 2}},
                       .deadline = 5000 * kSecond};
  TimeUs submit_time = kSecond;
  for (const std::vector<int>& sizes_kb : sizes_kb_by_job) {
    scenario.jobs.push_back(compile_chain_job(sizes_kb));
    scenario.jobs.back().submit_time = submit_time;
    submit_time += submit_interval_us;
  }
  scenario.jobs[0].collector_delay_us = 200 * kSecond;
  const SimulationResult result = run_simulation(scenario);
  ASSERT_EQ(result.violation, "");
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
  for (const int index : {1, 2}) EXPECT_LT(result.job_statuses.at(index).elapsed_seconds(), 150) << "index=" << index;
}

TEST(IdleJobTest, YieldsSpaceForTheSecondCopyOfAnotherJob) {
  expect_no_wait_for_collector({{3100, 4100, 600, 1}, {2900, 3900, 6400, 1}, {5000, 6000, 1600, 1}}, 3 * kSecond);
  expect_no_wait_for_collector({{2200, 6400, 2600, 1}, {6700, 5300, 1400, 1}, {5900, 3300, 6200, 1}}, 3 * kSecond);
}

}  // namespace
}  // namespace handoff::simulation
