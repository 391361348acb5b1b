#include "scheduler/root_admission.h"

#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kRootBytes = 200'000'000;
constexpr std::string_view kDiskHint = R"(,"disk":"200MB")";

// Each group has four roots and then their consumer. `root_keys` is a JSON fragment.
std::shared_ptr<const JobGraph> compile_groups(int group_count, std::string_view root_keys, int priority = 0) {
  std::string text = fmt::format(R"({{"priority":{}}})", priority) + "\n";
  for (int group = 0; group < group_count; ++group) {
    for (const char root : {'a', 'b', 'c', 'd'}) {
      text += fmt::format(R"({{"name":"{}{}","command":"true","outputs":["x"]{}}})", root, group, root_keys) + "\n";
    }
    text +=
        fmt::format(R"({{"name":"merge{0}","command":"true","inputs":["a{0}/x","b{0}/x","c{0}/x","d{0}/x"]}})", group);
    text += "\n";
  }
  return compile_json_lines(text, {}).value().graph;
}

class RootAdmissionTest : public SchedulerTest {
 protected:
  // Assigns all four roots of job 1 and commits three, so the disk has space for one more. Returns the fourth.
  AttemptId commit_three_roots() {
    connect_worker(1, 4);
    submit_job(compile_groups(1, kDiskHint));
    advance_time(kSecond);
    const std::vector<pb::AttemptId> ids = std::exchange(assigned_attempts_[1], {});
    for (const pb::AttemptId& id : ids | std::views::take(3)) {
      pb::InventoryEntry& replica = replicas_.emplace_back();
      to_proto(ObjectId{1, id.task(), 1}, replica.mutable_id());
      replica.mutable_content()->set_size_bytes(kRootBytes);
      send_attempt_succeeded(1, from_proto(id), {kRootBytes});
    }
    advance_time(kSecond);
    return from_proto(ids.at(3));
  }

  std::vector<JobId> list_assigned_jobs() {
    std::vector<JobId> jobs;
    std::ranges::transform(assigned_attempts_[1], std::back_inserter(jobs), &pb::AttemptId::job);
    return jobs;
  }

  std::vector<pb::InventoryEntry> replicas_;
};

TEST_F(RootAdmissionTest, GroupStillLeadsWhenItsLastRootIsRetried) {
  const AttemptId last_root = commit_three_roots();
  submit_job(compile_groups(1, kDiskHint, 1));
  advance_time(kSecond);
  send_attempt_finished(1, last_root, pb::OUTCOME_FAILED);
  advance_time(kSecond);
  EXPECT_EQ(list_assigned_jobs(), std::vector<JobId>{1});
}

TEST_F(RootAdmissionTest, GroupStillLeadsAfterASchedulerRestart) {
  commit_three_roots();
  submit_job(compile_groups(1, kDiskHint, 1));
  advance_time(kSecond);
  restart_scheduler();
  connect_worker(1, 4, replicas_);
  advance_time(kSecond);
  EXPECT_EQ(list_assigned_jobs(), std::vector<JobId>{1});
}

TEST_F(RootAdmissionTest, JobsShareTheLimitOfOneUnestimatedRootPerCpu) {
  connect_worker(1, 2);
  // After a short task, the worker gets more attempts than it has CPUs.
  submit_task();
  advance_time(kSecond);
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_SUCCEEDED, kMillisecond);
  assigned_attempts_.clear();
  for (int index = 0; index < 3; ++index) submit_job(compile_groups(1, ""));
  advance_time(kSecond);
  EXPECT_EQ(assigned_attempts_[1].size(), 2);
}

// The first group leads and needs the space of one root. The only worker has no capacity.
class MustDeferRootTest : public testing::Test {
 protected:
  static constexpr WorkerIndex kWorker = 0;
  static constexpr TaskIndex kFirstMerge = 4;
  static constexpr TaskIndex kLaterRoot = 5;

  void SetUp() override {
    state_.workers.push_back(std::make_unique<WorkerEntry>());
    state_.get_worker(kWorker).session = SessionState::kActive;
    state_.live_workers = {kWorker};
    state_.live_jobs = {job_.get()};
    count_ready_task(*job_, kFirstMerge, 1);
    count_ready_task(*job_, kLaterRoot, 1);
  }

  std::shared_ptr<Job> job_ = prepare_job(compile_groups(2, kDiskHint));
  State state_;
};

TEST_F(MustDeferRootTest, RootOnItsPlannedWorkerYieldsOnceTheJobHasReruns) {
  job_->tasks[kLaterRoot].queue = kWorker;
  EXPECT_FALSE(must_defer_root(state_, *job_, kLaterRoot, kWorker));
  job_->counts.rerun_count = 1;
  EXPECT_TRUE(must_defer_root(state_, *job_, kLaterRoot, kWorker));
}

TEST_F(MustDeferRootTest, ExpectedOverrunOfAGuessedReservationIsNotFreeSpace) {
  WorkerEntry& worker = state_.get_worker(kWorker);
  worker.capacity_bytes = 3 * kRootBytes;
  EXPECT_FALSE(must_defer_root(state_, *job_, kLaterRoot));
  const Key key = make_key(job_->get_id(), kLaterRoot + 1);
  state_.jobs[job_->get_id()] = job_;
  worker.attempts[key] = {.reserved_bytes = 0};
  worker.unestimated_attempts = {key};
  EXPECT_TRUE(must_defer_root(state_, *job_, kLaterRoot));
}

}  // namespace
}  // namespace handoff
