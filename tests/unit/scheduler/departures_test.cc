// What the scheduler concludes about the directory of a worker that has left, or of its copy.
#include <gmock/gmock.h>

#include "job/resumed_graph.h"
#include "scheduler/core/absences.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::HasSubstr;

const TimeUs kLeaseUs = SchedulerOptions().lease_us;

class DeparturesTest : public UnprotectedSchedulerTest {
 protected:
  // `read` needs 8 CPUs, and so stays pending.
  static std::shared_ptr<const JobGraph> compile_job(const std::string& rerun_mode = "never") {
    return compile_json_lines(R"({"hold_on_failure":"1h","max_failed_tasks":1}
{"name":"make","command":"true","outputs":["o"],"rerun":")" +
                              rerun_mode + R"("}
{"name":"read","command":"true","cpus":8,"inputs":["make/o"]}
{"name":"fail","command":"false","retries":0})")
        .value()
        .graph;
  }

  // Runs `make` of job 1 on worker 1.
  void store_output(const std::string& rerun_mode = "never") {
    connect_worker(1, 2);
    submit_job(compile_job(rerun_mode));
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, 1}, {1});
    advance_time(kSecond);
    ASSERT_EQ(query_status(1).job_status().bytes_stored(), 1);
  }

  void hold_job(const std::string& rerun_mode = "never") {
    store_output(rerun_mode);
    send_attempt_finished(1, {1, 2, 1}, pb::OUTCOME_FAILED);
    advance_time(kSecond);
    ASSERT_EQ(query_status(1).job_status().state(), "held");
  }

  // Returns the number of adopted tasks.
  uint64_t resume_job(const std::string& rerun_mode = "never") {
    submit_job(add_takeover(*compile_job(rerun_mode), {.token = "0"}).value());
    advance_time(4 * kLeaseUs);
    EXPECT_EQ(query_status(1).job_status().state(), "failed");
    return query_status(2).job_status().adopted_task_count();
  }

  // Returns the reason why the scheduler does not accept the takeover yet.
  std::string try_resume() {
    submit_job(add_takeover(*compile_job(), {.token = "0"}).value());
    advance_time(4 * kLeaseUs);
    EXPECT_EQ(query_status(1).job_status().state(), "held");
    return last_client_reply_.submit_wait();
  }

  // Another worker joins, and worker 1 stays silent until it is lost.
  void replace_first_worker(uint64_t worker_id) {
    connect_worker(worker_id);
    responsive_worker_ids_ = {worker_id};
    advance_time(3 * kLeaseUs);
  }

  void request_own_drain(uint64_t worker_id) {
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_was_signaled(true);
    send_message(worker_id, message);
    advance_time(kSecond);
  }

  // Returns whether the worker is welcomed. Its name is "1".
  bool start_process(uint64_t worker_id, uint64_t incarnation, uint64_t lock_id = 0) {
    pb::WorkerMessage message;
    pb::Hello& hello = *message.mutable_hello();
    hello.set_protocol_version(kProtocolVersion);
    hello.set_worker_id(worker_id);
    hello.set_incarnation(incarnation);
    hello.set_lock_id(lock_id);
    hello.set_name("1");
    send_message(worker_id, message);
    const auto messages = take_messages();
    if (worker_id == 1 && std::ranges::none_of(messages, &pb::SchedulerMessage::has_welcome)) return false;
    ++session_epochs_[worker_id];
    message.mutable_ready();
    send_message(worker_id, message);
    return true;
  }

  // Drains the workers named "1", or follows the drain that `previous` has answered.
  pb::ClientReply request_drain(const pb::ClientReply& previous = {}) {
    take_messages();
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_drain_worker()->set_name("1");
    *request.mutable_drain_worker()->mutable_followed_workers() = previous.draining_workers();
    scheduler_->handle_client_request(kClientConnection, request);
    Effects effects = scheduler_->take_effects();
    if (!effects.journal_batch.empty()) journal_.push_back(std::move(effects.journal_batch));
    pb::ClientReply reply;
    const auto frame = std::ranges::find(effects.frames, kClientConnection, &OutgoingFrame::connection);
    EXPECT_TRUE(frame != effects.frames.end() && reply.ParseFromString(frame->payload));
    return reply;
  }

  // Worker 1 returns with the output of store_output.
  void reconnect_holder() {
    pb::InventoryEntry replica;
    to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
    replica.mutable_content()->set_size_bytes(1);
    connect_worker(1, 2, {replica});
    responsive_worker_ids_.insert(1);
  }
};

TEST_F(DeparturesTest, WaitingDrainSucceedsForAnEmptyWorker) {
  connect_worker(1);
  const pb::ClientReply reply = request_drain();
  advance_time(kSecond);
  EXPECT_EQ(request_drain(reply).workers().at(0).state(), "drained");
  EXPECT_EQ(request_drain().workers().at(0).state(), "drained");
}

TEST_F(DeparturesTest, WaitingDrainFailsOnAJournalFromBeforeTheDrain) {
  store_output();
  const std::vector<std::string> backup = journal_;
  const pb::ClientReply reply = request_drain();
  journal_ = backup;
  restart_scheduler();
  EXPECT_EQ(request_drain(reply).workers().at(0).state(), "lost");
}

TEST_F(DeparturesTest, WaitingDrainFailsIfTheDirectoryIsInUseAgain) {
  connect_worker(1);
  const pb::ClientReply reply = request_drain();
  advance_time(kSecond);
  ASSERT_TRUE(start_process(1, 2));
  EXPECT_EQ(request_drain(reply).workers().at(0).state(), "lost");
}

TEST_F(DeparturesTest, DrainedNamesakeDoesNotHideALostWorker) {
  connect_worker(1);
  request_own_drain(1);
  start_process(2, 1);
  request_own_drain(2);
  ASSERT_TRUE(start_process(1, 2));
  replace_first_worker(3);
  EXPECT_THAT(request_drain().error(), HasSubstr("is lost"));
  pb::ClientRequest request;
  request.mutable_workers();
  const pb::WorkerStatus status = scheduler_->answer_query(request).workers().at(0);
  EXPECT_EQ(status.name(), "1");
  EXPECT_EQ(status.state(), "lost");
}

TEST_F(DeparturesTest, WorkerThatExitedInMidDrainUnderAnEarlierReleaseIsAbsent) {
  store_output();
  send_attempt_succeeded(1, {1, 2, 1}, {});
  advance_time(kSecond);
  pb::JournalBatch batch;
  pb::WorkerRecord& record = *batch.add_records()->mutable_worker();
  record.set_worker_id(1);
  record.set_name("1");
  record.set_is_draining(true);
  journal_.push_back(batch.SerializeAsString());
  responsive_worker_ids_ = {};
  restart_scheduler();
  replace_first_worker(2);
  advance_time(get_absence_timeout(options_) - 4 * kLeaseUs);
  EXPECT_THAT(query_status(1).job_status().errors(), testing::IsEmpty());
  advance_time(2 * kLeaseUs + options_.missing_input_timeout_us);
  EXPECT_THAT(query_status(1).job_status().errors(), testing::Contains(HasSubstr("replica_count=0")));
}

TEST_F(DeparturesTest, TakeoverWaitsForAnAbsentWorkerAndThenRunsTheProducer) {
  hold_job();
  restart_scheduler();
  replace_first_worker(2);
  EXPECT_THAT(try_resume(), HasSubstr("make/o of the held job 1 has rerun=never, and only a stopped worker"));
  advance_time(get_absence_timeout(options_));
  EXPECT_EQ(resume_job(), 0);
  EXPECT_EQ(query_status(2).job_status().state(), "running");
}

TEST_F(DeparturesTest, TakeoverAdoptsTheOutputOfAWorkerThatLeftInMidDrain) {
  hold_job();
  request_own_drain(1);
  responsive_worker_ids_ = {};
  scheduler_->handle_disconnect(1);
  advance_time(kLeaseUs);
  replace_first_worker(2);
  EXPECT_THAT(try_resume(), HasSubstr("only a stopped worker"));
  reconnect_holder();
  EXPECT_EQ(resume_job(), 1);
}

TEST_F(DeparturesTest, TakeoverAdoptsTheOutputOfACrashedWorker) {
  hold_job();
  replace_first_worker(2);
  EXPECT_THAT(try_resume(), HasSubstr("only a stopped worker such as 1 may have it"));
  reconnect_holder();
  EXPECT_EQ(resume_job(), 1);
}

TEST_F(DeparturesTest, TakeoverWaitsForACrashedWorkerAcrossARestart) {
  hold_job();
  replace_first_worker(2);
  restart_scheduler();
  connect_worker(2);
  EXPECT_THAT(try_resume(), HasSubstr("only a stopped worker"));
  advance_time(get_absence_timeout(options_));
  EXPECT_EQ(resume_job(), 0);
}

TEST_F(DeparturesTest, TakeoverRunsTheProducerOfTheOutputOfAnEphemeralWorker) {
  ephemeral_worker_ids_ = {1};
  hold_job();
  request_own_drain(1);
  responsive_worker_ids_ = {};
  scheduler_->handle_disconnect(1);
  replace_first_worker(2);
  EXPECT_EQ(resume_job(), 0);
}

TEST_F(DeparturesTest, EphemeralWorkerThatExitsDuringAnOutageIsNotAbsent) {
  ephemeral_worker_ids_ = {1};
  hold_job();
  restart_scheduler();
  responsive_worker_ids_ = {};
  replace_first_worker(2);
  EXPECT_EQ(resume_job(), 0);
}

TEST_F(DeparturesTest, NoteIncludesTheAbsenceTimeoutOfTheHolder) {
  store_output();
  request_own_drain(1);
  responsive_worker_ids_ = {};
  scheduler_->handle_disconnect(1);
  replace_first_worker(2);
  EXPECT_THAT(query_status(1).job_status().notes(),
              testing::Contains(testing::ContainsRegex("waiting (9|10)m.* more for a holder")));
}

TEST_F(DeparturesTest, TakeoverRunsTheProducerOfAnOutputThatTheAbsentWorkerLacks) {
  hold_job();
  // A replica of another job keeps the drain from completing.
  submit_job(compile_job());
  advance_time(kSecond);
  send_attempt_succeeded(1, {2, 0, 1}, {1});
  send_replica_lost(1, {1, 0, 1});
  request_own_drain(1);
  responsive_worker_ids_ = {};
  scheduler_->handle_disconnect(1);
  advance_time(kLeaseUs);
  replace_first_worker(2);
  submit_job(add_takeover(*compile_job(), {.token = "0"}).value());
  advance_time(4 * kLeaseUs);
  EXPECT_EQ(query_status(1).job_status().state(), "failed");
  EXPECT_EQ(query_status(3).job_status().adopted_task_count(), 0);
}

TEST_F(DeparturesTest, TakeoverDoesNotWaitForAnAbsentWorkerWithAPartialDownload) {
  hold_job();
  connect_worker(3);
  responsive_worker_ids_.insert(3);
  request_own_drain(1);  // Worker 3 starts to download the output, and never finishes.
  pb::WorkerMessage message;
  message.mutable_drain_request()->set_was_signaled(true);
  send_message(3, message);
  message.mutable_worker_exited()->set_worker_id(3);
  message.mutable_worker_exited()->set_incarnation(1);
  scheduler_->handle_disconnect(3);
  send_message(3, message);
  send_replica_lost(1, {1, 0, 1});
  replace_first_worker(2);
  EXPECT_EQ(resume_job(), 0);
}

class UnrelatedAbsenceTest : public DeparturesTest {
 protected:
  // Worker 9 becomes absent before the first job.
  void SetUp() override {
    restart_scheduler();
    connect_worker(9);
    take_messages();
    restart_scheduler();
    connect_worker(1, 2);
    advance_time(3 * kLeaseUs);
    scheduler_->handle_disconnect(1);
  }
};

TEST_F(UnrelatedAbsenceTest, TakeoverRunsTheProducerOfALostOutputAgain) {
  ephemeral_worker_ids_ = {1};
  hold_job();
  replace_first_worker(2);
  restart_scheduler();
  connect_worker(2);
  EXPECT_EQ(resume_job(), 0);
}

TEST_F(DeparturesTest, CopyOfTheDirectoryWaitsForTheOriginalAfterAPartition) {
  store_output();
  responsive_worker_ids_ = {};
  scheduler_->handle_disconnect(1);
  ASSERT_FALSE(start_process(1, 2, /*lock_id=*/7));
  advance_time(3 * kLeaseUs);
  for (TimeUs elapsed_us = 0; elapsed_us <= kLeaseUs; elapsed_us += kSecond) {
    ASSERT_FALSE(start_process(1, 2, /*lock_id=*/7)) << "elapsed_us=" << elapsed_us;
    advance_time(kSecond);
  }
  advance_time(kLeaseUs);
  EXPECT_TRUE(start_process(1, 2, /*lock_id=*/7));
}

using RerunModeEdit = std::tuple<std::string, std::string, uint64_t>;  // With the number of adopted tasks.
class RerunModeEditTest : public DeparturesTest, public testing::WithParamInterface<RerunModeEdit> {};

TEST_P(RerunModeEditTest, TakeoverAdoptsTheTaskIfItsCommitSatisfiesTheNewMode) {
  const auto& [held_mode, mode, expected_count] = GetParam();
  hold_job(held_mode);
  EXPECT_EQ(resume_job(mode), expected_count);
}

INSTANTIATE_TEST_SUITE_P(Modes, RerunModeEditTest,
                         testing::Values(RerunModeEdit{"consistent", "equivalent", 1},
                                         RerunModeEdit{"never", "consistent", 1},
                                         RerunModeEdit{"equivalent", "consistent", 0}));

}  // namespace
}  // namespace handoff
