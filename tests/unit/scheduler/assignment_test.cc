// Which tasks a worker gets after failures and losses, and how many at a time.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

class AssignmentTest : public SchedulerTest {
 protected:
  // Returns the attempts that `worker_id` has got since the last call, and reports that they have started.
  std::vector<AttemptId> start_attempts(uint64_t worker_id) {
    advance_time(kSecond);
    std::vector<AttemptId> ids;
    for (const pb::AttemptId& id : std::exchange(assigned_attempts_[worker_id], {})) {
      pb::WorkerMessage message;
      *message.mutable_attempt_started()->mutable_id() = id;
      send_message(worker_id, message);
      ids.push_back({id.job(), id.task(), id.attempt()});
    }
    return ids;
  }
};

// The parameter says whether the scheduler restarts after each loss.
class WorkerKillerTest : public AssignmentTest, public testing::WithParamInterface<bool> {};

TEST_P(WorkerKillerTest, FailsAlone) {
  constexpr TaskIndex kKiller = 1;
  submit_job(compile_plain_array("1-4", {"true"})->graph);
  uint64_t worker_id = 1;
  connect_worker(worker_id, 4);
  for (int step = 0; step < 20 && query_status(1).job_status().state() == "running"; ++step) {
    const std::vector<AttemptId> ids = start_attempts(worker_id);
    if (std::ranges::count(ids, kKiller, &AttemptId::task) == 0) {
      for (const AttemptId& id : ids) send_attempt_succeeded(worker_id, id, {});
      continue;
    }
    responsive_worker_ids_ = {++worker_id};
    connect_worker(worker_id, 4);
    // The next worker gets the tasks once the previous one is lost.
    if (GetParam()) {
      advance_time(options_.lease_us * 2);
      restart_scheduler();
      assigned_attempts_.clear();
      connect_worker(worker_id, 4);
    }
    advance_time(options_.lease_us * 2);
  }
  const pb::JobStatus status = query_status(1).job_status();
  EXPECT_EQ(status.task_counts().finished(), 3);
  EXPECT_EQ(status.task_counts().failed(), 1);
  EXPECT_EQ(worker_id - 1, options_.max_worker_losses);
}

INSTANTIATE_TEST_SUITE_P(Restarts, WorkerKillerTest, testing::Bool());

TEST_F(AssignmentTest, TaskThatMustRunAloneReservesOneWorker) {
  options_.max_worker_losses = 2;
  restart_scheduler();
  responsive_worker_ids_ = {1, 2, 3};
  const auto submit_hinted_task = [&] {
    submit_job(compile_json_lines(R"({"name":"a","command":"true","disk":"1kB"})").value().graph);
  };
  connect_worker(1);
  submit_hinted_task();
  ASSERT_EQ(start_attempts(1).size(), 1);
  for (const uint64_t worker_id : {2, 3}) {
    connect_worker(worker_id, 4);
    submit_job(compile_json_lines(R"({"name":"a","command":"true","disk":"1kB","cpus":3})").value().graph);
    ASSERT_EQ(start_attempts(worker_id).size(), 1);
  }
  responsive_worker_ids_.erase(1);
  advance_time(2 * options_.lease_us);
  submit_hinted_task();
  advance_time(kSecond);
  std::vector<pb::AttemptId> ids = assigned_attempts_[2];
  std::ranges::copy(assigned_attempts_[3], std::back_inserter(ids));
  ASSERT_EQ(ids.size(), 1);
  EXPECT_EQ(ids[0].job(), 4);
}

TEST_F(AssignmentTest, LargeAssignmentsWaitForStartOfEarlierOnes) {
  constexpr int kTaskCount = 16;
  const std::vector<std::string> command(15, std::string(100'000, 'x'));
  std::string job_text;
  for (int index = 0; index < kTaskCount; ++index)
    job_text += fmt::format("{{\"name\":\"task-{}\",\"command\":{},\"disk\":\"1kB\"}}\n", index, command);
  connect_worker(1, kTaskCount);
  submit_job(compile_json_lines(job_text).value().graph);
  // Six of them exceed 8 MiB.
  EXPECT_EQ(start_attempts(1).size(), 6);
  EXPECT_EQ(start_attempts(1).size(), 6);
  EXPECT_EQ(start_attempts(1).size(), 4);
}

TEST_F(AssignmentTest, RetryAvoidsFailedWorkerAfterRestart) {
  responsive_worker_ids_ = {1, 2};
  connect_worker(1);
  submit_job(compile_json_lines(R"({"name":"a","command":"true","retries":1,"retry_delay":"5s"})").value().graph);
  send_attempt_finished(1, start_attempts(1).at(0), pb::OUTCOME_FAILED);
  connect_worker(2);
  take_messages();
  restart_scheduler();
  connect_worker(1);
  connect_worker(2);
  advance_time(10 * kSecond);
  EXPECT_EQ(assigned_attempts_[1].size(), 0);
  EXPECT_EQ(assigned_attempts_[2].size(), 1);
}

}  // namespace
}  // namespace handoff
