// Data ports that clients or peers cannot reach, for longer than the job takes.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kLeaseUs = kSecond;
// Exclusions stop doubling at 384 leases, which is less than this task takes.
constexpr std::string_view kLongCommand = R"(["task","a","--sleep-ms","400000","o:1000"])";

// Worker 0 starts first, and so runs the first task. Only the others fit a task with cpus=2.
Scenario make_scenario(const std::string& job_text, size_t worker_count) {
  Scenario scenario = {.workers = std::vector<WorkerSettings>(worker_count, {.cpus = 2, .start_time = 5 * kSecond}),
                       .invariant_check_period = 16,
                       .deadline = 1500 * kSecond};
  scenario.scheduler_options.lease_us = kLeaseUs;
  scenario.scheduler_options.replication = ReplicationPolicy::kNone;
  scenario.workers[0] = {};
  scenario.jobs.push_back({.graph = compile_json_lines(job_text, {}).value().graph, .source = job_text});
  return scenario;
}

void close_first_port(Scenario& scenario) {
  scenario.faults.push_back({0, FaultKind::kBlockedDataPort, 0, scenario.deadline + 10 * kSecond});
}

// Returns the status of the last job.
pb::JobStatus run_to_finish(const Scenario& scenario) {
  const SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  pb::JobStatus status = result.job_statuses.empty() ? pb::JobStatus() : result.job_statuses.back();
  EXPECT_EQ(status.state(), "finished");
  return status;
}

TEST(ReachabilityTest, ResultOnAClosedPortRerunsOnce) {
  Scenario scenario =
      make_scenario(fmt::format(R"({{"name":"a","outputs":["o"],"results":["o"],"command":{}}})", kLongCommand), 3);
  close_first_port(scenario);
  EXPECT_EQ(run_to_finish(scenario).attempt_count(), 2);
}

TEST(ReachabilityTest, LongRerunOutlastsTheExclusionsOfItsHolder) {
  Scenario scenario = make_scenario(fmt::format(R"({{"name":"a","outputs":["o"],"command":{}}}
{{"name":"b","inputs":["a/o"],"cpus":2,"command":["task","b"]}})",
                                                kLongCommand),
                                    2);
  close_first_port(scenario);
  EXPECT_EQ(run_to_finish(scenario).attempt_count(), 3);
}

TEST(ReachabilityTest, LongRerunOfAnAncestorOutlastsTheExclusions) {
  Scenario scenario = make_scenario(fmt::format(R"({{"name":"a","outputs":["o"],"command":{}}}
{{"name":"b","inputs":["a/o"],"outputs":["o"],"command":["task","b","o:1000"]}}
{{"name":"c","inputs":["b/o"],"cpus":2,"command":["task","c"]}})",
                                                kLongCommand),
                                    3);
  scenario.workers[1].start_time = scenario.workers[2].start_time = 410 * kSecond;
  close_first_port(scenario);
  EXPECT_EQ(run_to_finish(scenario).attempt_count(), 5);
}

TEST(ReachabilityTest, RerunIsCancelledOnceItsHolderServesAgain) {
  Scenario scenario = make_scenario(fmt::format(R"({{"name":"a","outputs":["o"],"command":{}}}
{{"name":"b","inputs":["a/o"],"cpus":2,"command":["task","b"]}})",
                                                kLongCommand),
                                    3);
  scenario.faults.push_back({0, FaultKind::kBlockedDataPort, 0, 440 * kSecond});
  scenario.deadline = 600 * kSecond;
  const pb::JobStatus status = run_to_finish(scenario);
  EXPECT_EQ(status.attempt_count(), 3);
  EXPECT_EQ(status.rerun_count(), 0);
}

TEST(ReachabilityTest, ResultIsCopiedForTheCollectorAfterAnyRestart) {
  for (const FaultKind kind : {FaultKind::kWorkerCrash, FaultKind::kSchedulerCrash}) {
    for (TimeUs time = 0; time < 5 * kSecond; time += 250 * kMillisecond) {
      SCOPED_TRACE(testing::Message() << "kind=" << static_cast<int>(kind) << " time=" << time);
      Scenario scenario =
          make_scenario(R"({"name":"a","outputs":["o"],"results":["o"],"command":["task","a","o:1000"]})", 2);
      scenario.hardware.replica_sync_us = 600 * kMillisecond;
      scenario.workers[1].start_time = 20 * kSecond;
      scenario.worker_hidden_from_clients = 0;
      scenario.faults.push_back({time, kind, 0, 5 * kSecond});
      scenario.deadline = 100 * kSecond;
      EXPECT_EQ(run_to_finish(scenario).rerun_count(), 0);
    }
  }
}

TEST(ReachabilityTest, NeverTaskWhoseOutputNoPeerCanCopyRunsOnce) {
  Scenario scenario = make_scenario(
      R"({"name":"a","outputs":["o"],"results":["o"],"rerun":"never","command":["task","a","o:1000"]})", 2);
  scenario.faults.push_back({0, FaultKind::kBlockedDataPort, 0, 300 * kSecond});
  EXPECT_EQ(run_to_finish(scenario).attempt_count(), 1);
}

TEST(ReachabilityTest, NeverOutputOnAClosedPortGoesThroughTheStore) {
  Scenario scenario = make_scenario(R"({"store":"file:///store"}
{"name":"a","outputs":["o"],"rerun":"never","command":["task","a","--sleep-ms","1000","o:1000"]}
{"name":"b","inputs":["a/o"],"cpus":2,"command":["task","b"]})",
                                    2);
  scenario.workers[1].start_time = 500 * kMillisecond;
  close_first_port(scenario);
  scenario.deadline = 100 * kSecond;
  EXPECT_EQ(run_to_finish(scenario).attempt_count(), 2);
}

// The closed ports leave the output with one copy when its worker stops, and a third worker could run the task again.
TEST(ReachabilityTest, UnprotectedNeverOutputIsAwaitedUntilItsWorkerHasRestarted) {
  for (const auto& [kind, attempt_count] :
       {std::pair(FaultKind::kWorkerCrash, 1), std::pair(FaultKind::kEmptyDisk, 2)}) {
    Scenario scenario = make_scenario(
        R"({"name":"a","outputs":["o"],"results":["o"],"rerun":"never","command":["task","a","--sleep-ms","5000","o:1000"]})",
        2);
    scenario.workers[0].start_time = scenario.workers[1].start_time = 0;
    scenario.faults = {{2 * kSecond, FaultKind::kBlockedDataPort, 0, 6 * kSecond},
                       {2 * kSecond, FaultKind::kBlockedDataPort, 1, 6 * kSecond},
                       {6 * kSecond, kind, 0, 10 * kSecond},
                       {6 * kSecond, kind, 1, 10 * kSecond}};
    scenario.workers.push_back({.start_time = 7 * kSecond});
    EXPECT_EQ(run_to_finish(scenario).attempt_count(), attempt_count);
  }
}

}  // namespace
}  // namespace handoff::simulation
