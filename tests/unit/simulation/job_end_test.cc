// The order of a job's last tasks. All times are simulated, so they are deterministic.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

std::string format_task(const std::string& name, int seconds, const std::vector<std::string>& inputs = {},
                        uint64_t output_bytes = 100) {
  return fmt::format(R"({{"name":"{0}","inputs":{1},"outputs":["o"],)"
                     R"("command":["task","{0}","--sleep-ms","{2}","o:{3}"]}})"
                     "\n",
                     name, inputs, 1000 * seconds, output_bytes);
}

// Each of 8 batches has 160 tasks of 10 s, and a summary of 100 s that reads them all. That is 1,700 s on 8 CPUs.
std::string format_batches(uint64_t output_bytes) {
  std::string text;
  for (int batch = 0; batch < 8; ++batch) {
    std::vector<std::string> inputs;
    for (int index = 0; index < 160; ++index) {
      const std::string name = fmt::format("sample-{}-{}", batch, index);
      text += format_task(name, 10, {}, output_bytes);
      inputs.push_back(name + "/o");
    }
    text += format_task(fmt::format("summary-{}", batch), 100, inputs);
  }
  return text;
}

SimulationResult run_job(const std::string& text) {
  SimulationResult result = run_simulation({.workers = {{.cpus = 8, .disk_limit_bytes = 4000 * kMegabyte}},
                                            .jobs = {{.graph = compile_json_lines(text, {}).value().graph}},
                                            .deadline = 2000 * kSecond});
  EXPECT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  return result;
}

TEST(JobEndTest, SummariesOfEarlierBatchesRunBesideTheLastOne) {
  EXPECT_LT(run_job(format_batches(100)).makespan_us, 1730 * kSecond);
}

TEST(JobEndTest, SummariesDoNotWaitIfTheirInputsWouldTakeMuchOfTheDisk) {
  // The inputs of seven waiting summaries would take 1,120 MB.
  EXPECT_LT(run_job(format_batches(kMegabyte)).peak_cluster_bytes, 600 * kMegabyte);
}

TEST(JobEndTest, OverdueTasksPrecedeTasksOfEarlierRanks) {
  // When the gate ends, 9 long tasks are left. After its 100 s of consumers, they would take another 200 s.
  std::string text = format_task("gate", 790);
  for (int index = 0; index < 100; ++index) text += format_task(fmt::format("short-{}", index), 8, {"gate/o"});
  for (int index = 0; index < 65; ++index) text += format_task(fmt::format("long-{}", index), 100);
  EXPECT_LT(run_job(text).makespan_us, 1040 * kSecond);
}

TEST(JobEndTest, LastTaskAvoidsWorkerThatOutlastsOnlyItsMeanRunTime) {
  std::string text;
  std::vector<std::string> inputs;
  for (int index = 0; index <= 16; ++index) {
    const int seconds = index % 4 < 2 ? 50 : 150;
    text += format_task(fmt::format("task-{}", index), index == 16 ? 400 : seconds);
    inputs.push_back(fmt::format("task-{}/o", index));
  }
  text += format_task("report", 1, inputs);
  // The worker with the time limit is the first to be free for the last task, after 800 s.
  const SimulationResult result =
      run_simulation({.workers = {{.time_limit_us = 1150 * kSecond}, {.start_time = 20 * kSecond}},
                      .jobs = {{.graph = compile_json_lines(text, {}).value().graph}},
                      .deadline = 2000 * kSecond});
  EXPECT_EQ(result.violation, "");
  EXPECT_LT(result.makespan_us, 1300 * kSecond);
}

}  // namespace
}  // namespace handoff::simulation
