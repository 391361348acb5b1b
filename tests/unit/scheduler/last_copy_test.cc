// The scheduler neither deletes nor gives up what no rerun can replace.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "scheduler/core/absences.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

const TimeUs kMissingTimeoutUs = SchedulerOptions().missing_input_timeout_us;
const TimeUs kAbsenceTimeoutUs = get_absence_timeout(SchedulerOptions());

// `read` needs 8 CPUs, and so stays pending.
constexpr const char* kNeverJob = R"({"name":"make","command":"true","outputs":["x"],"rerun":"never"}
{"name":"read","command":"true","cpus":8,"inputs":["make/x"]})";

// The finished `publish` rejects a rerun of `make` that writes other bytes.
constexpr const char* kPublishJob = R"({"name":"make","command":"true","outputs":["x"]}
{"name":"publish","command":"true","inputs":["make/x"],"rerun":"never"}
{"name":"read","command":"true","cpus":8,"inputs":["make/x"]})";

class LastCopyTest : public UnprotectedSchedulerTest {
 protected:
  LastCopyTest() {
    options_.replication = ReplicationPolicy::kNone;
    on_message_ = [this](uint64_t worker_id, const pb::SchedulerMessage& message) {
      if (message.has_fetch()) fetches_[worker_id].push_back(message.fetch());
      if (message.has_store_copy()) store_orders_.push_back(message.store_copy());
      std::ranges::copy(message.delete_replicas().objects(), std::back_inserter(deleted_objects_));
    };
  }

  void start_job(const std::string& text) {
    submit_job(compile_json_lines(text).value().graph);
    advance_time(kSecond);
  }

  void finish_task(TaskIndex task, const std::vector<uint64_t>& output_sizes, uint64_t worker_id = 1) {
    send_attempt_succeeded(worker_id, {1, task, 1}, output_sizes);
    advance_time(kSecond);
  }

  void start_publish_job(const std::string& header = "") {
    connect_worker(1);
    start_job(header + kPublishJob);
    finish_task(0, {100});
    finish_task(1, {});
  }

  void add_worker(uint64_t worker_id, uint32_t cpus = 1, const std::vector<pb::InventoryEntry>& replicas = {}) {
    responsive_worker_ids_.insert(worker_id);
    connect_worker(worker_id, cpus, replicas);
    advance_time(kSecond);
  }

  // Worker 1 returns with the 100 bytes of make/x.
  void return_holder() {
    pb::InventoryEntry replica;
    to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
    replica.mutable_content()->set_size_bytes(100);
    scheduler_->handle_disconnect(1);
    add_worker(1, 1, {replica});
  }

  void start_drain(uint64_t worker_id) {
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_was_signaled(true);
    message.mutable_drain_request()->set_kill_after_ms(60'000);
    send_message(worker_id, message);
    advance_time(kSecond);
  }

  pb::JobStatus get_status(JobId id = 1) const { return query_status(id).job_status(); }

  void expect_intact_job() const {
    EXPECT_EQ(get_status().state(), "running");
    EXPECT_THAT(get_status().errors(), IsEmpty());
    EXPECT_EQ(get_status().bytes_stored(), 100);
  }

  std::map<uint64_t, std::vector<pb::Fetch>> fetches_;  // By worker id.
  std::vector<pb::StoreCopy> store_orders_;
  std::vector<ObjectIndex> deleted_objects_;
};

TEST_F(LastCopyTest, HoldKeepsTheNeverOutputFromWhichALostResultDerives) {
  connect_worker(1, 2);
  start_job(R"({"hold_on_failure":"1h","max_failed_tasks":1}
{"name":"fetch","command":"true","outputs":["x"],"rerun":"never"}
{"name":"call","command":"true","inputs":["fetch/x"],"outputs":["x"],"results":["x"]}
{"name":"check","command":"false","retries":0})");
  finish_task(0, {100});
  finish_task(1, {1});
  send_attempt_finished(1, {1, 2, 1}, pb::OUTCOME_FAILED);
  advance_time(kSecond);
  send_replica_lost(1, {1, 1, 1});
  advance_time(2 * kMissingTimeoutUs);
  EXPECT_EQ(get_status().state(), "held");
  EXPECT_EQ(get_status().bytes_stored(), 100);

  restart_scheduler();
  return_holder();
  EXPECT_EQ(get_status().bytes_stored(), 100);
  EXPECT_THAT(deleted_objects_, IsEmpty());
}

class RerunSpaceTest : public LastCopyTest {
 protected:
  // The rerun of `split` does not fit beside its output b.
  void lose_first_output(const std::string& publish_mode) {
    connect_worker(1);
    start_job(fmt::format(R"({{"name":"split","command":"true","outputs":["a","b"],"disk":"750M"}}
{{"name":"publish","command":"true","inputs":["split/a"],"disk":"1K","rerun":"{}"}}
{{"name":"read","command":"true","cpus":8,"inputs":["split/a","split/b"],"disk":"1K"}})",
                          publish_mode));
    finish_task(0, {100'000'000, 600'000'000});
    finish_task(1, {});
    send_replica_lost(1, {1, 0, 1});
    advance_time(60 * kSecond);
  }
};

TEST_F(RerunSpaceTest, RerunTakesTheSpaceOfAReplaceableOutput) {
  lose_first_output("consistent");
  EXPECT_THAT(deleted_objects_, ElementsAre(1));
}

TEST_F(RerunSpaceTest, RerunThatMayBeRejectedWaitsBesideTheLastCopy) {
  lose_first_output("never");
  pb::WorkerMessage message;
  to_proto(AttemptId{1, 0, 2}, message.mutable_attempt_finished()->mutable_id());
  message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_DISK_FULL);
  message.mutable_attempt_finished()->set_peak_disk_bytes(500'000'000);
  send_message(1, message);
  advance_time(60 * kSecond);
  EXPECT_THAT(deleted_objects_, IsEmpty());
  EXPECT_EQ(get_status().state(), "running");
  EXPECT_THAT(get_status().notes(), Contains(HasSubstr("to keep outputs whose rerun would be rejected")));

  add_worker(2);
  EXPECT_THAT(assigned_attempts_[2], testing::SizeIs(1));
}

TEST_F(LastCopyTest, LocalRunAwaitsNoCrashedHolder) {
  options_.has_fixed_workers = true;
  restart_scheduler();
  start_publish_job();
  exit_worker(1);
  add_worker(2);
  send_attempt_succeeded(2, {1, 0, 2}, {101});
  advance_time(kSecond);
  EXPECT_THAT(get_status().errors(), Contains(HasSubstr("task publish, which has rerun=never")));
}

TEST_F(LastCopyTest, JobGoesOnWhenTheKeptInputsOfFailedTasksFillTheDisk) {
  connect_worker(1, 2);
  start_job(R"({"hold_on_failure":"1h"}
{"name":"make","command":"true","outputs":["x"],"disk":"600M"}
{"name":"publish","command":"true","inputs":["make/x"],"disk":"1K","rerun":"never"}
{"name":"read","command":"false","inputs":["make/x"],"disk":"1K","retries":0}
{"name":"large","command":"true","outputs":["x"],"disk":"700M"})");
  finish_task(0, {600'000'000});
  finish_task(1, {});
  send_attempt_finished(1, {1, 2, 1}, pb::OUTCOME_FAILED);
  advance_time(60 * kSecond);
  finish_task(3, {1});
  EXPECT_EQ(get_status().state(), "held");
  EXPECT_EQ(get_status().task_counts().finished(), 3);
}

TEST_F(LastCopyTest, CorruptDownloadsDoNotEndAStoredCopyWhoseRerunMayBeRejected) {
  start_publish_job("{\"store\":\"file:///store\"}\n");
  start_drain(1);
  ASSERT_THAT(store_orders_, testing::SizeIs(1));
  pb::WorkerMessage message;
  message.mutable_storage_finished()->set_order_id(store_orders_[0].order_id());
  send_message(1, message);
  advance_time(kSecond);
  responsive_worker_ids_.erase(1);
  add_worker(2, 8);
  for (int index = 0; index < 4; ++index) {
    ASSERT_THAT(fetches_[2], Not(IsEmpty()));
    *message.mutable_fetch_failed()->mutable_id() = fetches_[2].back().id();
    message.mutable_fetch_failed()->set_fetch_id(fetches_[2].back().fetch_id());
    message.mutable_fetch_failed()->set_cause(pb::FetchFailed::CAUSE_CORRUPT);
    fetches_[2].clear();
    send_message(2, message);
    advance_time(2 * options_.lease_us);
  }
  EXPECT_EQ(get_status().bytes_in_store(), 100);
}

TEST_F(LastCopyTest, NeverOutputWaitsOneAbsenceTimeoutForItsCrashedHolder) {
  connect_worker(1);
  start_job(kNeverJob);
  finish_task(0, {100});
  add_worker(2);
  exit_worker(1);
  advance_time(kAbsenceTimeoutUs - kMissingTimeoutUs);
  return_holder();
  expect_intact_job();

  exit_worker(1);
  advance_time(kAbsenceTimeoutUs + kMissingTimeoutUs + kSecond);
  EXPECT_THAT(get_status().errors(), Contains(HasSubstr("input make/x has replica_count=0")));
}

TEST_F(LastCopyTest, CrashedHolderIsAwaitedAfterASchedulerRestart) {
  connect_worker(1);
  start_job(kNeverJob);
  finish_task(0, {100});
  add_worker(2);
  exit_worker(1);
  advance_time(kSecond);
  restart_scheduler();
  add_worker(2);
  advance_time(5 * kMissingTimeoutUs);
  return_holder();
  expect_intact_job();
}

TEST_F(LastCopyTest, CrashedWorkerDelaysNoWaitForAnObjectThatItDidNotHave) {
  connect_worker(1);
  start_job(kNeverJob);
  finish_task(0, {100});
  add_worker(2);
  exit_worker(2);
  send_replica_lost(1, {1, 0, 1});
  advance_time(kMissingTimeoutUs + kSecond);
  EXPECT_EQ(get_status().state(), "failed");
}

TEST_F(LastCopyTest, WaitsDoNotRunWhileTheSchedulerHearsNoWorker) {
  connect_worker(1);
  start_job(kNeverJob);
  finish_task(0, {100});
  add_worker(2);
  exit_worker(1);
  responsive_worker_ids_.clear();
  advance_time(2 * kAbsenceTimeoutUs);
  responsive_worker_ids_ = {2};
  advance_time(5 * kMissingTimeoutUs);
  return_holder();
  expect_intact_job();
}

TEST_F(LastCopyTest, UnreadableReplicaIsAwaited) {
  connect_worker(1);
  start_job(kNeverJob);
  finish_task(0, {100});
  pb::WorkerMessage message;
  to_proto(ObjectId{1, 0, 1}, message.mutable_replica_lost()->mutable_id());
  message.mutable_replica_lost()->set_is_unreadable(true);
  send_message(1, message);
  advance_time(5 * kMissingTimeoutUs);
  return_holder();
  expect_intact_job();

  send_message(1, message);
  advance_time(kAbsenceTimeoutUs + kMissingTimeoutUs + kSecond);
  EXPECT_EQ(get_status().state(), "failed");
}

TEST_F(LastCopyTest, DrainWaitsForAnUnreadableLastCopy) {
  bool has_shutdown = false;
  on_message_ = [&](uint64_t, const pb::SchedulerMessage& message) { has_shutdown |= message.has_shutdown(); };
  connect_worker(1);
  start_job(kNeverJob);
  finish_task(0, {100});
  add_worker(2);
  pb::WorkerMessage message;
  to_proto(ObjectId{1, 0, 1}, message.mutable_replica_lost()->mutable_id());
  message.mutable_replica_lost()->set_is_unreadable(true);
  send_message(1, message);
  start_drain(1);
  advance_time(5 * kMissingTimeoutUs);
  EXPECT_FALSE(has_shutdown);
  advance_time(kAbsenceTimeoutUs);
  EXPECT_TRUE(has_shutdown);
}

TEST_F(LastCopyTest, RejectedRerunWaitsForTheCrashedHolder) {
  start_publish_job();
  exit_worker(1);
  add_worker(2);
  ASSERT_THAT(assigned_attempts_[2], testing::SizeIs(1));
  send_attempt_succeeded(2, {1, 0, 2}, {101});
  advance_time(5 * kMissingTimeoutUs);
  return_holder();
  expect_intact_job();
}

TEST_F(LastCopyTest, RejectedRerunWaitsForTheHolderWithAStuckCleanup) {
  start_publish_job();
  pb::InventoryEntry replica;
  to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
  replica.mutable_content()->set_size_bytes(100);
  scheduler_->handle_disconnect(1);
  send_hello(1, 1, {replica});
  add_worker(2);
  advance_time(8 * options_.lease_us);
  ASSERT_THAT(assigned_attempts_[2], testing::SizeIs(1));
  send_attempt_succeeded(2, {1, 0, 2}, {101});
  advance_time(5 * kMissingTimeoutUs);
  EXPECT_THAT(get_status().errors(), IsEmpty());
  advance_time(kAbsenceTimeoutUs);
  EXPECT_THAT(get_status().errors(), Not(IsEmpty()));
}

TEST_F(LastCopyTest, RerunThatWouldDiscardAnUnsavedNeverOutputWaitsForTheAbsentHolder) {
  options_.protection_mode = SchedulerOptions().protection_mode;
  restart_scheduler();
  connect_worker(1);
  start_job(R"({"name":"make","command":"true","outputs":["x","y"]}
{"name":"measure","command":"true","cpus":2,"inputs":["make/x"],"outputs":["z"],"rerun":"never"}
{"name":"read","command":"true","cpus":8,"inputs":["make/y","measure/z"]})");
  finish_task(0, {100, 100});
  add_worker(2, 2);
  ASSERT_THAT(fetches_[2], testing::SizeIs(1));
  pb::WorkerMessage message;
  *message.mutable_fetch_finished()->mutable_id() = fetches_[2][0].id();
  message.mutable_fetch_finished()->set_fetch_id(fetches_[2][0].fetch_id());
  send_message(2, message);
  advance_time(kSecond);
  start_drain(1);
  finish_task(1, {10}, 2);
  exit_worker(1);
  advance_time(kSecond);
  ASSERT_THAT(assigned_attempts_[2], testing::SizeIs(2));
  send_attempt_succeeded(2, {1, 0, 2}, {101, 101});
  advance_time(5 * kMissingTimeoutUs);
  EXPECT_THAT(deleted_objects_, Not(Contains(2)));
  advance_time(kAbsenceTimeoutUs);
  EXPECT_THAT(deleted_objects_, Contains(2));
}

TEST_F(LastCopyTest, LastFailureOfARerunWaitsForTheAbsentHolder) {
  connect_worker(1);
  start_job(R"({"name":"make","command":"true","outputs":["x"],"retries":0}
{"name":"read","command":"true","cpus":8,"inputs":["make/x"]})");
  finish_task(0, {100});
  start_drain(1);
  exit_worker(1);
  add_worker(2);
  ASSERT_THAT(assigned_attempts_[2], testing::SizeIs(1));
  send_attempt_finished(2, {1, 0, 2}, pb::OUTCOME_FAILED);
  advance_time(5 * kMissingTimeoutUs);
  return_holder();
  expect_intact_job();
}

TEST_F(LastCopyTest, HoldLastsForElapsedTimeWhateverTheTimeOfDay) {
  constexpr int64_t kDayMs = 86'400'000;
  connect_worker(1);
  start_job(R"({"hold_on_failure":"100s"}
{"name":"check","command":"false","retries":0})");
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_FAILED);
  advance_time(kSecond);
  unix_ms_ += kDayMs;
  advance_time(49 * kSecond);
  EXPECT_EQ(get_status().state(), "held");
  EXPECT_NEAR(static_cast<double>(get_status().held_until_unix_ms() - unix_ms_), 50'000, 1000);

  unix_ms_ += kDayMs;
  restart_scheduler();
  connect_worker(1);
  advance_time(48 * kSecond);
  EXPECT_EQ(get_status().state(), "held");
  unix_ms_ = 0;
  advance_time(9 * kSecond);
  EXPECT_EQ(get_status().state(), "failed");
}

class SkippedNeverTaskTest : public LastCopyTest {
 protected:
  // `publish` is skipped for gate/pass, and then the rerun of `make` writes other bytes.
  void change_bytes_after_skip(const std::string& gate_inputs) {
    connect_worker(1, 2);
    start_job(fmt::format(R"({{"name":"make","command":"true","outputs":["x"]}}
{{"name":"gate","command":"true","inputs":[{}],"optional_outputs":["pass"]}}
{{"name":"publish","command":"true","inputs":["make/x","gate/pass"],"rerun":"never"}}
{{"name":"read","command":"true","cpus":8,"inputs":["make/x"]}})",
                          gate_inputs));
    finish_task(0, {99});
    pb::WorkerMessage message;
    to_proto(AttemptId{1, 1, 1}, message.mutable_attempt_finished()->mutable_id());
    message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
    to_proto(kAbsentContent, message.mutable_attempt_finished()->add_outputs());
    send_message(1, message);
    advance_time(kSecond);
    ASSERT_EQ(get_status().task_counts().skipped(), 1);
    send_replica_lost(1, {1, 0, 1});
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, 2}, {100});
    advance_time(kSecond);
  }
};

TEST_F(SkippedNeverTaskTest, AcceptsOtherBytesThatDidNotCauseItsSkip) {
  change_bytes_after_skip("");
  expect_intact_job();
  EXPECT_EQ(get_status().task_counts().skipped(), 1);
}

TEST_F(SkippedNeverTaskTest, RejectsOtherBytesFromWhichItsSkipDescends) {
  change_bytes_after_skip(R"("make/x")");
  EXPECT_THAT(get_status().errors(), Contains(HasSubstr("task publish, which has rerun=never")));
}

class SecondCopyTest : public LastCopyTest {
 protected:
  SecondCopyTest() { options_.protection_mode = ProtectionMode::kMachine; }
};

TEST_F(SecondCopyTest, UnsavedOutputIsAwaitedWhileTheSchedulerHearsNoWorker) {
  connect_worker(1, 2);
  add_worker(2);
  start_job(R"({"name":"make","command":"true","outputs":["x"],"rerun":"never","cpus":2}
{"name":"read","command":"true","cpus":8,"inputs":["make/x"]})");
  finish_task(0, {100});
  exit_worker(1);
  responsive_worker_ids_.clear();
  advance_time(5 * kMissingTimeoutUs);
  return_holder();
  expect_intact_job();
}

TEST_F(SecondCopyTest, DrainCopiesToAPeerWhileTheStoreDoesNotAnswer) {
  ephemeral_worker_ids_ = {1, 2};
  connect_worker(1);
  start_job(std::string("{\"store\":\"file:///store\"}\n") + kNeverJob);
  add_worker(2);
  finish_task(0, {100});
  ASSERT_THAT(store_orders_, testing::SizeIs(1));
  EXPECT_THAT(fetches_[2], IsEmpty());
  start_drain(1);
  ASSERT_THAT(fetches_[2], testing::SizeIs(1));
  EXPECT_FALSE(fetches_[2][0].is_cache());
}

TEST_F(SecondCopyTest, UploadWaitsForTheSpaceThatAHeldJobYields) {
  add_worker(2);
  start_job(R"({"hold_on_failure":"1h"}
{"name":"make","command":"true","outputs":["x"],"disk":"600M"}
{"name":"read","command":"false","inputs":["make/x"],"disk":"1K","retries":0})");
  finish_task(0, {600'000'000}, 2);
  send_attempt_finished(2, {1, 1, 1}, pb::OUTCOME_FAILED);
  add_worker(1);
  ASSERT_EQ(get_status().state(), "held");
  const auto job = compile_json_lines(R"({"files":{"reads":"reads"}}
{"name":"align","command":"true","inputs":["files/reads"],"disk":"1K"})",
                                      {.known_contents = {{"reads", {500'000'000, {7, 1}}}}});
  submit_job(job.value().graph);
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_upload()->set_job(2);
  scheduler_->handle_client_request(kClientConnection, request);
  advance_time(kSecond);
  for (const uint64_t worker_id : {1, 2}) {
    EXPECT_THAT(get_status(2).notes(), Contains(HasSubstr("waiting for the upload")));
    ASSERT_THAT(fetches_[worker_id], testing::SizeIs(1));
    pb::WorkerMessage message;
    *message.mutable_fetch_finished()->mutable_id() = fetches_[worker_id][0].id();
    message.mutable_fetch_finished()->set_fetch_id(fetches_[worker_id][0].fetch_id());
    send_message(worker_id, message);
    advance_time(kSecond);
  }
  EXPECT_THAT(get_status(2).notes(), Not(Contains(HasSubstr("waiting for the upload"))));
}

TEST_F(SecondCopyTest, WorkersOfOneMachineAreInOneZone) {
  machine_ids_ = {{1, 7}, {2, 7}, {3, 8}};
  zone_names_ = {{1, "a"}, {3, "b"}};
  connect_worker(1, 2);
  add_worker(2);
  add_worker(3);
  start_job(R"({"name":"make","command":"true","outputs":["x"],"rerun":"never","cpus":2}
{"name":"read","command":"true","cpus":8,"inputs":["make/x"]})");
  responsive_worker_ids_.erase(3);
  advance_time(options_.lease_us / 2);
  finish_task(0, {100});
  for (const pb::Fetch& fetch : fetches_[2]) {
    pb::WorkerMessage message;
    *message.mutable_fetch_finished()->mutable_id() = fetch.id();
    message.mutable_fetch_finished()->set_fetch_id(fetch.fetch_id());
    send_message(2, message);
  }
  responsive_worker_ids_.insert(3);
  advance_time(kSecond);
  EXPECT_EQ(get_status().task_counts().finished(), 0);
  EXPECT_THAT(fetches_[3], testing::SizeIs(1));
}

}  // namespace
}  // namespace handoff
