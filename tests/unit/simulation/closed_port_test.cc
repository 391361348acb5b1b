// Closed data ports together with full disks or a restart of the scheduler.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

Scenario make_scenario(const std::string& job_text, std::vector<WorkerSettings> workers, TimeUs deadline) {
  CompileOptions options;
  options.known_contents["f"] = {40 * kMegabyte, {1, 1}};
  Scenario scenario = {.workers = std::move(workers), .invariant_check_period = 16, .deadline = deadline};
  scenario.scheduler_options.lease_us = kSecond;
  scenario.scheduler_options.missing_input_timeout_us = kSecond;
  scenario.scheduler_options.replication = ReplicationPolicy::kNone;
  scenario.jobs.push_back({.graph = compile_json_lines(job_text, options).value().graph, .source = job_text});
  return scenario;
}

pb::JobStatus run_last_job(const Scenario& scenario) {
  const SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  return result.job_statuses.empty() ? pb::JobStatus() : result.job_statuses.back();
}

TEST(ClosedPortTest, SchedulerRestartDoesNotCancelALongRerun) {
  for (TimeUs time = 410 * kSecond; time < 800 * kSecond; time += 97 * kSecond) {
    SCOPED_TRACE(time);
    Scenario scenario =
        make_scenario(R"({"name":"a","outputs":["o"],"command":["task","a","--sleep-ms","400000","o:1000"]}
{"name":"b","inputs":["a/o"],"cpus":2,"command":["task","b"]})",
                      {{}, {.cpus = 2, .start_time = 5 * kSecond}}, 1500 * kSecond);
    scenario.faults = {{0, FaultKind::kBlockedDataPort, 0, 1510 * kSecond},
                       {time, FaultKind::kSchedulerCrash, 0, 100 * kMillisecond}};
    const pb::JobStatus status = run_last_job(scenario);
    EXPECT_EQ(status.state(), "finished");
    EXPECT_EQ(status.attempt_count(), 3);
  }
}

// The first job makes the exclusions of worker 0 long. The second one fits worker 1 once its input file is in the
// store.
TEST(ClosedPortTest, JobThatFitsDoesNotWaitOutALongExclusion) {
  Scenario scenario = make_scenario(R"({"name":"job","files":{"f":"f"},"store":"file:///store"}
{"name":"a","inputs":["files/f"],"outputs":["o"],"disk":41000000,"command":["task","a","o:40000000"]}
{"name":"b","inputs":["a/o"],"outputs":["o"],"results":["o"],"disk":41000000,"command":["task","b","o:40000000"]})",
                                    {{.disk_limit_bytes = 100 * kMegabyte},
                                     {.cpus = 2, .disk_limit_bytes = 100 * kMegabyte, .start_time = 5 * kSecond}},
                                    1500 * kSecond);
  scenario.jobs[0].submit_time = 250 * kSecond;
  const Scenario first =
      make_scenario(R"({"name":"a","outputs":["o"],"command":["task","a","--sleep-ms","110000","o:1000"]}
{"name":"b","inputs":["a/o"],"cpus":2,"command":["task","b"]})",
                    {}, 0);
  scenario.jobs.insert(scenario.jobs.begin(), first.jobs[0]);
  scenario.faults = {{0, FaultKind::kBlockedDataPort, 0, 1510 * kSecond}};
  const pb::JobStatus status = run_last_job(scenario);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_LT(status.elapsed_seconds(), 35);  // One absence timeout, and its own work.
}

}  // namespace
}  // namespace handoff::simulation
