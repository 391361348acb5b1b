#include "protocol/imports.h"
#include "worker_fixture.h"

namespace handoff::worker {
namespace {

class AttemptTest : public WorkerTest {
 protected:
  void SetUp() override { start_session(); }

  void finish_task(SandboxId sandbox) {
    EXPECT_EQ(post_exit(sandbox, pb::OUTCOME_SUCCEEDED), Lines{fmt::format("CollectOutputs {}", sandbox)});
    EXPECT_EQ(post_event(OutputsStored{sandbox, {ObjectContent{10}}}),
              (Lines{fmt::format("RemoveSandbox {}", sandbox), "attempt_finished OUTCOME_SUCCEEDED"}));
  }
};

TEST_F(AttemptTest, DeletesOutputsUnlessCommitted) {
  for (SandboxId sandbox : {1, 2}) {
    start_task(sandbox);
    finish_task(sandbox);
  }
  EXPECT_EQ(send_message("attempt_ack { id { job: 1 task: 1 attempt: 1 } is_committed: true }"), Lines{});
  EXPECT_EQ(send_message("attempt_ack { id { job: 1 task: 2 attempt: 1 } }"), Lines{"DeleteReplicas 102"});
}

TEST_F(AttemptTest, ReportsSyncOfOutputWithoutVerifyingItAgain) {
  for (const SandboxId sandbox : {1, 2}) {
    start_task(sandbox);
    post_exit(sandbox, pb::OUTCOME_SUCCEEDED);
    post_event(OutputsStored{sandbox, {ObjectContent{10}}, /*is_syncing=*/true});
  }
  // The sync of the first output ends before the acknowledgement, and that of the second after it.
  EXPECT_EQ(post_event(ReplicaSynced{{1, 101, 1}}), Lines{});
  EXPECT_EQ(send_message("attempt_ack { id { job: 1 task: 1 attempt: 1 } is_committed: true }"),
            Lines{"replica_synced"});
  EXPECT_EQ(send_message("attempt_ack { id { job: 1 task: 2 attempt: 1 } is_committed: true }"), Lines{});
  EXPECT_EQ(post_event(ReplicaSynced{{1, 102, 1}}), Lines{"replica_synced"});
}

TEST_F(AttemptTest, ReportsARecoveredReplicaInANewHandshake) {
  const StoredReplica replica = make_replica(101);
  start_task(1);
  finish_task(1);
  EXPECT_EQ(send_message("attempt_ack { id { job: 1 task: 1 attempt: 1 } is_committed: true }"), Lines{});
  EXPECT_EQ(post_event(ReplicaCorrupt{replica.id, std::nullopt, /*is_unreadable=*/true}),
            (Lines{"DeleteReplicas 101", "replica_lost"}));
  EXPECT_EQ(post_event(ReplicasRecovered{{replica}}), Lines{});  // The delete has not been confirmed.
  post_event(ReplicasDeleted{{replica.id}});
  const Lines effects = post_event(ReplicasRecovered{{replica}});
  EXPECT_EQ(std::ranges::count(effects, "Disconnect"), 1);
  EXPECT_EQ(std::ranges::count_if(effects, [](const auto& line) { return line.starts_with("RestoreReplica"); }), 1);
}

TEST_F(AttemptTest, ReportsLostOutputOnlyAfterCommit) {
  start_task(1);
  finish_task(1);
  EXPECT_EQ(post_event(ReplicaCorrupt{{1, 101, 1}}), Lines{"DeleteReplicas 101"});
  EXPECT_EQ(send_message("attempt_ack { id { job: 1 task: 1 attempt: 1 } is_committed: true }"), Lines{"replica_lost"});
}

TEST_F(AttemptTest, WideAttemptIsNotOvertaken) {
  start_task(1);
  EXPECT_EQ(assign_task(2, "cpus: 2"), Lines{"PrepareAttempt 2"});
  EXPECT_EQ(post_event(AttemptPrepared{2}), Lines{});
  EXPECT_EQ(assign_task(3), Lines{"PrepareAttempt 3"});
  EXPECT_EQ(post_event(AttemptPrepared{3}), Lines{});
  EXPECT_THAT(post_exit(1, pb::OUTCOME_FAILED), testing::Contains("StartAttempt 2"));
}

TEST_F(AttemptTest, PreparesOneAttemptBehindEachRunningOne) {
  for (TaskIndex task : {1, 2}) start_task(task);
  for (TaskIndex task : {3, 4}) EXPECT_EQ(assign_task(task), Lines{fmt::format("PrepareAttempt {}", task)});
  EXPECT_EQ(assign_task(5), Lines{});
  EXPECT_EQ(post_event(AttemptPrepared{3}), Lines{});
  EXPECT_EQ(post_exit(1, pb::OUTCOME_SUCCEEDED),
            (Lines{"CollectOutputs 1", "StartAttempt 3", "PrepareAttempt 5", "attempt_started"}));
}

TEST_F(AttemptTest, InputsThatWouldLeaveMemoryAreVerifiedOnlyForAFreeSlot) {
  for (TaskIndex task : {1, 2}) start_task(task);
  send_fetch(4, 300);
  post_event(DownloadVerified{{1, 4, 1}});
  EXPECT_EQ(assign_task(3, "input_paths: 'x'", "input_objects: 4 input_contents { size_bytes: 300 checksum_low: 4 }"),
            Lines{});
  EXPECT_THAT(post_exit(1, pb::OUTCOME_SUCCEEDED), testing::Contains("PrepareAttempt 3"));
}

TEST_F(AttemptTest, BacklogDoesNotDelayStartReport) {
  for (TaskIndex task : {1, 2}) start_task(task);
  for (TaskIndex task = 3; task < 12; ++task) assign_task(task);
  advance_time(50 * kMillisecond);
  EXPECT_THAT(post_exit(1, pb::OUTCOME_FAILED), testing::Contains("attempt_finished OUTCOME_FAILED"));
  EXPECT_EQ(post_event(AttemptPrepared{3}), (Lines{"StartAttempt 3", "attempt_started"}));
}

TEST_F(AttemptTest, AttemptInPreparationHoldsSlotAgainstLowerPriority) {
  start_task(1);
  start_task(2);
  post_exit(2, pb::OUTCOME_FAILED);
  EXPECT_EQ(assign_task(3, "", "priority: 1"), Lines{"PrepareAttempt 3"});
  EXPECT_EQ(assign_task(4), Lines{"PrepareAttempt 4"});
  EXPECT_EQ(post_event(AttemptPrepared{4}), Lines{});
  EXPECT_EQ(post_event(AttemptPrepared{3}), (Lines{"StartAttempt 3", "attempt_started"}));
}

TEST_F(AttemptTest, AttemptInPreparationYieldsSlotToEqualPriority) {
  start_task(1);
  start_task(2);
  post_exit(2, pb::OUTCOME_FAILED);
  EXPECT_EQ(assign_task(3, "", "priority: 1"), Lines{"PrepareAttempt 3"});
  start_task(4, "", "priority: 1");
}

TEST_F(AttemptTest, LowerPriorityUsesSlotThatNoPreparationNeeds) {
  EXPECT_EQ(assign_task(1, "", "priority: 1"), Lines{"PrepareAttempt 1"});
  start_task(2);
}

TEST_F(AttemptTest, HigherPriorityOvertakesQueuedAttempt) {
  start_task(1);
  start_task(2);
  EXPECT_EQ(assign_task(3, "", "priority: -1"), Lines{"PrepareAttempt 3"});
  EXPECT_EQ(assign_task(4), Lines{"PrepareAttempt 4"});
  post_exit(2, pb::OUTCOME_FAILED);
  EXPECT_EQ(post_event(AttemptPrepared{3}), Lines{});
  EXPECT_EQ(post_event(AttemptPrepared{4}), (Lines{"StartAttempt 4", "attempt_started"}));
}

TEST_F(AttemptTest, SkipsAttemptUntilItsInputIsVerified) {
  EXPECT_EQ(assign_consumer(1, 4), Lines{});
  start_task(2);
  EXPECT_EQ(send_fetch(4), Lines{"StartDownload 4"});
  EXPECT_EQ(post_event(DownloadVerified{{1, 4, 1}}), (Lines{"SyncReplica 4", "PrepareAttempt 1"}));
  EXPECT_EQ(post_event(ReplicaSynced{{1, 4, 1}}), Lines{"fetch_finished"});
  EXPECT_EQ(send_delete(4), Lines{}) << "the preparation pins the input";
  EXPECT_EQ(post_event(AttemptPrepared{1}), (Lines{"StartAttempt 1", "DeleteReplicas 4", "attempt_started"}));
}

TEST_F(AttemptTest, RetractsOnlyAttemptThatHasNotStarted) {
  start_task(1);
  assign_task(2);
  EXPECT_EQ(send_message("kill_attempt { id { job: 1 task: 1 attempt: 1 } only_if_queued: true }"), Lines{});
  EXPECT_EQ(send_message("kill_attempt { id { job: 1 task: 2 attempt: 1 } only_if_queued: true }"),
            Lines{"KillAttempt 2"});
  EXPECT_EQ(post_event(AttemptPrepared{2}), (Lines{"RemoveSandbox 2", "attempt_finished OUTCOME_NOT_STARTED"}));
}

TEST_F(AttemptTest, DropJobDeletesOutputsThatAreStoredLater) {
  start_task(1);
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  EXPECT_EQ(send_message("drop_job { job: 1 }"), Lines{"KillAttempt 1"});
  EXPECT_EQ(post_event(OutputsStored{1, {ObjectContent{10}}}), (Lines{"RemoveSandbox 1", "DeleteReplicas 101"}));
  EXPECT_EQ(post_event(SandboxRemoved{1}), Lines{});
  EXPECT_EQ(post_event(ReplicasDeleted{{{1, 101, 1}}}), Lines{"RemoveJobDirectory"});
  EXPECT_EQ(worker_->get_free_disk_bytes(), config_.disk_limit_bytes);
}

TEST_F(AttemptTest, KillsAttemptFurthestOverItsReservationNearDiskLimit) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 600");
  EXPECT_EQ(post_event(UsageMeasured{1, 400}), Lines{});
  EXPECT_EQ(post_event(UsageMeasured{2, 550}), Lines{"KillAttempt 1"});
  EXPECT_EQ(post_exit(1, pb::OUTCOME_FAILED), (Lines{"RemoveSandbox 1", "attempt_finished OUTCOME_DISK_FULL"}));
  EXPECT_EQ(last_frame_.messages(0).attempt_finished().peak_disk_bytes(), 400);
}

TEST_F(AttemptTest, KillsGrowingAttemptBeforeLargerOneThatHasStoppedGrowing) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 10");
  EXPECT_EQ(post_event(UsageMeasured{1, 600}), Lines{});
  advance_time(3 * kSecond);
  EXPECT_EQ(post_event(UsageMeasured{2, 300}), Lines{"KillAttempt 2"});
}

TEST_F(AttemptTest, KillsAttemptThatGrowsIntoHintedReservation) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 400 has_disk_hint: true");
  EXPECT_EQ(post_event(UsageMeasured{1, 601}), Lines{"KillAttempt 1"});
}

TEST_F(AttemptTest, OutputsDoNotTakeHintedReservation) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 400 has_disk_hint: true");
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  EXPECT_THAT(post_event(OutputsStored{1, {ObjectContent{601}}}),
              testing::Contains("attempt_finished OUTCOME_DISK_FULL"));
}

TEST_F(AttemptTest, HintDiscardsNothingOnHalfEmptyDiskAndDoesNotOverrideTheLimit) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 900 has_disk_hint: true");
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  EXPECT_THAT(post_event(OutputsStored{1, {ObjectContent{500}}}),
              testing::Contains("attempt_finished OUTCOME_SUCCEEDED"));
  EXPECT_EQ(post_event(UsageMeasured{2, 501}), Lines{"KillAttempt 2"});
}

TEST_F(AttemptTest, AttemptWithinItsHintOutlastsOverrunThatIsBeingSynced) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 400 has_disk_hint: true");
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  post_event(UsageMeasured{1, 700});
  EXPECT_EQ(post_event(UsageMeasured{2, 400}), Lines{});
}

TEST_F(AttemptTest, OutputsWithinEstimateYieldOnlyToFinishedOverrun) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 20");
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  start_task(3, "", "reserved_disk_bytes: 600");
  post_event(UsageMeasured{1, 995});
  finish_task(2);
  EXPECT_THAT(post_event(OutputsStored{1, {ObjectContent{500}}}),
              testing::Contains("attempt_finished OUTCOME_SUCCEEDED"));
  post_exit(3, pb::OUTCOME_SUCCEEDED);
  EXPECT_THAT(post_event(OutputsStored{3, {ObjectContent{500}}}),
              testing::Contains("attempt_finished OUTCOME_DISK_FULL"));
}

TEST_F(AttemptTest, ReservedOutputsDoNotYieldToUnusedHint) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 100");
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  start_task(3, "", "reserved_disk_bytes: 600 has_disk_hint: true");
  post_event(OutputsStored{1, {ObjectContent{495}}});
  finish_task(2);
}

TEST_F(AttemptTest, ReservedOutputsDoNotYieldToPutOfKilledAttempt) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 100");
  EXPECT_THAT(post_event(PutStored{1, 0, ObjectContent{1001}}), testing::Contains("KillAttempt 1"));
  finish_task(2);
}

TEST_F(AttemptTest, UnplannedInputCopiesDoNotConsumeHint) {
  assign_task(1, "", "reserved_disk_bytes: 100 has_disk_hint: true");
  EXPECT_EQ(post_event(DiskRequested{1, 800}), Lines{"GrantDisk 1 800"});
  EXPECT_THAT(post_event(AttemptPrepared{1, 800}), testing::Contains("GrantDisk 1 900"));
  EXPECT_EQ(post_event(UsageMeasured{1, 900}), Lines{});
}

TEST_F(AttemptTest, GrantedDiskIsNotGivenToDownload) {
  assign_task(1, "", "reserved_disk_bytes: 10");
  EXPECT_EQ(post_event(DiskRequested{1, 700}), Lines{"GrantDisk 1 700"});
  EXPECT_EQ(send_fetch(4, 301), Lines{});
  EXPECT_EQ(send_fetch(5, 300), Lines{"StartDownload 5"});
}

TEST_F(AttemptTest, CopyOfOutputDoesNotGetReservationOfAnotherAttempt) {
  start_task(1, "", "reserved_disk_bytes: 10");
  start_task(2, "", "reserved_disk_bytes: 600");
  post_exit(1, pb::OUTCOME_SUCCEEDED);
  EXPECT_EQ(post_event(DiskRequested{1, 401}), Lines{"GrantDisk 1 10"});
  post_event(OutputsFailed{1, pb::OUTCOME_DISK_FULL});
  EXPECT_EQ(last_frame_.messages(0).attempt_finished().peak_disk_bytes(), 401);
}

TEST_F(AttemptTest, PutCountsOnceBeforeAndAfterItsSync) {
  start_task(1);
  post_event(UsageMeasured{.sandbox = 1, .disk_bytes = 30, .put_bytes = 100});
  EXPECT_EQ(worker_->get_free_disk_bytes(), 870);
  post_event(PutStored{1, 0, ObjectContent{100}});
  EXPECT_EQ(worker_->get_free_disk_bytes(), 870);
  post_event(UsageMeasured{.sandbox = 1, .disk_bytes = 30, .put_bytes = 100});
  EXPECT_EQ(worker_->get_free_disk_bytes(), 870);
}

TEST_F(AttemptTest, DeletedInputCountsUntilItsSandboxIsRemoved) {
  send_fetch(4);
  post_event(DownloadVerified{{1, 4, 1}});
  post_event(ReplicaSynced{{1, 4, 1}});
  assign_consumer(1, 4);
  post_event(AttemptPrepared{1});
  post_exit(1, pb::OUTCOME_FAILED);
  send_delete(4);
  post_event(ReplicasDeleted{{{1, 4, 1}}});
  EXPECT_EQ(worker_->get_free_disk_bytes(), 990);
  post_event(SandboxRemoved{1});
  EXPECT_EQ(worker_->get_free_disk_bytes(), 1000);
}

TEST_F(AttemptTest, DownloadWaitsForPendingDelete) {
  send_fetch(4, 600);
  EXPECT_EQ(send_delete(4), Lines{"DeleteReplicas 4"});
  EXPECT_EQ(send_fetch(5, 600), Lines{});
  EXPECT_EQ(post_event(ReplicasDeleted{{{1, 4, 1}}}), Lines{"StartDownload 5"});
}

TEST_F(AttemptTest, IgnoresFailureOfFormerSource) {
  send_fetch(4);
  EXPECT_EQ(send_fetch(4), Lines{"StartDownload 4"});
  EXPECT_EQ(post_event(DownloadFailed{{1, 4, 1}, 1}), Lines{});
  EXPECT_EQ(post_event(DownloadFailed{{1, 4, 1}, 2}), Lines{"fetch_failed"});
}

TEST_F(AttemptTest, ScanDeletesOrphansAndVerifiesMissingReplicas) {
  send_fetch(4);
  post_event(DownloadVerified{{1, 4, 1}});
  post_event(ReplicaSynced{{1, 4, 1}});
  start_task(1);
  EXPECT_EQ(send_message(fmt::format("check_digest {{ digest: {} }}", get_digest_term({1, 4, 1}))),
            (Lines{"ScanDisk", "digest_result"}));
  EXPECT_TRUE(last_frame_.messages(0).digest_result().matches());
  // Object 101 is an output of the running attempt.
  EXPECT_EQ(post_event(DiskScanned{{{1, 9, 1}, {1, 101, 1}}}), (Lines{"VerifyReplica 4", "DeleteReplicas 9"}));
}

TEST_F(WorkerTest, RunsALimitedNumberOfImportsBesideBusyCpus) {
  start_session();
  start_task(1, "cpus: 2");
  EXPECT_EQ(assign_task(2, "cpus: 2"), Lines{"PrepareAttempt 2"});
  const std::string import_fields = "import_source { location: 's3://bucket/key' }";
  const TaskIndex waiting_task = 3 + kMaxRunningImportCount;
  for (TaskIndex task = 3; task < waiting_task; ++task) start_task(task, import_fields);
  EXPECT_EQ(assign_task(waiting_task, import_fields), Lines{});
  EXPECT_EQ(post_exit(3, pb::OUTCOME_SUCCEEDED),
            (Lines{"CollectOutputs 3", fmt::format("PrepareAttempt {}", waiting_task)}));
}

}  // namespace
}  // namespace handoff::worker
