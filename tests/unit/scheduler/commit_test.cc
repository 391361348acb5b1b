#include "scheduler_fixture.h"

namespace handoff {
namespace {

// An object's size stands for its bytes.
class EquivalentRerunTest : public SchedulerTest {
 protected:
  void commit_attempt(const AttemptId& id, const std::vector<uint64_t>& output_sizes) {
    advance_time(kSecond);
    ASSERT_EQ(from_proto(assigned_attempts_[1].back()), id);
    send_attempt_succeeded(1, id, output_sizes);
  }

  void deliver_result(const ObjectId& id) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_collect()->set_job(id.job);
    to_proto(id, request.mutable_collect()->add_delivered());
    scheduler_->handle_client_request(kClientConnection, request);
  }
};

TEST_F(EquivalentRerunTest, ReplacesResultsThatWereOnlyPartlyDelivered) {
  connect_worker(1);
  const auto job = compile_json_lines(
      R"({"name":"sort","command":"true","rerun":"equivalent","outputs":["bam","bai"],"results":["bam","bai"]})");
  submit_job(job.value().graph);
  commit_attempt({1, 0, 1}, {1, 1});
  deliver_result({1, 0, 1});
  ASSERT_EQ(query_status(1).job_status().delivered_result_count(), 1);

  send_replica_lost(1, {1, 1, 1});
  commit_attempt({1, 0, 2}, {2, 2});
  EXPECT_EQ(query_status(1).job_status().delivered_result_count(), 0);
  EXPECT_EQ(query_status(1).job_status().uncollected_result_count(), 2);
}

TEST_F(EquivalentRerunTest, RollbackReplacesEveryResultThatAnEarlierRerunKept) {
  connect_worker(1);
  const auto job = compile_json_lines(R"({"name":"align","command":"true","outputs":["x"]}
{"name":"sort","command":"true","rerun":"equivalent","inputs":["align/x"],"outputs":["a","b"],"results":["a","b"]}
{"name":"read","command":"true","cpus":8,"inputs":["sort/a"]})");
  submit_job(job.value().graph);
  commit_attempt({1, 0, 1}, {1});
  commit_attempt({1, 1, 1}, {1, 1});
  for (const ObjectIndex object : {1, 2}) deliver_result({1, object, 1});

  for (const ObjectIndex object : {0, 1}) send_replica_lost(1, {1, object, 1});
  commit_attempt({1, 0, 2}, {1});
  commit_attempt({1, 1, 2}, {2, 2});
  ASSERT_EQ(query_status(1).job_status().delivered_result_count(), 2);

  for (const ObjectIndex object : {0, 1}) send_replica_lost(1, {1, object, 2});
  commit_attempt({1, 0, 3}, {3});
  commit_attempt({1, 1, 3}, {3, 2});
  EXPECT_EQ(query_status(1).job_status().uncollected_result_count(), 2);
}

TEST_F(SchedulerTest, RerunReplacesTheOlderReplicaOfAnUnchangedOutput) {
  connect_worker(1);
  submit_job(
      compile_json_lines(R"({"name":"a","command":"true","outputs":["x","y"],"results":["x","y"]})").value().graph);
  for (const uint32_t attempt : {1, 2}) {
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, attempt}, {5, 5});
    send_replica_lost(1, {1, attempt - 1, 1});
  }
  advance_time(kSecond);
  EXPECT_EQ(assigned_attempts_[1].size(), 2);
}

// Worker 1 may have lost power while it synced its download.
TEST_F(SchedulerTest, UnconfirmedDownloadInAHelloDoesNotSaveASyncingOutput) {
  responsive_worker_ids_ = {2};
  connect_worker(2);
  submit_job(compile_json_lines(R"({"name":"a","command":"true","outputs":["o"],"results":["o"]})").value().graph);
  advance_time(kSecond);
  send_attempt_succeeded(2, {1, 0, 1}, {5}, /*is_syncing=*/true);
  take_messages();

  std::vector<pb::InventoryEntry> replicas(1);
  to_proto(ObjectId{1, 0, 1}, replicas[0].mutable_id());
  replicas[0].mutable_content()->set_size_bytes(5);
  connect_worker(1, 1, replicas);
  EXPECT_EQ(take_messages().at(0).welcome().kept_replicas_size(), 0);
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().task_counts().finished(), 0);
}

// A rerun has saved the bytes of a cache copy on the same worker, and the restart has lost the delete of that copy.
TEST_F(SchedulerTest, WelcomeKeepsTheDurableOneOfTwoEqualReplicas) {
  connect_worker(1);
  submit_job(compile_json_lines(R"({"name":"a","command":"true","outputs":["o"],"results":["o"]})").value().graph);
  advance_time(kSecond);
  send_attempt_succeeded(1, {1, 0, 1}, {5});
  take_messages();
  restart_scheduler();

  std::vector<pb::InventoryEntry> replicas(2);
  for (const uint32_t attempt : {1, 2}) {
    to_proto(ObjectId{1, 0, attempt}, replicas[attempt - 1].mutable_id());
    replicas[attempt - 1].mutable_content()->set_size_bytes(5);
  }
  replicas[0].set_is_cache(true);
  send_hello(1, 1, replicas);
  const pb::Welcome welcome = take_messages().at(0).welcome();
  ASSERT_EQ(welcome.kept_replicas_size(), 1);
  EXPECT_EQ(welcome.kept_replicas(0).attempt(), 2);
}

}  // namespace
}  // namespace handoff
