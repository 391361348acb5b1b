// A rerun with other bytes never undoes the commit of a task with rerun=never.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// `late` needs the random output of `split` after worker 0 has lost it, when `acquire` has finished.
JobScenario compile_job(std::string_view rerun_mode) {
  const std::string text = fmt::format(
      R"({{"hold_on_failure":"1h"}}
{{"name":"split","outputs":["a","b"],"rerun":"{}","resources":{{"first":1}},"command":["task","split","--random-outputs","2","a:1000","b:1000"]}}
{{"name":"prepare","inputs":["split/a"],"outputs":["o"],"command":["task","prepare","o:1000"]}}
{{"name":"acquire","inputs":["prepare/o"],"outputs":["o"],"rerun":"never","command":["task","acquire","o:1000"]}}
{{"name":"slow","inputs":["acquire/o"],"outputs":["o"],"resources":{{"second":1}},"command":["task","slow","--sleep-ms","200000","o:1"]}}
{{"name":"late","inputs":["split/b"],"resources":{{"late":1}},"command":["task","late"]}})",
      rerun_mode);
  return {.graph = compile_json_lines(text).value().graph, .submit_time = kSecond};
}

// With a `corrected_mode`, a second job takes over, in which `split` has that value of `rerun`.
std::vector<pb::JobStatus> run_jobs(std::string_view rerun_mode, std::string_view corrected_mode = "",
                                    ReplicationPolicy replication = ReplicationPolicy::kNone) {
  Scenario scenario = {.scheduler_options = {.replication = replication},
                       .workers = {{.resource_counts = {{"first", 1}}},
                                   {.resource_counts = {{"second", 1}}},
                                   {.start_time = 100 * kSecond, .resource_counts = {{"late", 1}}}},
                       .jobs = {compile_job(rerun_mode)},
                       .faults = {{50 * kSecond, FaultKind::kEmptyDisk, 0, kSecond}},
                       .invariant_check_period = 4,
                       .deadline = 5000 * kSecond};
  if (!corrected_mode.empty()) scenario.jobs.emplace_back(compile_job(corrected_mode)).predecessor_index = 0;
  const SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  return result.job_statuses;
}

TEST(FinalCommitTest, RerunIsRejectedAndTheNextResumeRunsBothTasksAgain) {
  const std::vector<pb::JobStatus> statuses = run_jobs("consistent", "consistent");
  EXPECT_THAT(statuses.at(0).errors(0), testing::HasSubstr("task split failed: its rerun wrote other bytes than those "
                                                           "from which task acquire, which has rerun=never"));
  EXPECT_EQ(statuses.at(0).task_counts().finished(), 3);  // `prepare`, `acquire` and `slow`.
  EXPECT_EQ(statuses.at(1).state(), "finished");
  EXPECT_EQ(statuses.at(1).adopted_task_count(), 0);
}

TEST(FinalCommitTest, EquivalentRerunIsAccepted) { EXPECT_EQ(run_jobs("equivalent").at(0).state(), "finished"); }

TEST(FinalCommitTest, DefaultPolicyCopiesTheOutputsOfAnAncestor) {
  const pb::JobStatus status = run_jobs("consistent", "", ReplicationPolicy::kCostAware).at(0);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_EQ(status.rerun_count(), 0);
}

// The output of `acquire` is lost before its second copy. By then its only consumer has failed with `bad`, and `slow`
// keeps the job running beyond --missing-input-timeout.
TEST(FinalCommitTest, TaskIsNotRepeatedForAConsumerThatHasFailed) {
  const std::string text =
      R"({"name":"acquire","outputs":["o"],"rerun":"never","resources":{"first":1},"command":["task","acquire","o:100000000"]}
{"name":"bad","outputs":["o"],"retries":0,"resources":{"second":1},"command":["task","bad","--fail-attempts","1","o:1"]}
{"name":"slow","outputs":["o"],"resources":{"second":1},"command":["task","slow","--sleep-ms","100000","o:1"]}
{"name":"read","inputs":["acquire/o","bad/o","slow/o"],"command":["task","read"]})";
  const SimulationResult result =
      run_simulation({.workers = {{.link_bytes_per_second = 5e6, .resource_counts = {{"first", 1}}},
                                  {.cpus = 2, .resource_counts = {{"second", 2}}}},
                      .jobs = {{.graph = compile_json_lines(text).value().graph, .submit_time = kSecond}},
                      .faults = {{10 * kSecond, FaultKind::kEmptyDisk, 0, kSecond}},
                      .invariant_check_period = 1,
                      .deadline = 5000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "failed");
  EXPECT_EQ(result.job_statuses.at(0).attempt_count(), 3);
}

// The scheduler restarts during the second copy, which takes 20 s. Only a takeover would read that output.
TEST(FinalCommitTest, RestartDoesNotTakeAnUnreportedOutputForLost) {
  const std::string text = R"({"hold_on_failure":"1m"}
{"name":"acquire","outputs":["o"],"rerun":"never","command":["task","acquire","o:100000000"]}
{"name":"bad","outputs":["o"],"retries":0,"command":["task","bad","--fail-attempts","1","o:1"]}
{"name":"read","inputs":["acquire/o","bad/o"],"outputs":["o"],"command":["task","read","o:1"]}
{"name":"slow","outputs":["o"],"command":["task","slow","--sleep-ms","100000","o:1"]}
{"name":"last","inputs":["slow/o"],"optional_inputs":["read/o"],"command":["task","last"]})";
  const SimulationResult result =
      run_simulation({.workers = std::vector<WorkerSettings>(2, {.cpus = 3, .link_bytes_per_second = 5e6}),
                      .jobs = {{.graph = compile_json_lines(text).value().graph, .submit_time = kSecond}},
                      .faults = {{10 * kSecond, FaultKind::kSchedulerCrash, 0, kSecond}},
                      .deadline = 5000 * kSecond});
  EXPECT_EQ(result.violation, "");
}

}  // namespace
}  // namespace handoff::simulation
