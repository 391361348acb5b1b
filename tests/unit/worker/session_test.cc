#include "worker_fixture.h"

namespace handoff::worker {
namespace {

using SessionTest = WorkerTest;

TEST_F(SessionTest, IsReadyOnlyAfterDeletingUnlistedReplicas) {
  directory_.replicas = {make_replica(1), make_replica(2)};
  start_worker();
  EXPECT_EQ(last_frame_.messages(0).hello().replicas_size(), 2);
  EXPECT_EQ(send_welcome("live_jobs: 1 kept_replicas { job: 1 object: 2 attempt: 1 }"), Lines{"DeleteReplicas 1"});
  EXPECT_EQ(assign_task(1), Lines{});
  EXPECT_EQ(post_event(ReplicasDeleted{{{1, 1, 1}}}), (Lines{"SetLease", "PrepareAttempt 1", "ready"}));
}

TEST_F(SessionTest, RunningTaskContinuesDuringCleanupWithinThePreviousLease) {
  directory_.replicas = {make_replica(1)};
  start_session("live_jobs: 1 kept_replicas { job: 1 object: 1 attempt: 1 }");
  start_task(1);
  const TimeUs deadline_us = last_lease_.deadline_us;
  post_event(Disconnected{});
  advance_time(kSecond);
  post_event(Connected{});
  EXPECT_EQ(send_welcome("live_jobs: 1 resumed_attempts { job: 1 task: 1 attempt: 1 }"),
            (Lines{"SetLease", "DeleteReplicas 1"}));
  EXPECT_EQ(last_lease_, (SetLease{deadline_us, 0}));
  post_event(ReplicasDeleted{{{1, 1, 1}}});
  EXPECT_EQ(last_lease_, (SetLease{deadline_us + kSecond, deadline_us + kSecond}));
}

TEST_F(SessionTest, ReconnectOnAFullFileSystemReportsTheSizeOfTheDiskAndThenItsReduction) {
  start_session();
  post_event(StatisticsUpdated{.file_system_free_bytes = 5000});
  post_event(StatisticsUpdated{.file_system_free_bytes = 300});
  post_event(Disconnected{});
  advance_time(kSecond);
  post_event(Connected{});
  EXPECT_EQ(last_frame_.messages(0).hello().disk_limit_bytes(), 1000);
  EXPECT_EQ(send_welcome(), (Lines{"SetLease", "heartbeat", "ready"}));
  EXPECT_EQ(last_frame_.messages(0).heartbeat().disk_limit_bytes(), 300);
}

TEST_F(SessionTest, RestartOnAFullFileSystemReportsTheSavedSizeOfTheDiskUpToItsLimit) {
  const auto restart_worker = [&](uint64_t free_bytes) {
    worker_.emplace(config_, directory_, now_us_);
    post_event(StatisticsUpdated{.file_system_free_bytes = free_bytes});
    post_event(Connected{});
    return last_frame_.messages(0).hello().disk_limit_bytes();
  };
  EXPECT_EQ(restart_worker(800), 800);
  FrameReceived event;
  event.frame.add_messages()->mutable_welcome()->set_cluster_id(7);
  event.frame.mutable_messages(0)->mutable_welcome()->set_lease_us(kLeaseUs);
  worker_->handle_event(now_us_, std::move(event));
  for (const Effect& effect : worker_->take_effects(now_us_)) {
    if (const auto* save = std::get_if<SaveIdentity>(&effect)) directory_.identity = save->identity;
  }
  EXPECT_EQ(restart_worker(300), 800);
  send_welcome();
  EXPECT_EQ(last_frame_.messages(0).heartbeat().disk_limit_bytes(), 300);
  config_.disk_limit_bytes = 500;
  EXPECT_EQ(restart_worker(300), 500);
}

TEST_F(SessionTest, SavesClusterIdBeforeFirstLease) {
  directory_.identity.cluster_id = 0;
  start_worker();
  EXPECT_EQ(send_welcome(), Lines{"SaveIdentity"});
  EXPECT_EQ(post_event(IdentitySaved{}), (Lines{"SetLease", "ready"}));
}

TEST_F(SessionTest, LeavesDataUntouchedForForeignCluster) {
  directory_.identity.cluster_id = 8;
  directory_.replicas = {make_replica(1)};
  start_worker();
  EXPECT_EQ(send_welcome(""), Lines{"Exit 1"});
}

TEST_F(SessionTest, IgnoresFrameOfOtherEpoch) {
  start_session();
  EXPECT_EQ(send_message("shutdown {}", kEpoch - 1), Lines{});
}

TEST_F(SessionTest, ReconnectsWithinOneSecond) {
  start_worker();
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(post_event(Disconnected{}), Lines{});
    const TimeUs delay_us = worker_->get_next_deadline() - now_us_;
    EXPECT_LE(delay_us, kSecond);
    EXPECT_EQ(advance_time(delay_us), Lines{"Connect"});
  }
}

TEST_F(SessionTest, ConnectTimesOutAfterALeaseThatIsShorterThanItsTimeout) {
  start_worker();
  send_message("welcome { cluster_id: 7 lease_us: 2000000 heartbeat_interval_us: 200000 }");
  post_event(Disconnected{});
  EXPECT_EQ(advance_time(kSecond), (Lines{"Connect"}));
  EXPECT_EQ(advance_time(2 * kSecond), Lines{"Disconnect"});
}

TEST_F(SessionTest, RepeatsUnacknowledgedReportsAfterReady) {
  start_session();
  start_task(1);
  EXPECT_EQ(post_event(PutStored{1, 0, {}}), Lines{"put"});
  post_event(Disconnected{});
  EXPECT_EQ(post_exit(1, pb::OUTCOME_FAILED), Lines{"RemoveSandbox 1"});
  advance_time(kSecond);
  post_event(Connected{});
  EXPECT_EQ(send_welcome("live_jobs: 1 resumed_attempts { job: 1 task: 1 attempt: 1 }"),
            (Lines{"SetLease", "ready", "put", "attempt_finished OUTCOME_FAILED"}));
}

TEST_F(SessionTest, RepeatsStartOfRunningAttemptOnly) {
  config_.machine_id = 9;
  start_session();
  start_task(1, "cpus: 2");
  assign_task(2);
  post_event(Disconnected{});
  advance_time(kSecond);
  post_event(Connected{});
  EXPECT_EQ(last_frame_.messages(0).hello().machine_id(), 9);
  EXPECT_EQ(send_welcome("live_jobs: 1 resumed_attempts { job: 1 task: 1 attempt: 1 } "
                         "resumed_attempts { job: 1 task: 2 attempt: 1 }"),
            (Lines{"SetLease", "ready", "attempt_started"}));
}

TEST_F(SessionTest, KillsAttemptThatIsNotResumedBeforeThawing) {
  start_session();
  start_task(1);
  EXPECT_EQ(advance_time(kLeaseUs), Lines{"Disconnect"});
  advance_time(kSecond);
  post_event(Connected{});
  EXPECT_EQ(send_welcome(), (Lines{"KillAttempt 1", "SetLease"}));
  EXPECT_EQ(post_exit(1, pb::OUTCOME_FAILED), Lines{"RemoveSandbox 1"});
  EXPECT_EQ(post_event(SandboxRemoved{1}), (Lines{"SetLease", "ready"}));
}

TEST_F(SessionTest, AckBeforeWelcomeExtendsOnlyTheRunningLeaseOfItsSession) {
  struct TestCase {
    std::string_view name;
    TimeUs outage_us;
    uint64_t ack_epoch;
    bool is_extended;
  };
  const TestCase test_cases[] = {{"running lease", kSecond, kEpoch, true},
                                 {"lapsed lease", kLeaseUs - kSecond, kEpoch, false},
                                 {"unknown session", kSecond, 0, false},
                                 {"later session", kSecond, kEpoch + 1, false}};
  for (const auto& [name, outage_us, ack_epoch, is_extended] : test_cases) {
    SCOPED_TRACE(name);
    start_session();
    const TimeUs deadline_us = last_lease_.deadline_us;
    post_event(Disconnected{});
    advance_time(outage_us);
    post_event(Connected{});
    // The handshake outlasts its timeout, because each heartbeat is acknowledged.
    for (int count = 0; count < 20; ++count) {
      EXPECT_EQ(advance_time(kSecond), Lines{"heartbeat"});
      send_message(fmt::format("heartbeat_ack {{ sent_at_us: {} }}", now_us_), ack_epoch);
      EXPECT_EQ(last_lease_.deadline_us, is_extended ? now_us_ + kLeaseUs : deadline_us);
    }
    send_welcome();
    EXPECT_EQ(last_lease_.deadline_us, now_us_ + kLeaseUs);
  }
}

TEST_F(SessionTest, TimeoutExcludesFrozenTime) {
  start_session();
  start_task(1, "timeout_ms: 12000");
  EXPECT_EQ(advance_time(100 * kSecond), Lines{"Disconnect"});
  advance_time(kSecond);
  post_event(Connected{});
  send_welcome("live_jobs: 1 resumed_attempts { job: 1 task: 1 attempt: 1 }");
  EXPECT_EQ(worker_->get_next_deadline(), now_us_ + 2 * kSecond);
  EXPECT_EQ(advance_time(2 * kSecond), Lines{"KillAttempt 1"});
  EXPECT_EQ(post_exit(1, pb::OUTCOME_FAILED), (Lines{"RemoveSandbox 1", "attempt_finished OUTCOME_TIMEOUT"}));
}

TEST_F(SessionTest, DrainKillsAttemptsAtHalfTimeAndExitsAtDeadline) {
  config_.drain_timeout_us = 4 * kSecond;
  start_session();
  start_task(1);
  EXPECT_EQ(post_event(DrainRequested{}), Lines{"drain_request"});
  EXPECT_EQ(assign_task(2), Lines{"attempt_finished OUTCOME_NOT_STARTED"});
  EXPECT_EQ(advance_time(2 * kSecond), Lines{"KillAttempt 1"});
  EXPECT_EQ(advance_time(2 * kSecond), Lines{"Exit 1"});
}

TEST_F(SessionTest, ShutdownEmptiesDirectoryBeforeExit) {
  directory_.replicas = {make_replica(1)};
  start_session("live_jobs: 1 kept_replicas { job: 1 object: 1 attempt: 1 }");
  EXPECT_EQ(send_message("shutdown {}"), (Lines{"Disconnect", "DeleteReplicas 1"}));
  EXPECT_EQ(post_event(ReplicasDeleted{{{1, 1, 1}}}), Lines{"RemoveJobDirectory"});
  EXPECT_EQ(post_event(JobDirectoryRemoved{1}), Lines{"Exit 0"});
}

// The worker has lost its connection during a download.
class InterruptedSessionTest : public WorkerTest {
 protected:
  static constexpr ObjectId kId{1, 4, 1};

  void SetUp() override {
    start_session();
    ASSERT_EQ(send_fetch(kId.object), Lines{"StartDownload 4"});
    ASSERT_EQ(post_event(Disconnected{}), Lines{});
  }

  void send_hello() {
    EXPECT_EQ(advance_time(kSecond), Lines{"Connect"});
    EXPECT_EQ(post_event(Connected{}), Lines{"hello"});
  }

  Lines send_welcome_with_fetch() {
    FrameReceived event;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        "messages { welcome { cluster_id: 7 lease_us: 10000000 heartbeat_interval_us: 1000000 live_jobs: 1 } } "
        "messages { fetch { id { job: 1 object: 4 attempt: 1 } fetch_id: 2 } }",
        &event.frame));
    return post_event(std::move(event));
  }
};

TEST_F(InterruptedSessionTest, ReportsADownloadThatEndsBetweenHelloAndWelcome) {
  send_hello();
  post_event(DownloadVerified{kId});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{});
  ASSERT_EQ(send_welcome_with_fetch(), (Lines{"SetLease", "ready", "fetch_finished"}));
  EXPECT_EQ(last_frame_.messages(1).fetch_finished().fetch_id(), 2);
}

TEST_F(InterruptedSessionTest, RestartsADownloadThatFailsBetweenHelloAndWelcome) {
  send_hello();
  EXPECT_EQ(post_event(DownloadFailed{kId, 1, pb::FetchFailed::CAUSE_UNREACHABLE}), Lines{});
  EXPECT_EQ(send_welcome_with_fetch(), (Lines{"StartDownload 4", "SetLease", "ready"}));
}

TEST_F(InterruptedSessionTest, IsReadyOnlyAfterDeletingADownloadWithoutAFetch) {
  send_hello();
  EXPECT_EQ(send_welcome(), (Lines{"SetLease", "DeleteReplicas 4"}));
  EXPECT_EQ(last_lease_.serving_deadline_us, 0);
  EXPECT_EQ(post_event(ReplicasDeleted{{kId}}), (Lines{"SetLease", "ready"}));
}

TEST_F(InterruptedSessionTest, DrainDoesNotWaitForAPartialReplica) {
  EXPECT_EQ(post_event(DrainRequested{}), Lines{"DeleteReplicas 4"});
  EXPECT_EQ(post_event(ReplicasDeleted{{kId}}), Lines{"RemoveJobDirectory"});
  EXPECT_EQ(post_event(JobDirectoryRemoved{1}), Lines{"Exit 0"});
}

}  // namespace
}  // namespace handoff::worker
