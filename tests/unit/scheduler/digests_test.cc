#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

class DigestsTest : public SchedulerTest {
 protected:
  // Runs a task with one output and its logs, and a check that reads one of those logs, from a graph of `version`.
  // Returns the digests that a collector records for the first task.
  std::vector<uint64_t> list_digests(uint32_t version) {
    connect_worker(1);
    const auto job = compile_json_lines(R"({"name":"align","command":"true","outputs":["x"],"keep_logs":true}
{"name":"check","command":"true","inputs":["align/stderr.log"]})");
    submit_job(JobGraph::create(decode_graph(encode_graph(job.value().graph->get_data(), version)).value()).value());
    advance_time(kSecond);
    pb::WorkerMessage message;
    pb::AttemptFinished& report = *message.mutable_attempt_finished();
    *report.mutable_id() = assigned_attempts_[1].at(0);
    report.mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
    for (const uint64_t checksum : {1, 2, 3}) to_proto(ObjectContent{1, {checksum, 0}}, report.add_outputs());
    send_message(1, message);
    advance_time(kSecond);
    send_attempt_succeeded(1, from_proto(assigned_attempts_[1].at(1)), {});
    advance_time(kSecond);
    pb::ClientRequest request;
    request.mutable_checks()->set_job(1);
    const pb::ClientReply reply = scheduler_->answer_query(request);
    return {reply.task_digests().begin(), reply.task_digests().end()};
  }
};

TEST_F(DigestsTest, LogsHaveTheirOwnDigest) {
  EXPECT_THAT(list_digests(kGraphVersion), testing::ElementsAre(mix_bits(1) | 1, mix_bits(mix_bits(2) + 3) | 1));
}

TEST_F(DigestsTest, JobOfRelease040KeepsTheDigestThatCoversItsLogs) {
  EXPECT_THAT(list_digests(3), testing::ElementsAre(mix_bits(mix_bits(mix_bits(1) + 2) + 3) | 1));
}

}  // namespace
}  // namespace handoff
