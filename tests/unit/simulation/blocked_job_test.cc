// A job that waits for a larger worker or a client mirrors for another job, but keeps two copies of what it cannot
// recompute. A task does not fail for the space that such a job holds.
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

// The task reserves the whole disk, on which the file needs its second copy, but its job has booked no byte.
TEST(WholeDiskReservationTest, UploadOfAnotherJobWaitsForLongTask) {
  const SimulationResult result =
      run_simulation({.workers = {{.disk_limit_bytes = 30 * kMegabyte, .machine_id = 1},
                                  {.disk_limit_bytes = 30 * kMegabyte, .machine_id = 2}},
                      .jobs = {make_job(R"({"name":"long","command":["task","long","--sleep-ms","100000"]})", kSecond),
                               make_job(R"({"files":{"f":"f"}}
{"name":"t","inputs":["files/f"],"command":["task","t"]})",
                                        5 * kSecond)},
                      .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(1).state(), "finished");
}

// The task `long` has no estimate and reserves a quarter of the disk, without which `large` fits.
TEST(GuessedReservationTest, TaskOfAnotherJobWaitsForLongTask) {
  const SimulationResult result =
      run_simulation({.workers = {{.cpus = 2, .disk_limit_bytes = 100 * kMegabyte}},
                      .jobs = {make_job(R"({"name":"long","command":["task","long","--sleep-ms","100000"]})", kSecond),
                               make_job(R"({"name":"small","outputs":["o"],"command":["task","small","o:20000000"]}
{"name":"large","inputs":["small/o"],"outputs":["o"],"command":["task","large","--sleep-ms","1000","o:60000000"]})",
                                        5 * kSecond)},
                      .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(1).state(), "finished");
}

constexpr const char* kFittingJob =
    R"({"name":"t","outputs":["o"],"disk":12000000,"command":["task","t","o:12000000"]})";

TEST(BlockedJobTest, SecondCopyOfAnInputFileDoesNotYield) {
  const pb::JobStatus status = run_behind(R"({"name":"job","files":{"f":"f"}}
{"name":"wide","inputs":["files/f"],"cpus":8,"command":["task","wide"]})",
                                          kFittingJob, 2);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_GT(status.elapsed_seconds(), 800);
}

TEST(BlockedJobTest, UncollectedJobSurvivesOneLossAfterMirroringForAnotherJob) {
  for (const uint32_t lost_worker : {0, 1}) {
    SCOPED_TRACE(lost_worker);
    JobScenario first_job = make_job(R"({"name":"job","files":{"f":"f"}}
{"name":"reduce","inputs":["files/f"],"outputs":["o"],"results":["o"],"disk":4000000,"command":["task","reduce","o:4000000"]})",
                                     kSecond);
    first_job.collector_delay_us = 600 * kSecond;
    const JobScenario second_job =
        make_job(R"({"name":"t","outputs":["o"],"results":["o"],"disk":17000000,"command":["task","t","o:17000000"]})",
                 20 * kSecond);
    std::vector<JobScenario> jobs = {first_job, second_job};
    jobs[1].collector_delay_us = first_job.collector_delay_us;
    const SimulationResult result = run_simulation(
        {.workers = std::vector<WorkerSettings>(2, {.disk_limit_bytes = 19 * kMegabyte}),
         .jobs = std::move(jobs),
         .faults =
             {{.time = 300 * kSecond, .kind = FaultKind::kEmptyDisk, .worker = lost_worker, .duration_us = kSecond}},
         .deadline = 3000 * kSecond});
    EXPECT_EQ(result.violation, "");
    ASSERT_EQ(result.job_statuses.size(), 2);
    for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
  }
}

TEST(BlockedJobTest, WaitingJobSpillsForAJobThatFits) {
  const pb::JobStatus status = run_behind(
      R"({"store":"file:///store"}
{"name":"fetch","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch","o:10000000"]}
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

TEST(BlockedJobTest, TaskThatFitsAnEmptyDiskWaitsForTheSpaceOfAnotherJob) {
  for (const int size_bytes : {400'000, 7'600'000}) {
    SCOPED_TRACE(size_bytes);
    const pb::JobStatus status =
        run_behind(fmt::format(R"({{"name":"make","outputs":["o"],"command":["task","make","o:{}"]}}
{{"name":"wide","inputs":["make/o"],"cpus":8,"command":["task","wide"]}})",
                               size_bytes),
                   R"({"name":"large","outputs":["o"],"command":["task","large","o:18800000"]})", 1);
    EXPECT_EQ(status.state(), "finished");
    EXPECT_GT(status.elapsed_seconds(), 800);
  }
}

}  // namespace
}  // namespace handoff::simulation
