// The copies that keep a job's progress through bursts, the loss of a zone, drains and time limits.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// Returns a task that writes `output_count` outputs of `size_bytes` each. `inputs` are quoted and separated by commas.
std::string make_task(const std::string& name, int seconds, const std::string& inputs, int output_count = 1,
                      uint64_t size_bytes = 1000) {
  std::string outputs;
  std::string arguments;
  for (int index = 0; index < output_count; ++index) {
    outputs += fmt::format(R"({}"o{}")", index == 0 ? "" : ",", index);
    arguments += fmt::format(R"(,"o{}:{}")", index, size_bytes);
  }
  return fmt::format(R"({{"name":"{0}","inputs":[{1}],"outputs":[{2}],"command":["task","{0}","--sleep-ms","{3}"{4}]}})"
                     "\n",
                     name, inputs, outputs, 1000 * seconds, arguments);
}

std::string list_outputs(const std::string& name, int output_count) {
  std::string inputs;
  for (int index = 0; index < output_count; ++index) inputs += fmt::format(R"("{}/o{}",)", name, index);
  return inputs;
}

// `task_count` tasks of 20 s write outputs that the last task reads. It needs the worker with the resource `last`.
std::string make_gather_job(int task_count, int output_count = 1, uint64_t size_bytes = 1000) {
  std::string text;
  std::string inputs;
  for (int index = 0; index < task_count; ++index) {
    text += make_task(fmt::format("map-{}", index), 20, "", output_count, size_bytes);
    inputs += list_outputs(fmt::format("map-{}", index), output_count);
  }
  inputs.pop_back();
  return text +
         fmt::format(R"({{"name":"last","inputs":[{}],"resources":{{"last":1}},"command":["task","last"]}})", inputs);
}

WorkerSettings make_last_worker(TimeUs start_time) {
  return {.disk_limit_bytes = 100ULL << 30, .start_time = start_time, .resource_counts = {{"last", 1}}};
}

constexpr const char* kStoreLine = "{\"store\":\"s3://store\"}\n";

SimulationResult run_job(const std::string& text, Scenario scenario) {
  scenario.jobs = {{.graph = compile_json_lines(text).value().graph, .submit_time = kSecond}};
  scenario.deadline = 20'000 * kSecond;
  scenario.is_checked = false;
  SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  return result;
}

// Four workers end after 300 s, with a drain that moves a tenth of their 2 GB each.
Scenario make_turnover(TimeUs successor_start_time) {
  Scenario scenario = {.drain_timeout_us = 2 * kSecond};
  scenario.workers.assign(4, {.time_limit_us = 300 * kSecond, .is_ephemeral = true});
  scenario.workers.push_back(make_last_worker(successor_start_time));
  scenario.status_interval_us = 15 * kSecond;
  return scenario;
}

bool has_time_limit_note(const pb::JobStatus& status) {
  return std::ranges::any_of(
      status.notes(), [](const std::string& note) { return note.starts_with("all workers reach their time limits"); });
}

TEST(RiskTest, StoreCarriesOutputsOverAllocationsThatEndTogether) {
  const SimulationResult result =
      run_job(kStoreLine + make_gather_job(20, 2, 200'000'000), make_turnover(400 * kSecond));
  EXPECT_EQ(result.job_statuses.at(0).rerun_count(), 0);
  EXPECT_TRUE(std::ranges::none_of(result.sampled_statuses, has_time_limit_note));
}

TEST(RiskTest, SuccessorTakesOutputsInPlaceOfTheStore) {
  Scenario scenario = make_turnover(400 * kSecond);
  scenario.workers.insert(scenario.workers.end(), 4, {.start_time = 40 * kSecond, .time_limit_us = 3000 * kSecond});
  const SimulationResult result = run_job(kStoreLine + make_gather_job(20, 2, 200'000'000), scenario);
  EXPECT_EQ(result.job_statuses.at(0).rerun_count(), 0);
  EXPECT_EQ(result.job_statuses.at(0).bytes_spilled(), 0);
}

TEST(RiskTest, StatusSaysAtOnceThatNothingCarriesOutputsOver) {
  const SimulationResult result = run_job(make_gather_job(20), make_turnover(400 * kSecond));
  EXPECT_TRUE(has_time_limit_note(result.sampled_statuses.at(1)));
  EXPECT_FALSE(has_time_limit_note(result.sampled_statuses.back()));
}

TEST(RiskTest, ValuableOutputsSurviveTheLossOfAZone) {
  Scenario scenario = {.has_stated_zones = true};
  for (uint32_t index = 0; index < 12; ++index) {
    scenario.workers.push_back({.zone = index % 2});
    if (index % 2 == 0) scenario.faults.push_back({900 * kSecond, FaultKind::kEmptyDisk, index, 60 * kSecond});
  }
  scenario.workers.push_back(make_last_worker(1000 * kSecond));
  EXPECT_EQ(run_job(make_gather_job(48), scenario).job_statuses.at(0).rerun_count(), 0);
}

TEST(RiskTest, ValuableOutputsSurviveBurstsOfTwoOnceOneWasSeen) {
  Scenario scenario;
  scenario.workers.resize(6);
  scenario.workers.push_back(make_last_worker(1500 * kSecond));
  TimeUs time = 3 * kSecond;
  for (uint32_t first = 0; first < 6; ++first) {
    for (uint32_t second = 0; second < first; ++second, time = std::max(time, 400 * kSecond) + 60 * kSecond) {
      for (const uint32_t index : {first, second})
        scenario.faults.push_back({time, FaultKind::kEmptyDisk, index, 20 * kSecond});
    }
  }
  EXPECT_EQ(run_job(make_gather_job(48), scenario).job_statuses.at(0).rerun_count(), 0);
}

// A copy pays only for a wait of several minutes, and the loss comes before any output has waited that long. The first
// of the lost worker's seven tasks commits before the job has a forecast.
TEST(RiskTest, OutputsWhoseConsumerStartsLateAreCopiedAtOnce) {
  Scenario scenario = {.faults = {{150 * kSecond, FaultKind::kEmptyDisk, 0, 20 * kSecond}}};
  scenario.workers.resize(4);
  scenario.workers.push_back(make_last_worker(1100 * kSecond));
  EXPECT_LE(run_job(make_gather_job(200, 1, 20'000'000), scenario).job_statuses.at(0).rerun_count(), 1);
}

TEST(RiskTest, OutputsThatWaitForALongChainSurviveTheLossOfAnyWorker) {
  std::string text;
  std::string inputs;
  for (int index = 0; index < 4; ++index) {
    text += make_task(fmt::format("map-{}", index), 100, R"("step-1/o0")", 1, 20'000'000);
    inputs += list_outputs(fmt::format("map-{}", index), 1);
  }
  std::string previous;
  for (int index = 0; index < 30; ++index) {
    text += make_task(fmt::format("step-{}", index), 100, previous);
    previous = fmt::format(R"("step-{}/o0")", index);
  }
  text += make_task("last", 1, inputs + previous);
  for (uint32_t lost_index = 0; lost_index < 5; ++lost_index) {
    Scenario scenario = {.faults = {{350 * kSecond, FaultKind::kEmptyDisk, lost_index, 20 * kSecond}}};
    scenario.workers.resize(5);
    EXPECT_EQ(run_job(text, scenario).job_statuses.at(0).rerun_count(), 0) << "lost_index=" << lost_index;
  }
}

// The first loss shows a high rate. The second ends the long task's first attempt after most of its run time.
TEST(RiskTest, LongTaskWithSpeculateSurvivesTheLossOfItsWorker) {
  std::string text;
  for (const auto& [name, inputs] : {std::pair("first", ""), {"second", R"("first/o0")"}})
    text += R"({"speculate":true,)" + make_task(name, 1000, inputs).substr(1);
  for (uint32_t lost_index = 0; lost_index < 3; ++lost_index) {
    Scenario scenario = {.faults = {{2 * kSecond, FaultKind::kEmptyDisk, 2, 20 * kSecond},
                                    {1800 * kSecond, FaultKind::kEmptyDisk, lost_index, 20 * kSecond}}};
    scenario.workers.resize(3);
    scenario.status_interval_us = 600 * kSecond;
    const SimulationResult result = run_job(text, scenario);
    EXPECT_LT(result.makespan_us, 2100 * kSecond) << "lost_index=" << lost_index;
    for (const pb::JobStatus& status : result.sampled_statuses) EXPECT_EQ(status.straggler_count(), 0);
  }
}

// The remaining CPUs need 198 s. Copies that fill the disks let only one task run at a time for minutes.
TEST(RiskTest, CopiesLeaveSpaceForTasksAfterHalfOfTheDisksAreLost) {
  constexpr int kGroupCount = 24;
  constexpr int kMapCount = 24;
  constexpr int kReduceCount = 4;
  std::string text;
  for (int group = 0; group < kGroupCount; ++group) {
    for (int map = 0; map < kMapCount; ++map)
      text += make_task(fmt::format("map-{}-{}", group, map), 2, "", kReduceCount, 10'000'000);
    for (int reduce = 0; reduce < kReduceCount; ++reduce) {
      std::string inputs;
      for (int map = 0; map < kMapCount; ++map) inputs += fmt::format(R"("map-{}-{}/o{}",)", group, map, reduce);
      inputs.pop_back();
      text += make_task(fmt::format("reduce-{}-{}", group, reduce), 2, inputs);
    }
  }
  Scenario scenario;
  scenario.workers.assign(12, {.disk_limit_bytes = 1'000'000'000, .link_bytes_per_second = 1e9});
  for (uint32_t index = 0; index < scenario.workers.size(); index += 2)
    scenario.faults.push_back({30 * kSecond, FaultKind::kEmptyDisk, index, 20'000 * kSecond});
  EXPECT_LT(run_job(text, scenario).job_statuses.at(0).elapsed_seconds(), 330);
}

// The drain has the time for half of the bytes.
TEST(RiskTest, DrainSavesWholeTasks) {
  Scenario scenario = {.scheduler_options = {.replication = ReplicationPolicy::kNone},
                       .drain_timeout_us = 18 * kSecond,
                       .workers = {{.cpus = 30, .is_ephemeral = true}, {.start_time = 50 * kSecond}},
                       .faults = {{60 * kSecond, FaultKind::kDrain, 0, 10 * kSecond}}};
  scenario.workers.push_back(make_last_worker(200 * kSecond));
  EXPECT_LE(run_job(make_gather_job(30, 6, 20'000'000), scenario).job_statuses.at(0).rerun_count(), 17);
}

// The long task has the class of the short ones, and only a worker in the first third of its time can end it.
TEST(RiskTest, TaskThatOutlastsItsEstimateReachesAWorkerOnWhichItCanEnd) {
  std::string text;
  for (int index = 0; index < 100; ++index)
    text += make_task(fmt::format("step/{}", index), index == 61 ? 450 : 20, "");
  Scenario scenario = {.drain_timeout_us = 2 * kSecond};
  for (int index = 0; index < 40; ++index) {
    scenario.workers.push_back({.start_time = std::max(0, 100 * index - 550) * kSecond,
                                .time_limit_us = std::min(100 * (index + 1), 650) * kSecond,
                                .is_ephemeral = true});
  }
  EXPECT_LE(run_job(text, scenario).job_statuses.at(0).attempt_count(), 102);
}

// Only a worker in the first sixth of its time can end the long task.
TEST(RiskTest, TaskThatOutlastsItsEstimateReachesAWorkerInALongQueue) {
  std::string text;
  for (int index = 0; index < 600; ++index)
    text += make_task(fmt::format("step/{}", index), index == 30 ? 500 : 20, "");
  Scenario scenario = {.drain_timeout_us = 2 * kSecond};
  for (int index = 0; index < 40; ++index) {
    scenario.workers.push_back({.start_time = std::max(0, index - 5) * 100 * kSecond,
                                .time_limit_us = std::min(index + 1, 6) * 100 * kSecond,
                                .is_ephemeral = true});
  }
  EXPECT_LE(run_job(text, scenario).job_statuses.at(0).attempt_count(), 600 + 30);
}

}  // namespace
}  // namespace handoff::simulation
