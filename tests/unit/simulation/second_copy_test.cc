// Which workers count as possible holders of an irreplaceable object's second copy.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// The file `file` has 1 MB.
JobScenario compile_job(const std::string& text, TimeUs submit_time) {
  const CompileOptions options = {.known_contents = {{"file", {1'000'000, {7, 1}}}}};
  return {.graph = compile_json_lines(text, options).value().graph, .submit_time = submit_time};
}

void expect_finished_jobs(Scenario scenario) {
  scenario.scheduler_options.replication = ReplicationPolicy::kNone;
  scenario.invariant_check_period = 1;
  scenario.deadline = 2000 * kSecond;
  const SimulationResult result = run_simulation(scenario);
  ASSERT_EQ(result.violation, "");
  ASSERT_EQ(result.job_statuses.size(), scenario.jobs.size());
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
}

// The disk of worker 1 fails during the first job. Worker 0 loses its disk while the second job's output is copied.
void expect_copy_on_repaired_disk(TimeUs submit_time, std::vector<Fault> faults) {
  const std::string first_job = R"({"files":{"file":"file"}}
{"name":"read","inputs":["files/file"],"resources":{"gpu":1},"command":["task","read","--sleep-ms","680000"]})";
  const std::string second_job =
      R"({"name":"acquire","rerun":"never","resources":{"gpu":1},"outputs":["a"],"command":["task","acquire","a:1000000000"]}
{"name":"read","inputs":["acquire/a"],"resources":{"gpu":1},"command":["task","read","--sleep-ms","60000"]})";
  faults.insert(faults.begin(), {0, FaultKind::kFailingDisk, 1, 690 * kSecond});
  faults.push_back({submit_time + 8 * kSecond, FaultKind::kEmptyDisk, 0, kSecond});
  expect_finished_jobs({.workers = {{.resource_counts = {{"gpu", 1}}}, {.link_bytes_per_second = 50e6}},
                        .jobs = {compile_job(first_job, 0), compile_job(second_job, submit_time)},
                        .faults = std::move(faults)});
}

TEST(SecondCopyTest, OutputAwaitsWorkerThatRestartedAfterDiskErrors) {
  expect_copy_on_repaired_disk(695 * kSecond, {{691 * kSecond, FaultKind::kWorkerCrash, 1, kSecond}});
}

TEST(SecondCopyTest, OutputAwaitsWorkerWhoseDiskErrorsAreOld) { expect_copy_on_repaired_disk(750 * kSecond, {}); }

TEST(SecondCopyTest, InputFileGetsCopyOnSecondMachineThatIsOverHalfFull) {
  const std::string other_job =
      R"({"name":"fill","resources":{"gpu":1},"outputs":["a"],"disk":60000000,"command":["task","fill","a:60000000"]}
{"name":"wait","inputs":["fill/a"],"resources":{"gpu":1},"disk":1000,"command":["task","wait","--sleep-ms","300000"]})";
  const std::string job = R"({"files":{"file":"file"}}
{"name":"slow","outputs":["a"],"command":["task","slow","--sleep-ms","100000","a:1000"]}
{"name":"last","inputs":["slow/a","files/file"],"command":["task","last"]})";
  const WorkerSettings remote = {.disk_limit_bytes = 100'000'000, .machine_id = 2, .resource_counts = {{"gpu", 1}}};
  expect_finished_jobs({.workers = {{.machine_id = 1}, {.machine_id = 1}, remote},
                        .jobs = {compile_job(other_job, 0), compile_job(job, 12 * kSecond)},
                        .faults = {{10 * kSecond, FaultKind::kWorkerCrash, 2, 5 * kSecond},
                                   {80 * kSecond, FaultKind::kClientCrash, 0, 100 * kSecond},
                                   {80 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                   {80 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}}});
}

// The holder loses its disk before the output of `acquire` has a second copy. While that output is awaited, the tasks
// `sample` must not take the space of its repetition, because their outputs stay until `merge` has run.
TEST(SecondCopyTest, AwaitedOutputKeepsItsSpace) {
  std::string text =
      R"({"name":"acquire","rerun":"never","outputs":["a"],"disk":60000000,"command":["task","acquire","a:60000000"]}
{"name":"reduce","rerun":"never","inputs":["acquire/a"],"outputs":["a"],"disk":1000,"command":["task","reduce","a:1000"]}
)";
  std::string inputs = R"("reduce/a")";
  for (int index = 0; index < 4; ++index) {
    text += fmt::format(R"({{"name":"sample{0}","rerun":"never","outputs":["a"],"disk":20000000,)"
                        R"("command":["task","sample{0}","a:20000000"]}})",
                        index) +
            "\n";
    inputs += fmt::format(R"(,"sample{}/a")", index);
  }
  text += fmt::format(R"({{"name":"merge","inputs":[{}],"disk":1000,"command":["task","merge"]}})", inputs);
  JobScenario job = compile_job(text, kSecond);
  job.may_exceed_disks = job.has_minimal_disks = true;
  const WorkerSettings worker = {.disk_limit_bytes = 100'000'000, .link_bytes_per_second = 5e6};
  for (const uint32_t holder : {0, 1}) {
    expect_finished_jobs({.workers = {worker, worker},
                          .jobs = {job},
                          .faults = {{6 * kSecond, FaultKind::kEmptyDisk, holder, kSecond}}});
  }
}

}  // namespace
}  // namespace handoff::simulation
