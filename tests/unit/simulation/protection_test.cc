// Where the copies of input files and of the outputs of rerun=never lie, and that nothing evicts them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr char kStoreLine[] = "{\"store\":\"file:///store\"}\n";
const WorkerSettings kLateGpuWorker = {.start_time = 1000 * kSecond, .machine_id = 9, .resource_counts = {{"gpu", 1}}};

// The file `file` has 60 MB.
JobScenario compile_job(const std::string& text, TimeUs submit_time = kSecond) {
  const CompileOptions options = {.known_contents = {{"file", {60'000'000, {7, 1}}}}};
  return {
      .graph = compile_json_lines(text, options).value().graph, .submit_time = submit_time, .may_exceed_disks = true};
}

// Each sample has an output of 10 MB with rerun=never, which a rerun may read until `join` has run on kLateGpuWorker.
std::string make_sample_job(int sample_count) {
  std::string text;
  std::vector<std::string> inputs;
  for (int index = 0; index < sample_count; ++index) {
    text += fmt::format(
        R"({{"name":"fetch{0}","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch{0}","o:10000000"]}}
{{"name":"reduce{0}","inputs":["fetch{0}/o"],"outputs":["o"],"disk":1000,"command":["task","reduce{0}","o:1000"]}}
)",
        index);
    inputs.push_back(fmt::format(R"("reduce{}/o")", index));
  }
  return text + fmt::format(R"({{"name":"join","inputs":[{}],"resources":{{"gpu":1}},"command":["task","join"]}})",
                            fmt::join(inputs, ","));
}

std::vector<Fault> make_disk_losses(std::initializer_list<uint32_t> workers) {
  std::vector<Fault> faults;
  for (const uint32_t worker : workers) faults.push_back({900 * kSecond, FaultKind::kEmptyDisk, worker, kSecond});
  return faults;
}

// The status of the first job is sampled every 400 s.
SimulationResult expect_finished_jobs(Scenario scenario) {
  scenario.invariant_check_period = 16;
  scenario.deadline = 3000 * kSecond;
  scenario.status_interval_us = 400 * kSecond;
  SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  EXPECT_THAT(result.job_statuses.at(scenario.jobs.size() - 1).errors(), testing::IsEmpty());
  EXPECT_EQ(result.job_statuses.back().state(), "finished");
  return result;
}

// Expects that no task with rerun=never has run twice, and that no attempt has failed.
void expect_only_reruns(const pb::JobStatus& status) {
  EXPECT_EQ(status.attempt_count() - status.rerun_count(), status.task_counts().finished());
}

TEST(ProtectionTest, OutputsSurviveTheLossOfAZone) {
  Scenario scenario = {.has_stated_zones = true, .jobs = {compile_job(make_sample_job(30))}};
  for (uint32_t index = 0; index < 6; ++index) scenario.workers.push_back({.machine_id = index + 1, .zone = index / 2});
  scenario.workers.push_back(kLateGpuWorker);
  scenario.faults = make_disk_losses({0, 1});
  expect_only_reruns(expect_finished_jobs(scenario).job_statuses.at(0));
}

TEST(ProtectionTest, OutputsSurviveTheLossOfAllEphemeralWorkers) {
  const WorkerSettings ephemeral = {.is_ephemeral = true};
  const SimulationResult result =
      expect_finished_jobs({.workers = {ephemeral, ephemeral, ephemeral, {}, kLateGpuWorker},
                            .jobs = {compile_job(make_sample_job(12))},
                            .faults = make_disk_losses({0, 1, 2})});
  expect_only_reruns(result.job_statuses.at(0));
}

TEST(ProtectionTest, TaskWaitsForASecondMachineAndSaysSo) {
  const SimulationResult result = expect_finished_jobs(
      {.workers = {{.machine_id = 1}, {.machine_id = 1}, kLateGpuWorker}, .jobs = {compile_job(make_sample_job(2))}});
  EXPECT_EQ(result.sampled_statuses.at(1).attempt_count(), 0);
  EXPECT_THAT(result.sampled_statuses.at(1).notes(),
              Contains(HasSubstr("2 tasks with rerun=never wait for a worker on a second machine")));
}

TEST(ProtectionTest, StoreProtectsTheOutputsOfOneMachine) {
  const SimulationResult result =
      expect_finished_jobs({.workers = {{.machine_id = 1}, {.machine_id = 1}, kLateGpuWorker},
                            .jobs = {compile_job(kStoreLine + make_sample_job(2))},
                            .faults = make_disk_losses({0, 1})});
  EXPECT_EQ(result.sampled_statuses.at(1).task_counts().finished(), 4);
  expect_only_reruns(result.job_statuses.at(0));
}

// The copies take 90% of the remote disk.
TEST(ProtectionTest, SecondCopiesFillTheOnlyDiskOfAnotherMachine) {
  const WorkerSettings remote = {.disk_limit_bytes = 100'000'000, .machine_id = 2};
  const SimulationResult result =
      expect_finished_jobs({.workers = {{.machine_id = 1}, {.machine_id = 1}, remote, kLateGpuWorker},
                            .jobs = {compile_job(make_sample_job(9))},
                            .faults = make_disk_losses({0, 1})});
  EXPECT_EQ(result.sampled_statuses.at(1).task_counts().finished(), 18);
  expect_only_reruns(result.job_statuses.at(0));
}

TEST(ProtectionTest, JobWhoseOutputsExceedTheDisksKeepsThemAndWaits) {
  const WorkerSettings local = {.disk_limit_bytes = 80'000'000, .machine_id = 1};
  const WorkerSettings remote = {.disk_limit_bytes = 45'000'000, .machine_id = 2};
  const SimulationResult result = expect_finished_jobs({.workers = {local, local, remote, kLateGpuWorker},
                                                        .jobs = {compile_job(make_sample_job(11))},
                                                        .faults = make_disk_losses({0, 1})});
  EXPECT_EQ(result.sampled_statuses.at(1).task_counts().finished(), 8);
  EXPECT_THAT(result.sampled_statuses.at(1).notes(), Contains(HasSubstr("to keep its outputs with rerun=never")));
}

TEST(ProtectionTest, TaskOfAJobThatWaitsIsNotKilledForSpace) {
  const WorkerSettings worker = {.disk_limit_bytes = 45'000'000};
  const SimulationResult result =
      expect_finished_jobs({.workers = {worker, worker, kLateGpuWorker, {.start_time = 1000 * kSecond}},
                            .jobs = {compile_job(make_sample_job(11))}});
  EXPECT_EQ(result.sampled_statuses.at(1).task_counts().finished(), 8);
  expect_only_reruns(result.job_statuses.at(0));
}

TEST(ProtectionTest, JobWhoseOutputsExceedTheDisksSpillsThem) {
  const WorkerSettings worker = {.disk_limit_bytes = 45'000'000};
  const SimulationResult result = expect_finished_jobs({.workers = {worker, worker, kLateGpuWorker},
                                                        .jobs = {compile_job(kStoreLine + make_sample_job(11))},
                                                        .faults = make_disk_losses({0})});
  EXPECT_EQ(result.sampled_statuses.at(1).task_counts().finished(), 22);
  expect_only_reruns(result.job_statuses.at(0));
}

// The file has both copies on one machine until a worker with 100 MB joins on another.
Scenario make_input_file_scenario() {
  const std::string text = R"({"files":{"file":"file"}}
{"name":"read","inputs":["files/file"],"resources":{"gpu":1},"command":["task","read"]})";
  const WorkerSettings remote = {
      .disk_limit_bytes = 100'000'000, .start_time = 20 * kSecond, .machine_id = 2, .resource_counts = {{"remote", 1}}};
  return {.workers = {{.machine_id = 1}, {.machine_id = 1}, remote, kLateGpuWorker},
          .jobs = {compile_job(text)},
          .faults = make_disk_losses({0, 1})};
}

TEST(ProtectionTest, LargeInputFileGetsACopyOnAMachineThatJoins) {
  EXPECT_EQ(expect_finished_jobs(make_input_file_scenario()).sampled_statuses.at(1).unsaved_file_count(), 0);
}

TEST(ProtectionTest, TaskOfAnotherJobEvictsNoProtectedCopy) {
  for (const std::string hint : {"", R"("disk":70000000,)"}) {
    Scenario scenario = make_input_file_scenario();
    scenario.jobs.push_back(compile_job(R"({"name":"train","resources":{"remote":1},"outputs":["a"],)" + hint +
                                            R"("command":["task","train","a:70000000"]})",
                                        60 * kSecond));
    EXPECT_EQ(expect_finished_jobs(scenario).job_statuses.at(0).state(), "finished") << hint;
  }
}

// Returns a job that fails and is held, and its correction, which is submitted 1500 s later.
std::vector<JobScenario> compile_held_jobs() {
  const auto make_text = [](int failure_count) {
    return fmt::format(R"({{"hold_on_failure":"1h"}}
{{"name":"fetch","outputs":["o"],"disk":60000000,"rerun":"never","command":["task","fetch","o:60000000"]}}
{{"name":"read","inputs":["fetch/o"],"retries":0,"command":["task","read","--fail-attempts","{}"]}})",
                       failure_count);
  };
  std::vector<JobScenario> jobs = {compile_job(make_text(9)), compile_job(make_text(0), 1500 * kSecond)};
  jobs[1].predecessor_index = 0;
  return jobs;
}

TEST(ProtectionTest, HeldOutputGetsACopyOnAMachineThatJoins) {
  const SimulationResult result = expect_finished_jobs(
      {.workers = {{.machine_id = 1}, {.machine_id = 2}, {.start_time = 600 * kSecond, .machine_id = 3}},
       .jobs = compile_held_jobs(),
       .faults = {{100 * kSecond, FaultKind::kEmptyDisk, 1, 1400 * kSecond}, make_disk_losses({0}).front()}});
  EXPECT_EQ(result.job_statuses.at(1).adopted_task_count(), 1);
}

TEST(ProtectionTest, AnotherJobWaitsForTheSpaceOfAHeldOutput) {
  const WorkerSettings worker = {.disk_limit_bytes = 100'000'000};
  std::vector<JobScenario> jobs = compile_held_jobs();
  jobs.push_back(compile_job(
      R"({"name":"write","outputs":["o"],"disk":70000000,"command":["task","write","o:70000000"]})", 60 * kSecond));
  const SimulationResult result =
      expect_finished_jobs({.workers = {worker, worker}, .jobs = jobs, .faults = make_disk_losses({0})});
  EXPECT_EQ(result.job_statuses.at(1).adopted_task_count(), 1);
  EXPECT_GT(result.job_statuses.at(2).elapsed_seconds(), 1400);
}

TEST(ProtectionTest, TakeoverAdoptsAnOutputWithOneCopy) {
  const SimulationResult result =
      expect_finished_jobs({.workers = {{}, {}},
                            .jobs = compile_held_jobs(),
                            .faults = {{1490 * kSecond, FaultKind::kEmptyDisk, 1, 500 * kSecond}}});
  EXPECT_EQ(result.job_statuses.at(1).adopted_task_count(), 1);
  EXPECT_LT(result.job_statuses.at(1).elapsed_seconds(), 100);
}

}  // namespace
}  // namespace handoff::simulation
