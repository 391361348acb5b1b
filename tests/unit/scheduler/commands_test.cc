// The core's answers to a policy's commands.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

// The holder has the only copy of an object whose consumer fits no worker.
class CommandsTest : public ManualPolicyTest {
 protected:
  // Worker indexes. Each worker's id is one higher.
  static constexpr WorkerIndex kReceiver = 0, kRelay = 1, kHolder = 2;
  static constexpr uint64_t kObjectBytes = 100 << 20;

  void SetUp() override {
    ManualPolicyTest::SetUp();
    responsive_worker_ids_ = {1, 2, 3};
    for (const uint64_t worker_id : responsive_worker_ids_) connect_worker(worker_id);
    const auto job = compile_json_lines(R"({"name":"make","command":"true","outputs":["x"],"results":["x"]}
{"name":"read","command":"true","inputs":["make/x"],"cpus":8})");
    submit_job(job.value().graph);
    take_messages();
    ASSERT_EQ(commands_->assign_task(make_key(1, 0), kHolder), Refusal::kNone);
    send_attempt_succeeded(kHolder + 1, {1, 0, 1}, {kObjectBytes});
    take_messages();
  }

  const WorkerEntry& get_worker(WorkerIndex worker) const { return commands_->get_view().get_worker(worker); }
  const Download& get_download(WorkerIndex worker) const { return get_worker(worker).downloads.at(object_); }

  bool start_fetch(WorkerIndex worker, WorkerIndex source) {
    return commands_->start_fetch(object_, worker, source, /*is_durable=*/false);
  }

  // Makes `report` refer to the download of `worker`, and returns it.
  auto* identify_download(WorkerIndex worker, auto* report) const {
    to_proto(ObjectId{1, 0, 1}, report->mutable_id());
    report->set_fetch_id(get_download(worker).fetch_id);
    return report;
  }

  void add_cache_copy(WorkerIndex worker) {
    ASSERT_TRUE(start_fetch(worker, kHolder));
    pb::WorkerMessage message;
    identify_download(worker, message.mutable_fetch_finished())->set_is_cache(true);
    send_message(worker + 1, message);
  }

  void fail_download(WorkerIndex worker, pb::FetchFailed::Cause cause) {
    pb::WorkerMessage message;
    identify_download(worker, message.mutable_fetch_failed())->set_cause(cause);
    message.mutable_fetch_failed()->set_source_worker_id(get_download(worker).source + 1);
    send_message(worker + 1, message);
  }

  // Returns the addresses that the receiver is offered in reply.
  std::vector<std::string> report_progress(uint64_t received_bytes) {
    pb::WorkerMessage message;
    identify_download(kReceiver, message.mutable_fetch_progress())->set_received_bytes(received_bytes);
    send_message(kReceiver + 1, message);
    std::vector<std::string> addresses;
    for (const pb::SchedulerMessage& order : take_messages()) {
      std::ranges::copy(order.offer_sources().addresses(), std::back_inserter(addresses));
      if (order.has_join_swarm()) addresses.push_back("swarm of " + order.join_swarm().origin_address());
    }
    return addresses;
  }

  const Key object_ = make_key(1, 0);
};

TEST_F(CommandsTest, CoreStartsATaskThatThePolicyKeepsDeferring) {
  submit_task();
  advance_time(kSecond);
  EXPECT_EQ(query_status(2).job_status().attempt_count(), 1);
}

TEST_F(CommandsTest, CacheCopyDoesNotPermitEvictingTheDurableOne) {
  add_cache_copy(kReceiver);
  EXPECT_FALSE(commands_->evict_replica(object_, kHolder));
}

TEST_F(CommandsTest, CacheCopyIsPromotedOnceTheDurableOneIsLost) {
  add_cache_copy(kReceiver);
  EXPECT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_sync_replica), 0);
  send_replica_lost(kHolder + 1, {1, 0, 1});
  EXPECT_EQ(std::ranges::count_if(take_messages(), &pb::SchedulerMessage::has_sync_replica), 1);
}

TEST_F(CommandsTest, ReplicaIsEvictedOnlyOnceBetweenTwoAttempts) {
  add_cache_copy(kReceiver);
  EXPECT_TRUE(commands_->evict_replica(object_, kReceiver));
  add_cache_copy(kReceiver);
  EXPECT_FALSE(commands_->evict_replica(object_, kReceiver));
  submit_task();
  advance_time(kSecond);
  EXPECT_TRUE(commands_->evict_replica(object_, kReceiver));
}

TEST_F(CommandsTest, EachChangeOfSourceWaitsTwiceAsLong) {
  add_cache_copy(kRelay);
  ASSERT_TRUE(start_fetch(kReceiver, kHolder));
  for (TimeUs delay_us = kMillisecond; delay_us < kSecond; delay_us *= 2) {
    const WorkerIndex other_source = get_download(kReceiver).source == kHolder ? kRelay : kHolder;
    scheduler_->set_time(now_ + delay_us - 1, 0);
    ASSERT_FALSE(start_fetch(kReceiver, other_source)) << "delay_us=" << delay_us;
    scheduler_->set_time(now_ += delay_us, 0);
    ASSERT_TRUE(start_fetch(kReceiver, other_source)) << "delay_us=" << delay_us;
  }
}

TEST_F(CommandsTest, PauseOfTheSchedulerRestartsTheMeasurementOfADownload) {
  ASSERT_TRUE(start_fetch(kReceiver, kHolder));
  const TimeUs start_us = now_;
  advance_time(kSecond);
  report_progress(1000);
  EXPECT_EQ(get_download(kReceiver).changed_at, start_us);
  scheduler_->set_time(now_ += options_.lease_us, 0);
  report_progress(2000);
  EXPECT_EQ(get_download(kReceiver).changed_at, now_);
  EXPECT_EQ(get_download(kReceiver).changed_offset, 2000);
}

TEST_F(CommandsTest, DownloadsOfADisconnectedWorkerDoNotDelayASecondCopy) {
  const auto job = compile_json_lines(R"({"name":"make","command":"true","outputs":["a","b","c","d"]}
{"name":"download","command":"true","outputs":["x"],"results":["x"],"rerun":"never"}
{"name":"read","command":"true","inputs":["make/a","make/b","make/c","make/d"],"cpus":8})");
  submit_job(job.value().graph);
  ASSERT_EQ(commands_->assign_task(make_key(2, 0), kHolder), Refusal::kNone);
  send_attempt_succeeded(kHolder + 1, {2, 0, 1}, std::vector<uint64_t>(4, 10 << 20));
  for (const ObjectIndex object : {0, 1, 2, 3})
    ASSERT_TRUE(commands_->start_fetch(make_key(2, object), kRelay, kHolder, /*is_durable=*/false));
  ASSERT_EQ(commands_->assign_task(make_key(2, 1), kHolder), Refusal::kNone);
  send_attempt_succeeded(kHolder + 1, {2, 1, 1}, {10});
  ASSERT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_fetch), 0);

  scheduler_->handle_disconnect(kRelay + 1);
  EXPECT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_fetch), 1);
  connect_worker(kRelay + 1);
  EXPECT_EQ(get_worker(kHolder).outgoing.transfer_count, 5);
}

TEST_F(CommandsTest, WelcomeRepeatsAFetchUnlessItsSourceHasLostTheReplica) {
  add_cache_copy(kRelay);
  ASSERT_TRUE(start_fetch(kReceiver, kRelay));
  take_messages();
  const uint64_t fetch_id = get_download(kReceiver).fetch_id;
  scheduler_->handle_disconnect(kReceiver + 1);
  connect_worker(kReceiver + 1);
  EXPECT_EQ(std::ranges::count_if(take_messages(), &pb::SchedulerMessage::has_fetch), 1);
  EXPECT_NE(get_download(kReceiver).fetch_id, fetch_id);

  scheduler_->handle_disconnect(kReceiver + 1);
  send_replica_lost(kRelay + 1, {1, 0, 1});
  connect_worker(kReceiver + 1);
  EXPECT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_fetch), 0);
  EXPECT_TRUE(get_worker(kReceiver).replicas.empty());
}

TEST_F(CommandsTest, FailureOfARelayInterruptsItsChildren) {
  ASSERT_TRUE(start_fetch(kRelay, kHolder));
  ASSERT_TRUE(start_fetch(kReceiver, kRelay));
  fail_download(kRelay, pb::FetchFailed::CAUSE_UNREACHABLE);
  EXPECT_EQ(get_download(kReceiver).source, kNone);
}

TEST_F(CommandsTest, AbandonedDownloadOfAResultIsDeleted) {
  ASSERT_TRUE(start_fetch(kReceiver, kHolder));
  fail_download(kReceiver, pb::FetchFailed::CAUSE_UNREACHABLE);
  EXPECT_EQ(std::ranges::count_if(advance_time(20 * kSecond), &pb::SchedulerMessage::has_delete_replicas), 0);
  EXPECT_EQ(std::ranges::count_if(advance_time(20 * kSecond), &pb::SchedulerMessage::has_delete_replicas), 1);
}

TEST_F(CommandsTest, CorruptDownloadIsRepeatedOnlyFromAVerifiedReplica) {
  ASSERT_TRUE(start_fetch(kRelay, kHolder));
  ASSERT_TRUE(start_fetch(kReceiver, kHolder));
  fail_download(kReceiver, pb::FetchFailed::CAUSE_CORRUPT);
  advance_time(kSecond);
  EXPECT_FALSE(start_fetch(kReceiver, kRelay));
  EXPECT_TRUE(start_fetch(kReceiver, kHolder));
}

TEST_F(CommandsTest, OnlyALaggingDownloadIsOfferedTheOtherHolders) {
  add_cache_copy(kRelay);
  ASSERT_TRUE(start_fetch(kReceiver, kHolder));
  EXPECT_EQ(report_progress(1), std::vector{get_worker(kRelay).data_address});
  EXPECT_TRUE(report_progress(kObjectBytes - 1).empty());
}

TEST_F(CommandsTest, EarlyCopyStartsNoConsumerAndIsDeletedWhenItsAttemptIsSuperseded) {
  const auto job = compile_json_lines(R"({"name":"first","command":"true","outputs":["x","y"]}
{"name":"second","command":"true","inputs":["first/x"],"outputs":["z"]}
{"name":"reader","command":"true","inputs":["second/z"]}
{"name":"wide","command":"true","inputs":["first/y"],"cpus":8})");
  submit_job(job.value().graph);
  const Key early_object = make_key(2, 2);
  ASSERT_EQ(commands_->assign_task(make_key(2, 0), kHolder), Refusal::kNone);
  send_attempt_succeeded(kHolder + 1, {2, 0, 1}, {10, 10});
  ASSERT_EQ(commands_->assign_task(make_key(2, 1), kHolder), Refusal::kNone);
  send_attempt_succeeded(kHolder + 1, {2, 1, 1}, {10}, /*is_syncing=*/true);
  ASSERT_TRUE(commands_->start_fetch(early_object, kReceiver, kHolder, /*is_durable=*/false));
  pb::WorkerMessage message;
  to_proto(ObjectId{2, 2, 1}, message.mutable_fetch_finished()->mutable_id());
  message.mutable_fetch_finished()->set_fetch_id(get_worker(kReceiver).downloads.at(early_object).fetch_id);
  message.mutable_fetch_finished()->set_is_cache(true);
  send_message(kReceiver + 1, message);
  ASSERT_TRUE(get_worker(kReceiver).has_present_replica(early_object));
  EXPECT_EQ(commands_->assign_task(make_key(2, 2), kReceiver), Refusal::kInvalid);

  send_replica_lost(kHolder + 1, {2, 1, 1});
  take_messages();
  ASSERT_EQ(commands_->assign_task(make_key(2, 0), kHolder), Refusal::kNone);
  send_attempt_succeeded(kHolder + 1, {2, 0, 2}, {20, 10});
  EXPECT_EQ(std::ranges::count_if(take_messages(), &pb::SchedulerMessage::has_delete_replicas), 1);
  EXPECT_FALSE(get_worker(kReceiver).has_present_replica(early_object));
  EXPECT_EQ(commands_->assign_task(make_key(2, 1), kHolder), Refusal::kNone);
}

// Until the task is done, a restarted scheduler rejects the copies on other workers, and would discard the attempt.
TEST_F(CommandsTest, OriginalOfASyncingAttemptIsNotEvicted) {
  const auto job = compile_json_lines(R"({"name":"make","command":"true","outputs":["x","y"]}
{"name":"read","command":"true","inputs":["make/x","make/y"],"cpus":8})");
  submit_job(job.value().graph);
  const Key early_object = make_key(2, 0);
  ASSERT_EQ(commands_->assign_task(make_key(2, 0), kHolder), Refusal::kNone);
  send_attempt_succeeded(kHolder + 1, {2, 0, 1}, {10, 10}, /*is_syncing=*/true);
  ASSERT_TRUE(commands_->start_fetch(early_object, kReceiver, kHolder, /*is_durable=*/true));
  pb::WorkerMessage message;
  to_proto(ObjectId{2, 0, 1}, message.mutable_fetch_finished()->mutable_id());
  message.mutable_fetch_finished()->set_fetch_id(get_worker(kReceiver).downloads.at(early_object).fetch_id);
  send_message(kReceiver + 1, message);
  ASSERT_EQ(get_worker(kReceiver).get_replica_state(early_object), ReplicaState::kDurable);
  EXPECT_FALSE(commands_->evict_replica(early_object, kHolder));

  for (const ObjectIndex output : {0, 1}) {
    to_proto(ObjectId{2, output, 1}, message.mutable_replica_synced()->mutable_id());
    send_message(kHolder + 1, message);
  }
  ASSERT_EQ(query_status(2).job_status().task_counts().finished(), 1);
  EXPECT_TRUE(commands_->evict_replica(early_object, kHolder));
}

TEST_F(CommandsTest, DownloadsThatDescendFromOneHolderFormASwarm) {
  const std::vector expected_addresses = {"swarm of " + get_worker(kHolder).data_address};
  ASSERT_TRUE(start_fetch(kReceiver, kHolder));
  EXPECT_TRUE(report_progress(1).empty());
  ASSERT_TRUE(start_fetch(kRelay, kReceiver));
  EXPECT_EQ(report_progress(2), expected_addresses);
  advance_time(kSecond);
  ASSERT_TRUE(start_fetch(kRelay, kHolder));
  ASSERT_TRUE(start_fetch(kReceiver, kRelay));
  EXPECT_EQ(report_progress(3), expected_addresses);
}

}  // namespace
}  // namespace handoff
