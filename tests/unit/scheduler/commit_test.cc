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

}  // namespace
}  // namespace handoff
