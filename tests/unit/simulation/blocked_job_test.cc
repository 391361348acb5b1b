// A job that waits for a larger worker blocks another only with the last copies that it needs, and a task that outgrows
// the disk does not wait for it without end.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;
constexpr TimeUs kWideWorkerStartTime = 900 * kSecond;

JobScenario make_job(const std::string& text, TimeUs submit_time) {
  CompileOptions options;
  options.known_contents["f"] = {10 * kMegabyte, {1, 1}};
  return {
      .graph = compile_json_lines(text, options).value().graph, .submit_time = submit_time, .may_exceed_disks = true};
}

// Runs the jobs on `worker_count` disks of 19 MB. The task `wide` of the first job needs a worker that starts late.
// Returns the status of the second job.
pb::JobStatus run_behind(const std::string& first_text, const std::string& second_text, size_t worker_count) {
  std::vector<WorkerSettings> workers(worker_count, {.disk_limit_bytes = 19 * kMegabyte});
  workers.push_back({.cpus = 8, .start_time = kWideWorkerStartTime});
  const SimulationResult result =
      run_simulation({.workers = std::move(workers),
                      .jobs = {make_job(first_text, kSecond), make_job(second_text, 20 * kSecond)},
                      .deadline = 2 * kWideWorkerStartTime});
  EXPECT_EQ(result.violation, "");
  if (result.job_statuses.size() < 2) return {};
  EXPECT_EQ(result.job_statuses[0].state(), "finished");
  EXPECT_EQ(result.job_statuses[0].rerun_count(), 0);
  return result.job_statuses[1];
}

constexpr const char* kFittingJob =
    R"({"name":"t","outputs":["o"],"disk":12000000,"command":["task","t","o:12000000"]})";

TEST(BlockedJobTest, SecondCopyOfAnInputFileYieldsToAJobThatFits) {
  const pb::JobStatus status = run_behind(R"({"name":"job","files":{"f":"f"}}
{"name":"wide","inputs":["files/f"],"cpus":8,"command":["task","wide"]})",
                                          kFittingJob, 2);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_LT(status.elapsed_seconds(), 60);
}

TEST(BlockedJobTest, WaitingJobMirrorsForAJobThatFits) {
  const pb::JobStatus status = run_behind(
      R"({"name":"fetch","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch","o:10000000"]}
{"name":"reduce","inputs":["fetch/o"],"outputs":["o"],"disk":1,"command":["task","reduce","o:1"]}
{"name":"wide","inputs":["reduce/o"],"cpus":8,"command":["task","wide"]})",
      kFittingJob, 2);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_LT(status.elapsed_seconds(), 60);
}

TEST(BlockedJobTest, SecondCopyOfANeededNeverOutputDoesNotYield) {
  const pb::JobStatus status = run_behind(
      R"({"name":"fetch","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch","o:10000000"]}
{"name":"wide","inputs":["fetch/o"],"cpus":8,"command":["task","wide"]})",
      kFittingJob, 2);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_GT(status.elapsed_seconds(), 800);
}

TEST(BlockedJobTest, OversizedTaskWaitsInProportionToTheSpaceOfAnotherJob) {
  for (const auto& [size_bytes, min_seconds, max_seconds] : {std::tuple(400'000, 0, 60), {7'600'000, 200, 300}}) {
    SCOPED_TRACE(size_bytes);
    const pb::JobStatus status =
        run_behind(fmt::format(R"({{"name":"make","outputs":["o"],"command":["task","make","o:{}"]}}
{{"name":"wide","inputs":["make/o"],"cpus":8,"command":["task","wide"]}})",
                               size_bytes),
                   R"({"name":"large","outputs":["o"],"command":["task","large","o:18800000"]})", 1);
    EXPECT_THAT(status.errors(), testing::ElementsAre(testing::HasSubstr("does not fit on a worker's disk")));
    EXPECT_GE(status.elapsed_seconds(), min_seconds);
    EXPECT_LT(status.elapsed_seconds(), max_seconds);
  }
}

}  // namespace
}  // namespace handoff::simulation
