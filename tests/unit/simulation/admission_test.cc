// Jobs that fit must finish, whatever the policy proposes.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;
// With 0, tasks without hints share a small disk as they share a real one.
const std::array<uint64_t, 2> kMinSharedDiskSizes = {SchedulerOptions().min_shared_disk_bytes, 0};

constexpr char kStoreKey[] = R"(,"store":"file:///store")";

class AdmissionFixture : public testing::Test {
 protected:
  virtual PolicyKind get_policy() const = 0;

  // Returns the name of the task's output as a JSON string. `inputs` is a list of those.
  std::string add_task(const std::vector<std::string>& inputs, uint64_t size_bytes, bool has_hint = false,
                       int failure_count = 0) {
    const std::string name = fmt::format("t{}", task_count_++);
    job_text_ += fmt::format(R"({{"name":"{0}","inputs":[{1}],"outputs":["o"]{2},"rerun":"{6}",)"
                             R"("command":["task","{0}","--sleep-ms","200","--fail-attempts","{4}",)"
                             R"("--random-outputs","{5}","o:{3}"]}})"
                             "\n",
                             name, fmt::join(inputs, ","), has_hint ? fmt::format(R"(,"disk":{})", size_bytes) : "",
                             size_bytes, failure_count, has_random_outputs_ ? 1 : 0, rerun_mode_);
    return fmt::format(R"("{}/o")", name);
  }

  void add_sample_region_grid(uint64_t sample_bytes, uint64_t call_bytes) {
    std::vector<std::vector<std::string>> region_calls(16);
    for (int sample = 0; sample < 12; ++sample) {
      const std::string alignment = add_task({}, sample_bytes);
      for (std::vector<std::string>& calls : region_calls) calls.push_back(add_task({alignment}, call_bytes));
    }
    for (const std::vector<std::string>& calls : region_calls) add_task(calls, 1);
  }

  // Returns the status of the first copy of the job. The checker rejects a needless failure of any copy.
  pb::JobStatus run_job(size_t worker_count, uint64_t disk_limit_bytes, size_t job_count = 1,
                        std::vector<Fault> faults = {}) {
    const SimulationResult result = run_simulation(
        {.policy = get_policy(),
         .scheduler_options = scheduler_options_,
         .workers = std::vector<WorkerSettings>(worker_count, {.disk_limit_bytes = disk_limit_bytes}),
         .jobs = std::vector<JobScenario>(
             job_count, {.graph = compile_json_lines(job_text_).value().graph, .may_exceed_disks = true}),
         .faults = std::move(faults),
         .invariant_check_period = 16,
         .deadline = 1000 * kSecond});
    EXPECT_EQ(result.violation, "");
    return result.job_statuses.empty() ? pb::JobStatus() : result.job_statuses[0];
  }

  // Returns the tasks that were added, and starts the next job.
  JobScenario take_job(int priority, TimeUs submit_time, std::string_view extra_keys = "") {
    task_count_ = 0;
    const std::string text =
        fmt::format("{{\"name\":\"job\",\"priority\":{}{}}}\n{}", priority, extra_keys, std::exchange(job_text_, ""));
    return {.graph = compile_json_lines(text).value().graph, .submit_time = submit_time, .may_exceed_disks = true};
  }

  // Adds downloads of 10 MB with rerun=never, each reduced to one byte. Returns the last output.
  std::string add_downloads(int count) {
    std::vector<std::string> inputs;
    for (; count > 0; --count) {
      rerun_mode_ = "never";
      const std::string download = add_task(inputs, 10 * kMegabyte, true);
      rerun_mode_ = "consistent";
      inputs = {add_task({download}, 1, true)};
    }
    return inputs[0];
  }

  // Adds two downloads that are needed at the same time, so that only one copy of each fits. Returns the last output.
  std::string add_overlapping_downloads() {
    job_text_ +=
        R"({"name":"a","outputs":["o","log"],"disk":10000001,"rerun":"never","command":["task","a","o:10000000","log:1"]}
{"name":"b","inputs":["a/log"],"outputs":["o","log"],"disk":10000001,"rerun":"never","command":["task","b","o:10000000","log:1"]}
{"name":"c","inputs":["a/o","b/log"],"outputs":["o"],"disk":1,"rerun":"never","command":["task","c","o:1"]}
{"name":"d","inputs":["b/o","c/o"],"outputs":["o"],"disk":1,"rerun":"never","command":["task","d","o:1"]}
)";
    return R"("d/o")";
  }

  // Adds a task that runs for 60 s and writes one byte. Returns its output.
  std::string add_long_task(const std::string& input) {
    job_text_ += fmt::format(R"({{"name":"long","inputs":[{}],"outputs":["o"],"disk":1,)"
                             R"("command":["task","long","--sleep-ms","60000","o:1"]}})"
                             "\n",
                             input);
    return R"("long/o")";
  }

  // Runs `job`, after any other `jobs`, on two workers that each have space for one download. Returns the violation.
  // The simulator cancels a job that waits for space, so this also expects that `job` has finished.
  std::string run_on_minimal_disks(JobScenario job, std::vector<Fault> faults, uint64_t seed = 1,
                                   std::vector<JobScenario> jobs = {}) {
    job.has_minimal_disks = true;
    jobs.push_back(job);
    const WorkerSettings worker = {
        .disk_limit_bytes = 19 * kMegabyte, .link_bytes_per_second = 2e7, .reports_exit = false};
    const SimulationResult result = run_simulation({.seed = seed,
                                                    .policy = get_policy(),
                                                    .workers = {worker, worker},
                                                    .jobs = std::move(jobs),
                                                    .faults = std::move(faults),
                                                    .deadline = 1000 * kSecond});
    if (!result.violation.empty() || result.job_statuses.back().state() == "finished") return result.violation;
    return "the job has state=" + result.job_statuses.back().state();
  }

  // Runs `job` on disks of 45 and 19 MB, and empties the first after 40 s.
  SimulationResult run_with_loss_of_larger_disk(const JobScenario& job, std::vector<Fault> faults = {}) const {
    faults.push_back({40 * kSecond, FaultKind::kEmptyDisk, 0, kSecond});
    return run_simulation({.policy = get_policy(),
                           .workers = {{.disk_limit_bytes = 45 * kMegabyte}, {.disk_limit_bytes = 19 * kMegabyte}},
                           .jobs = {job},
                           .faults = faults,
                           .deadline = 1000 * kSecond});
  }

  SchedulerOptions scheduler_options_;  // For run_job.
  std::string job_text_;
  // For the tasks that are added next.
  bool has_random_outputs_ = false;
  std::string rerun_mode_ = "consistent";

 private:
  int task_count_ = 0;
};

class AdmissionTest : public AdmissionFixture, public testing::WithParamInterface<PolicyKind> {
  PolicyKind get_policy() const override { return GetParam(); }
};

// A sweep over the time of a fault has one test for each second, so that its slow simulations run in different shards.
class AdmissionSweepTest : public AdmissionFixture, public testing::WithParamInterface<std::tuple<PolicyKind, int>> {
  PolicyKind get_policy() const override { return std::get<PolicyKind>(GetParam()); }
};

TEST_P(AdmissionTest, GrowingChainsWithHintsFinishOnTheSpaceOfOne) {
  for (int chain = 0; chain < 60; ++chain) {
    add_task({add_task({add_task({}, 4 * kMegabyte, true)}, 40 * kMegabyte, true)}, kMegabyte, true);
  }
  EXPECT_EQ(run_job(1, 44 * kMegabyte).state(), "finished");
  EXPECT_EQ(run_job(1, 80 * kMegabyte).state(), "finished");
}

TEST_P(AdmissionTest, GrowingChainsWithoutHintsFinishOnTheSpaceOfTwo) {
  for (int chain = 0; chain < 60; ++chain)
    add_task({add_task({add_task({}, 4 * kMegabyte)}, 40 * kMegabyte)}, kMegabyte);
  EXPECT_EQ(run_job(1, 88 * kMegabyte).state(), "finished");
}

TEST_P(AdmissionTest, StartedJobKeepsItsSpaceAcrossARetryAndASchedulerRestart) {
  const std::string first_root = add_task({}, 10 * kMegabyte, true);
  add_task({first_root, add_task({}, 10 * kMegabyte, true, 1)}, 5 * kMegabyte, true);
  for (TimeUs time = 0; time < 2 * kSecond; time += 100 * kMillisecond) {
    SCOPED_TRACE(time);
    EXPECT_EQ(run_job(1, 30 * kMegabyte, 3, {{time, FaultKind::kSchedulerCrash, 0, kMillisecond}}).state(), "finished");
  }
}

TEST_P(AdmissionTest, OutputThatIsPinnedAfterTwoRollbacksYieldsItsSpace) {
  has_random_outputs_ = true;
  std::string output =
      add_task({add_task({add_task({}, 10 * kMegabyte, true)}, kMegabyte, true)}, 30 * kMegabyte, true);
  for (int step = 0; step < 150; ++step) output = add_task({output}, kMegabyte, true);
  const pb::JobStatus status =
      run_job(1, 31 * kMegabyte, 1,
              {{5 * kSecond, FaultKind::kEmptyDisk, 0, kSecond}, {25 * kSecond, FaultKind::kEmptyDisk, 0, kSecond}});
  EXPECT_EQ(status.state(), "finished");
  EXPECT_GE(status.rerun_count(), 6);
}

TEST_P(AdmissionTest, OrderReleasesOneInputFileBeforeALargeTaskReadsAnother) {
  const std::string text = R"({"files":{"f2":"f2","f1":"f1"},"store":"file:///store"}
{"name":"a","outputs":["o"],"disk":1600,"command":["task","a","o:1600"]}
{"name":"e","inputs":["a/o","d/o"],"outputs":["p","o"],"disk":8400,"command":["task","e","p:6900","o:1500"]}
{"name":"c","inputs":["files/f2","b/o"],"outputs":["o"],"disk":500,"command":["task","c","o:500"]}
{"name":"b","inputs":["a/o"],"outputs":["o"],"disk":1000,"command":["task","b","o:1000"]}
{"name":"f","outputs":["o"],"disk":1300,"command":["task","f","o:1300"]}
{"name":"d","inputs":["files/f1"],"outputs":["o"],"disk":6000,"command":["task","d","o:6000"]}
{"name":"h","inputs":["a/o","d/o"],"command":["task","h"]}
{"name":"g","inputs":["f/o","e/o"],"outputs":["o"],"disk":4400,"command":["task","g","o:4400"]}
)";
  const CompileOptions options = {.known_contents = {{"f1", {9900, {1, 1}}}, {"f2", {8500, {2, 1}}}}};
  const SimulationResult result =
      run_simulation({.policy = GetParam(),
                      .workers = {{.disk_limit_bytes = 21500}},
                      .jobs = {{.graph = compile_json_lines(text, options).value().graph, .may_exceed_disks = true}},
                      .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
}

TEST_P(AdmissionTest, JobThatNeedsTheWholeDiskLeavesAStartedJobItsHalf) {
  const std::string held_output = add_task({}, 15 * kMegabyte);
  std::string step_output = held_output;
  for (int step = 0; step < 20; ++step) step_output = add_task({step_output}, 1);
  add_task({held_output, step_output}, 34 * kMegabyte);
  const JobScenario started_job = take_job(0, 50 * kMillisecond);
  std::vector<std::string> outputs(30);
  for (std::string& output : outputs) output = add_task({}, 3 * kMegabyte);
  add_task(outputs, 1);
  const SimulationResult result = run_simulation({.policy = GetParam(),
                                                  .workers = {{.disk_limit_bytes = 100 * kMegabyte}},
                                                  .jobs = {started_job, take_job(1, kSecond)},
                                                  .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  ASSERT_EQ(result.job_statuses.size(), 2);
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
}

TEST_P(AdmissionTest, UncollectedResultOfAStaleTaskYieldsItsSpaceToTheRerun) {
  const std::string text =
      R"({"name":"a","outputs":["o"],"disk":1000,"command":["task","a","--random-outputs","1","o:1000"]}
{"name":"b","inputs":["a/o"],"outputs":["o","r"],"results":["r"],"disk":3000000,"command":["task","b","o:0","r:3000000"]}
{"name":"c","inputs":["b/o"],"outputs":["o"],"disk":1,"command":["task","c","--sleep-ms","4000","o:1"]}
{"name":"d","inputs":["a/o","c/o"],"outputs":["o"],"disk":1,"command":["task","d","o:1"]}
)";
  uint64_t max_rerun_count = 0;
  // The fault corrupts a random replica. If that is the output of `a`, then `b` reruns before its result has arrived.
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const SimulationResult result =
        run_simulation({.seed = seed,
                        .policy = GetParam(),
                        .workers = {{.disk_limit_bytes = 4 * kMegabyte, .link_bytes_per_second = 1e5}},
                        .jobs = {{.graph = compile_json_lines(text).value().graph, .may_exceed_disks = true}},
                        .faults = {{2 * kSecond, FaultKind::kCorruptReplica}},
                        .deadline = 1000 * kSecond});
    ASSERT_EQ(result.violation, "") << "seed=" << seed;
    EXPECT_EQ(result.job_statuses.at(0).state(), "finished") << "seed=" << seed;
    max_rerun_count = std::max(max_rerun_count, result.job_statuses.at(0).rerun_count());
  }
  EXPECT_GE(max_rerun_count, 2);
}

TEST_P(AdmissionTest, GridWithLargeSamplesGoesBySample) {
  add_sample_region_grid(4 * kMegabyte, 1000);
  for (const uint64_t min_shared_disk_bytes : kMinSharedDiskSizes) {
    scheduler_options_.min_shared_disk_bytes = min_shared_disk_bytes;
    EXPECT_EQ(run_job(2, 16 * kMegabyte).state(), "finished") << "min_shared_disk_bytes=" << min_shared_disk_bytes;
  }
}

TEST_P(AdmissionTest, GridWithLargeCallsGoesByRegion) {
  add_sample_region_grid(1000, kMegabyte / 2);
  for (const uint64_t min_shared_disk_bytes : kMinSharedDiskSizes) {
    scheduler_options_.min_shared_disk_bytes = min_shared_disk_bytes;
    EXPECT_EQ(run_job(2, 16 * kMegabyte).state(), "finished") << "min_shared_disk_bytes=" << min_shared_disk_bytes;
  }
}

// The downloads do not fit beside each other, so only a store can keep them for the reruns of their consumers.
TEST_P(AdmissionTest, JobWithIrreplaceableInputsSurvivesALossOnMinimalDisks) {
  for (const int sample_count : {3, 6}) {
    std::vector<std::string> summaries;
    for (int sample = 0; sample < sample_count; ++sample) {
      rerun_mode_ = "never";
      const std::string download = add_task({}, 10 * kMegabyte, true);
      rerun_mode_ = "consistent";
      summaries.push_back(add_task({add_task({download}, kMegabyte, true)}, kMegabyte, true));
    }
    std::string output = add_task(summaries, 1, true);
    for (int count = 0; count < 10; ++count) output = add_task({output}, 1, true);
    JobScenario job = take_job(0, 0, kStoreKey);
    job.has_minimal_disks = true;
    for (TimeUs time = 0; time < 14 * kSecond; time += 430 * kMillisecond) {
      const SimulationResult result = run_simulation(
          {.policy = GetParam(),
           .workers = std::vector<WorkerSettings>(2, {.disk_limit_bytes = (10 + sample_count) * kMegabyte}),
           .jobs = {job},
           .faults = {{time, FaultKind::kEmptyDisk, static_cast<uint32_t>(time / kMillisecond / 430 % 2), kSecond}},
           .deadline = 1000 * kSecond});
      ASSERT_EQ(result.violation, "") << "sample_count=" << sample_count << " time_us=" << time;
      EXPECT_EQ(result.job_statuses.at(0).state(), "finished")
          << "sample_count=" << sample_count << " time_us=" << time;
    }
  }
}

TEST_P(AdmissionTest, JobThatFilledASingleDiskGetsSecondCopiesWhenAWorkerJoins) {
  add_downloads(30);
  const JobScenario job = take_job(0, 0, kStoreKey);
  for (TimeUs time = 27 * kSecond; time < 36 * kSecond; time += 430 * kMillisecond) {
    EXPECT_EQ(run_on_minimal_disks(job, {{100 * kMillisecond, FaultKind::kEmptyDisk, 0, 24 * kSecond},
                                         {time, FaultKind::kEmptyDisk, 0, kSecond}}),
              "")
        << "time_us=" << time;
  }
}

// The loss of `split/large` changes `split/small`, and the rollback of `join` reads the download again.
TEST_P(AdmissionTest, JobKeepsTheInputsOfAPossibleRollback) {
  job_text_ += fmt::format(R"({{"name":"fetch","inputs":[{}],"outputs":["o","log"],"disk":10000001,"rerun":"never",)"
                           R"("command":["task","fetch","o:10000000","log:1"]}}
{{"name":"split","inputs":["fetch/log"],"outputs":["small","large"],"disk":8000001,)"
                           R"("command":["task","split","--random-outputs","1","small:1","large:8000000"]}}
{{"name":"join","inputs":["fetch/o","split/small"],"outputs":["o"],"disk":1,"command":["task","join","o:1"]}}
{{"name":"grow","inputs":["join/o"],"outputs":["o"],"disk":10000000,"command":["task","grow","--sleep-ms","900","o:1"]}}
{{"name":"also","inputs":["join/o"],"outputs":["o"],"disk":10000000,"command":["task","also","o:1"]}}
{{"name":"last","inputs":["grow/o","also/o","split/large"],"disk":1,"command":["task","last"]}})",
                           add_downloads(2));
  const JobScenario job = take_job(0, 0, kStoreKey);
  for (TimeUs time = 6 * kSecond; time < 12 * kSecond; time += 100 * kMillisecond) {
    for (const uint32_t worker : {0, 1})
      EXPECT_EQ(run_on_minimal_disks(job, {{time, FaultKind::kEmptyDisk, worker, kSecond}}), "")
          << "time_us=" << time << " worker=" << worker;
  }
}

// The loss of `root/large` makes `stale` rerun. The hint of that task exceeds every disk, so it starts only after the
// stall search has evicted its old output, which `last` still references.
TEST_P(AdmissionTest, JobWithAStoreDoesNotRestoreTheEvictedOutputOfAStaleTask) {
  job_text_ += fmt::format(R"({{"name":"root","outputs":["small","large"],"disk":20000001,)"
                           R"("command":["task","root","--random-outputs","1","small:1","large:20000000"]}}
{{"name":"stale","inputs":["root/small"],"outputs":["o"],"disk":50000000,"command":["task","stale","o:1000"]}}
{{"name":"wait","inputs":["stale/o",{}],"outputs":["o"],"disk":1,"command":["task","wait","--sleep-ms","60000","o:1"]}}
{{"name":"last","inputs":["stale/o","wait/o","root/large"],"disk":1,"command":["task","last"]}})",
                           add_downloads(2));
  // The outage keeps an early spill from saving `root/large`.
  const SimulationResult result =
      run_with_loss_of_larger_disk(take_job(0, 0, kStoreKey), {{0, FaultKind::kStoreOutage, 0, 41 * kSecond}});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_GE(result.job_statuses.at(0).rerun_count(), 2);
}

// The loss of `root/large` rolls `join` back. Its other input derives from downloads that have been deleted.
TEST_P(AdmissionTest, JobWithAStoreKeepsTheDownloadsThatARollbackReads) {
  job_text_ += fmt::format(R"({{"name":"root","outputs":["small","large"],"disk":20000001,)"
                           R"("command":["task","root","--random-outputs","1","small:1","large:20000000"]}}
{{"name":"join","inputs":["root/small",{}],"outputs":["o"],"disk":1,"command":["task","join","--sleep-ms","5000","o:1"]}}
{{"name":"wait","inputs":["join/o"],"outputs":["o"],"disk":1,"command":["task","wait","--sleep-ms","60000","o:1"]}}
{{"name":"last","inputs":["wait/o","root/large"],"disk":1,"command":["task","last"]}})",
                           add_downloads(2));
  const SimulationResult result = run_with_loss_of_larger_disk(take_job(0, 0, kStoreKey));
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_GE(result.job_statuses.at(0).rerun_count(), 2);
}

TEST_P(AdmissionTest, JobWithAStoreKeepsTheInputsOfAnOutputThatExceedsTheOtherDisk) {
  job_text_ += fmt::format(R"({{"name":"large","inputs":[{}],"outputs":["a","b"],"disk":20000001,)"
                           R"("command":["task","large","a:20000000","b:1"]}}
{{"name":"wait","inputs":["large/b"],"outputs":["o"],"disk":1,"command":["task","wait","--sleep-ms","60000","o:1"]}}
{{"name":"last","inputs":["wait/o","large/a"],"disk":1,"command":["task","last"]}})",
                           add_downloads(2));
  const SimulationResult result = run_with_loss_of_larger_disk(take_job(0, 0, kStoreKey));
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_EQ(result.job_statuses.at(0).rerun_count(), 2);  // Of `large`, and of the task that reduces the downloads.
}

// Two downloads and one summary fill a disk, so the summaries cannot get their second copies at the third download.
TEST_P(AdmissionTest, JobWhoseDownloadsFillTheDisksSurvivesALoss) {
  std::vector<std::string> summaries;
  for (const uint64_t summary_bytes : {4'500'000, 4'500'000, 1}) {
    rerun_mode_ = "never";
    const std::string download = add_task({}, 7 * kMegabyte, true);
    rerun_mode_ = "consistent";
    summaries.push_back(add_task({download}, summary_bytes, true));
  }
  add_long_task(fmt::to_string(fmt::join(summaries, ",")));
  const JobScenario job = take_job(0, 0, kStoreKey);
  for (TimeUs time = 6 * kSecond; time < 16 * kSecond; time += 200 * kMillisecond) {
    for (const uint32_t worker : {0, 1})
      EXPECT_EQ(run_on_minimal_disks(job, {{time, FaultKind::kEmptyDisk, worker, kSecond}}), "")
          << "time_us=" << time << " worker=" << worker;
  }
}

// In order, the job fits with two copies. A rerun of the first task would not fit beside a copy of the download.
TEST_P(AdmissionTest, NoRerunDisplacesAnIrreplaceableCopy) {
  const std::string summary = add_task({add_task({}, 12 * kMegabyte, true)}, kMegabyte, true);
  const std::string key = add_task({summary}, 1, true);
  rerun_mode_ = "never";
  const std::string download = add_task({key}, 10 * kMegabyte, true);
  rerun_mode_ = "consistent";
  add_task({summary, download, add_long_task(download)}, 1, true);
  const JobScenario job = take_job(0, kSecond);
  for (const uint32_t worker : {0, 1}) {
    SCOPED_TRACE(worker);
    const SimulationResult result =
        run_simulation({.policy = GetParam(),
                        .scheduler_options = {.replication = ReplicationPolicy::kNone},
                        .workers = std::vector<WorkerSettings>(2, {.disk_limit_bytes = 19 * kMegabyte}),
                        .jobs = {job},
                        .faults = {{30 * kSecond, FaultKind::kEmptyDisk, worker, kSecond}},
                        .deadline = 1000 * kSecond});
    ASSERT_EQ(result.violation, "");
    EXPECT_EQ(result.job_statuses.at(0).rerun_count(), 0);
  }
}

// The first job holds a download for reruns, and waits for the second worker. That copies the download if it exists.
TEST_P(AdmissionTest, JobThatAwaitsAWorkerKeepsItsHoldsWhileAnotherWaitsItsTurn) {
  for (const uint64_t size_bytes : {6 * kMegabyte, 12 * kMegabyte}) {
    SCOPED_TRACE(size_bytes);
    const std::string summary = add_downloads(1);
    job_text_ += fmt::format(
        R"({{"name":"wide","inputs":[{}],"cpus":8,"command":["task","wide","--sleep-ms","10000"]}})", summary);
    const JobScenario waiting_job = take_job(0, 0);
    add_task({add_task({}, 6 * kMegabyte, true), add_task({}, 2 * kMegabyte, true)}, size_bytes, true);
    const SimulationResult result =
        run_simulation({.policy = GetParam(),
                        .workers = {{.disk_limit_bytes = 19 * kMegabyte}, {.cpus = 8, .start_time = 200 * kSecond}},
                        .jobs = {waiting_job, take_job(0, 20 * kSecond)},
                        .deadline = 1000 * kSecond});
    ASSERT_EQ(result.violation, "");
    const bool fits_disk = size_bytes == 6 * kMegabyte;
    EXPECT_EQ(result.job_statuses.at(1).state(), fits_disk ? "finished" : "failed");
    EXPECT_EQ(result.job_statuses.at(0).bytes_transferred() / kMegabyte, 10);
  }
}

// The workers share a machine, so the store protects the downloads.
TEST_P(AdmissionTest, JobWithAStoreSurvivesALossAfterAShortage) {
  add_long_task(add_overlapping_downloads());
  const JobScenario job = take_job(0, 0, kStoreKey);
  const WorkerSettings settings = {
      .disk_limit_bytes = 19 * kMegabyte, .link_bytes_per_second = 2e7, .machine_id = 1, .reports_exit = false};
  for (const uint32_t worker : {0, 1}) {
    const SimulationResult result = run_simulation({.policy = GetParam(),
                                                    .workers = {settings, settings},
                                                    .jobs = {job},
                                                    .faults = {{40 * kSecond, FaultKind::kEmptyDisk, worker, kSecond}},
                                                    .deadline = 1000 * kSecond});
    ASSERT_EQ(result.violation, "") << worker;
    EXPECT_EQ(result.job_statuses.at(0).state(), "finished") << worker;
  }
}

TEST_P(AdmissionTest, JobWaitsForAThirdMachineInsteadOfKeepingOneCopy) {
  add_long_task(add_overlapping_downloads());
  const WorkerSettings settings = {.disk_limit_bytes = 19 * kMegabyte};
  const SimulationResult result = run_simulation({.policy = GetParam(),
                                                  .workers = {settings, settings, {.start_time = 300 * kSecond}},
                                                  .jobs = {take_job(0, 0)},
                                                  .deadline = 1000 * kSecond,
                                                  .status_interval_us = 200 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_THAT(result.sampled_statuses.at(1).notes(),
              testing::ElementsAre(testing::HasSubstr("to keep its outputs with rerun=never")));
}

TEST_P(AdmissionSweepTest, JobThatStoresNothingKeepsItsRedundancyInTheShortageOfAnother) {
  add_overlapping_downloads();
  const JobScenario full_job = take_job(0, 0);
  add_downloads(1);
  const JobScenario job = take_job(0, 500 * kMillisecond);
  const TimeUs first_time = std::get<int>(GetParam()) * kSecond;
  for (TimeUs time = first_time; time < first_time + kSecond; time += 200 * kMillisecond) {
    for (const uint32_t worker : {0, 1})
      EXPECT_EQ(run_on_minimal_disks(job, {{time, FaultKind::kEmptyDisk, worker, kSecond}}, 1, {full_job}), "")
          << "time_us=" << time << " worker=" << worker;
  }
}

// The last downloads do not fit beside each other, and a task without a hint writes half of a disk.
TEST_P(AdmissionTest, JobOnFullDisksKeepsTheCopiesOfIrreplaceableObjects) {
  const std::string first = add_task({}, 10 * kMegabyte, true);
  const std::string second = add_task({add_task({first}, 1, true)}, 10 * kMegabyte);
  rerun_mode_ = "never";
  const std::string key = add_task({second}, 1, true);
  rerun_mode_ = "consistent";
  std::string output = add_task({second, add_task({first, key, add_long_task(key)}, 1, true)}, 1, true);
  for (int count = 0; count < 2; ++count) {
    rerun_mode_ = "never";
    output = add_task({output}, 10 * kMegabyte, true);
    rerun_mode_ = "consistent";
    output = add_task({output}, 1, true);
  }
  const JobScenario job = take_job(0, 0, kStoreKey);
  for (const uint32_t worker : {0, 1})
    EXPECT_EQ(run_on_minimal_disks(job, {{40 * kSecond, FaultKind::kEmptyDisk, worker, kSecond}}), "") << worker;
}

TEST_P(AdmissionTest, WorkerAndItsReplacementCountAsOneHolder) {
  std::string delay = add_task({}, 1, true);
  for (int count = 0; count < 40; ++count) delay = add_task({delay}, 1, true);
  std::vector<std::string> inputs = {delay};
  rerun_mode_ = "never";
  for (int count = 0; count < 10; ++count) inputs.push_back(add_task({}, 1, true));
  add_task(inputs, 1, true);
  const JobScenario job = take_job(0, 0);
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(run_on_minimal_disks(job,
                                   {{5 * kSecond, FaultKind::kEmptyDisk, 0, kMillisecond},
                                    {7 * kSecond, FaultKind::kEmptyDisk, 0, kSecond}},
                                   seed),
              "")
        << "seed=" << seed;
  }
}

// Job 1 is held with 30 MB of outputs that come after its failed task, which needs 40 of the 44 MB.
TEST_P(AdmissionTest, TakeoverLeavesSpaceForEarlierTasks) {
  for (const bool has_hints : {true, false}) {
    SCOPED_TRACE(has_hints ? "every task has a hint" : "a task that writes nothing has no hint");
    std::vector<JobScenario> jobs;
    for (const int failure_count : {9, 0}) {
      const std::string index = add_task({add_task({}, 40 * kMegabyte, true, failure_count)}, 1, true);
      for (int sample = 0; sample < 10; ++sample) add_task({index, add_task({}, 3 * kMegabyte, true)}, 1, true);
      if (!has_hints) add_task({}, 0);
      jobs.push_back(take_job(0, kSecond, R"(,"hold_on_failure":"1h")"));
    }
    jobs[1].predecessor_index = 0;
    const SimulationResult result = run_simulation({.policy = GetParam(),
                                                    .workers = {{.disk_limit_bytes = 44 * kMegabyte}},
                                                    .jobs = jobs,
                                                    .deadline = 1000 * kSecond});
    ASSERT_EQ(result.violation, "");
    EXPECT_EQ(result.job_statuses.at(1).state(), "finished");
    EXPECT_GE(result.job_statuses.at(1).adopted_task_count(), has_hints ? 1 : 2);
  }
}

// With its early copies, the other job books 16 MB of a pool of 19 MB.
TEST_P(AdmissionTest, DownloadsOfAnotherJobDoNotLimitATakeover) {
  std::vector<JobScenario> jobs;
  for (const int failure_count : {9, 0}) {
    add_task({add_task({}, 2 * kMegabyte, true)}, 2 * kMegabyte, true, failure_count);
    jobs.push_back(take_job(0, failure_count == 0 ? 40 * kSecond : 0, R"(,"hold_on_failure":100)"));
  }
  jobs[1].predecessor_index = 0;
  const std::string input = add_task({}, 8 * kMegabyte, true);
  const std::string key = add_long_task(input);
  rerun_mode_ = "never";
  add_task({add_task({key}, 10 * kMegabyte, true)}, 1, true);
  jobs.push_back(take_job(0, 20 * kSecond));
  const SimulationResult result =
      run_simulation({.policy = GetParam(),
                      .workers = std::vector<WorkerSettings>(2, {.cpus = 2, .disk_limit_bytes = 19 * kMegabyte}),
                      .jobs = jobs,
                      .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(1).adopted_task_count(), 1);
}

TEST_P(AdmissionTest, TaskThatExceedsEveryDiskFailsAlone) {
  add_task({}, 100 * kMegabyte);
  for (int chain = 0; chain < 5; ++chain) add_task({add_task({}, kMegabyte)}, kMegabyte);
  for (const uint64_t min_shared_disk_bytes : kMinSharedDiskSizes) {
    SCOPED_TRACE(min_shared_disk_bytes);
    scheduler_options_.min_shared_disk_bytes = min_shared_disk_bytes;
    const pb::JobStatus status = run_job(2, 20 * kMegabyte);
    EXPECT_EQ(status.task_counts().finished(), 10);
    EXPECT_THAT(status.errors(), testing::ElementsAre(testing::StartsWith("task t0 failed: it does not fit")));
  }
}

// The second copy of `never` fits only after `download` is deleted, which requires a second copy of `derived`. That one
// fits only if neither a copy of `unrelated` nor the output of `later` takes its space.
TEST_P(AdmissionTest, CopyThatReleasesSpaceHasPriorityOnFullDisks) {
  const auto add_pinned_task = [&](std::string_view name, std::string_view inputs, int worker, uint64_t size_mb,
                                   std::string_view rerun = "consistent", int sleep_ms = 200) {
    job_text_ += fmt::format(R"({{"name":"{0}","inputs":[{1}],"outputs":["a","b"],{2},"disk":{3},"rerun":"{4}",)"
                             R"("command":["task","{0}","--sleep-ms","{5}","a:{6}","b:1"]}})"
                             "\n",
                             name, inputs, worker == 0 ? R"("cpus":2)" : R"("memory":"2GiB")", size_mb * kMegabyte + 1,
                             rerun, sleep_ms, size_mb * kMegabyte);
  };
  add_pinned_task("unrelated", "", 0, 5);
  add_pinned_task("download", R"("unrelated/b")", 0, 10, "never");
  add_pinned_task("derived", R"("download/a")", 0, 3);
  add_pinned_task("never", R"("derived/b")", 1, 3, "never");
  add_pinned_task("later", R"("derived/b")", 1, 4);
  add_pinned_task("last", R"("unrelated/a","derived/a","never/a","later/a")", 1, 0, "consistent", 100'000);
  JobScenario job = take_job(0, 0, kStoreKey);
  job.has_minimal_disks = true;
  Scenario scenario = {.policy = GetParam(),
                       .workers = std::vector<WorkerSettings>(2, {.disk_limit_bytes = 19 * kMegabyte}),
                       .jobs = {job},
                       .faults = {{80 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}},
                       .deadline = 1000 * kSecond};
  scenario.scheduler_options.replication = ReplicationPolicy::kNone;
  scenario.workers[0].cpus = 2;
  scenario.workers[0].memory_bytes = 1ULL << 30;
  scenario.workers[1].memory_bytes = 2ULL << 30;
  EXPECT_EQ(run_simulation(scenario).violation, "");
}

const auto kPolicies = testing::Values(PolicyKind::kDefault, PolicyKind::kGreedy, PolicyKind::kHostile);
INSTANTIATE_TEST_SUITE_P(Policies, AdmissionTest, kPolicies);
INSTANTIATE_TEST_SUITE_P(PoliciesAndSeconds, AdmissionSweepTest, testing::Combine(kPolicies, testing::Range(5, 15)));

}  // namespace
}  // namespace handoff::simulation
