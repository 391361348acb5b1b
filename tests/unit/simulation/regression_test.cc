// Situations that few random seeds reach. A seed would not do: it changes meaning with every policy change.
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// `inputs` and `keys` are JSON fragments. The outputs are a and b, of 1 MB each.
std::string make_task(const std::string& name, const std::string& inputs, const std::string& keys = "",
                      int random_outputs = 0, int sleep_ms = 1000) {
  return fmt::format(
      R"({{"name":"{0}","inputs":[{1}],"outputs":["a","b"]{2},"command":["task","{0}","--sleep-ms","{4}",)"
      R"("--random-outputs","{3}","a:1000000","b:1000000"]}})"
      "\n",
      name, inputs, keys, random_outputs, sleep_ms);
}

Scenario make_scenario(const std::string& job_text, size_t worker_count, std::vector<Fault> faults) {
  const CompileOptions options = {.known_contents = {{"file", {1'000'000, {7, 1}}}}};
  return {.scheduler_options = {.replication = ReplicationPolicy::kNone},
          .workers = std::vector<WorkerSettings>(worker_count),
          .jobs = {{.graph = compile_json_lines(job_text, options).value().graph}},
          .faults = std::move(faults),
          .invariant_check_period = 1,
          .deadline = 1000 * kSecond};
}

pb::JobStatus run_job(const Scenario& scenario) {
  const SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  return result.job_statuses.empty() ? pb::JobStatus() : result.job_statuses[0];
}

constexpr int kStepCount = 10;
const std::string kResultKey = R"(,"results":["a"])";
const std::string kUploadJob = R"({"files":{"file":"file"}})"
                               "\n" +
                               make_task("read", R"("files/file")", kResultKey);

TEST(RegressionTest, JobWaitsWhileItsOnlyWorkerDrains) {
  std::string job = make_task("first", "") + make_task("second", R"("first/a")", kResultKey);
  for (const std::string name : {"other1", "other2", "other3"}) job += make_task(name, "", kResultKey, 0, 10);
  const Fault drain = {500 * kMillisecond, FaultKind::kDrainRequest, 0, kSecond};
  EXPECT_EQ(run_job(make_scenario(job, 1, {drain})).state(), "finished");
}

TEST(RegressionTest, AttemptCommitsWhileItsOnlyWorkerDrains) {
  const Fault drain = {500 * kMillisecond, FaultKind::kDrainRequest, 0, kSecond};
  const std::string job = make_task("first", "", kResultKey) + make_task("second", "", kResultKey, 0, 800);
  Scenario scenario = make_scenario(job, 1, {drain});
  scenario.workers[0].cpus = 2;
  EXPECT_EQ(run_job(scenario).attempt_count(), 2);
}

TEST(RegressionTest, InputFileThatFitsOnlyOneWorkerIsAccepted) {
  Scenario scenario = make_scenario(R"({"files":{"file":"file"}}
{"name":"read","inputs":["files/file"],"outputs":["a"],"disk":1000,"command":["task","read","a:1000"]})",
                                    2, {});
  scenario.workers[0].disk_limit_bytes = 1'001'000;
  scenario.workers[1].disk_limit_bytes = 500'000;
  scenario.jobs[0].submit_time = kSecond;
  scenario.jobs[0].may_exceed_disks = true;
  EXPECT_EQ(run_job(scenario).state(), "finished");
}

TEST(RegressionTest, JobWaitsForASubmitterThatLeftBeforeAnyWorkerConnected) {
  Scenario scenario = make_scenario(kUploadJob, 2, {{100 * kMillisecond, FaultKind::kClientCrash, 0, 30 * kSecond}});
  for (WorkerSettings& worker : scenario.workers) worker.start_time = kSecond;
  EXPECT_EQ(run_job(scenario).state(), "finished");
}

TEST(RegressionTest, JobWithASilentSubmitterFailsOnlyOnceItsResultsAreCollected) {
  const std::string job = kUploadJob + make_task("independent", "", kResultKey);
  Scenario scenario = make_scenario(job, 2, {{100 * kMillisecond, FaultKind::kClientCrash, 0, 90 * kSecond}});
  for (WorkerSettings& worker : scenario.workers) worker.start_time = kSecond;
  const pb::JobStatus status = run_job(scenario);
  EXPECT_EQ(status.state(), "failed");
  EXPECT_EQ(status.delivered_result_count(), 1);
}

TEST(RegressionTest, ShortPartitionsAtAnyMomentOfAnUploadDoNotStopIt) {
  for (TimeUs time = 0; time < 300 * kMillisecond; time += 3 * kMillisecond) {
    SCOPED_TRACE(time);
    EXPECT_EQ(run_job(make_scenario(kUploadJob, 1, {{time, FaultKind::kPartition, 0, kSecond}})).state(), "finished");
  }
}

// A job is held within 5 s, with an irreplaceable output on workers 0 and 1. The corrected job reads it for 100 s.
pb::JobStatus run_takeover(TimeUs takeover_delay_us, std::vector<Fault> faults) {
  const std::string download = "{\"hold_on_failure\":300}\n" + make_task("download", "", R"(,"rerun":"never")");
  Scenario scenario = make_scenario(
      download +
          R"({"name":"read","inputs":["download/a"],"retries":0,"command":["task","read","--fail-attempts","9"]})",
      2, std::move(faults));
  scenario.workers.push_back({.start_time = 10 * kSecond});
  scenario.workers[0].reports_exit = false;
  const std::string read = make_task("read", R"("download/a")", kResultKey, 0, 100'000);
  scenario.jobs.push_back({.graph = compile_json_lines(download + read).value().graph,
                           .submit_time = takeover_delay_us,
                           .predecessor_index = 0});
  const SimulationResult result = run_simulation(scenario);
  EXPECT_EQ(result.violation, "");
  return result.job_statuses.size() < 2 ? pb::JobStatus() : result.job_statuses[1];
}

TEST(RegressionTest, HeldJobRestoresTheSecondCopyOfAnIrreplaceableOutput) {
  const pb::JobStatus status = run_takeover(100 * kSecond, {{20 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                                            {60 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}});
  EXPECT_EQ(status.state(), "finished");
  EXPECT_EQ(status.adopted_task_count(), 1);
}

// At some of these takeovers, worker 0 has disconnected and its copy is not yet replaced.
TEST(RegressionTest, TakeoverAdoptsASingleCopyAndRestoresTheSecond) {
  for (TimeUs delay_us = 15 * kSecond; delay_us < 25 * kSecond; delay_us += kSecond) {
    SCOPED_TRACE(delay_us);
    const pb::JobStatus status = run_takeover(delay_us, {{20 * kSecond, FaultKind::kWorkerCrash, 0, 500 * kSecond},
                                                         {80 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}});
    EXPECT_EQ(status.state(), "finished");
    EXPECT_EQ(status.adopted_task_count(), 1);
  }
}

// Two disks of 100 MB hold an irreplaceable output of 60 MB. The corrected job takes over at about 40.8 s.
Scenario make_full_disk_takeover(std::vector<Fault> faults) {
  const std::string download = R"({"hold_on_failure":300}
{"name":"download","outputs":["a"],"rerun":"never","disk":60000000,"command":["task","download","a:60000000"]}
)";
  Scenario scenario = make_scenario(
      download +
          R"({"name":"read","inputs":["download/a"],"retries":0,"command":["task","read","--fail-attempts","9"]})",
      2, std::move(faults));
  for (WorkerSettings& settings : scenario.workers) settings.disk_limit_bytes = 100'000'000;
  const std::string read = make_task("read", R"("download/a")", kResultKey, 0, 10'000);
  scenario.jobs.push_back({.graph = compile_json_lines(download + read).value().graph,
                           .submit_time = 40 * kSecond,
                           .predecessor_index = 0});
  return scenario;
}

TEST(RegressionTest, TakeoverAdoptsAnIrreplaceableOutputWhileItsHoldersReconnect) {
  for (TimeUs time = 40 * kSecond; time < 41 * kSecond; time += 10 * kMillisecond) {
    SCOPED_TRACE(time);
    const SimulationResult result = run_simulation(
        make_full_disk_takeover({{time, FaultKind::kConnectionReset, 0}, {time, FaultKind::kConnectionReset, 1}}));
    ASSERT_EQ(result.violation, "");
    EXPECT_EQ(result.job_statuses.at(1).adopted_task_count(), 1);
  }
}

// Each step reads its own output of one root, and the root's first output differs in every rerun.
int64_t count_max_rollback_reruns(uint64_t size_bytes, uint64_t disk_limit_bytes) {
  std::string outputs = R"("o0")", sizes = fmt::format(R"("o0:{}")", size_bytes);
  std::string job = make_task("step0", R"("root/o0")");
  for (int step = 1; step < kStepCount; ++step) {
    outputs += fmt::format(R"(,"o{}")", step);
    sizes += fmt::format(R"(,"o{}:{}")", step, size_bytes);
    job += make_task(fmt::format("step{}", step), fmt::format(R"("root/o{}","step{}/a")", step, step - 1));
  }
  job += fmt::format(R"({{"name":"root","outputs":[{}],"command":["task","root","--random-outputs","1",{}]}})"
                     "\n",
                     outputs, sizes);
  // The last task's other input needs the root again.
  job += make_task("side", R"("root/o0")");
  job += make_task("last", fmt::format(R"("side/a","step{}/a")", kStepCount - 1), kResultKey);
  int64_t max_rerun_count = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const Fault corruption = {static_cast<TimeUs>(kStepCount * kSecond + seed * 20 * kMillisecond),
                              FaultKind::kCorruptReplica};
    Scenario scenario = make_scenario(job, 1, {corruption});
    scenario.seed = seed;
    scenario.workers[0].disk_limit_bytes = disk_limit_bytes;
    const pb::JobStatus status = run_job(scenario);
    EXPECT_EQ(status.state(), "finished");
    max_rerun_count = std::max<int64_t>(max_rerun_count, status.rerun_count());
  }
  return max_rerun_count;
}

TEST(RegressionTest, RollbackRerunsEachTaskABoundedNumberOfTimes) {
  const int64_t max_rerun_count = count_max_rollback_reruns(1000, WorkerSettings().disk_limit_bytes);
  EXPECT_GT(max_rerun_count, kStepCount);
  EXPECT_LE(max_rerun_count, 2 * kStepCount);
}

TEST(RegressionTest, EvictionsDoNotKeepRestartingARollback) {
  const int64_t max_rerun_count = count_max_rollback_reruns(1'000'000, 16'000'000);
  EXPECT_GT(max_rerun_count, kStepCount);
  EXPECT_LE(max_rerun_count, 4 * kStepCount);
}

// Workers 0 and 1 share a machine, which loses its disks. Worker 2 has restarted before that, or has joined late.
TEST(RegressionTest, InputFileKeepsACopyOnASecondMachine) {
  const std::string job = kUploadJob + make_task("slow", R"("read/a")", "", 0, 100'000) +
                          make_task("last", R"("slow/a","files/file")", kResultKey);
  for (const bool joins_late : {false, true}) {
    SCOPED_TRACE(joins_late);
    Scenario scenario = make_scenario(job, 3,
                                      {{80 * kSecond, FaultKind::kClientCrash, 0, 100 * kSecond},
                                       {80 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                       {80 * kSecond, FaultKind::kEmptyDisk, 1, kSecond}});
    if (!joins_late)
      scenario.faults.insert(scenario.faults.begin(), {10 * kSecond, FaultKind::kWorkerCrash, 2, 20 * kSecond});
    scenario.workers = {
        {.machine_id = 1}, {.machine_id = 1}, {.start_time = joins_late ? 10 * kSecond : 0, .machine_id = 2}};
    EXPECT_EQ(run_job(scenario).state(), "finished");
  }
}

TEST(RegressionTest, JobWithAnInputFileFinishesWhileOneOfTwoDisksFails) {
  const pb::JobStatus status = run_job(make_scenario(kUploadJob, 2, {{0, FaultKind::kFailingDisk, 1, 500 * kSecond}}));
  EXPECT_EQ(status.state(), "finished");
  EXPECT_LT(status.elapsed_seconds(), 60);
}

TEST(RegressionTest, ReceiverThatCorruptsItsDownloadsCausesNoRerun) {
  // Only worker 1 fits `wide` and `merge`, so both workers hold an only copy and the job must wait for the fault's end.
  const std::string wide_key = R"(,"cpus":2)";
  const std::string job = make_task("narrow", "") + make_task("wide", "", wide_key) +
                          make_task("merge", R"("narrow/a","wide/a")", wide_key + kResultKey);
  Scenario scenario = make_scenario(job, 2, {{0, FaultKind::kCorruptTransfer, 1, 120 * kSecond}});
  scenario.workers[1] = {.cpus = 2, .start_time = 2 * kSecond};
  const pb::JobStatus status = run_job(scenario);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_EQ(status.rerun_count(), 0);
}

TEST(RegressionTest, JobWithAnInputFileFinishesWhileOneOfTwoWorkersCorruptsEveryDownload) {
  for (const uint32_t worker : {0, 1}) {
    SCOPED_TRACE(worker);
    const pb::JobStatus status =
        run_job(make_scenario(kUploadJob, 2, {{0, FaultKind::kCorruptTransfer, worker, 500 * kSecond}}));
    EXPECT_EQ(status.state(), "finished");
    EXPECT_LT(status.elapsed_seconds(), 30);
  }
}

// The lease is 2 s.
void expect_no_worker_loss(const std::vector<Fault>& faults, int64_t max_attempt_count) {
  const std::string job = make_task("long", "", kResultKey, 0, 60'000) + make_task("other", "", kResultKey, 0, 60'000);
  for (const size_t worker_count : {3, 5}) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      SCOPED_TRACE(fmt::format("worker_count={} seed={}", worker_count, seed));
      Scenario scenario = make_scenario(job, worker_count, faults);
      scenario.seed = seed;
      scenario.scheduler_options.lease_us = 2 * kSecond;
      scenario.workers[0].reports_exit = false;  // A reported exit is a loss, whatever the journal does.
      const SimulationResult result = run_simulation(scenario);
      ASSERT_EQ(result.violation, "");
      EXPECT_EQ(result.metrics.lost_worker_count, 0);
      EXPECT_EQ(result.job_statuses[0].state(), "finished");
      EXPECT_LE(result.job_statuses[0].attempt_count(), max_attempt_count);
    }
  }
}

constexpr Fault kSlowJournal = {kSecond, FaultKind::kSlowJournal, 0, 40 * kSecond, 4 * kSecond};

// Only a handshake waits for the journal, so the later cases add one.
TEST(RegressionTest, SlowJournalLosesNoWorker) {
  expect_no_worker_loss({kSlowJournal}, 2);
  expect_no_worker_loss({kSlowJournal, {2 * kSecond, FaultKind::kConnectionReset}}, 2);
  // A restarted worker does not know the lease, and has lost its attempt.
  expect_no_worker_loss({kSlowJournal, {2 * kSecond, FaultKind::kWorkerCrash, 0, 100 * kMillisecond}}, 3);
  // The Welcome never arrives, and the next scheduler process waits for 1.2 leases.
  expect_no_worker_loss({kSlowJournal,
                         {2 * kSecond, FaultKind::kConnectionReset},
                         {2100 * kMillisecond, FaultKind::kSchedulerPowerLoss, 0, 100 * kMillisecond}},
                        2);
}

// The outage lasts two leases. Worker 0 reaches the new scheduler up to a whole lease after the other workers.
TEST(RegressionTest, LateWorkerKeepsItsAttemptAfterASchedulerOutage) {
  constexpr TimeUs kLeaseUs = 2 * kSecond;
  for (const TimeUs delay_us : {kLeaseUs / 3, kLeaseUs}) {
    SCOPED_TRACE(delay_us);
    expect_no_worker_loss({{2 * kSecond, FaultKind::kSchedulerCrash, 0, 2 * kLeaseUs},
                           {2 * kSecond, FaultKind::kControlPartition, 0, 2 * kLeaseUs + delay_us}},
                          2);
  }
}

// Worker 0 misses the delete of root/a. Its Hello shares a turn with that of worker 1, which has lost middle/a.
TEST(RegressionTest, WelcomeKeepsAReplicaThatALossInTheSameTurnNeeds) {
  const std::string job = make_task("root", "", R"(,"memory":"6GiB")") +
                          make_task("middle", R"("root/a")", R"(,"cpus":2)") +
                          make_task("last", R"("middle/a")", R"(,"cpus":2)" + kResultKey);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = make_scenario(job, 2,
                                      {{1500 * kMillisecond, FaultKind::kSchedulerPause, 0, 2 * kSecond},
                                       {1600 * kMillisecond, FaultKind::kConnectionReset, 0},
                                       {2500 * kMillisecond, FaultKind::kStaleDisk, 1, 100 * kMillisecond}});
    scenario.seed = seed;
    scenario.workers[0].memory_bytes = 8ULL << 30;
    scenario.workers[1].cpus = 2;
    scenario.event_batching_probability = 1;
    scenario.max_batching_delay_us = 200;
    EXPECT_EQ(run_job(scenario).state(), "finished");
  }
}

// Each failed copy of the corrupt upload starts a slow verification, and the file is pushed again after the first.
TEST(RegressionTest, LateVerificationSparesTheReplacementOfACorruptReplica) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = make_scenario(kUploadJob, 2, {});
    for (const uint32_t worker : {0, 1}) {
      scenario.faults.push_back(
          {2100 * kMillisecond, FaultKind::kSlowWorkerDisk, worker, 200 * kMillisecond, 3 * kSecond});
      scenario.faults.push_back({2050 * kMillisecond, FaultKind::kCorruptReplica, worker});
    }
    scenario.seed = seed;
    scenario.jobs[0].submit_time = 2 * kSecond;
    scenario.hardware.replica_sync_us = 100 * kMillisecond;
    EXPECT_EQ(run_job(scenario).state(), "finished");
  }
}

TEST(RegressionTest, PartitionBetweenTwoWorkersIsBypassedWithoutARerun) {
  const std::string job =
      make_task("make", "", R"(,"memory":"6GiB")") + make_task("read", R"("make/a")", R"(,"cpus":2)" + kResultKey);
  Scenario scenario = make_scenario(job, 3, {{0, FaultKind::kPeerPartition, 0, 500 * kSecond}});
  scenario.workers[0].memory_bytes = 8ULL << 30;
  scenario.workers[1].cpus = 2;
  const pb::JobStatus status = run_job(scenario);
  EXPECT_EQ(status.attempt_count(), 2);
  EXPECT_LT(status.elapsed_seconds(), 20);
}

// The inputs of finished steps are kept for reruns, and the last step needs the space of all of them.
TEST(RegressionTest, JobSpillsWhatOnlyRerunsNeedBeforeItFailsForSpace) {
  std::string job = "{\"store\":\"file:///store\"}\n" + make_task("step0", "");
  for (int step = 1; step <= 4; ++step) {
    job += make_task(fmt::format("source{}", step), "", R"(,"rerun":"never")");
    job += make_task(fmt::format("step{}", step), fmt::format(R"("source{}/*","step{}/a")", step, step - 1));
  }
  job +=
      R"({"name":"last","inputs":["step4/a"],"outputs":["a"],"disk":20000000,"command":["task","last","a:15000000"]})";
  Scenario scenario = make_scenario(job, 1, {});
  scenario.workers[0].disk_limit_bytes = 16'000'000;
  scenario.policy = PolicyKind::kHostile;  // With some seeds it evicts nothing.
  for (scenario.seed = 0; scenario.seed < 10; ++scenario.seed) {
    EXPECT_EQ(run_job(scenario).state(), "finished") << "seed=" << scenario.seed;
  }
}

TEST(RegressionTest, LargeTaskWithoutAHintGetsTheSpaceThatOnlyRerunsNeed) {
  const std::string job =
      "{\"store\":\"file:///store\"}\n" + make_task("source", "", R"(,"rerun":"never")") +
      make_task("step", R"("source/*")") +
      R"({"name":"last","inputs":["step/a"],"outputs":["a"],"command":["task","last","a:14000000"]})";
  Scenario scenario = make_scenario(job, 1, {});
  scenario.workers[0].disk_limit_bytes = 16'000'000;
  scenario.jobs[0].may_exceed_disks = true;
  EXPECT_EQ(run_job(scenario).state(), "finished");
}

TEST(RegressionTest, SchedulerOutageOfManyLeasesRerunsNothing) {
  const std::string job = make_task("first", "") + make_task("second", R"("first/a")", kResultKey, 0, 30'000);
  for (const FaultKind kind : {FaultKind::kSchedulerPause, FaultKind::kSchedulerCrash, FaultKind::kSchedulerPowerLoss,
                               FaultKind::kSchedulerFailover}) {
    EXPECT_EQ(run_job(make_scenario(job, 2, {{2 * kSecond, kind, 0, 100 * kSecond}})).attempt_count(), 2);
  }
}

TEST(RegressionTest, RepeatedWorkerErrorsUseARetryAndSelectTheNextMemoryValue) {
  const std::string job = make_task("task", "", R"(,"retry_delay":20,"memory":["1GiB","2GiB"])");
  Scenario scenario = make_scenario(job, 1, {{0, FaultKind::kFailingDisk, 0, 200 * kSecond}});
  scenario.workers[0].memory_bytes = 8ULL << 30;
  const pb::JobStatus status = run_job(scenario);
  EXPECT_EQ(status.state(), "finished");
  EXPECT_GT(status.attempt_count(), 11);
}

}  // namespace
}  // namespace handoff::simulation
