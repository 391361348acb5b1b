// Properties of placement, disk admission and transfers. All times are simulated, so they are deterministic.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

struct TaskLine {
  std::string name;
  std::vector<std::string> inputs;
  std::vector<uint64_t> output_sizes = {100};  // The outputs are named o0, o1 and so on.
  int sleep_ms = 0;
  int cpus = 1;
  uint64_t memory_bytes = 0;
  std::string rerun = "consistent";
  bool needs_gpu = false;
  int gpu_count = 1;  // With `needs_gpu`.
  uint64_t disk_hint_bytes = 0;
};
using TaskLines = std::vector<TaskLine>;

JobScenario compile_job(const TaskLines& tasks, TimeUs submit_time = 50 * kMillisecond, int priority = 0) {
  std::string text = priority == 0 ? "" : fmt::format("{{\"name\":\"job\",\"priority\":{}}}\n", priority);
  for (const TaskLine& task : tasks) {
    std::vector<std::string> command = {"task", task.name, "--sleep-ms", std::to_string(task.sleep_ms)};
    std::vector<std::string> outputs;
    for (const uint64_t size_bytes : task.output_sizes) {
      outputs.push_back(fmt::format("o{}", outputs.size()));
      command.push_back(fmt::format("{}:{}", outputs.back(), size_bytes));
    }
    const std::string memory = task.memory_bytes == 0 ? "" : fmt::format(R"("memory":{},)", task.memory_bytes);
    const std::string disk = task.disk_hint_bytes == 0 ? "" : fmt::format(R"("disk":{},)", task.disk_hint_bytes);
    const std::string resources = task.needs_gpu ? fmt::format(R"("resources":{{"gpu":{}}},)", task.gpu_count) : "";
    text += fmt::format(R"({{"name":"{}","command":{},"inputs":{},"outputs":{},"cpus":{},{}{}"rerun":"{}"}})"
                        "\n",
                        task.name, command, task.inputs, outputs, task.cpus, memory + disk, resources, task.rerun);
  }
  return {.graph = compile_json_lines(text).value().graph, .source = text, .submit_time = submit_time};
}

// In each cohort, the producers read one shared object, and each consumer reads one output of each producer.
TaskLines make_cohorts(int cohort_count, uint64_t object_bytes, uint64_t shared_bytes, int sleep_ms,
                       int producer_count = 8, int consumer_count = 6) {
  TaskLines tasks = {{"shared", {}, {shared_bytes}}};
  for (int cohort = 0; cohort < cohort_count; ++cohort) {
    TaskLines consumers(consumer_count);
    for (int producer = 0; producer < producer_count; ++producer) {
      const std::string name = fmt::format("producer-{}-{}", cohort, producer);
      tasks.push_back({name, {"shared/o0"}, std::vector(consumers.size(), object_bytes), sleep_ms});
      for (size_t index = 0; index < consumers.size(); ++index) {
        consumers[index].name = fmt::format("consumer-{}-{}", cohort, index);
        consumers[index].inputs.push_back(fmt::format("{}/o{}", name, index));
        consumers[index].sleep_ms = sleep_ms;
      }
    }
    tasks.insert(tasks.end(), consumers.begin(), consumers.end());
  }
  return tasks;
}

TaskLines make_independent_tasks(int task_count, int sleep_ms, const std::vector<std::string>& inputs = {}) {
  TaskLines tasks;
  for (int index = 0; index < task_count; ++index) {
    tasks.push_back({.name = fmt::format("task-{}", index), .inputs = inputs, .sleep_ms = sleep_ms});
  }
  return tasks;
}

Scenario make_scenario(size_t worker_count, const TaskLines& tasks) {
  return {.seed = 1,
          .workers = std::vector<WorkerSettings>(worker_count),
          .jobs = {compile_job(tasks)},
          .invariant_check_period = 200,
          .deadline = 600 * kSecond};
}

SimulationResult run_to_success(const Scenario& scenario) {
  SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
  return result;
}

double measure_seconds(const Scenario& scenario) {
  return static_cast<double>(run_to_success(scenario).makespan_us) / kSecond;
}

TEST(PlacementTest, RunsConsumerOnHolderOfLargeInput) {
  for (const bool is_first_large : {true, false}) {
    SCOPED_TRACE(is_first_large);
    const auto result = run_to_success(make_scenario(2, {{"first", {}, {(is_first_large ? 400 : 10) * kMegabyte}, 100},
                                                         {"second", {}, {(is_first_large ? 10 : 400) * kMegabyte}, 100},
                                                         {"consumer", {"first/o0", "second/o0"}}}));
    EXPECT_EQ(result.job_statuses.at(0).bytes_transferred(), 10 * kMegabyte);
  }
}

TEST(PlacementTest, ConsumerLeavesPrefetchThatHasHardlyBegun) {
  // In one of the two orders, the consumer's first home is the producer of the small input.
  for (const bool is_large_first : {false, true}) {
    TaskLines tasks = {{"small", {}, {400 * kMegabyte}, 1000}, {"large", {}, {1000 * kMegabyte}}};
    if (is_large_first) std::swap(tasks[0], tasks[1]);
    tasks.push_back({"consumer", {tasks[0].name + "/o0", tasks[1].name + "/o0"}});
    // The large input takes 10 s to send.
    EXPECT_LT(measure_seconds(make_scenario(2, tasks)), 8) << "is_large_first=" << is_large_first;
  }
}

TEST(PlacementTest, ReadyTaskWithoutSampleMovesToIdleWorker) {
  const TaskLines tasks = {{"split", {}, {300 * kMegabyte, 300 * kMegabyte}, 1000},
                           {"read-0", {"split/o0"}, {100}, 10'000},
                           {"read-1", {"split/o1"}, {100}, 10'000}};
  // On one worker, the tasks take over 21 s.
  EXPECT_LT(measure_seconds(make_scenario(2, tasks)), 20);
}

TEST(PlacementTest, NoWorkerClaimsSeveralOfTheLastGroups) {
  TaskLines tasks;
  for (int group = 0; group < 20; ++group) {
    TaskLine gather = {.name = fmt::format("gather-{}", group), .sleep_ms = 6000};
    for (int sample = 0; sample < 12; ++sample) {
      const std::string name = fmt::format("{}-{}", group, sample);
      tasks.push_back({"first-" + name, {}, {100 * kMegabyte}, 500 + 100 * (group % 8)});
      tasks.push_back({"second-" + name, {"first-" + name + "/o0"}, {100}, 2500});
      gather.inputs.push_back("second-" + name + "/o0");
    }
    tasks.push_back(gather);
  }
  Scenario scenario = make_scenario(8, tasks);
  for (WorkerSettings& worker : scenario.workers) worker.link_bytes_per_second = 5e6;
  // A group takes about 45 s, and no worker needs to run more than three.
  EXPECT_LT(measure_seconds(scenario), 165);
}

TEST(PlacementTest, LongJobFinishesItsGroupsInWaves) {
  constexpr uint64_t kObjectBytes = 10'000;
  constexpr int kCohortCount = 4;
  constexpr int kProducerCount = 64;
  Scenario scenario = make_scenario(4, make_cohorts(kCohortCount, kObjectBytes, 100, 20'000, kProducerCount, 2));
  scenario.scheduler_options.replication = ReplicationPolicy::kNone;
  scenario.deadline = 2000 * kSecond;
  const SimulationResult result = run_to_success(scenario);
  EXPECT_LT(result.peak_cluster_bytes, 0.7 * kCohortCount * kProducerCount * 2 * kObjectBytes);
  EXPECT_LT(result.makespan_us, 1.05 * (kProducerCount + 2) * 20 * kSecond);
}

TEST(PlacementTest, UsesWorkersThatJoinLate) {
  Scenario scenario = make_scenario(8, make_cohorts(64, kMegabyte, kMegabyte, 100));
  for (size_t index = 2; index < scenario.workers.size(); ++index) scenario.workers[index].start_time = 5 * kSecond;
  const SimulationResult result = run_to_success(scenario);
  for (const WorkerResult& worker : result.workers) EXPECT_GT(worker.statistics.busy_cpu_seconds, 7);
}

TEST(PlacementTest, RestartOfSchedulerMovesNoFurtherData) {
  Scenario scenario = make_scenario(12, make_cohorts(36, 20 * kMegabyte, 100, 1000));
  const SimulationResult undisturbed = run_to_success(scenario);
  for (const TimeUs crash_us : {5 * kSecond, 9 * kSecond, 20 * kSecond}) {
    SCOPED_TRACE(crash_us);
    scenario.faults = {{crash_us, FaultKind::kSchedulerCrash, 0, kSecond}};
    // A cohort writes 960 MB, and each worker has one open.
    EXPECT_LE(run_to_success(scenario).job_statuses.at(0).bytes_transferred(),
              undisturbed.job_statuses.at(0).bytes_transferred() + 960 * kMegabyte);
  }
}

TEST(PlacementTest, ReadersOfLargeInputSpreadAlthoughNoneIsWorthItsDownload) {
  // Each download takes as long as 10 tasks. With 8 such inputs, none counts as a reference of the whole job.
  TaskLines tasks;
  for (int input = 0; input < 8; ++input) {
    tasks.push_back({fmt::format("input-{}", input), {}, {100 * kMegabyte}});
    for (int index = 0; index < 200; ++index) {
      tasks.push_back({.name = fmt::format("read-{}-{}", input, index),
                       .inputs = {fmt::format("input-{}/o0", input)},
                       .sleep_ms = input == 0 ? 100 : 1});
    }
  }
  // On one worker, the readers of the first input take 25 s.
  EXPECT_LT(measure_seconds(make_scenario(8, tasks)), 12);
}

TEST(PlacementTest, WorkersThatSpendTheirCpusOnTransfersKeepTheirParts) {
  for (const uint64_t seed : {1, 2, 3}) {
    Scenario scenario = make_scenario(8, make_cohorts(2, 4 * kMegabyte, 20 * kMegabyte, 0, 32, 8));
    scenario.seed = seed;
    scenario.hardware.transfer_cpu_seconds_per_gb = 8;
    for (size_t index = 0; index < scenario.workers.size(); index += 2) scenario.workers[index].slowdown = 2;
    // An even share is 192 MB.
    for (const WorkerResult& worker : run_to_success(scenario).workers) {
      EXPECT_GT(worker.sent_bytes, 96 * kMegabyte) << "seed=" << seed;
      EXPECT_LT(worker.sent_bytes, 320 * kMegabyte) << "seed=" << seed;
    }
  }
}

// Workers 2 and 5 have slow links. The producers do not fit them, so those links carry only downloads.
Scenario make_slow_receiver_scenario(double link_rate_divisor) {
  TaskLines tasks = make_cohorts(1, 8 * kMegabyte, kMegabyte, 0, 16, 64);
  for (TaskLine& task : tasks) task.memory_bytes = task.name.starts_with("producer") ? 2000 * kMegabyte : 0;
  Scenario scenario = make_scenario(8, tasks);
  for (const size_t index : {2, 5}) {
    scenario.workers[index].link_bytes_per_second /= link_rate_divisor;
    scenario.workers[index].memory_bytes = 1000 * kMegabyte;
  }
  return scenario;
}

TEST(PlacementTest, WorkersWithHalfTheLinkRateReceiveLess) {
  const SimulationResult result = run_to_success(make_slow_receiver_scenario(2));
  // An even share is 1,024 MB.
  for (const size_t index : {2, 5}) EXPECT_LT(result.workers[index].received_bytes, 685 * kMegabyte);
}

TEST(PlacementTest, WaitsForSlowSyncsDoNotSplitCohorts) {
  TaskLines tasks = make_cohorts(14, 0, 1000, 0, 15, 12);
  for (size_t index = 1; index < tasks.size(); ++index) {
    std::vector<uint64_t>& sizes = tasks[index].output_sizes;
    std::ranges::fill(sizes, sizes.size() == 1 ? 200'000 : 20'000 * (1 + index % 5));
  }
  Scenario scenario = make_scenario(4, tasks);
  scenario.hardware.sync_bytes_per_second = 5e6;
  uint64_t received_bytes = 0;
  const SimulationResult result = run_to_success(scenario);
  for (const auto& worker : result.workers) received_bytes += worker.received_bytes;
  // If those waits count as run time, the workers receive 114 MB.
  EXPECT_LT(received_bytes, 60 * kMegabyte);
}

TEST(PlacementTest, PlansUseEachWorkersLinkRate) {
  // With the typical rate for all workers, it takes 16.0 s.
  EXPECT_LT(measure_seconds(make_slow_receiver_scenario(3)), 15.7);
}

Scenario make_slow_producer_scenario() {
  Scenario scenario = make_scenario(8, make_cohorts(1, 8 * kMegabyte, kMegabyte, 0, 16, 64));
  for (const size_t index : {2, 5}) scenario.workers[index].link_bytes_per_second /= 2;
  return scenario;
}

TEST(PlacementTest, ProducersWithHalfTheLinkRateDoNotSetTail) {
  EXPECT_LT(measure_seconds(make_slow_producer_scenario()), 19.5);
}

TEST(PlacementTest, ProducersWithHalfTheLinkRateReceiveLess) {
  const SimulationResult result = run_to_success(make_slow_producer_scenario());
  const uint64_t received_bytes = std::max(result.workers[2].received_bytes, result.workers[5].received_bytes);
  // An expected failure: the planner misses this limit. An even share is 896 MB.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(received_bytes, 600 * kMegabyte), "received_bytes");
}

TEST(PlacementTest, TasksThatNeedTheLargestMemoryDoNotBlockSlightlySmallerOnes) {
  TaskLines tasks = make_independent_tasks(80, 1000);
  for (size_t index = 0; index < tasks.size(); ++index) tasks[index].memory_bytes = (index < 10 ? 30ULL : 20ULL) << 30;
  Scenario scenario = make_scenario(8, tasks);
  for (WorkerSettings& worker : scenario.workers) worker.memory_bytes = 24ULL << 30;
  scenario.workers[0].memory_bytes = 32ULL << 30;
  // Each worker can run 10 tasks.
  EXPECT_LT(measure_seconds(scenario), 13);
}

TEST(PlacementTest, JobWithoutMovableTasksIsNotPlannedPeriodically) {
  const auto count_lookups = [](TimeUs gpu_start_time) {
    Scenario scenario = make_scenario(3, {{.name = "prepare", .output_sizes = {kMegabyte}},
                                          {.name = "train", .inputs = {"prepare/o0"}, .needs_gpu = true},
                                          {.name = "report", .inputs = {"prepare/o0", "train/o0"}}});
    scenario.workers[2].resource_counts = {{"gpu", 1}};
    scenario.workers[2].start_time = gpu_start_time;
    return run_to_success(scenario).metrics.lookup_count;
  };
  // The longer wait has 1,000 further ticks.
  EXPECT_LT(count_lookups(60 * kSecond), count_lookups(10 * kSecond) + 1);
}

TEST(DispatchTest, KeepsOrderOfJobFileWithoutSamples) {
  TaskLines tasks;
  for (int sample = 0; sample < 4; ++sample) {
    const std::string name = fmt::format("align-{}", sample);
    tasks.push_back({.name = name, .sleep_ms = 100});
    for (int interval = 0; const int seconds : {12, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1})
      tasks.push_back({fmt::format("call-{}-{}", sample, interval++), {name + "/o0"}, {100}, 1000 * seconds});
  }
  Scenario scenario = make_scenario(4, tasks);
  for (WorkerSettings& worker : scenario.workers) worker.cpus = 2;
  EXPECT_LT(measure_seconds(scenario), 13);
}

TEST(DispatchTest, KeepsOrderOfJobFileBeforeGather) {
  TaskLines tasks = make_independent_tasks(25, 1000);
  tasks[0].sleep_ms = tasks[1].sleep_ms = 8000;
  TaskLine gather = {.name = "gather"};
  for (const TaskLine& task : tasks) gather.inputs.push_back(task.name + "/o0");
  tasks.push_back(gather);
  Scenario scenario = make_scenario(1, tasks);
  scenario.workers[0].cpus = 4;
  EXPECT_LT(measure_seconds(scenario), 11);
}

TEST(DispatchTest, StartsNoTaskThatTimeLimitWouldEnd) {
  for (const bool has_successors : {false, true}) {
    TaskLines tasks = make_independent_tasks(12, 10'000);
    for (size_t index = 6; has_successors && index < tasks.size(); ++index)
      tasks[index].inputs = {tasks[index - 6].name + "/o0"};
    Scenario scenario = make_scenario(4, tasks);
    scenario.drain_timeout_us = 2 * kSecond;
    scenario.workers[0].time_limit_us = scenario.workers[1].time_limit_us = 28 * kSecond;
    // Each of those two workers has time for two tasks.
    const pb::JobStatus status = run_to_success(scenario).job_statuses.at(0);
    EXPECT_EQ(status.attempt_count(), tasks.size()) << "has_successors=" << has_successors;
    EXPECT_LT(status.elapsed_seconds(), 41) << "has_successors=" << has_successors;
  }
}

TEST(DispatchTest, SlowWorkerStartsTaskThatFastWorkerHasNoTimeFor) {
  TaskLines samples = make_independent_tasks(200, 100);
  TaskLines chain = {{.name = "first", .sleep_ms = 20'000},
                     {.name = "second", .inputs = {"first/o0"}, .sleep_ms = 20'000}};
  for (TaskLine& task : chain) task.memory_bytes = 2000 * kMegabyte;
  // The first job reveals the slowdown. Its long task keeps the core from starting a task by itself.
  samples.push_back({.name = "long", .sleep_ms = 80'000, .needs_gpu = true});
  Scenario scenario = make_scenario(3, samples);
  scenario.jobs.push_back(compile_job(chain, 30 * kSecond));
  scenario.drain_timeout_us = kSecond;
  scenario.workers[0].slowdown = 10;
  scenario.workers[1].time_limit_us = 65 * kSecond;
  scenario.workers[2].resource_counts = {{"gpu", 1}};
  scenario.workers[2].memory_bytes = 1000 * kMegabyte;
  // The first task takes 20 s on worker 1, which then has 15 s left. The second takes 200 s on worker 0.
  const pb::JobStatus status = run_to_success(scenario).job_statuses.at(1);
  EXPECT_EQ(status.attempt_count(), chain.size());
  EXPECT_LT(status.elapsed_seconds(), 225);
}

TEST(DispatchTest, PlainTasksLeaveGpuWorkerFree) {
  struct TestCase {
    std::string_view name;
    uint32_t plain_cpus;
    std::vector<std::string> gpu_inputs;
  };
  for (const auto& [name, plain_cpus, gpu_inputs] :
       {TestCase{"ready at once", 2, {}}, TestCase{"ready later", 3, {"prepare/o0"}}}) {
    for (const size_t gpu_worker : {0, 1}) {
      TaskLines tasks = make_independent_tasks(2, 5000);
      if (!gpu_inputs.empty()) tasks.push_back({.name = "prepare", .sleep_ms = 100});
      tasks.push_back({.name = "train", .inputs = gpu_inputs, .sleep_ms = 5000, .needs_gpu = true});
      Scenario scenario = make_scenario(2, tasks);
      scenario.workers[gpu_worker].resource_counts = {{"gpu", 1}};
      scenario.workers[1 - gpu_worker].cpus = plain_cpus;
      EXPECT_LT(measure_seconds(scenario), 6) << name << ", gpu_worker=" << gpu_worker;
    }
  }
}

TEST(DispatchTest, StartsTaskWithLargestInputFirst) {
  TaskLines tasks;
  for (int index = 0; index < 25; ++index) {
    const int scale = index == 24 ? 8 : 1;
    const std::string name = fmt::format("make-{}", index);
    tasks.push_back({name, {}, {scale * 100'000ULL}, 10});
    tasks.push_back({fmt::format("read-{}", index), {name + "/o0", "barrier/o0"}, {100}, scale * 1000});
  }
  TaskLine barrier = {.name = "barrier"};
  for (int index = 0; index < 25; ++index) barrier.inputs.push_back(fmt::format("make-{}/o0", index));
  tasks.push_back(barrier);
  Scenario scenario = make_scenario(1, tasks);
  scenario.workers[0].cpus = 4;
  // In the order of the file, it takes 14 s.
  EXPECT_LT(measure_seconds(scenario), 10);
}

TEST(ForecastTest, EtaIsCloseToRemainingTime) {
  TaskLines narrow_step = make_independent_tasks(40, 1000);
  for (int index = 0; index < 40; ++index) {
    narrow_step.push_back({.name = fmt::format("train-{}", index),
                           .inputs = {narrow_step[index].name + "/o0"},
                           .sleep_ms = 2000,
                           .needs_gpu = true});
  }
  for (const TaskLines& tasks : {narrow_step, make_independent_tasks(100, 12'000)}) {
    Scenario scenario = make_scenario(4, tasks);
    for (WorkerSettings& worker : scenario.workers) worker.cpus = 4;
    scenario.workers[0].resource_counts = {{"gpu", 1}};
    scenario.status_interval_us = 15 * kSecond;
    const SimulationResult result = run_to_success(scenario);
    ASSERT_GE(result.sampled_statuses.size(), 5);
    EXPECT_EQ(result.sampled_statuses[0].eta_seconds(), 0);
    for (const pb::JobStatus& status : result.sampled_statuses | std::views::drop(1)) {
      EXPECT_NEAR(status.eta_seconds(), result.job_statuses.at(0).elapsed_seconds() - status.elapsed_seconds(), 2);
      EXPECT_FALSE(status.is_eta_lower_bound());
    }
  }
}

TEST(ForecastTest, StepWithoutSampleMakesEtaLowerBound) {
  TaskLines tasks = make_independent_tasks(40, 1000);
  TaskLine gather = {.name = "gather"};
  for (const TaskLine& task : tasks) gather.inputs.push_back(task.name + "/o0");
  tasks.push_back(gather);
  Scenario scenario = make_scenario(2, tasks);
  scenario.status_interval_us = 1500 * kMillisecond;
  const pb::JobStatus status = run_to_success(scenario).sampled_statuses.at(1);
  EXPECT_NEAR(status.eta_seconds(), 18.5, 1.5);
  EXPECT_TRUE(status.is_eta_lower_bound());
}

TEST(FairnessTest, SmallJobDoesNotWaitBehindLargeJob) {
  Scenario scenario = make_scenario(4, make_cohorts(64, kMegabyte, kMegabyte, 100));
  scenario.jobs.push_back(compile_job(make_independent_tasks(4, 100), 2 * kSecond));
  const SimulationResult result = run_to_success(scenario);
  EXPECT_GT(result.job_statuses.at(0).elapsed_seconds(), 20);
  EXPECT_LT(result.job_statuses.at(1).elapsed_seconds(), 1);
}

TEST(FairnessTest, WideTaskDoesNotStarve) {
  Scenario scenario = make_scenario(2, make_independent_tasks(1600, 100));
  for (WorkerSettings& worker : scenario.workers) worker.cpus = 4;
  scenario.jobs.push_back(compile_job({{.name = "wide", .sleep_ms = 100, .cpus = 4}}, 2 * kSecond));
  EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 1);
}

// The run times differ, so that the tasks of a worker do not end together.
TaskLines make_staggered_tasks(int task_count, bool needs_gpu) {
  TaskLines tasks = make_independent_tasks(task_count, 0);
  for (int index = 0; index < task_count; ++index) {
    tasks[index].sleep_ms = 1000 + 137 * (index % 7);
    tasks[index].needs_gpu = needs_gpu;
  }
  return tasks;
}

TEST(FairnessTest, WideTaskDoesNotStarveBehindOlderJobOnOnlyWorker) {
  Scenario scenario = make_scenario(1, make_staggered_tasks(200, false));
  scenario.workers[0].cpus = 4;
  scenario.jobs.push_back(compile_job({{.name = "wide", .sleep_ms = 100, .cpus = 4}}, 5 * kSecond));
  EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 4);
}

TEST(FairnessTest, TaskWithSeveralGpusDoesNotStarve) {
  for (const auto& [worker_count, priority] : {std::pair(2, 10), std::pair(2, 0), std::pair(1, 0)}) {
    SCOPED_TRACE(fmt::format("worker_count={} priority={}", worker_count, priority));
    Scenario scenario = make_scenario(worker_count, make_staggered_tasks(400, true));
    for (WorkerSettings& worker : scenario.workers) {
      worker.cpus = 8;
      worker.resource_counts = {{"gpu", 4}};
    }
    scenario.jobs.push_back(
        compile_job({{.name = "wide", .sleep_ms = 100, .needs_gpu = true, .gpu_count = 4}}, 5 * kSecond, priority));
    EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 4);
  }
}

TEST(FairnessTest, WideTaskDoesNotStarveWhileItsJobRunsAnotherTask) {
  for (const bool needs_gpu : {false, true}) {
    SCOPED_TRACE(needs_gpu);
    Scenario scenario = make_scenario(2, make_staggered_tasks(200, true));
    scenario.workers[0].cpus = needs_gpu ? 8 : 4;
    scenario.workers[0].resource_counts = {{"gpu", 4}};
    scenario.jobs.push_back(compile_job(
        {{.name = "long", .sleep_ms = 20'000},
         {.name = "wide", .sleep_ms = 100, .cpus = needs_gpu ? 1 : 4, .needs_gpu = needs_gpu, .gpu_count = 4},
         {.name = "after", .inputs = {"wide/o0"}, .sleep_ms = 15'000, .needs_gpu = true}},
        5 * kSecond));
    EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 25);
  }
}

TEST(FairnessTest, WideJobDoesNotStarveJobThatRunsATaskOnAnotherWorker) {
  for (const int cpus : {2, 4}) {
    SCOPED_TRACE(cpus);
    TaskLines tasks = make_independent_tasks(200, 300);
    for (TaskLine& task : tasks) task.cpus = 4;
    Scenario scenario = make_scenario(2, tasks);
    scenario.workers[0].cpus = 4;
    scenario.workers[1].resource_counts = {{"gpu", 1}};
    scenario.jobs.push_back(
        compile_job({{.name = "first", .needs_gpu = true},
                     {.name = "long", .inputs = {"first/o0"}, .sleep_ms = 30'000, .needs_gpu = true},
                     {.name = "delay", .inputs = {"first/o0"}, .sleep_ms = 2000, .cpus = 2},
                     {.name = "next", .inputs = {"delay/o0"}, .sleep_ms = 20'000, .cpus = cpus}},
                    5 * kSecond));
    EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 35);
  }
}

TEST(FairnessTest, SpareGpuRunsTaskOfLowerPriority) {
  TaskLines tasks = make_independent_tasks(4, 10'000);
  for (TaskLine& task : tasks) std::tie(task.needs_gpu, task.gpu_count) = std::pair(true, 3);
  Scenario scenario = make_scenario(1, tasks);
  scenario.workers[0].cpus = 8;
  scenario.workers[0].resource_counts = {{"gpu", 4}};
  scenario.jobs.push_back(compile_job({{.name = "narrow", .sleep_ms = 100, .needs_gpu = true}}, kSecond, -1));
  EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 1);
}

TEST(FairnessTest, HigherPriorityCollectsGpusBesideItsOwnAttempt) {
  Scenario scenario = make_scenario(1, make_staggered_tasks(200, true));
  scenario.workers[0].cpus = 8;
  scenario.workers[0].resource_counts = {{"gpu", 4}};
  TaskLines tasks = make_independent_tasks(2, 20'000);
  for (TaskLine& task : tasks) std::tie(task.needs_gpu, task.gpu_count) = std::pair(true, 2);
  scenario.jobs.push_back(compile_job(tasks, 5 * kSecond, 10));
  EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 25);
}

TEST(FairnessTest, AlternatingWideJobsDoNotStarveSmallJob) {
  for (const bool needs_gpu : {false, true}) {
    SCOPED_TRACE(needs_gpu);
    TaskLines tasks = make_independent_tasks(60, 500);
    for (TaskLine& task : tasks)
      std::tie(task.needs_gpu, task.gpu_count, task.cpus) = std::tuple(needs_gpu, 3, needs_gpu ? 1 : 3);
    Scenario scenario = make_scenario(1, tasks);
    scenario.workers[0].cpus = 4;
    scenario.workers[0].resource_counts = {{"gpu", 4}};
    scenario.jobs.push_back(compile_job(tasks));
    scenario.jobs.push_back(compile_job({{.name = "small", .sleep_ms = 100, .needs_gpu = needs_gpu}}, 2 * kSecond));
    EXPECT_LT(run_to_success(scenario).job_statuses.at(2).elapsed_seconds(), 3);
  }
}

TEST(FairnessTest, WideJobsDoNotStarveTaskThatExceedsSpareUnits) {
  for (const auto& [needs_gpu, job_count, unit_count, later_unit_count] :
       {std::tuple(false, 2, 3, 2), std::tuple(false, 2, 3, 3), std::tuple(false, 1, 4, 1), std::tuple(true, 1, 3, 2),
        std::tuple(true, 1, 4, 1), std::tuple(true, 2, 3, 2), std::tuple(true, 1, 3, 4)}) {
    SCOPED_TRACE(fmt::format("needs_gpu={} job_count={} unit_count={} later_unit_count={}", needs_gpu, job_count,
                             unit_count, later_unit_count));
    const auto make_tasks = [&](int task_count, int count) {
      TaskLines tasks = make_independent_tasks(task_count, 500);
      for (TaskLine& task : tasks)
        std::tie(task.needs_gpu, task.gpu_count, task.cpus) = std::tuple(needs_gpu, count, needs_gpu ? 1 : count);
      return tasks;
    };
    Scenario scenario = make_scenario(1, make_tasks(60, unit_count));
    scenario.workers[0].cpus = 4;
    scenario.workers[0].resource_counts = {{"gpu", 4}};
    if (job_count == 2) scenario.jobs.push_back(compile_job(make_tasks(60, unit_count)));
    scenario.jobs.push_back(compile_job(make_tasks(1, later_unit_count), 2 * kSecond));
    EXPECT_LT(run_to_success(scenario).job_statuses.at(job_count).elapsed_seconds(), 4);
  }
}

TEST(FairnessTest, NarrowJobFillsTheWorkerBetweenWideTasks) {
  for (const bool needs_gpu : {false, true}) {
    for (const int unit_count : {1, 2}) {
      SCOPED_TRACE(fmt::format("needs_gpu={} unit_count={}", needs_gpu, unit_count));
      const auto make_tasks = [&](int task_count, int sleep_ms, int count) {
        TaskLines tasks = make_independent_tasks(task_count, sleep_ms);
        for (TaskLine& task : tasks)
          std::tie(task.needs_gpu, task.gpu_count, task.cpus) = std::tuple(needs_gpu, count, needs_gpu ? 1 : count);
        return tasks;
      };
      Scenario scenario = make_scenario(1, make_tasks(16, 200, 8));
      scenario.workers[0].cpus = 8;
      scenario.workers[0].resource_counts = {{"gpu", 8}};
      scenario.jobs.push_back(compile_job(make_tasks(16 / unit_count, 2000, unit_count), 150 * kMillisecond));
      // One job after the other takes 7.2 s.
      const SimulationResult result = run_to_success(scenario);
      for (const pb::JobStatus& status : result.job_statuses) EXPECT_LT(status.elapsed_seconds(), 8);
    }
  }
}

TEST(FairnessTest, JobsThatWaitForOneWorkerDoNotBlockLaterJob) {
  for (const TaskLine& task : {TaskLine{.name = "gpu", .sleep_ms = 10'000, .needs_gpu = true},
                               TaskLine{.name = "wide", .sleep_ms = 10'000, .cpus = 4}}) {
    SCOPED_TRACE(task.name);
    Scenario scenario = make_scenario(2, {task});
    scenario.workers[0].cpus = 4;
    scenario.workers[0].resource_counts = {{"gpu", 1}};
    for (int index = 0; index < 40; ++index) scenario.jobs.push_back(compile_job({task}, kSecond));
    scenario.jobs.push_back(compile_job(make_independent_tasks(4, 100), 2 * kSecond));
    EXPECT_LT(run_to_success(scenario).job_statuses.back().elapsed_seconds(), 1);
  }
}

TEST(FairnessTest, JobsThatWaitForTheLargerDiskDoNotBlockLaterJob) {
  const TaskLine task = {.name = "large", .sleep_ms = 10'000, .disk_hint_bytes = 200 * kMegabyte};
  Scenario scenario = make_scenario(2, {task});
  scenario.workers[0].disk_limit_bytes = 100'000 * kMegabyte;
  scenario.workers[1].disk_limit_bytes = 100 * kMegabyte;
  for (int index = 0; index < 40; ++index) scenario.jobs.push_back(compile_job({task}, kSecond));
  scenario.jobs.push_back(compile_job({{.name = "small", .disk_hint_bytes = kMegabyte}}, 2 * kSecond));
  EXPECT_LT(run_to_success(scenario).job_statuses.back().elapsed_seconds(), 1);
}

TEST(StragglerTest, SlowWorkerDoesNotSetTail) {
  Scenario scenario = make_scenario(8, make_cohorts(32, 20 * kMegabyte, kMegabyte, 100));
  const double normal_seconds = measure_seconds(scenario);
  scenario.workers[1].slowdown = 10;
  EXPECT_LT(measure_seconds(scenario), 1.4 * normal_seconds);
}

TEST(StragglerTest, SlowWorkerRunsTasksThatFitNoOtherWorker) {
  TaskLines tasks = make_independent_tasks(200, 100);
  tasks.push_back({.name = "long", .inputs = {"task-199/o0"}, .sleep_ms = 50'000});
  Scenario scenario = make_scenario(8, tasks);
  scenario.workers[0].cpus = 4;
  scenario.workers[0].slowdown = 10;
  // The slowdown is known by then, and the long task keeps the core from starting a task by itself.
  scenario.jobs.push_back(compile_job({{.name = "wide", .sleep_ms = 100, .cpus = 2}}, 10 * kSecond));
  EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 2);
}

TEST(StragglerTest, SlowLinkDoesNotSetTail) {
  // Each cohort spans two workers, which exchange half of its bytes.
  TaskLines tasks = make_cohorts(8, 20 * kMegabyte, 20 * kMegabyte, 100);
  Scenario scenario = make_scenario(16, tasks);
  const double normal_seconds = measure_seconds(scenario);
  scenario.workers[1].link_bytes_per_second /= 10;
  // Another worker runs two parts, which doubles the time of that cohort.
  EXPECT_LT(measure_seconds(scenario), 2.5 * normal_seconds);
}

TEST(StragglerTest, OtherWorkGoesOnBeforeKilledWorkerIsLost) {
  Scenario scenario = make_scenario(8, make_cohorts(64, 20 * kMegabyte, kMegabyte, 200));
  // Each cohort needs the disks of two workers.
  for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 1100 * kMegabyte;
  const double normal_seconds = measure_seconds(scenario);
  scenario.faults = {{2 * kSecond, FaultKind::kWorkerCrash, 1, 200 * kSecond}};
  scenario.jobs.push_back(compile_job(make_independent_tasks(14, 100), 5 * kSecond));
  const SimulationResult result = run_to_success(scenario);
  EXPECT_LT(result.job_statuses.at(0).elapsed_seconds(), 1.4 * normal_seconds);
  EXPECT_LT(result.job_statuses.at(1).elapsed_seconds(), 2);
}

TEST(ReplicationTest, CopiesIrreplaceableObjectBeforeItsAbsentHolderIsLost) {
  constexpr uint32_t kWorkerCount = 4;
  const TaskLines tasks = {{.name = "irreplaceable", .rerun = "never"},
                           {.name = "delay", .inputs = {"irreplaceable/o0"}, .sleep_ms = 20'000},
                           {.name = "consumer", .inputs = {"irreplaceable/o0", "delay/o0"}}};
  for (const bool restarts_scheduler : {false, true}) {
    for (uint32_t first = 0; first < kWorkerCount; ++first) {
      for (uint32_t second = 0; second < first; ++second) {
        SCOPED_TRACE(fmt::format("restarts_scheduler={} first={} second={}", restarts_scheduler, first, second));
        Scenario scenario = make_scenario(kWorkerCount, tasks);
        // The second disk is lost before the lease of the first worker expires.
        scenario.faults = {{2 * kSecond, FaultKind::kEmptyDisk, first, 200 * kSecond},
                           {9 * kSecond, FaultKind::kEmptyDisk, second, 200 * kSecond}};
        if (restarts_scheduler) scenario.faults.push_back({3 * kSecond, FaultKind::kSchedulerCrash, 0, kSecond});
        run_to_success(scenario);
      }
    }
  }
}

TEST(DiskTest, ReservationsWithoutSampleEvictNothingFromAmpleDisks) {
  TaskLines tasks;
  TaskLines consumers(64);
  for (int producer = 0; producer < 8; ++producer) {
    tasks.push_back({fmt::format("producer-{}", producer), {}, std::vector(consumers.size(), 20 * kMegabyte), 100});
    for (size_t index = 0; index < consumers.size(); ++index) {
      consumers[index].name = fmt::format("consumer-{}", index);
      consumers[index].inputs.push_back(fmt::format("{}/o{}", tasks.back().name, index));
    }
  }
  tasks.insert(tasks.end(), consumers.begin(), consumers.end());
  EXPECT_EQ(run_to_success(make_scenario(4, tasks)).metrics.eviction_count, 0);
}

TEST(DiskTest, GroupThatFitsItsShareOfTheWorkersIsNotSplitFurther) {
  // Each of the two cohorts writes 1,280 MB in tasks of 80 MB, and has four workers.
  Scenario scenario = make_scenario(8, make_cohorts(2, 10 * kMegabyte, kMegabyte, 100, 16, 8));
  const double ample_seconds = measure_seconds(scenario);
  for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 900 * kMegabyte;
  EXPECT_LT(measure_seconds(scenario), 1.15 * ample_seconds);
}

TEST(DiskTest, WritesTenTimesTheDisksAtLittleCost) {
  Scenario scenario = make_scenario(4, make_cohorts(96, kMegabyte, kMegabyte, 20));
  const double unlimited_seconds = measure_seconds(scenario);
  for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 115 * kMegabyte;
  EXPECT_LT(measure_seconds(scenario), 1.2 * unlimited_seconds);
}

// A cohort writes 48 MB. If it were one part, no worker would have the space for it and the cohorts would take turns.
TEST(DiskTest, CohortsRunInParallelBesideLargeReference) {
  Scenario scenario = make_scenario(16, make_cohorts(64, kMegabyte / 2, 45 * kMegabyte, 500, 16));
  const double unlimited_seconds = measure_seconds(scenario);
  for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 85 * kMegabyte;
  EXPECT_LT(measure_seconds(scenario), 1.3 * unlimited_seconds);
}

TEST(DiskTest, CohortsRunInParallelBesideOutputsOfWaitingJob) {
  Scenario scenario = make_scenario(16, make_cohorts(64, kMegabyte / 2, 100, 500, 16));
  scenario.jobs[0].submit_time = 2 * kSecond;
  // This job holds 45 MB per worker until the other has ended.
  TaskLines waiting_tasks = {{"barrier", {}, {100}, 500'000}};
  for (int index = 0; index < 16 * 15; ++index) {
    waiting_tasks.push_back({fmt::format("write-{}", index), {}, {3 * kMegabyte}, 10});
    waiting_tasks.push_back({fmt::format("read-{}", index), {fmt::format("write-{}/o0", index), "barrier/o0"}});
  }
  scenario.jobs.push_back(compile_job(waiting_tasks));
  const auto measure_cohort_seconds = [&] {
    return std::ranges::min(run_to_success(scenario).job_statuses, {}, &pb::JobStatus::elapsed_seconds)
        .elapsed_seconds();
  };
  const double unlimited_seconds = measure_cohort_seconds();
  for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 85 * kMegabyte;
  EXPECT_LT(measure_cohort_seconds(), 1.3 * unlimited_seconds);
}

TEST(DiskTest, FinishesTwoJobsWhoseCohortsExceedOneDisk) {
  for (const uint64_t limit_megabytes : {36, 45, 60}) {
    SCOPED_TRACE(limit_megabytes);
    Scenario scenario = make_scenario(4, make_cohorts(12, kMegabyte, kMegabyte, 20));
    scenario.jobs.push_back(compile_job(make_cohorts(12, kMegabyte, kMegabyte, 50)));
    for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = limit_megabytes * kMegabyte;
    for (const WorkerResult& worker : run_to_success(scenario).workers) {
      EXPECT_LE(worker.statistics.peak_disk_bytes, limit_megabytes * kMegabyte);
    }
  }
}

// Each job has 4 groups in which 40 producers write 96 MB for 12 consumers.
Scenario make_wide_group_scenario(int job_count, uint32_t cpus) {
  Scenario scenario = make_scenario(4, {{"first"}});
  scenario.jobs.clear();
  for (int job = 0; job < job_count; ++job) {
    scenario.jobs.push_back(compile_job(make_cohorts(4, 200'000, kMegabyte, 50 + 7 * job, 40, 12)));
  }
  for (WorkerSettings& worker : scenario.workers) worker = {.cpus = cpus, .disk_limit_bytes = 60 * kMegabyte};
  return scenario;
}

// Each cohort writes 288 MB in tasks of 12 MB. The 8 disks hold 480 MB, so space limits the concurrency.
TaskLines make_large_cohorts() { return make_cohorts(8, kMegabyte, kMegabyte, 300, 24, 12); }

Scenario make_full_disk_scenario(const TaskLines& tasks) {
  Scenario scenario = make_scenario(8, tasks);
  for (WorkerSettings& worker : scenario.workers)
    worker = {.cpus = 4, .disk_limit_bytes = 60 * kMegabyte, .link_bytes_per_second = 1e9};
  return scenario;
}

TEST(DiskTest, LaterTasksLeaveSpaceForEarlierOnesToRunConcurrently) {
  // With space for only one earlier task, it takes 27 s.
  EXPECT_LT(measure_seconds(make_full_disk_scenario(make_large_cohorts())), 22);
}

TEST(DiskTest, PlansRarelyMoveTasksToFullWorkers) {
  // Without a cost for such moves, there are 2,700.
  EXPECT_LT(run_to_success(make_full_disk_scenario(make_large_cohorts())).metrics.moved_task_count, 1900);
}

TEST(DiskTest, FullWorkersKeepSecondCopiesOfFinishedCohorts) {
  TaskLines tasks = make_large_cohorts();
  TaskLine gather = {"gather"};
  for (TaskLine& task : tasks) {
    if (!task.name.starts_with("consumer")) continue;
    task.output_sizes = {100'000};
    gather.inputs.push_back(task.name + "/o0");
  }
  tasks.push_back(gather);
  Scenario scenario = make_full_disk_scenario(tasks);
  scenario.jobs[0].submit_time = 20 * kSecond;
  // The first loss raises the estimated loss rate, so that copies are made before the second.
  scenario.faults = {{kSecond, FaultKind::kEmptyDisk, 0, kSecond}, {28 * kSecond, FaultKind::kEmptyDisk, 3, kSecond}};
  // The loss of a finished cohort's output would rerun its 24 producers.
  EXPECT_LT(run_to_success(scenario).job_statuses.at(0).rerun_count(), 24);
}

TEST(DiskTest, FinishesJobsThatFitOnlyOneOrTwoAtATime) {
  for (const uint32_t cpus : {1, 4}) {
    SCOPED_TRACE(cpus);
    run_to_success(make_wide_group_scenario(4, cpus));
  }
}

TEST(DiskTest, SixJobsTakeAboutAsLongAsOneJobWithTheirGroups) {
  const auto measure_jobs = [](int job_count) {
    const TaskLines tasks = make_cohorts(60 / job_count, 200'000, kMegabyte, 50, 40, 12);
    Scenario scenario = make_scenario(16, tasks);
    scenario.jobs.resize(job_count, compile_job(tasks));
    for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 32 * kMegabyte;
    return measure_seconds(scenario);
  };
  EXPECT_LT(measure_jobs(6), 1.6 * measure_jobs(1));
}

TEST(DiskTest, SecondCopiesDoNotBlockDownloadsOfInputs) {
  Scenario scenario = make_scenario(8, make_cohorts(12, 200'000, kMegabyte, 50, 40, 12));
  for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = 32 * kMegabyte;
  const double normal_seconds = measure_seconds(scenario);
  scenario.scheduler_options.replication = ReplicationPolicy::kAll;
  EXPECT_LT(measure_seconds(scenario), 2 * normal_seconds);
}

TEST(FairnessTest, WideTaskRunsOnWorkerThatJobWithHigherPriorityCannotUse) {
  TaskLines urgent_tasks = make_independent_tasks(40, 1000);
  for (TaskLine& task : urgent_tasks) task.memory_bytes = 3000 * kMegabyte;
  Scenario scenario = make_scenario(2, urgent_tasks);
  scenario.jobs = {compile_job(urgent_tasks, 50 * kMillisecond, 1),
                   compile_job({{.name = "wide", .sleep_ms = 100, .cpus = 2}}, kSecond)};
  scenario.workers[0].cpus = 2;
  scenario.workers[0].memory_bytes = 1000 * kMegabyte;
  EXPECT_LT(run_to_success(scenario).job_statuses.at(1).elapsed_seconds(), 2);
}

TEST(FairnessTest, SmallJobDoesNotWaitForGroupsThatFillTheDisks) {
  Scenario scenario = make_wide_group_scenario(3, 1);
  scenario.jobs.push_back(compile_job(make_cohorts(1, 1000, 1000, 10), 2 * kSecond));
  const SimulationResult result = run_to_success(scenario);
  EXPECT_GT(result.job_statuses.at(2).elapsed_seconds(), 5);
  EXPECT_LT(result.job_statuses.at(3).elapsed_seconds(), 2);
}

TEST(BroadcastTest, ReachesEachWorkerOnceThroughRelays) {
  for (const auto& [size_bytes, slow_link_factor] :
       {std::pair(20 * kMegabyte, 1), {500 * kMegabyte, 1}, {500 * kMegabyte, 10}}) {
    SCOPED_TRACE(fmt::format("size_bytes={} slow_link_factor={}", size_bytes, slow_link_factor));
    TaskLines tasks = make_independent_tasks(640, 10, {"source/o0"});
    tasks.push_back({"source", {}, {size_bytes}});
    Scenario scenario = make_scenario(64, tasks);
    scenario.hardware.chunk_bytes = 256 << 10;
    scenario.workers[1].link_bytes_per_second /= slow_link_factor;
    const SimulationResult result = run_to_success(scenario);
    for (const WorkerResult& worker : result.workers) {
      EXPECT_LE(worker.received_bytes, 1.05 * size_bytes);
      EXPECT_LE(worker.sent_bytes, 4 * size_bytes);
    }
    // 2.5 transfers of 500 MB, and the run time of the tasks.
    EXPECT_LT(result.makespan_us, 14 * kSecond);
  }
}

TEST(BroadcastTest, RelaysWithLongDelaysDoNotFormLongChain) {
  TaskLines tasks = make_independent_tasks(128, 20'000, {"source/o0"});
  tasks.push_back({"source", {}, {20 * kMegabyte}});
  Scenario scenario = make_scenario(128, tasks);
  scenario.hardware.chunk_bytes = 10 * kMegabyte;
  // Each relay adds 0.1 s, so one chain would take 13 s.
  EXPECT_LT(measure_seconds(scenario), 20 + 3.5);
}

// Two zones, of which the second has every other worker. The job comes after the survey, or at `submit_time`.
Scenario make_zone_scenario(size_t worker_count, const TaskLines& tasks, const CrossZoneSettings& settings,
                            TimeUs submit_time = 2 * kSecond) {
  Scenario scenario = make_scenario(worker_count, tasks);
  scenario.hardware.cross_zone = settings;
  scenario.jobs[0].submit_time = submit_time;
  for (size_t index = 1; index < worker_count; index += 2) scenario.workers[index].zone = 1;
  return scenario;
}

TEST(ZoneTest, GroupsStayWithinLearnedOrStatedZones) {
  struct TestCase {
    std::string_view name;
    CrossZoneSettings settings;
    TimeUs submit_time = 2 * kSecond;
    bool has_stated_zones = false;
  };
  const TestCase test_cases[] = {
      {"slow pairs", {.pair_bytes_per_second = 30e6}},
      {"job during the survey", {.pair_bytes_per_second = 10e6}, 200 * kMillisecond},
      {"shared link that only several pairs fill", {.shared_bytes_per_second = 75e6}},
      {"stated", {}, 50 * kMillisecond, true},
  };
  for (const auto& [name, settings, submit_time, has_stated_zones] : test_cases) {
    SCOPED_TRACE(name);
    Scenario scenario = make_zone_scenario(8, make_cohorts(2, kMegabyte, 100, 500, 16, 8), settings, submit_time);
    scenario.has_stated_zones = has_stated_zones;
    const SimulationResult result = run_to_success(scenario);
    EXPECT_LT(result.cross_zone_bytes, result.job_statuses.at(0).bytes_transferred() / 10);
  }
}

TEST(ZoneTest, GroupsThatContinueBehindABarrierStayWithinZones) {
  TaskLines tasks = make_cohorts(2, kMegabyte, 100, 500, 32, 8);
  TaskLine barrier = {"barrier"};
  for (const TaskLine& task : TaskLines(tasks)) {
    if (!task.name.starts_with("consumer")) continue;
    barrier.inputs.push_back(task.name + "/o0");
    tasks.push_back({"after-" + task.name, {"barrier/o0", task.name + "/o0"}});
  }
  tasks.push_back(barrier);
  const SimulationResult result = run_to_success(make_zone_scenario(8, tasks, {.pair_bytes_per_second = 30e6}));
  EXPECT_LT(result.cross_zone_bytes, result.job_statuses.at(0).bytes_transferred() / 10);
}

TEST(ZoneTest, BroadcastCrossesOnce) {
  TaskLines tasks = make_independent_tasks(200, 1000, {"shared/o0"});
  tasks.push_back({"shared", {}, {100 * kMegabyte}});
  const SimulationResult result = run_to_success(make_zone_scenario(24, tasks, {.pair_bytes_per_second = 30e6}));
  EXPECT_EQ(result.job_statuses.at(0).bytes_transferred(), 23 * 100 * kMegabyte);
  EXPECT_LT(result.cross_zone_bytes, 110 * kMegabyte);
}

// The workers that join during the job are probed while some links carry its transfers.
TEST(ZoneTest, BusyLinksShowNoFalseZones) {
  for (const bool has_zones : {false, true}) {
    SCOPED_TRACE(fmt::format("has_zones={}", has_zones));
    Scenario scenario = make_zone_scenario(12, make_cohorts(24, 40 * kMegabyte, 2000 * kMegabyte, 10'000),
                                           {.pair_bytes_per_second = has_zones ? 30e6 : 0});
    for (size_t index = 0; index < scenario.workers.size(); ++index) {
      scenario.workers[index].disk_limit_bytes = 100'000 * kMegabyte;
      scenario.workers[index].start_time = index < 8 ? 0 : static_cast<TimeUs>(index - 6) * 15 * kSecond;
    }
    scenario.hardware.chunk_bytes = 4 * kMegabyte;
    scenario.deadline = 2000 * kSecond;
    scenario.status_interval_us = 15 * kSecond;
    EXPECT_EQ(run_to_success(scenario).sampled_zones.size(), has_zones ? 2 : 0);
  }
}

TEST(ZoneTest, SilentWorkerDelaysTasksOnlyBriefly) {
  Scenario scenario = make_zone_scenario(8, {{"task"}}, {}, 300 * kMillisecond);
  scenario.faults = {{0, FaultKind::kBlockedDataPort, 7, 600 * kSecond}};
  EXPECT_LT(measure_seconds(scenario), 2.5);
}

}  // namespace
}  // namespace handoff::simulation
