// The submit of a job whose outputs no worker can protect, and the jobs of release 0.5.0.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

// `acquire` and `reduce` run on worker 2, and `read` stays pending.
constexpr char kJobText[] = R"({"name":"acquire","command":"true","cpus":2,"outputs":["x"],"rerun":"never"}
{"name":"reduce","command":"true","cpus":2,"inputs":["acquire/x"],"outputs":["x"]}
{"name":"read","command":"true","cpus":8,"inputs":["reduce/x"]})";

class ProtectionTest : public SchedulerTest {
 protected:
  void connect_workers() {
    responsive_worker_ids_ = {1, 2};
    connect_worker(1);
    connect_worker(2, 2);
  }

  // Worker 1 completes its downloads. Returns their objects.
  std::vector<ObjectIndex> complete_downloads() { return complete_downloads(advance_time(kSecond)); }

  std::vector<ObjectIndex> complete_downloads(const std::vector<pb::SchedulerMessage>& orders) {
    std::vector<ObjectIndex> objects;
    for (const pb::SchedulerMessage& order : orders) {
      if (!order.has_fetch()) continue;
      objects.push_back(order.fetch().id().object());
      pb::WorkerMessage message;
      *message.mutable_fetch_finished()->mutable_id() = order.fetch().id();
      message.mutable_fetch_finished()->set_fetch_id(order.fetch().fetch_id());
      send_message(1, message);
    }
    advance_time(kSecond);
    return objects;
  }

  // Restarts on a journal in which job 1 has the totals of release 0.5.0.
  void restart_with_earlier_job(bool mirrors_outputs) {
    take_messages();
    pb::JournalBatch batch;
    pb::JobTotals& totals = *batch.add_records()->mutable_totals();
    totals.set_job(1);
    totals.set_mirrors_outputs(mirrors_outputs);
    journal_.push_back(batch.SerializeAsString());
    options_.replication = ReplicationPolicy::kNone;
    restart_scheduler();
  }
};

TEST_F(ProtectionTest, SubmitNeedsAStoreIfAllWorkersAreEphemeral) {
  ephemeral_worker_ids_ = {1, 2};
  connect_workers();
  submit_job(compile_json_lines(kJobText).value().graph);
  advance_time(kSecond);
  EXPECT_THAT(last_client_reply_.error(), HasSubstr("Set the job's key `store`"));
  EXPECT_FALSE(query_status(1).has_job_status());

  submit_job(compile_json_lines(std::string("{\"store\":\"file:///store\"}\n") + kJobText).value().graph);
  advance_time(kSecond);
  EXPECT_THAT(assigned_attempts_[2], SizeIs(1));
}

TEST_F(ProtectionTest, JobThatPrecedesEphemeralWorkersWaitsAndSaysWhy) {
  submit_job(compile_json_lines(kJobText).value().graph);
  ephemeral_worker_ids_ = {1, 2};
  connect_workers();
  advance_time(60 * kSecond);
  EXPECT_THAT(assigned_attempts_[2], SizeIs(0));
  EXPECT_THAT(query_status(1).job_status().notes(),
              testing::Contains(HasSubstr("wait for a worker without --ephemeral")));
  pb::ClientRequest request;
  request.mutable_task()->set_job(1);
  request.mutable_task()->set_name("acquire");
  EXPECT_THAT(scheduler_->answer_query(request).task().explanation(),
              testing::ElementsAre(HasSubstr("wait for a worker without --ephemeral")));
}

TEST_F(ProtectionTest, StatusSaysWhyTheDrainOfASecondHolderWaits) {
  connect_workers();
  submit_job(compile_json_lines(kJobText).value().graph);
  advance_time(kSecond);
  send_attempt_succeeded(2, {1, 0, 1}, {1000});
  complete_downloads();
  const auto has_note = testing::Contains(HasSubstr("not protected until a worker on a second machine joins"));
  EXPECT_THAT(query_status(1).job_status().notes(), testing::Not(has_note));

  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_drain_worker()->set_name("1");
  scheduler_->handle_client_request(kClientConnection, request);
  advance_time(kSecond);
  EXPECT_THAT(query_status(1).job_status().notes(), has_note);
}

TEST_F(ProtectionTest, JobOfAnEarlierReleaseMayHaveBothCopiesOnEphemeralWorkers) {
  submit_job(compile_json_lines(kJobText).value().graph);
  restart_with_earlier_job(/*mirrors_outputs=*/false);
  ephemeral_worker_ids_ = {1, 2};
  connect_workers();
  advance_time(kSecond);
  send_attempt_succeeded(2, {1, 0, 1}, {1000});
  EXPECT_THAT(complete_downloads(), testing::ElementsAre(0));
  send_attempt_succeeded(2, {1, 1, 1}, {1000});
  EXPECT_THAT(complete_downloads(), SizeIs(0));
  EXPECT_EQ(query_status(1).job_status().task_counts().finished(), 2);
}

TEST_F(ProtectionTest, JobThatMirroredProtectsEveryReferencedOutput) {
  submit_job(compile_json_lines(kJobText).value().graph);
  restart_with_earlier_job(/*mirrors_outputs=*/true);
  connect_workers();
  advance_time(kSecond);
  send_attempt_succeeded(2, {1, 0, 1}, {1000});
  EXPECT_THAT(complete_downloads(), testing::ElementsAre(0));
  send_attempt_succeeded(2, {1, 1, 1}, {1000});
  EXPECT_THAT(complete_downloads(), testing::ElementsAre(1));
}

TEST_F(ProtectionTest, JobThatMirroredEvictsAnInputOnlyOnceItsDescendantsAreProtected) {
  constexpr uint64_t kSizeBytes = kDiskLimitBytes * 6 / 10;
  const std::string text = fmt::format(
      R"({{"name":"acquire","command":"true","cpus":2,"outputs":["x"],"rerun":"never","disk":{0}}}
{{"name":"reduce","command":"true","cpus":2,"inputs":["acquire/x"],"outputs":["x"],"disk":1000}}
{{"name":"filter","command":"true","cpus":2,"inputs":["reduce/x"],"outputs":["x"],"disk":1000}}
{{"name":"expand","command":"true","cpus":2,"inputs":["filter/x"],"outputs":["x"],"disk":{0}}})",
      kSizeBytes);
  submit_job(compile_json_lines(text).value().graph);
  restart_with_earlier_job(/*mirrors_outputs=*/true);
  connect_workers();
  advance_time(kSecond);
  send_attempt_succeeded(2, {1, 0, 1}, {kSizeBytes});
  EXPECT_THAT(complete_downloads(), testing::ElementsAre(0));
  send_attempt_succeeded(2, {1, 1, 1}, {1000});
  std::vector<pb::SchedulerMessage> orders = advance_time(kSecond);
  send_attempt_succeeded(2, {1, 2, 1}, {1000});
  std::ranges::copy(advance_time(2 * kSecond), std::back_inserter(orders));
  EXPECT_THAT(assigned_attempts_[2], SizeIs(3));
  EXPECT_EQ(query_status(1).job_status().bytes_stored() / kSizeBytes, 2);

  complete_downloads(orders);
  advance_time(60 * kSecond);
  EXPECT_THAT(assigned_attempts_[2], SizeIs(4));
  EXPECT_LT(query_status(1).job_status().bytes_stored(), 2 * kSizeBytes);
}

}  // namespace
}  // namespace handoff
