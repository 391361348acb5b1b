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

// Workers 0 and 1 have the resource `a`, and worker 2 has `b`. The worker with `gpu` joins after the loss.
void expect_first_job_survives(uint64_t local_bytes, uint64_t remote_bytes, std::vector<JobScenario> jobs) {
  const WorkerSettings local = {.disk_limit_bytes = local_bytes, .machine_id = 1, .resource_counts = {{"a", 1}}};
  const WorkerSettings remote = {.disk_limit_bytes = remote_bytes, .machine_id = 2, .resource_counts = {{"b", 1}}};
  const WorkerSettings gpu = {.start_time = 1000 * kSecond, .machine_id = 3, .resource_counts = {{"a", 1}, {"gpu", 1}}};
  const SimulationResult result = run_simulation({.workers = {local, local, remote, gpu},
                                                  .jobs = std::move(jobs),
                                                  .faults = {{900 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                                             {900 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}},
                                                  .invariant_check_period = 16,
                                                  .deadline = 3000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
}

JobScenario compile_job_at(const std::string& text, TimeUs submit_time) {
  return {.graph = compile_json_lines(text).value().graph, .submit_time = submit_time};
}

// split/large exceeds the remote disk. Its rerun rolls back `join`, which reads fetch/o.
TEST(SecondMachineTest, ThirdCopyLeavesTheInputOfARollback) {
  const std::string text =
      R"({"name":"fetch","outputs":["o"],"disk":21000000,"rerun":"never","resources":{"b":1},"command":["task","fetch","o:20000000"]}
{"name":"join","inputs":["split/small","fetch/o"],"outputs":["o"],"disk":1000000,"resources":{"a":1},"command":["task","join","o:20"]}
{"name":"acquire","outputs":["o"],"disk":41000000,"rerun":"never","resources":{"a":1},"command":["task","acquire","o:40000000"]}
{"name":"reduce","inputs":["acquire/o"],"outputs":["o"],"disk":1000000,"resources":{"a":1},"command":["task","reduce","o:20"]}
{"name":"model","inputs":["reduce/o","join/o"],"outputs":["o"],"disk":60000000,"resources":{"a":1},"command":["task","model","o:10000000"]}
{"name":"split","outputs":["small","large"],"disk":36000000,"resources":{"a":1},"command":["task","split","--random-outputs","2","small:1000","large:35000000"]}
{"name":"report","inputs":["model/o","reduce/o","join/o","split/large"],"disk":1000000,"resources":{"gpu":1},"command":["task","report"]})";
  expect_first_job_survives(120'000'000, 28'000'000, {compile_job_at(text, 0)});
}

// fetch/o is on the remote disk of 100 MB, and eight outputs of 8 MB derive from it. Another job fills that disk until
// the first mirrors, and at 600 s a third job writes `task_bytes` there, which fit beside fetch/o.
void expect_input_outlasts_third_copies(uint64_t input_bytes, uint64_t task_bytes) {
  std::string text = fmt::format(
      R"({{"name":"fetch","outputs":["o"],"disk":{0},"rerun":"never","resources":{{"b":1}},"command":["task","fetch","o:{0}"]}}
)",
      input_bytes);
  std::string parts;
  for (int index = 0; index < 8; ++index) {
    text += fmt::format(
        R"({{"name":"part{0}","inputs":["fetch/o"],"outputs":["o"],"disk":9000000,"resources":{{"a":1}},"command":["task","part{0}","o:8000000"]}}
)",
        index);
    parts += fmt::format(R"({}"part{}/o")", index == 0 ? "" : ",", index);
  }
  text += fmt::format(
      R"({{"name":"acquire","inputs":[{0}],"outputs":["o"],"disk":101000000,"rerun":"never","resources":{{"a":1}},"command":["task","acquire","o:100000000"]}}
{{"name":"reduce","inputs":["acquire/o"],"outputs":["o"],"disk":1000000,"resources":{{"a":1}},"command":["task","reduce","o:20"]}}
{{"name":"model","inputs":["reduce/o"],"outputs":["o"],"disk":100000000,"resources":{{"a":1}},"command":["task","model","o:1"]}}
{{"name":"report","inputs":["model/o",{0}],"disk":1000000,"resources":{{"gpu":1}},"command":["task","report"]}})",
      parts);
  const auto format_writer = [](uint64_t bytes) {
    return fmt::format(
        R"({{"name":"write","outputs":["o"],"disk":{0},"resources":{{"b":1}},"command":["task","write","o:{0}"]}}
)",
        bytes);
  };
  JobScenario filling_job = compile_job_at(
      format_writer(91'000'000 - input_bytes) +
          R"({"name":"read","inputs":["write/o"],"disk":1000,"resources":{"gpu":1},"command":["task","read"]})",
      0);
  filling_job.cancel_time = 300 * kSecond;
  expect_first_job_survives(
      250'000'000, 100'000'000,
      {compile_job_at(text, 20 * kSecond), filling_job, compile_job_at(format_writer(task_bytes), 600 * kSecond)});
}

TEST(SecondMachineTest, ThirdCopiesLeaveSpaceBesideTheirInput) {
  expect_input_outlasts_third_copies(45'000'000, 30'000'000);
}

TEST(SecondMachineTest, TaskEvictsThirdCopiesBeforeTheirInput) {
  expect_input_outlasts_third_copies(25'000'000, 60'000'000);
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
