// The scheduler reads whatever it has journaled, and a snapshot restores the same state as the records.
#include <gmock/gmock.h>

#include "protocol/journal.pb.h"
#include "protocol/pool.pb.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

void list_string_fields(const Descriptor& message, std::set<const Descriptor*>& visited,
                        std::vector<std::string>& names) {
  if (!visited.insert(&message).second) return;
  for (int index = 0; index < message.field_count(); ++index) {
    const FieldDescriptor& field = *message.field(index);
    if (field.type() == FieldDescriptor::TYPE_STRING) names.push_back(field.full_name());
    if (field.message_type() != nullptr) list_string_fields(*field.message_type(), visited, names);
  }
}

// A message is written even if such a field is not UTF-8, and then cannot be parsed.
TEST(JournalSchemaTest, NoMessageHasFieldOfTypeString) {
  std::set<const Descriptor*> visited;
  std::vector<std::string> names;
  for (const Descriptor* message :
       {pb::JournalBatch::descriptor(), pb::ClientRequest::descriptor(), pb::ClientReply::descriptor(),
        pb::WorkerFrame::descriptor(), pb::SchedulerFrame::descriptor()})
    list_string_fields(*message, visited, names);
  EXPECT_THAT(names, testing::IsEmpty()) << "use the type `bytes`";
}

class JournalRestoreTest : public SchedulerTest {
 protected:
  // Leaves an export of job `id` unanswered.
  void start_export(JobId id, const std::string& results_url) {
    GraphData data = compile_json_lines(R"({"name":"first","command":"true","outputs":["x"],"results":["x"]})")
                         .value()
                         .graph->get_data();
    data.results_url = results_url;
    data.results_epoch = {7};
    submit_job(JobGraph::create(std::move(data)).value());
    answer_deletes(kSecond, pb::StorageFinished::FAILURE_REFUSED);
    send_attempt_succeeded(1, {id, 0, 1}, {100});
    answer_deletes(kSecond, pb::StorageFinished::FAILURE_REFUSED);
  }

  // Answers the deletes that worker 1 gets within `duration_us`, and returns them.
  std::vector<pb::DeleteStored> answer_deletes(
      TimeUs duration_us, pb::StorageFinished::Failure failure = pb::StorageFinished::FAILURE_NONE) {
    std::vector<pb::DeleteStored> deletes;
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      for (const pb::SchedulerMessage& order : advance_time(kSecond)) {
        if (!order.has_delete_stored()) continue;
        deletes.push_back(order.delete_stored());
        pb::WorkerMessage message;
        message.mutable_storage_finished()->set_order_id(order.delete_stored().order_id());
        message.mutable_storage_finished()->set_failure(failure);
        send_message(1, message);
      }
    }
    return deletes;
  }

  void add_prefix_record(pb::JournalBatch& batch, JobId job, const std::string& url, uint64_t results_epoch) {
    pb::StorePrefixRecord& record = *batch.add_records()->mutable_store_prefix();
    record.set_job(job);
    record.set_url(url);
    record.set_results_epoch(results_epoch);
  }

  void restart_with_batch(const pb::JournalBatch& batch) {
    journal_.push_back(batch.SerializeAsString());
    restart_scheduler();
    connect_worker(1);
  }

  static void expect_only_aborts(const std::vector<pb::DeleteStored>& deletes) {
    EXPECT_FALSE(deletes.empty());
    for (const pb::DeleteStored& order : deletes) {
      EXPECT_EQ(order.prefix_url(), "");
      EXPECT_EQ(order.results_url(), "s3://bucket/run");
      EXPECT_EQ(order.results_epoch(), 7U);
    }
  }
};

TEST_F(JournalRestoreTest, ResultsUrlNeedNotBeUtf8) {
  const std::string url = "file:///r\xe9sultats";
  connect_worker(1);
  start_export(1, url);
  cancel_job(1);
  take_messages();
  ASSERT_NO_FATAL_FAILURE(restart_scheduler());
  pb::ClientReply reply;
  ASSERT_TRUE(reply.ParseFromString(query_status(1).SerializeAsString()));
  EXPECT_EQ(reply.job_status().results_url(), url);
}

TEST_F(JournalRestoreTest, TakeoverInSnapshotLeavesCleanupOfResultsUrlToHeldJob) {
  submit_task();
  submit_task();
  cancel_job(1);
  take_messages();
  pb::JournalBatch batch;
  add_prefix_record(batch, 1, "s3://bucket/run#7", 7);
  pb::TakeoverRecord& takeover = *batch.add_records()->mutable_takeover();
  takeover.set_job(2);
  takeover.set_held_job(1);
  restart_with_batch(batch);
  expect_only_aborts(answer_deletes(2 * kSecond));
  cancel_job(2);
  expect_only_aborts(answer_deletes(10 * kSecond));
}

TEST_F(JournalRestoreTest, RepairsCleanupOfResultsUrlThatLacksItsEpoch) {
  submit_task();
  take_messages();
  pb::JournalBatch batch;
  add_prefix_record(batch, 1, "s3://bucket/run#7", 0);
  restart_with_batch(batch);
  cancel_job(1);
  expect_only_aborts(answer_deletes(2 * kSecond));
}

TEST_F(JournalRestoreTest, OneCleanupServesTwoJobsWithEqualResultsUrlAndEpoch) {
  connect_worker(1);
  for (const JobId id : {1, 2}) {
    start_export(id, "file:///results");
    cancel_job(id);
  }
  EXPECT_FALSE(answer_deletes(30 * kSecond).empty());
  for (const JobId id : {1, 2}) EXPECT_THAT(query_status(id).job_status().notes(), testing::IsEmpty());
  restart_scheduler();
  connect_worker(1);
  EXPECT_THAT(answer_deletes(2 * kSecond), testing::IsEmpty());
}

}  // namespace
}  // namespace handoff
