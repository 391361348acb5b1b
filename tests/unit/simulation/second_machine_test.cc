// Workers 0 and 1 share a machine, which loses its disks at 900 s.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// The outputs of rerun=never exceed the disks, so the job mirrors. Its last task needs a GPU.
JobScenario compile_sample_job(int sample_count) {
  std::string text;
  std::string inputs;
  for (int index = 0; index < sample_count; ++index) {
    text += fmt::format(
        R"({{"name":"fetch{0}","outputs":["o"],"disk":11000000,"rerun":"never","command":["task","fetch{0}","o:10000000"]}}
{{"name":"reduce{0}","inputs":["fetch{0}/o"],"outputs":["o"],"disk":4000000,"command":["task","reduce{0}","o:3000000"]}}
)",
        index);
    inputs += fmt::format(R"({}"reduce{}/o")", index == 0 ? "" : ",", index);
  }
  text += fmt::format(R"({{"name":"join","inputs":[{}],"resources":{{"gpu":1}},"command":["task","join"]}})", inputs);
  return {.graph = compile_json_lines(text).value().graph};
}

void expect_job_survives_machine_loss(int sample_count, const WorkerSettings& remote) {
  const WorkerSettings local = {.disk_limit_bytes = 80'000'000, .machine_id = 1};
  const WorkerSettings gpu = {.start_time = 1000 * kSecond, .machine_id = 3, .resource_counts = {{"gpu", 1}}};
  const SimulationResult result = run_simulation({.workers = {local, local, remote, gpu},
                                                  .jobs = {compile_sample_job(sample_count)},
                                                  .faults = {{900 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                                             {900 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}},
                                                  .invariant_check_period = 16,
                                                  .deadline = 3000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished") << "sample_count=" << sample_count;
}

TEST(SecondMachineTest, MirroredOutputsGetCopiesOnAMachineThatJoins) {
  for (int sample_count = 8; sample_count <= 11; ++sample_count)
    expect_job_survives_machine_loss(sample_count, {.start_time = 600 * kSecond, .machine_id = 2});
}

TEST(SecondMachineTest, MirroredOutputsDisplaceReleasedInputs) {
  for (int sample_count = 11; sample_count <= 16; ++sample_count)
    expect_job_survives_machine_loss(sample_count, {.disk_limit_bytes = 80'000'000, .machine_id = 2});
}

TEST(SecondMachineTest, HeldOutputGetsACopyOnAMachineThatJoins) {
  const auto compile_job = [](int failure_count) {
    const std::string text = fmt::format(R"({{"hold_on_failure":"1h"}}
{{"name":"fetch","outputs":["o"],"rerun":"never","command":["task","fetch","o:1000"]}}
{{"name":"read","inputs":["fetch/o"],"retries":0,"command":["task","read","--fail-attempts","{}"]}})",
                                         failure_count);
    return compile_json_lines(text).value().graph;
  };
  const SimulationResult result =
      run_simulation({.workers = {{.machine_id = 1}, {.machine_id = 1}, {.start_time = 600 * kSecond, .machine_id = 2}},
                      .jobs = {{.graph = compile_job(9)},
                               {.graph = compile_job(0), .submit_time = 1500 * kSecond, .predecessor_index = 0}},
                      .faults = {{900 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                 {900 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}},
                      .deadline = 3000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(1).adopted_task_count(), 1);
}

}  // namespace
}  // namespace handoff::simulation
