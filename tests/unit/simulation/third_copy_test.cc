// Nine input files of 8 MB have both copies on one machine when a worker with 100 MB joins on another.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// Its last task reads the files at 1000 s.
JobScenario compile_job_with_files() {
  CompileOptions options;
  std::string files;
  std::string inputs;
  for (uint64_t index = 0; index < 9; ++index) {
    const std::string name = "file" + std::to_string(index);
    options.known_contents[name] = {8'000'000, {7, index + 1}};
    files += fmt::format(R"({0}"{1}":"{1}")", index == 0 ? "" : ",", name);
    inputs += fmt::format(R"(,"files/{}")", name);
  }
  const std::string text = fmt::format(R"({{"files":{{{}}}}}
{{"name":"slow","outputs":["a"],"disk":1000,"command":["task","slow","--sleep-ms","1000000","a:1000"]}}
{{"name":"last","inputs":["slow/a"{}],"disk":1000,"command":["task","last"]}})",
                                       files, inputs);
  return {.graph = compile_json_lines(text, options).value().graph};
}

// Returns the status of `gpu_job`, which is submitted at 60 s. The first machine loses its disks at 900 s.
pb::JobStatus run_beside_third_copies(const std::string& gpu_job, std::vector<Fault> faults = {}) {
  const WorkerSettings remote = {
      .disk_limit_bytes = 100'000'000, .start_time = 20 * kSecond, .machine_id = 2, .resource_counts = {{"gpu", 1}}};
  faults.push_back({900 * kSecond, FaultKind::kEmptyDisk, 0, kSecond});
  faults.push_back({900 * kSecond, FaultKind::kEmptyDisk, 1, kSecond});
  const SimulationResult result =
      run_simulation({.workers = {{.machine_id = 1}, {.machine_id = 1}, remote},
                      .jobs = {compile_job_with_files(),
                               {.graph = compile_json_lines(gpu_job).value().graph, .submit_time = 60 * kSecond}},
                      .faults = std::move(faults),
                      .invariant_check_period = 16,
                      .deadline = 3000 * kSecond});
  EXPECT_EQ(result.violation, "");
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
  return result.job_statuses.at(1);
}

constexpr char kHintedJob[] =
    R"({"name":"train","resources":{"gpu":1},"outputs":["a"],"disk":90000000,"command":["task","train","a:90000000"]})";

// The task writes 45 MB. If it sleeps, it does so gradually.
std::string make_unhinted_job(int sleep_ms) {
  std::string names;
  std::string sizes;
  for (int index = 0; index < 45; ++index) {
    names += fmt::format(R"({}"o{}")", index == 0 ? "" : ",", index);
    sizes += fmt::format(R"(,"o{}:1000000")", index);
  }
  return fmt::format(
      R"({{"name":"train","resources":{{"gpu":1}},"outputs":[{}],"results":[],"command":["task","train","--sleep-ms","{}","--put-count","{}"{}]}})",
      names, sleep_ms, sleep_ms == 0 ? 0 : 45, sizes);
}

TEST(ThirdCopyTest, CopiesFillOverHalfOfTheDisk) {
  run_beside_third_copies(R"({"name":"small","resources":{"gpu":1},"command":["task","small"]})");
}

TEST(ThirdCopyTest, CopiesYieldToATaskAndReturn) {
  EXPECT_LT(run_beside_third_copies(kHintedJob).elapsed_seconds(), 10);
}

TEST(ThirdCopyTest, CopiesYieldAfterASchedulerRestart) {
  const pb::JobStatus status =
      run_beside_third_copies(kHintedJob, {{40 * kSecond, FaultKind::kSchedulerCrash, 0, kSecond}});
  EXPECT_LT(status.elapsed_seconds(), 10);
}

TEST(ThirdCopyTest, CopiesYieldToATaskWithLargeInputs) {
  const pb::JobStatus status = run_beside_third_copies(
      R"({"name":"prepare","outputs":["a"],"disk":80000000,"command":["task","prepare","a:80000000"]}
{"name":"train","inputs":["prepare/a"],"resources":{"gpu":1},"disk":1000,"command":["task","train"]})");
  EXPECT_LT(status.elapsed_seconds(), 10);
}

TEST(ThirdCopyTest, CopiesYieldBeforeASlowWriterIsKilled) {
  EXPECT_EQ(run_beside_third_copies(make_unhinted_job(200'000)).attempt_count(), 1);
}

TEST(ThirdCopyTest, CopiesCostAFastWriterOneAttempt) {
  EXPECT_LE(run_beside_third_copies(make_unhinted_job(0)).attempt_count(), 2);
}

}  // namespace
}  // namespace handoff::simulation
