// The identities of jobs, worker processes and results directories.
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::HasSubstr;

class IdentityTest : public SchedulerTest {
 protected:
  static pb::Hello make_hello(uint64_t incarnation = 1, uint64_t lock_id = 0) {
    pb::Hello hello;
    hello.set_protocol_version(kProtocolVersion);
    hello.set_cluster_id(1);
    hello.set_worker_id(1);
    hello.set_incarnation(incarnation);
    hello.set_lock_id(lock_id);
    return hello;
  }

  Effects handle_hello(const pb::Hello& hello) {
    pb::WorkerFrame frame;
    *frame.add_messages()->mutable_hello() = hello;
    scheduler_->handle_worker_frame(++hello_connection_, frame);
    return scheduler_->take_effects();
  }

  bool is_welcomed(const pb::Hello& hello) {
    const Effects effects = handle_hello(hello);
    return std::ranges::any_of(effects.frames, [&](const OutgoingFrame& outgoing) {
      pb::SchedulerFrame frame;
      return outgoing.connection == hello_connection_ && frame.ParseFromString(outgoing.payload) &&
             frame.messages(0).has_welcome();
    });
  }

  void start_attempt() {
    connect_worker(1);
    submit_task();
    advance_time(kSecond);
    ASSERT_EQ(assigned_attempts_[1].size(), 1);
  }

  // Returns the id of the directory of job 1 after a collect request.
  uint64_t request_directory(uint64_t id, bool moves_directory = false) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    pb::CollectRequest& collect = *request.mutable_collect();
    collect.set_job(1);
    collect.mutable_directory()->set_id(id);
    collect.set_moves_directory(moves_directory);
    scheduler_->handle_client_request(kClientConnection, request);
    take_messages();
    return query_status(1).job_status().results_directory().id();
  }

  ConnectionId hello_connection_ = 100;
};

TEST_F(IdentityTest, CreatesNoJobUntilJournaledWorkersReport) {
  start_attempt();
  restart_scheduler();
  submit_task();
  advance_time(options_.lease_us);
  EXPECT_THAT(query_status(2).error(), HasSubstr("no job 2"));
  connect_worker(1);
  take_messages();
  EXPECT_EQ(query_status(2).job_status().state(), "running");
}

TEST_F(IdentityTest, PauseOfTheSchedulerDoesNotShortenTheWaitForJournaledWorkers) {
  start_attempt();
  restart_scheduler();
  scheduler_->set_time(now_ += 2 * options_.lease_us, 0);
  submit_task();
  advance_time(options_.lease_us);
  EXPECT_THAT(query_status(2).error(), HasSubstr("no job 2"));
  advance_time(options_.lease_us / 4);
  EXPECT_EQ(query_status(2).job_status().state(), "running");
}

TEST_F(IdentityTest, IgnoresAnExitReportThatMayHaveWaitedThroughAPause) {
  pb::WorkerFrame frame;
  pb::WorkerExited& report = *frame.add_messages()->mutable_worker_exited();
  report.set_worker_id(1);
  report.set_incarnation(1);
  const auto send_exit_report = [&] {
    scheduler_->handle_worker_frame(++hello_connection_, frame);
    return scheduler_->get_metrics().lost_worker_count;
  };
  start_attempt();
  scheduler_->set_time(now_ += 2 * options_.lease_us, 0);
  EXPECT_EQ(send_exit_report(), 0);
  advance_time(options_.lease_us / 10);
  EXPECT_EQ(send_exit_report(), 0);
  advance_time(options_.lease_us / 4);
  EXPECT_EQ(send_exit_report(), 1);
}

TEST_F(IdentityTest, KeepsTheAttemptOfAWorkerThatReturnsALeaseAfterARestart) {
  start_attempt();
  connect_worker(2);
  take_messages();
  restart_scheduler();
  connect_worker(2);
  responsive_worker_ids_ = {2};
  advance_time(options_.lease_us);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 0);
  EXPECT_EQ(query_status(1).job_status().attempt_count(), 1);
  advance_time(options_.lease_us);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
}

TEST_F(IdentityTest, WaitsForSilentWorkersForAtMostTheLossTimeout) {
  start_attempt();
  restart_scheduler();
  submit_task();
  advance_time(options_.lease_us * 6 / 5);
  EXPECT_EQ(query_status(2).job_status().state(), "running");
}

TEST_F(IdentityTest, DropsDeferredSubmitOfDisconnectedClient) {
  start_attempt();
  restart_scheduler();
  submit_task();
  scheduler_->handle_disconnect(kClientConnection);
  advance_time(2 * options_.lease_us);
  EXPECT_THAT(query_status(2).error(), HasSubstr("no job 2"));
}

TEST_F(IdentityTest, DetectsOutdatedJournalThatHasGrownAndWasRestarted) {
  start_attempt();
  pb::Hello hello = make_hello();
  hello.set_journal_position(scheduler_->take_effects().journal_position + 1);
  for (int count = 0; count < 3; ++count) {
    restart_scheduler();
    take_messages();
  }
  EXPECT_THAT(handle_hello(hello).fatal_error, HasSubstr("outdated"));
}

TEST_F(IdentityTest, DetectsOutdatedJournalByUnknownMember) {
  EXPECT_THAT(handle_hello(make_hello()).fatal_error, HasSubstr("outdated"));
}

TEST_F(IdentityTest, DetectsOutdatedJournalByJobToken) {
  connect_worker(1);
  submit_task();
  pb::Hello hello = make_hello();
  for (const pb::SchedulerMessage& message : take_messages()) {
    if (message.has_job_token()) *hello.add_job_tokens() = message.job_token();
  }
  ASSERT_EQ(hello.job_tokens_size(), 1);
  EXPECT_EQ(handle_hello(hello).fatal_error, "");
  hello.mutable_job_tokens(0)->set_token("other");
  EXPECT_THAT(handle_hello(hello).fatal_error, HasSubstr("another job 1"));
}

TEST_F(IdentityTest, IgnoresRequestWithTokenOfAnotherJob) {
  submit_task();
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_cancel()->set_job(1);
  request.mutable_job_token()->set_job(1);
  request.mutable_job_token()->set_token("other");
  scheduler_->handle_client_request(kClientConnection, request);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  request.mutable_job_token()->set_token(query_status(1).job_status().token());
  scheduler_->handle_client_request(kClientConnection, request);
  EXPECT_EQ(query_status(1).job_status().state(), "cancelled");
}

TEST_F(IdentityTest, AdmitsRestartedWorkerWithSameLockAtOnce) {
  start_attempt();
  scheduler_->handle_disconnect(1);
  EXPECT_TRUE(is_welcomed(make_hello(2)));
}

TEST_F(IdentityTest, AdmitsWorkerWithOtherLockOnlyAfterTheLeaseAndWithoutLoss) {
  start_attempt();
  connect_worker(2);
  responsive_worker_ids_ = {2};
  scheduler_->handle_disconnect(1);
  for (int step = 0; step < 3; ++step) {
    EXPECT_FALSE(is_welcomed(make_hello(2, 7))) << "step=" << step;
    advance_time(options_.lease_us / 2);
  }
  EXPECT_TRUE(assigned_attempts_[2].empty());
  EXPECT_TRUE(is_welcomed(make_hello(2, 7)));
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 0);
}

TEST_F(IdentityTest, MovesResultsDirectoryOnlyIfItIsUnusedOrOnRequest) {
  submit_task();
  EXPECT_EQ(request_directory(5), 5);
  EXPECT_EQ(request_directory(6), 5);
  advance_time(4 * kSecond);
  EXPECT_EQ(request_directory(6), 6);
  EXPECT_EQ(request_directory(7, /*moves_directory=*/true), 7);
  restart_scheduler();
  EXPECT_EQ(query_status(1).job_status().results_directory().id(), 7);
}

}  // namespace
}  // namespace handoff
