// The steps for a job that finds no disk space, with and without a long task of another job.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

const WorkerSettings kWorker = {.disk_limit_bytes = 100'000'000};

JobScenario compile_job(const std::string& text) {
  return {.graph = compile_json_lines(text).value().graph, .submit_time = 5 * kSecond, .may_exceed_disks = true};
}

// The outputs of `count` tasks, with 30 MB each, all stay until the last of those has run.
std::string make_wide_job(int count) {
  std::string text;
  std::vector<std::string> inputs;
  for (int index = 0; index < count; ++index) {
    text += fmt::format(
        R"({{"name":"write{0}","outputs":["o","done"],"disk":30000001,"command":["task","write{0}","o:30000000","done:1"]}}
{{"name":"read{0}","inputs":["write{0}/o","barrier/o"],"disk":1,"command":["task","read{0}"]}}
)",
        index);
    inputs.push_back(fmt::format(R"("write{}/done")", index));
  }
  return text + fmt::format(
                    R"({{"name":"barrier","inputs":[{}],"outputs":["o"],"disk":1,"command":["task","barrier","o:1"]}})",
                    fmt::join(inputs, ","));
}

// The parameter says whether another job runs one task throughout, on a worker with a tiny disk.
class StalledJobTest : public testing::TestWithParam<bool> {
 protected:
  // The status of the job is sampled every 400 s.
  static SimulationResult run_job(const std::string& text, std::vector<WorkerSettings> workers,
                                  std::vector<Fault> faults = {}) {
    Scenario scenario = {.workers = std::move(workers),
                         .jobs = {compile_job(text)},
                         .faults = std::move(faults),
                         .invariant_check_period = 16,
                         .deadline = 3000 * kSecond,
                         .status_interval_us = 400 * kSecond};
    if (GetParam()) {
      scenario.workers.push_back({.disk_limit_bytes = 1000, .resource_counts = {{"gpu", 1}}});
      scenario.jobs.push_back(compile_job(
          R"({"name":"train","disk":10,"resources":{"gpu":1},"command":["task","train","--sleep-ms","2000000"]})"));
      scenario.jobs.back().submit_time = kSecond;
    }
    SimulationResult result = run_simulation(scenario);
    EXPECT_EQ(result.violation, "");
    return result;
  }

  static void expect_early_end(const SimulationResult& result, std::string_view state) {
    EXPECT_EQ(result.job_statuses.at(0).state(), state);
    EXPECT_LT(result.job_statuses.at(0).elapsed_seconds(), 200);
  }
};

TEST_P(StalledJobTest, TaskStartsWithLessThanItsHint) {
  const std::string text =
      R"({"name":"first","outputs":["o","done"],"disk":60000001,"command":["task","first","o:60000000","done:1"]}
{"name":"second","inputs":["first/done"],"outputs":["o"],"disk":60000000,"command":["task","second","o:1000"]}
{"name":"last","inputs":["first/o","second/o"],"disk":1,"command":["task","last"]})";
  expect_early_end(run_job(text, {kWorker}), "finished");
}

// `large` fits once the held job has ended, but not beside the output of `download`, which cannot be deleted.
TEST(StalledOrderTest, JobWithoutHintsStartsNoNeverTaskAheadWhileAnotherJobHoldsSpace) {
  JobScenario held_job = compile_job(R"({"name":"held","hold_on_failure":60}
{"name":"write","outputs":["o"],"disk":20000000,"rerun":"never","command":["task","write","o:20000000"]}
{"name":"fail","inputs":["write/o"],"disk":1,"command":["task","fail","--fail-attempts","90"]})");
  held_job.submit_time = 0;
  const JobScenario job = compile_job(
      R"({"name":"large","outputs":["o"],"disk":95000000,"command":["task","large","o:95000000"]}
{"name":"reduce","inputs":["large/o"],"outputs":["o"],"disk":1,"command":["task","reduce","o:1"]}
{"name":"download","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","download","o:10000000"]}
{"name":"last","inputs":["reduce/o","download/o"],"outputs":["o"],"command":["task","last","o:0"]})");
  const SimulationResult result =
      run_simulation({.workers = {kWorker, kWorker}, .jobs = {held_job, job}, .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(1).state(), "finished");
}

// `join` needs 93 MB on one disk, so `download` may precede it only in a pool of three disks.
TEST(StalledOrderTest, DiskOfAReplacedWorkerAdmitsNoNeverTask) {
  std::string text = R"({"name":"wait","outputs":["o"],"disk":1,"command":["task","wait","--sleep-ms","30000","o:1"]}
{"name":"join","inputs":["a/o","b/o","c/o"],"outputs":["o"],"disk":1,"command":["task","join","o:1"]}
{"name":"download","outputs":["o"],"disk":25000000,"rerun":"never","command":["task","download","o:25000000"]}
{"name":"last","inputs":["join/o","download/o"],"disk":1,"command":["task","last"]}
)";
  for (const std::string_view name : {"a", "b", "c"}) {
    text += fmt::format(
        R"({{"name":"{0}","inputs":["wait/o"],"outputs":["o"],"disk":31000000,"command":["task","{0}","o:31000000"]}}
)",
        name);
  }
  const WorkerSettings worker = {.disk_limit_bytes = kWorker.disk_limit_bytes, .reports_exit = false};
  const SimulationResult result = run_simulation({.workers = {worker, worker},
                                                  .jobs = {compile_job(text)},
                                                  .faults = {{4 * kSecond, FaultKind::kEmptyDisk, 0, kMillisecond}},
                                                  .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
}

// The task without a hint reserves the whole small disk of the only worker that can protect the input file.
TEST(StalledCopyTest, InputFileWaitsForTheReservationOfAnotherJob) {
  JobScenario running_job = compile_job(
      R"({"name":"long","outputs":["o"],"resources":{"gpu":1},"command":["task","long","--sleep-ms","100000","o:1"]})");
  running_job.submit_time = kSecond;
  const std::string text = R"({"files":{"f":"f"}}
{"name":"read","inputs":["files/f"],"disk":1,"command":["task","read"]})";
  const JobScenario job = {.graph = compile_json_lines(text, {.known_contents = {{"f", {1000, {1, 1}}}}}).value().graph,
                           .submit_time = 5 * kSecond};
  const SimulationResult result =
      run_simulation({.workers = {{.disk_limit_bytes = 10'000'000, .resource_counts = {{"gpu", 1}}},
                                  {.disk_limit_bytes = 10'000'000, .is_ephemeral = true}},
                      .jobs = {running_job, job},
                      .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(1).state(), "finished");
}

TEST_P(StalledJobTest, JobSpillsToItsStore) {
  const SimulationResult result = run_job("{\"store\":\"file:///store\"}\n" + make_wide_job(8), {kWorker, kWorker});
  expect_early_end(result, "finished");
  EXPECT_GT(result.job_statuses.at(0).bytes_spilled(), 0);
}

TEST_P(StalledJobTest, JobThatExceedsTheLargestPoolFails) {
  const SimulationResult result = run_job(make_wide_job(8), {kWorker, kWorker});
  expect_early_end(result, "failed");
  EXPECT_TRUE(has_failed_for_disk_space(result.job_statuses.at(0)));
}

TEST_P(StalledJobTest, JobWaitsForThePoolThatItHasSeenAcrossASchedulerRestart) {
  const SimulationResult result = run_job(make_wide_job(5), {kWorker, kWorker},
                                          {{5100 * kMillisecond, FaultKind::kEmptyDisk, 1, 1000 * kSecond},
                                           {100 * kSecond, FaultKind::kSchedulerCrash, 0, kSecond}});
  EXPECT_THAT(result.sampled_statuses.at(2).notes(), Contains(HasSubstr("the workers have had disk limits of")));
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_LT(result.job_statuses.at(0).elapsed_seconds(), 1500);
}

INSTANTIATE_TEST_SUITE_P(AloneAndBesideARunningJob, StalledJobTest, testing::Bool());

}  // namespace
}  // namespace handoff::simulation
