// The order in which jobs take turns, and the check of commits, on disks of 1,074 MB.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

std::shared_ptr<const JobGraph> compile_unhinted_job() {
  return compile_toml(R"(
[axes]
sample = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"]
[tasks.map]
for = ["sample"]
outputs = ["x"]
command = "true"
[tasks.merge]
inputs = ["map/x"]
command = "true"
)")
      .value()
      .graph;
}

// The test assigns the tasks. Job 1 holds 10 MB and needs 900 MB more, according to its hints.
class JobOrderTest : public ManualPolicyTest {
 protected:
  void SetUp() override {
    ManualPolicyTest::SetUp();
    connect_worker(1);
    start_job(1,
              compile_json_lines(R"({"name":"small","command":"true","outputs":["x"],"disk":10000000}
{"name":"large","command":"true","inputs":["small/x"],"outputs":["x"],"disk":900000000})")
                  .value()
                  .graph,
              10 * kMegabyte);
  }

  // Submits job `id`, whose first task then writes `output_bytes`.
  void start_job(JobId id, const std::shared_ptr<const JobGraph>& graph, uint64_t output_bytes) {
    submit_job(graph);
    take_messages();
    ASSERT_EQ(commands_->assign_task(make_key(id, 0), 0), Refusal::kNone);
    send_attempt_succeeded(1, {id, 0, 1}, {output_bytes});
    advance_time(Scheduler::kTickIntervalUs);
  }
};

// One sample of 50 MB suggests that job 2 needs only 550 MB more.
TEST_F(JobOrderTest, JobWithOneSampleDoesNotOvertakeAJobWithHints) {
  start_job(2, compile_unhinted_job(), 50 * kMegabyte);
  EXPECT_EQ(commands_->find_leading_job(), 1);
}

// Job 2 needs 600 MB more. Its task without a hint adds no margin to that.
TEST_F(JobOrderTest, HintedBytesGetNoMargin) {
  start_job(2,
            compile_json_lines(R"({"name":"small","command":"true","outputs":["x"],"disk":10000000}
{"name":"large","command":"true","inputs":["small/x"],"outputs":["x"],"disk":600000000}
{"name":"unhinted","command":"true","inputs":["large/x"],"outputs":["x"]})")
                .value()
                .graph,
            10 * kMegabyte);
  EXPECT_EQ(commands_->find_leading_job(), 2);
}

class CommitThresholdTest : public ManualPolicyTest {
 protected:
  void connect_workers(uint64_t worker_count) {
    for (uint64_t worker_id = 1; worker_id <= worker_count; ++worker_id) {
      responsive_worker_ids_.insert(worker_id);
      connect_worker(worker_id);
    }
    advance_time(kSecond);
  }

  // Runs the first attempt of `task`, which writes `output_bytes`. Returns whether it commits.
  bool run_attempt(JobId id, TaskIndex task, WorkerIndex worker, uint64_t output_bytes) {
    take_messages();
    const uint64_t finished_count = query_status(id).job_status().task_counts().finished();
    EXPECT_EQ(commands_->assign_task(make_key(id, task), worker), Refusal::kNone);
    send_attempt_succeeded(worker + 1, {id, task, 1}, {output_bytes});
    advance_time(Scheduler::kTickIntervalUs);
    return query_status(id).job_status().task_counts().finished() > finished_count;
  }

  // The pool has 3,095 MB. Job 1 holds 600 MB and needs 2,100 MB more, so job 2 cannot finish before it.
  void submit_competing_jobs() {
    connect_workers(4);
    submit_job(compile_toml(R"(
[axes]
sample = ["a", "b", "c", "d", "e", "f", "g", "h", "i"]
[tasks.map]
for = ["sample"]
outputs = ["x"]
disk = 300000000
command = "true"
[tasks.merge]
inputs = ["map/x"]
command = "true"
)")
                   .value()
                   .graph);
    for (const TaskIndex task : {0, 1}) ASSERT_TRUE(run_attempt(1, task, task, 300 * kMegabyte));
    submit_job(compile_unhinted_job());
  }
};

TEST_F(CommitThresholdTest, SeveralJobsKeepTheirOutputsBelowAQuarterOfThePool) {
  submit_competing_jobs();
  EXPECT_TRUE(run_attempt(2, 0, 2, 170 * kMegabyte));
}

TEST_F(CommitThresholdTest, SeveralJobsAreCheckedAboveAQuarterOfThePool) {
  submit_competing_jobs();
  EXPECT_FALSE(run_attempt(2, 0, 2, 180 * kMegabyte));
}

// Overdue deletes lower the limit that a worker reports. The outputs exceed half of that, but not half of its disk.
TEST_F(CommitThresholdTest, TemporarilyLowerLimitDoesNotDiscardOutputsThatFitHalfOfADisk) {
  connect_workers(1);
  responsive_worker_ids_.clear();
  pb::WorkerMessage message;
  message.mutable_heartbeat()->set_disk_limit_bytes(900 * kMegabyte);
  send_message(1, message);
  advance_time(kSecond);
  submit_job(compile_unhinted_job());
  EXPECT_TRUE(run_attempt(1, 5, 0, 500 * kMegabyte));
}

// The two downloads give the job early copies. With those it books 800 MB, but one disk stores at most 400 MB.
TEST_F(CommitThresholdTest, EarlyCopiesDoNotDiscardOutputsThatFitHalfOfADisk) {
  connect_workers(2);
  submit_job(compile_json_lines(R"({"name":"first","command":"true","outputs":["x"],"disk":300000000}
{"name":"second","command":"true","inputs":["first/x"],"outputs":["x"],"disk":100000000}
{"name":"unhinted","command":"true","outputs":["x"]}
{"name":"join","command":"true","inputs":["second/x","unhinted/x"],"outputs":["x"],"disk":1}
{"name":"download1","command":"true","inputs":["join/x"],"outputs":["x"],"disk":600000000,"rerun":"never"}
{"name":"reduce1","command":"true","inputs":["download1/x"],"outputs":["x"],"disk":1}
{"name":"download2","command":"true","inputs":["reduce1/x"],"outputs":["x"],"disk":600000000,"rerun":"never"}
{"name":"reduce2","command":"true","inputs":["reduce1/x","download2/x"],"outputs":["x"],"disk":1})")
                 .value()
                 .graph);
  ASSERT_TRUE(run_attempt(1, 0, 0, 300 * kMegabyte));
  EXPECT_TRUE(run_attempt(1, 2, 0, 100 * kMegabyte));
}

}  // namespace
}  // namespace handoff
