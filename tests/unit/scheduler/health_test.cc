#include <fmt/format.h>
#include <gmock/gmock.h>

#include "scheduler/core/absences.h"
#include "scheduler/core/health.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kReceiverId = 1;
constexpr uint64_t kHolderId = 2;
const TimeUs kLeaseUs = SchedulerOptions().lease_us;

// The holder has the only copy of an output, whose consumer fits only the receiver. The parameter is the cause with
// which the downloads fail.
class TransferFailureTest : public UnprotectedSchedulerTest,
                            public testing::WithParamInterface<pb::FetchFailed::Cause> {
 protected:
  void start_job(std::string_view rerun_mode) {
    const std::string job_text =
        fmt::format(R"({{"name":"make","command":"true","rerun":"{}","outputs":["x"]}})", rerun_mode) + "\n" +
        R"({"name":"read","command":"true","cpus":8,"inputs":["make/x"]})";
    responsive_worker_ids_ = {kReceiverId, kHolderId};
    connect_worker(kHolderId);
    submit_job(compile_json_lines(job_text, {}).value().graph);
    advance_time(kSecond);

    finish_first_task(1);
    connect_worker(kReceiverId, 8);
  }

  // The holder lists the task's output in each later Hello.
  void finish_first_task(JobId job) {
    pb::InventoryEntry& replica = replicas_.emplace_back();
    to_proto(ObjectId{job, 0, 1}, replica.mutable_id());
    replica.mutable_content()->set_size_bytes(1000);
    send_attempt_succeeded(kHolderId, {job, 0, 1}, {1000});
  }

  // Plays both workers for `duration_us`, or until the receiver is assigned a rerun. Returns whether it was.
  bool fail_downloads(TimeUs duration_us) {
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      if (get_holder_state() == "disconnected") connect_worker(kHolderId, 1, replicas_);
      for (const pb::SchedulerMessage& order : advance_time(kSecond)) {
        if (order.has_assign() && order.assign().id().task() == 0) return true;
        if (order.has_kill_attempt()) {
          send_attempt_finished(kReceiverId, from_proto(order.kill_attempt().id()), pb::OUTCOME_NOT_STARTED);
        }
        if (order.has_fetch()) send_fetch_failed(order.fetch());
      }
    }
    return false;
  }

  std::string get_holder_state() const {
    pb::ClientRequest request;
    request.mutable_workers();
    return scheduler_->answer_query(request).workers(0).state();
  }

  uint64_t bytes_per_fetch_ = 0;  // What a download receives before each failure.

 private:
  void send_fetch_failed(const pb::Fetch& fetch) {
    pb::WorkerMessage message;
    pb::FetchProgress& progress = *message.mutable_fetch_progress();
    *progress.mutable_id() = fetch.id();
    progress.set_fetch_id(fetch.fetch_id());
    progress.set_received_bytes(received_bytes_ += bytes_per_fetch_);
    send_message(kReceiverId, message);
    pb::FetchFailed& failure = *message.mutable_fetch_failed();
    *failure.mutable_id() = fetch.id();
    failure.set_fetch_id(fetch.fetch_id());
    failure.set_source_worker_id(fetch.source_worker_id());
    failure.set_cause(GetParam());
    send_message(kReceiverId, message);
  }

  std::vector<pb::InventoryEntry> replicas_;
  uint64_t received_bytes_ = 0;
};

TEST_P(TransferFailureTest, LastingFailureRerunsTheProducer) {
  start_job("consistent");
  const TimeUs expected_us = GetParam() == pb::FetchFailed::CAUSE_CORRUPT ? 17 * kLeaseUs : 2 * kLeaseUs;
  EXPECT_FALSE(fail_downloads(expected_us - kLeaseUs));
  EXPECT_TRUE(fail_downloads(2 * kLeaseUs));
}

TEST_P(TransferFailureTest, JobFailsForAnIrreplaceableInputOnlyAfterBothEndsWereExcludedRepeatedly) {
  start_job("never");
  fail_downloads(33 * kLeaseUs);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  fail_downloads(3 * kLeaseUs);
  EXPECT_THAT(query_status(1).job_status().errors(),
              testing::ElementsAre(testing::HasSubstr("input make/x has replica_count=0")));
}

TEST_P(TransferFailureTest, SchedulerPauseDoesNotHastenAQuarantine) {
  start_job("consistent");
  fail_downloads(kLeaseUs / 2);
  now_ += kLeaseUs;
  EXPECT_FALSE(fail_downloads(kLeaseUs / 2));
  EXPECT_TRUE(fail_downloads(20 * kLeaseUs));
}

TEST_P(TransferFailureTest, LastingFailureOfTwoHoldersRerunsAProducer) {
  constexpr uint64_t kOtherHolderId = 3;
  responsive_worker_ids_ = {kReceiverId, kHolderId, kOtherHolderId};
  connect_worker(kHolderId);
  connect_worker(kOtherHolderId);
  const auto job = compile_json_lines(R"({"name":"a","command":"true","outputs":["x"]}
{"name":"b","command":"true","outputs":["x"]}
{"name":"read","command":"true","cpus":8,"inputs":["a/x","b/x"]})");
  submit_job(job.value().graph);
  advance_time(5 * kSecond);
  for (const uint64_t worker_id : {kHolderId, kOtherHolderId}) {
    send_attempt_succeeded(worker_id, from_proto(assigned_attempts_[worker_id].at(0)), {1});
  }
  connect_worker(kReceiverId, 8);
  fail_downloads(30 * kLeaseUs);
  EXPECT_TRUE(std::ranges::any_of(assigned_attempts_ | std::views::values | std::views::join,
                                  [](const pb::AttemptId& id) { return id.attempt() == 2; }));
}

TEST_P(TransferFailureTest, LongSuspensionOfOneWorkerDoesNotProlongAStall) {
  start_job("never");
  // Both durations end early in the receiver's third suspension, which lasts 6 leases.
  fail_downloads((GetParam() == pb::FetchFailed::CAUSE_CORRUPT ? 10 : 25) * kLeaseUs);
  // Only the stall resolution assigns a task whose hint exceeds every disk.
  submit_job(compile_json_lines(R"({"name":"large","command":"true","disk":"2GiB"})").value().graph);
  advance_time(kSecond);
  EXPECT_EQ(assigned_attempts_[kHolderId].back().job(), 2);
}

TEST_P(TransferFailureTest, NeverOutputIsNotSavedWhileItsOnlyReceiverIsSuspended) {
  options_.protection_mode = ProtectionMode::kWorker;
  options_.missing_input_timeout_us = 4 * kSecond;
  restart_scheduler();
  responsive_worker_ids_ = {kReceiverId, kHolderId};
  connect_worker(kHolderId, 2);
  connect_worker(kReceiverId);
  submit_job(compile_json_lines(R"({"name":"make","command":"true","cpus":2,"rerun":"never","outputs":["x"]}
{"name":"read","command":"true","inputs":["make/x"]})")
                 .value()
                 .graph);
  advance_time(kSecond);
  ASSERT_EQ(assigned_attempts_[kHolderId].size(), 1);
  finish_first_task(1);
  for (const TimeUs end = now_ + 3 * get_absence_timeout(options_); now_ < end;) {
    fail_downloads(kSecond);
    ASSERT_EQ(query_status(1).job_status().task_counts().finished(), 0) << "now=" << now_;
  }
  EXPECT_EQ(query_status(1).job_status().state(), "running");
}

TEST_P(TransferFailureTest, ProgressExcusesStallsButNotCorruption) {
  bytes_per_fetch_ = 1;
  start_job("consistent");
  EXPECT_EQ(fail_downloads(20 * kLeaseUs), GetParam() == pb::FetchFailed::CAUSE_CORRUPT);
}

using ReceiverSuspensionTest = SchedulerTest;

// Both outputs need a second copy. The download of `x` keeps arriving corrupt, and that of `y` ends in the turn in
// which the receiver is suspended for that.
TEST_F(ReceiverSuspensionTest, KeepsACopyThatIsReportedInTheSameTurn) {
  responsive_worker_ids_ = {kReceiverId, kHolderId};
  connect_worker(kHolderId, 2);
  connect_worker(kReceiverId);
  submit_job(compile_json_lines(R"({"name":"make","command":"true","cpus":2,"rerun":"never","outputs":["x","y","z"]}
{"name":"read","command":"true","inputs":["make/x","make/y","make/z"]})")
                 .value()
                 .graph);
  advance_time(3 * kSecond);
  send_attempt_succeeded(kHolderId, {1, 0, 1}, {1000, 1000, 1000});
  std::map<ObjectIndex, pb::Fetch> fetches;
  pb::ClientRequest request;
  request.mutable_workers();
  pb::WorkerMessage message;
  while (scheduler_->answer_query(request).workers(1).state() != "suspended") {
    ASSERT_LT(now_, 3 * kLeaseUs);
    for (const pb::SchedulerMessage& order : advance_time(kSecond)) {
      if (order.has_fetch()) fetches[order.fetch().id().object()] = order.fetch();
    }
    pb::FetchFailed& failure = *message.mutable_fetch_failed();
    *failure.mutable_id() = fetches.at(0).id();
    failure.set_fetch_id(fetches.at(0).fetch_id());
    failure.set_source_worker_id(kHolderId);
    failure.set_cause(pb::FetchFailed::CAUSE_CORRUPT);
    send_message(kReceiverId, message);
  }
  *message.mutable_fetch_finished()->mutable_id() = fetches.at(1).id();
  message.mutable_fetch_finished()->set_fetch_id(fetches.at(1).fetch_id());
  send_message(kReceiverId, message);
  std::vector<ObjectIndex> deleted_objects;
  for (const pb::SchedulerMessage& order : take_messages())
    std::ranges::copy(order.delete_replicas().objects(), std::back_inserter(deleted_objects));
  EXPECT_THAT(deleted_objects, testing::ElementsAre(0, 2));
}

TEST(HealthTest, SourceThatServesAnotherPeerIsNotQuarantined) {
  State state;
  for (WorkerIndex index = 0; index < 3; ++index) {
    state.workers.push_back(std::make_unique<WorkerEntry>(WorkerEntry{.index = index}));
    state.get_worker(index).session = SessionState::kActive;
    state.live_workers.insert(state.live_workers.end(), index);
  }
  WorkerEntry& source = state.get_worker(0);
  WorkerEntry& receiver = state.get_worker(1);
  for (state.now = kSecond; state.now < 2 * kLeaseUs; state.now += kSecond) {
    source.last_heard_at = state.last_tick_at = state.now;
    record_transfer_success(state, state.get_worker(2), source);
    record_transfer_failure(state, receiver, source, pb::FetchFailed::CAUSE_UNREACHABLE);
  }
  EXPECT_TRUE(source.can_serve());
  EXPECT_FALSE(receiver.accepts_work());
}

INSTANTIATE_TEST_SUITE_P(Causes, TransferFailureTest,
                         testing::Values(pb::FetchFailed::CAUSE_UNREACHABLE, pb::FetchFailed::CAUSE_CORRUPT));

}  // namespace
}  // namespace handoff
