// Stored copies and exports, in the orders of events that the simulator seldom produces.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using Answer = pb::StorageFinished;

class StorageTest : public SchedulerTest {
 protected:
  void submit_with_storage(const std::string& json_lines, bool exports_results, uint64_t epoch = 7) {
    GraphData data = compile_json_lines(json_lines).value().graph->get_data();
    data.store_url = "s3://store";
    if (exports_results) {
      data.results_url = "s3://results";
      data.results_epoch = {epoch};
    }
    submit_job(JobGraph::create(std::move(data)).value());
    advance_time(kSecond);
  }

  void answer_order(uint64_t order_id, Answer::Failure failure = Answer::FAILURE_NONE) {
    pb::WorkerMessage message;
    message.mutable_storage_finished()->set_order_id(order_id);
    message.mutable_storage_finished()->set_failure(failure);
    message.mutable_storage_finished()->set_message("s3://bucket/key: the cause");
    send_message(1, message);
  }

  // Returns the messages of one kind that worker 1 gets within `duration_us`.
  std::vector<pb::SchedulerMessage> collect_messages(pb::SchedulerMessage::KindCase kind,
                                                     TimeUs duration_us = kSecond) {
    std::vector<pb::SchedulerMessage> messages = advance_time(duration_us);
    std::erase_if(messages, [&](const pb::SchedulerMessage& message) { return message.kind_case() != kind; });
    return messages;
  }

  pb::StoreCopy wait_for_copy() { return collect_messages(pb::SchedulerMessage::kStoreCopy).at(0).store_copy(); }
  pb::ExportResults wait_for_export() {
    return collect_messages(pb::SchedulerMessage::kExportResults).at(0).export_results();
  }

  pb::StoreCopy commit_never_output() {
    connect_worker(1);
    submit_with_storage(R"({"name":"first","command":"true","outputs":["x"],"rerun":"never"}
{"name":"second","command":"true","inputs":["first/x"],"cpus":8})",
                        /*exports_results=*/false);
    send_attempt_succeeded(1, {1, 0, 1}, {100});
    return wait_for_copy();
  }

  pb::ExportResults commit_result() {
    connect_worker(1);
    submit_with_storage(R"({"name":"first","command":"true","outputs":["x"],"results":["x"]})",
                        /*exports_results=*/true);
    send_attempt_succeeded(1, {1, 0, 1}, {100});
    return wait_for_export();
  }
};

TEST_F(StorageTest, DeletesPrefixOnlyAfterItsLastWriteHasEnded) {
  const pb::StoreCopy copy = commit_never_output();
  cancel_job(1);
  EXPECT_TRUE(collect_messages(pb::SchedulerMessage::kDeleteStored, 5 * kSecond).empty());
  answer_order(copy.order_id());
  const auto deletes = collect_messages(pb::SchedulerMessage::kDeleteStored);
  ASSERT_EQ(deletes.size(), 1U);
  EXPECT_TRUE(copy.url().starts_with(deletes[0].delete_stored().prefix_url() + "/"));
}

TEST_F(StorageTest, KeepsPrefixAcrossRestartsUntilItIsDeleted) {
  answer_order(commit_never_output().order_id());
  cancel_job(1);
  advance_time(kSecond);
  for (const bool is_pending : {true, false}) {
    restart_scheduler();
    connect_worker(1);
    const auto deletes = collect_messages(pb::SchedulerMessage::kDeleteStored);
    ASSERT_EQ(deletes.size(), is_pending ? 1U : 0U);
    if (is_pending) answer_order(deletes[0].delete_stored().order_id());
    advance_time(kSecond);
  }
}

TEST_F(StorageTest, RetriesRefusedCopyAtAnotherUrlAndShowsTheCause) {
  const pb::StoreCopy copy = commit_never_output();
  answer_order(copy.order_id(), Answer::FAILURE_REFUSED);
  EXPECT_TRUE(query_status(1).job_status().notes().rbegin()->ends_with("s3://bucket/key: the cause"));
  const pb::StoreCopy retry = wait_for_copy();
  EXPECT_NE(retry.url(), copy.url());
  EXPECT_EQ(query_status(1).job_status().task_counts().finished(), 0U);
  answer_order(retry.order_id());
  const pb::JobStatus status = query_status(1).job_status();
  EXPECT_EQ(status.task_counts().finished(), 1U);
  EXPECT_EQ(status.bytes_in_store(), 100U);
}

TEST_F(StorageTest, JobIsHeldAfterTheLossOfAnUnsavedOutputThatOnlyATakeoverWouldRead) {
  connect_worker(1, 2);
  submit_with_storage(R"({"hold_on_failure":60}
{"name":"first","command":"true","outputs":["x"],"rerun":"never","disk":1000}
{"name":"bad","command":"false","outputs":["x"],"retries":0,"disk":1000}
{"name":"reader","command":"true","inputs":["first/x","bad/x"]})",
                      /*exports_results=*/false);
  send_attempt_succeeded(1, {1, 0, 1}, {100});
  send_attempt_finished(1, {1, 1, 1}, pb::OUTCOME_FAILED);
  const pb::StoreCopy copy = wait_for_copy();
  send_replica_lost(1, {1, 0, 1});
  answer_order(copy.order_id(), Answer::FAILURE_REPLICA);
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "held");
}

TEST_F(StorageTest, ExportAfterRestartHasHigherSequence) {
  const pb::ExportResults first = commit_result();
  EXPECT_EQ(first.epoch(), 7U);
  EXPECT_EQ(first.results(0).path(), "first/x");
  restart_scheduler();
  pb::InventoryEntry replica;
  *replica.mutable_id() = first.results(0).id();
  *replica.mutable_content() = first.results(0).content();
  connect_worker(1, 1, {replica});
  const pb::ExportResults second = wait_for_export();
  EXPECT_GT(second.sequence(), first.sequence());
  EXPECT_GT(second.receipt().journal_position(), first.receipt().journal_position());
  answer_order(second.order_id());
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "finished");
}

TEST_F(StorageTest, ExportOfReplacedBytesDeliversNothing) {
  const pb::ExportResults first = commit_result();
  send_replica_lost(1, {1, 0, 1});
  advance_time(kSecond);
  send_attempt_succeeded(1, {1, 0, 2}, {200});
  const pb::ExportResults second = wait_for_export();
  answer_order(first.order_id());
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().delivered_result_count(), 0U);
  EXPECT_EQ(second.results(0).content().size_bytes(), 200U);
  answer_order(second.order_id());
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "finished");
}

TEST_F(StorageTest, CancelAbortsUnfinishedExportsEvenAfterARestart) {
  commit_result();
  cancel_job(1);
  take_messages();
  restart_scheduler();
  connect_worker(1);
  const auto deletes = collect_messages(pb::SchedulerMessage::kDeleteStored);
  ASSERT_EQ(deletes.size(), 1U);
  EXPECT_EQ(deletes[0].delete_stored().results_url(), "s3://results");
  EXPECT_EQ(deletes[0].delete_stored().results_epoch(), 7U);
  EXPECT_EQ(deletes[0].delete_stored().prefix_url(), "");
}

TEST_F(StorageTest, FinishedJobWithoutAFailedExportAbortsNothing) {
  answer_order(commit_result().order_id());
  EXPECT_TRUE(collect_messages(pb::SchedulerMessage::kDeleteStored, 20 * kSecond).empty());
  EXPECT_EQ(query_status(1).job_status().state(), "finished");
}

TEST_F(StorageTest, UploadsOfAFailedExportAreAbortedUntilItsSignaturesExpire) {
  answer_order(commit_result().order_id(), Answer::FAILURE_UNAVAILABLE);
  answer_order(wait_for_export().order_id());
  std::vector<int> order_times_s;
  for (int time_s = 0; time_s < 3000; time_s += 5) {
    for (const pb::SchedulerMessage& message : collect_messages(pb::SchedulerMessage::kDeleteStored, 5 * kSecond)) {
      order_times_s.push_back(time_s);
      answer_order(message.delete_stored().order_id());
    }
  }
  EXPECT_EQ(query_status(1).job_status().state(), "finished");
  ASSERT_GE(order_times_s.size(), 8U);
  EXPECT_LE(order_times_s.size(), 10U);
  EXPECT_EQ(order_times_s.front(), 0);
  EXPECT_GE(order_times_s.back(), 900);
}

TEST_F(StorageTest, StoppedJobExportsResultWhoseSiblingIsLost) {
  connect_worker(1, 2);
  submit_with_storage(R"({"max_failed_tasks":1}
{"name":"good","command":"true","outputs":["x","y"],"results":["x","y"],"disk":1000}
{"name":"bad","command":"false","retries":0,"disk":1000})",
                      /*exports_results=*/true);
  send_attempt_succeeded(1, {1, 0, 1}, {100, 100});
  send_attempt_finished(1, {1, 1, 1}, pb::OUTCOME_FAILED);
  const pb::ExportResults first = wait_for_export();
  send_replica_lost(1, {1, 1, 1});
  answer_order(first.order_id(), Answer::FAILURE_REPLICA);
  const pb::ExportResults second = wait_for_export();
  ASSERT_EQ(second.results_size(), 1);
  answer_order(second.order_id());
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "failed");
}

TEST_F(StorageTest, SupersededExportFailsTheJob) {
  answer_order(commit_result().order_id(), Answer::FAILURE_SUPERSEDED);
  const pb::JobStatus status = query_status(1).job_status();
  EXPECT_EQ(status.state(), "failed");
  EXPECT_TRUE(status.errors(0).starts_with("a later submit has taken over the results URL s3://results"));
}

TEST_F(StorageTest, OnlyTheJobWithTheHighestEpochOfAUrlStaysLive) {
  connect_worker(1);
  for (const uint64_t epoch : {4, 6, 2})
    submit_with_storage(R"({"name":"first","command":"true"})", /*exports_results=*/true, epoch);
  EXPECT_EQ(query_status(1).job_status().state(), "failed");
  EXPECT_EQ(query_status(2).job_status().state(), "running");
  EXPECT_EQ(query_status(3).job_status().state(), "failed");
}

TEST_F(StorageTest, HeldJobWithHigherEpochSupersedesNoJob) {
  connect_worker(1);
  submit_with_storage(R"({"hold_on_failure":60}
{"name":"first","command":"false","retries":0})",
                      /*exports_results=*/true, 4);
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_FAILED);
  advance_time(kSecond);
  ASSERT_EQ(query_status(1).job_status().state(), "held");
  submit_with_storage(R"({"name":"first","command":"true"})", /*exports_results=*/true, 1);
  EXPECT_EQ(query_status(2).job_status().state(), "running");
}

TEST_F(StorageTest, TaskWithoutResultsGetsReceiptWithTheDigestsOfItsAncestors) {
  connect_worker(1);
  submit_with_storage(R"({"name":"first","command":"true","outputs":["x"]}
{"name":"check","command":"true","inputs":["first/x"]})",
                      /*exports_results=*/true);
  send_attempt_succeeded(1, {1, 0, 1}, {100});
  EXPECT_TRUE(collect_messages(pb::SchedulerMessage::kExportResults).empty());
  send_attempt_succeeded(1, {1, 1, 1}, {});
  const pb::ExportResults request = wait_for_export();
  EXPECT_EQ(request.task_name(), "check");
  EXPECT_EQ(request.results_size(), 0);
  EXPECT_EQ(request.receipt().task_digests_size(), 2);
  EXPECT_EQ(query_status(1).job_status().state(), "collecting");
  answer_order(request.order_id());
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "finished");
}

TEST_F(StorageTest, StoppedJobFailsOnlyAfterItsExports) {
  connect_worker(1, 2);
  submit_with_storage(R"({"max_failed_tasks":1}
{"name":"good","command":"true","outputs":["x"],"results":["x"],"disk":1000}
{"name":"bad","command":"false","retries":0,"disk":1000})",
                      /*exports_results=*/true);
  send_attempt_succeeded(1, {1, 0, 1}, {100});
  send_attempt_finished(1, {1, 1, 1}, pb::OUTCOME_FAILED);
  const pb::ExportResults request = wait_for_export();
  EXPECT_EQ(query_status(1).job_status().state(), "collecting");
  answer_order(request.order_id());
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "failed");
  EXPECT_EQ(query_status(1).job_status().delivered_result_count(), 1U);
}

}  // namespace
}  // namespace handoff
