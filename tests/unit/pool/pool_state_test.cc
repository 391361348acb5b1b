#include "pool/pool_state.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr TimeUs kMinute = 60 * kSecond;
constexpr TimeUs kHour = 60 * kMinute;
constexpr TimeUs kNever = 10000 * kHour;

// Runs the state machine against a model of a batch system and a scheduler, in turns of one second.
class PoolStateTest : public testing::Test {
 protected:
  struct Job {
    TimeUs requested_at = 0;
    TimeUs starts_at = 0;
    TimeUs ends_at = 0;
    bool has_worker = true;
    bool is_draining = false;
    bool is_silent = false;
  };

  void start_pool(uint32_t max_workers, bool knows_shape = true) {
    pb::WorkerShape shape;
    shape.set_cpus(4);
    state_.emplace(PoolLimits{max_workers, 15 * kMinute, drain_timeout_us_},
                   knows_shape ? std::optional(shape) : std::nullopt);
  }

  bool has_joined(const Job& job) const { return job.has_worker && job.starts_at <= now_; }

  size_t count_active_workers() const {
    return std::ranges::count_if(
        jobs_, [&](const auto& entry) { return has_joined(entry.second) && !entry.second.is_draining; });
  }

  pb::PoolDemand answer_request() {
    pb::PoolRequest request;
    state_->fill_request(&request);
    requested_count_ = request.requested_count();
    for (const std::string& id : request.drained_allocations()) {
      if (!jobs_.contains(id)) continue;
      jobs_.at(id).is_draining = true;
      jobs_.at(id).ends_at = std::min(jobs_.at(id).ends_at, now_ + 5 * kSecond);
      drain_times_.push_back(now_);
    }
    pb::PoolDemand demand;
    demand.set_is_recovering(is_recovering_);
    if (is_recovering_) return demand;
    demand.set_has_live_jobs(load_ > 0 || min_worker_count_ > 0);
    demand.set_load(load_);
    demand.set_min_worker_count(min_worker_count_);
    for (const auto& [id, job] : jobs_) {
      if (!has_joined(job)) continue;
      pb::PoolWorker& worker = *demand.add_workers();
      worker.set_allocation(id);
      worker.mutable_shape()->set_cpus(4);
      worker.set_is_connected(!job.is_silent);
      worker.set_is_draining(job.is_draining);
      worker.set_load(worker_loads_.contains(id) ? worker_loads_.at(id) : 0);
      worker.set_used_bytes(used_percent_);
      worker.set_disk_limit_bytes(100);
      if (has_time_limit_) worker.set_lifetime_us(job.ends_at - now_);
    }
    return demand;
  }

  void take_turn() {
    now_ += kSecond;
    std::erase_if(jobs_, [&](const auto& entry) { return entry.second.ends_at <= now_; });
    std::vector<Allocation> allocations;
    for (const auto& [id, job] : jobs_) {
      const TimeUs started_at = std::min(now_, job.starts_at);
      allocations.push_back({id, job.starts_at > now_ ? Allocation::State::kQueued : Allocation::State::kRunning,
                             started_at - job.requested_at, now_ - started_at});
    }
    if (can_list_) state_->handle_allocations(now_, allocations);
    const PoolActions actions = state_->handle_demand(now_, answer_request());
    for (const StartFailure& failure : actions.failures) causes_.push_back(failure.cause);
    for (const std::string& id : actions.cancelled_ids) {
      cancelled_ids_.push_back(id);
      jobs_.erase(id);
    }
    for (uint32_t index = 0; index < actions.start_count; ++index) {
      const std::string id = fmt::format("{:04}", ++start_count_);
      jobs_[id] = {now_, now_ + queue_delay_us_, now_ + queue_delay_us_ + run_time_us_, starts_worker_};
      if (loses_replies_) return state_->handle_failed_start(now_);
      state_->handle_start(now_, id);
    }
  }

  void run_for(TimeUs duration_us) {
    for (const TimeUs end = now_ + duration_us; now_ < end;) take_turn();
  }

  std::optional<PoolState> state_;
  TimeUs now_ = kHour;
  // The model.
  std::map<std::string, Job> jobs_;
  std::map<std::string, double> worker_loads_;
  double load_ = 0;
  uint32_t min_worker_count_ = 0;
  uint64_t used_percent_ = 0;
  TimeUs queue_delay_us_ = 5 * kSecond;
  TimeUs run_time_us_ = kNever;
  TimeUs drain_timeout_us_ = 0;
  bool has_time_limit_ = false;
  bool starts_worker_ = true;
  bool loses_replies_ = false;
  bool can_list_ = true;
  bool is_recovering_ = false;
  // What the pool has done.
  int start_count_ = 0;
  uint32_t requested_count_ = 0;
  std::vector<std::string> cancelled_ids_;
  std::vector<std::string> causes_;
  std::vector<TimeUs> drain_times_;
};

TEST_F(PoolStateTest, FollowsTheLoadUpToTheMaximum) {
  start_pool(5);
  run_for(kMinute);
  EXPECT_EQ(start_count_, 0);
  load_ = 2.25;
  run_for(2 * kSecond);
  EXPECT_EQ(requested_count_, 3);
  load_ = 1000;
  run_for(kMinute);
  EXPECT_EQ(count_active_workers(), 5);
  EXPECT_EQ(requested_count_, 0);
  load_ = 0;
  run_for(kMinute);
  EXPECT_TRUE(jobs_.empty());
  EXPECT_EQ(start_count_, 5);
  EXPECT_THAT(causes_, ElementsAre());
}

TEST_F(PoolStateTest, StartsOneWorkerToLearnItsShapeAndThenAWindowAtATime) {
  start_pool(1000, /*knows_shape=*/false);
  load_ = 1000;
  run_for(5 * kSecond);
  EXPECT_EQ(start_count_, 1);
  run_for(5 * kSecond);
  EXPECT_EQ(start_count_, 17);
  run_for(kMinute);
  EXPECT_EQ(start_count_, 1000);
}

TEST_F(PoolStateTest, StartsNoSecondWorkerForALoadThatWasMeasuredWithoutItsShape) {
  start_pool(3, /*knows_shape=*/false);
  load_ = 3;
  for (pb::PoolRequest request; !request.has_shape(); state_->fill_request(&request)) take_turn();
  load_ = 0;
  run_for(kMinute);
  EXPECT_EQ(start_count_, 1);
}

TEST_F(PoolStateTest, CancelsTheNewestQueuedRequestsBeforeItDrainsAWorker) {
  start_pool(10);
  load_ = 1;
  run_for(kMinute);
  queue_delay_us_ = kHour;
  for (load_ = 2; load_ <= 4; ++load_) run_for(kSecond);
  load_ = 2;
  run_for(kMinute);
  EXPECT_THAT(cancelled_ids_, ElementsAre("0004", "0003"));
  EXPECT_EQ(count_active_workers(), 1);
}

TEST_F(PoolStateTest, KeepsIdleWorkersForTwiceTheStartDelay) {
  start_pool(4);
  queue_delay_us_ = 2 * kMinute;
  load_ = 4;
  run_for(10 * kMinute);
  load_ = 1;
  run_for(3 * kMinute + 55 * kSecond);
  EXPECT_EQ(count_active_workers(), 4);
  run_for(10 * kSecond);
  EXPECT_EQ(count_active_workers(), 1);
}

TEST_F(PoolStateTest, DrainsBusyWorkersOnlyWhileTheOthersWouldBeHalfIdle) {
  start_pool(6);
  load_ = 6;
  run_for(kMinute);
  worker_loads_ = {{"0001", 0.5}, {"0002", 0.1}, {"0003", 0.4}, {"0004", 0.3}, {"0005", 0.2}};
  load_ = 1.5;
  run_for(kMinute);
  EXPECT_THAT(jobs_,
              ElementsAre(testing::Key("0001"), testing::Key("0003"), testing::Key("0004"), testing::Key("0005")));
}

TEST_F(PoolStateTest, DrainsBusyWorkersAboveALoweredMaximum) {
  start_pool(3);
  load_ = 100;
  run_for(kMinute);
  worker_loads_ = {{"0001", 1}, {"0002", 1}, {"0003", 1}};
  start_pool(2);
  run_for(kMinute);
  EXPECT_EQ(jobs_.size(), 2);
  EXPECT_EQ(start_count_, 3);
}

TEST_F(PoolStateTest, OnlyWorkerGetsASuccessorIfItIsSilentOrItsDrainWaitsForAPeer) {
  for (bool Job::*const flag : {&Job::is_draining, &Job::is_silent}) {
    jobs_.clear();
    start_pool(1);
    load_ = 1;
    run_for(kMinute);
    jobs_.begin()->second.*flag = true;
    run_for(kMinute);
    EXPECT_EQ(jobs_.size(), 2);
  }
}

TEST_F(PoolStateTest, KeepsTheWorkersThatTheFilesNeed) {
  start_pool(10);
  load_ = 10;
  run_for(kMinute);
  load_ = 0;
  min_worker_count_ = 1;
  used_percent_ = 95;
  run_for(kMinute);
  EXPECT_EQ(count_active_workers(), 10);
  used_percent_ = 1;
  run_for(kMinute);
  EXPECT_EQ(count_active_workers(), 1);
}

TEST_F(PoolStateTest, EveryWorkerHasASuccessorBeforeItsLastTenth) {
  for (const uint32_t max_workers : {1, 8}) {
    SCOPED_TRACE(max_workers);
    jobs_.clear();
    start_pool(max_workers);
    has_time_limit_ = true;
    run_time_us_ = kHour;
    queue_delay_us_ = 3 * kMinute;
    load_ = 100;
    run_for(4 * kMinute);
    drain_times_.clear();
    for (const TimeUs end = now_ + 5 * kHour; now_ < end; take_turn()) {
      // A predecessor is told to drain in the turn after its successor has joined.
      ASSERT_THAT(count_active_workers(), testing::AnyOf(max_workers, max_workers + 1));
      for (const auto& [id, job] : jobs_) ASSERT_TRUE(job.is_draining || job.ends_at - now_ > kHour / 10) << id;
    }
    // The workers started together, and leave one by one.
    ASSERT_GE(drain_times_.size(), 5 * max_workers);
    ASSERT_LE(drain_times_.size(), 7 * max_workers);
    for (size_t index = 1; index < drain_times_.size(); ++index)
      EXPECT_GE(drain_times_[index] - drain_times_[index - 1], 2 * kMinute) << index;
  }
}

TEST_F(PoolStateTest, SuccessorJoinsBeforeTheLastDrainOfAShortAllocation) {
  drain_timeout_us_ = kMinute;
  start_pool(1);
  has_time_limit_ = true;
  run_time_us_ = 2 * kMinute;
  load_ = 100;
  for (const TimeUs end = now_ + 10 * kMinute; now_ < end; take_turn()) {
    for (const auto& [id, job] : jobs_)
      ASSERT_TRUE(job.is_draining || job.ends_at - now_ > drain_timeout_us_ / 2) << id;
  }
  EXPECT_THAT(drain_times_.size(), testing::AllOf(testing::Ge(5), testing::Le(8)));
}

TEST_F(PoolStateTest, BacksOffWhileAllocationsEndAtOnce) {
  for (const bool starts_worker : {false, true}) {
    SCOPED_TRACE(starts_worker);
    jobs_.clear();
    start_pool(1);
    start_count_ = 0;
    starts_worker_ = starts_worker;
    run_time_us_ = 2 * kSecond;
    load_ = 1000;
    run_for(kHour);
    EXPECT_THAT(start_count_, testing::AllOf(testing::Gt(15), testing::Lt(22)));
    EXPECT_THAT(causes_.back(), HasSubstr(starts_worker ? "just after its worker joined" : "before its worker joined"));
  }
}

TEST_F(PoolStateTest, TriesOneAllocationAtATimeUntilAStartSucceeds) {
  start_pool(100);
  starts_worker_ = false;
  run_time_us_ = kSecond;
  load_ = 1000;
  run_for(kHour);
  EXPECT_LT(start_count_, 16 + 22);
  EXPECT_TRUE(state_->is_failing());
  starts_worker_ = true;
  run_time_us_ = kNever;
  run_for(6 * kMinute);
  EXPECT_EQ(count_active_workers(), 100);
  EXPECT_FALSE(state_->is_failing());
}

TEST_F(PoolStateTest, CancelsAnAllocationThatRunsWithoutAWorker) {
  start_pool(1);
  starts_worker_ = false;
  queue_delay_us_ = kHour;
  load_ = 1;
  run_for(kHour + 10 * kMinute);
  // Neither the wait in the queue nor an outage of the scheduler counts.
  now_ += kHour;
  run_for(4 * kMinute);
  EXPECT_THAT(cancelled_ids_, ElementsAre());
  run_for(2 * kMinute);
  EXPECT_THAT(cancelled_ids_, ElementsAre("0001"));
  EXPECT_THAT(causes_, ElementsAre(HasSubstr("--start-timeout=15m")));
}

TEST_F(PoolStateTest, StartWhoseReplyIsLostIsNotRepeated) {
  start_pool(1);
  loses_replies_ = true;
  load_ = 1;
  take_turn();
  can_list_ = false;
  queue_delay_us_ = kHour;
  run_for(4 * kSecond);
  can_list_ = true;
  run_for(kHour);
  EXPECT_EQ(start_count_, 1);
}

TEST_F(PoolStateTest, ChangesNothingAcrossARestartAndAFailover) {
  start_pool(10);
  load_ = 3;
  run_for(kMinute);
  queue_delay_us_ = kHour;
  load_ = 5;
  run_for(kMinute);
  start_pool(10, /*knows_shape=*/false);
  is_recovering_ = true;
  run_for(kMinute);
  is_recovering_ = false;
  run_for(kMinute);
  EXPECT_EQ(start_count_, 5);
  EXPECT_EQ(requested_count_, 2);
  EXPECT_EQ(count_active_workers(), 3);
  start_pool(0);
  run_for(kMinute);
  EXPECT_TRUE(jobs_.empty());
}

TEST_F(PoolStateTest, RestartDoesNotCountActiveWorkersAsRequested) {
  start_pool(2);
  load_ = 2;
  run_for(kMinute);
  ASSERT_EQ(count_active_workers(), 2);
  start_pool(2);
  take_turn();
  EXPECT_EQ(requested_count_, 0);
}

TEST_F(PoolStateTest, StopLeavesOnlyTheWorkersThatJobsUse) {
  start_pool(10);
  load_ = 3;
  run_for(kMinute);
  queue_delay_us_ = kHour;
  load_ = 5;
  run_for(kMinute);
  load_ = 2;
  state_->handle_stop();
  run_for(2 * kSecond);
  EXPECT_EQ(cancelled_ids_.size(), 2);
  EXPECT_EQ(count_active_workers(), 2);
}

TEST_F(PoolStateTest, RandomEventsNeverExceedTheMaximumOrLeaveAnAllocation) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const uint32_t max_workers = 1 + random() % 20;
    start_pool(max_workers, seed % 2 == 0);
    has_time_limit_ = seed % 4 < 2;
    run_time_us_ = 10 * kMinute;
    for (int step = 0; step < 60; ++step) {
      load_ = random() % 30;
      queue_delay_us_ = (1 + random() % 120) * kSecond;
      starts_worker_ = random() % 8 != 0;
      loses_replies_ = random() % 8 == 0;
      can_list_ = random() % 8 != 0;
      is_recovering_ = random() % 8 == 0;
      if (random() % 8 == 0) start_pool(max_workers, /*knows_shape=*/false);
      if (random() % 4 == 0 && !jobs_.empty()) jobs_.erase(jobs_.begin());
      for (int turn = 0; turn < 60; ++turn) {
        take_turn();
        ASSERT_LE(jobs_.size(), (has_time_limit_ ? 2 : 1) * max_workers);
      }
    }
    load_ = 0;
    can_list_ = true;
    is_recovering_ = false;
    run_for(6 * kMinute);
    ASSERT_TRUE(jobs_.empty());
  }
}

// UBSan reports a signed overflow if the negative lifetime is used.
TEST_F(PoolStateTest, WorkerThatIsFirstSeenAfterItsLifetimeGetsASuccessor) {
  start_pool(1);
  state_->handle_allocations(now_, {});
  state_->handle_start(now_, "late");
  pb::PoolDemand demand;
  demand.set_has_live_jobs(true);
  demand.set_load(1);
  pb::PoolWorker& worker = *demand.add_workers();
  worker.set_allocation("late");
  worker.set_is_connected(true);
  worker.set_lifetime_us(-kSecond);
  EXPECT_EQ(state_->handle_demand(now_ + kSecond, demand).start_count, 1);
}

}  // namespace
}  // namespace handoff
