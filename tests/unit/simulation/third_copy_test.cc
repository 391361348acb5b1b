// Input files of 8 MB have both copies on one machine when a worker with 100 MB joins on another.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// Its last task reads the files at 1000 s.
JobScenario compile_job_with_files(uint64_t file_count) {
  CompileOptions options;
  std::string files;
  std::string inputs;
  for (uint64_t index = 0; index < file_count; ++index) {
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

struct RunOptions {
  uint64_t file_count = 6;
  bool loses_first_machine = true;  // At 900 s.
  std::vector<Fault> faults;
};

// `gpu_job` is submitted at 60 s.
SimulationResult run_beside_third_copies(const std::string& gpu_job, RunOptions options = {}) {
  const WorkerSettings remote = {
      .disk_limit_bytes = 100'000'000, .start_time = 20 * kSecond, .machine_id = 2, .resource_counts = {{"gpu", 1}}};
  if (options.loses_first_machine) {
    options.faults.push_back({900 * kSecond, FaultKind::kEmptyDisk, 0, kSecond});
    options.faults.push_back({900 * kSecond, FaultKind::kEmptyDisk, 1, kSecond});
  }
  SimulationResult result =
      run_simulation({.workers = {{.machine_id = 1}, {.machine_id = 1}, remote},
                      .jobs = {compile_job_with_files(options.file_count),
                               {.graph = compile_json_lines(gpu_job).value().graph, .submit_time = 60 * kSecond}},
                      .faults = std::move(options.faults),
                      .invariant_check_period = 16,
                      .deadline = 3000 * kSecond});
  EXPECT_EQ(result.violation, "");
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
  return result;
}

pb::JobStatus run_gpu_job(const std::string& gpu_job, RunOptions options = {}) {
  return run_beside_third_copies(gpu_job, std::move(options)).job_statuses.at(1);
}

constexpr char kHintedJob[] =
    R"({"name":"train","resources":{"gpu":1},"outputs":["a"],"disk":90000000,"command":["task","train","a:90000000"]})";

// The task writes `output_count` MB. If it sleeps, it does so gradually.
std::string make_unhinted_job(int output_count, int sleep_ms, std::string_view rerun = "consistent") {
  std::string names;
  std::string sizes;
  for (int index = 0; index < output_count; ++index) {
    names += fmt::format(R"({}"o{}")", index == 0 ? "" : ",", index);
    sizes += fmt::format(R"(,"o{}:1000000")", index);
  }
  return fmt::format(
      R"({{"name":"train","rerun":"{}","resources":{{"gpu":1}},"outputs":[{}],"results":[],"command":["task","train","--sleep-ms","{}","--put-count","{}"{}]}})",
      rerun, names, sleep_ms, sleep_ms == 0 ? 0 : output_count, sizes);
}

TEST(ThirdCopyTest, CopiesYieldToATaskAndReturn) { EXPECT_LT(run_gpu_job(kHintedJob).elapsed_seconds(), 10); }

TEST(ThirdCopyTest, CopiesYieldAfterASchedulerRestart) {
  const pb::JobStatus status =
      run_gpu_job(kHintedJob, {.faults = {{40 * kSecond, FaultKind::kSchedulerCrash, 0, kSecond}}});
  EXPECT_LT(status.elapsed_seconds(), 10);
}

TEST(ThirdCopyTest, CopiesYieldToATaskWithLargeInputs) {
  const pb::JobStatus status = run_gpu_job(
      R"({"name":"prepare","outputs":["a"],"disk":80000000,"command":["task","prepare","a:80000000"]}
{"name":"train","inputs":["prepare/a"],"resources":{"gpu":1},"disk":1000,"command":["task","train"]})");
  EXPECT_LT(status.elapsed_seconds(), 10);
}

// The estimate for the retry exceeds the disk, so an eviction would not let it start.
TEST(ThirdCopyTest, CopiesStayWhileAKilledTaskWaits) {
  EXPECT_EQ(run_beside_third_copies(make_unhinted_job(70, 0)).metrics.eviction_count, 0);
}

TEST(ThirdCopyTest, CopiesCostAFastWriterOneAttempt) {
  const pb::JobStatus status = run_gpu_job(make_unhinted_job(45, 0), {.file_count = 7, .loses_first_machine = false});
  EXPECT_LE(status.attempt_count(), 2);
  EXPECT_LT(status.elapsed_seconds(), 10);
}

// The task still runs when the first machine is lost.
TEST(ThirdCopyTest, CopiesStayBesideAGrowingTaskThatFits) {
  const SimulationResult result = run_beside_third_copies(make_unhinted_job(48, 900'000));
  EXPECT_EQ(result.job_statuses.at(1).attempt_count(), 1);
  EXPECT_EQ(result.metrics.eviction_count, 0);
}

TEST(ThirdCopyTest, CopiesLeaveSpaceForANeverTaskOfUnknownSize) {
  const RunOptions options = {.file_count = 10, .loses_first_machine = false};
  EXPECT_EQ(run_gpu_job(make_unhinted_job(25, 0, "never"), options).attempt_count(), 1);
}

}  // namespace
}  // namespace handoff::simulation
