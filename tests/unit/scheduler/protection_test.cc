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
  std::vector<ObjectIndex> complete_downloads() {
    std::vector<ObjectIndex> objects;
    for (const pb::SchedulerMessage& order : advance_time(kSecond)) {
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

}  // namespace
}  // namespace handoff
