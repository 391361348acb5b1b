#include <fmt/format.h>
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::Contains;
using testing::HasSubstr;

class PoolTest : public SchedulerTest {
 protected:
  PoolTest() {
    request_.set_name("p");
    request_.set_max_workers(1000);
    request_.mutable_shape()->set_cpus(4);
    request_.mutable_shape()->set_memory_bytes(uint64_t{8} << 30);
  }

  // Returns the JSON Lines of an array of `count` tasks with further `keys`.
  static std::string make_tasks(const std::string& array, int count, const std::string& keys = "") {
    std::string lines;
    for (int index = 0; index < count; ++index)
      lines += fmt::format(R"({{"name":"{0}/{1}","array":"{0}","command":"true"{2}}})", array, index, keys) + "\n";
    return lines;
  }

  void submit_tasks(const std::string& lines) {
    submit_job(compile_json_lines(lines).value().graph);
    advance_time(kSecond);
  }

  pb::PoolDemand send_request(const pb::PoolRequest& pool) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    *request.mutable_pool() = pool;
    scheduler_->handle_client_request(kClientConnection, request);
    take_messages();
    return last_client_reply_.pool_demand();
  }

  double measure_load() { return send_request(request_).load(); }

  pb::PoolRequest request_;
};

TEST_F(PoolTest, CountsTheWorkersThatTheReadyTasksFill) {
  const std::pair<const char*, double> test_cases[] = {{"", 3},
                                                       {R"(,"cpus":3)", 12},
                                                       {R"(,"memory":"4GiB")", 6},
                                                       {R"(,"max_concurrent":2)", 0.5},
                                                       {R"(,"cpus":5)", 0},
                                                       {R"(,"memory":"9GiB")", 0},
                                                       {R"(,"resources":{"gpu":1})", 0}};
  JobId id = 0;
  for (const auto& [keys, expected_load] : test_cases) {
    submit_tasks(make_tasks("a", 12, keys));
    const pb::PoolDemand demand = send_request(request_);
    EXPECT_DOUBLE_EQ(demand.load(), expected_load) << keys;
    EXPECT_EQ(demand.min_worker_count(), 0) << keys;
    cancel_job(++id);
    advance_time(kSecond);
  }
  EXPECT_FALSE(send_request(request_).has_live_jobs());
}

TEST_F(PoolTest, KeepsAWorkerWhileAJobAwaitsALostObject) {
  options_.protection_mode = ProtectionMode::kNone;
  restart_scheduler();
  connect_worker(1);
  submit_tasks(R"({"name":"make","command":"true","outputs":["x"],"rerun":"never"}
{"name":"read","command":"true","cpus":2,"inputs":["make/x"]})");
  send_attempt_succeeded(1, {1, 0, 1}, {100});
  advance_time(kSecond);
  exit_worker(1);
  advance_time(5 * kSecond);
  EXPECT_EQ(send_request(request_).min_worker_count(), 1);
}

TEST_F(PoolTest, CountsTheTasksOfItsOwnWorkersAndNotThoseOfOthers) {
  submit_tasks(make_tasks("a", 12));
  EXPECT_DOUBLE_EQ(measure_load(), 3);
  allocations_ = {{1, "p/17"}, {2, "pp/18"}};
  responsive_worker_ids_ = {1, 2};
  connect_worker(1, 4);
  connect_worker(2, 4);
  EXPECT_DOUBLE_EQ(measure_load(), 2);  // Before any task is assigned.
  advance_time(5 * kSecond);
  const pb::PoolDemand demand = send_request(request_);
  EXPECT_DOUBLE_EQ(demand.load(), 2);
  ASSERT_EQ(demand.workers_size(), 1);
  EXPECT_EQ(demand.workers(0).allocation(), "17");
  EXPECT_DOUBLE_EQ(demand.workers(0).load(), 1);

  request_.add_drained_allocations("17");
  request_.add_drained_allocations("18");
  EXPECT_TRUE(send_request(request_).workers(0).is_draining());
  request_.Clear();
  request_.set_name("pp");
  EXPECT_FALSE(send_request(request_).workers(0).is_draining());
}

TEST_F(PoolTest, CountsTheConsumersOfAnAttemptThatEndsWithinTheStartDelay) {
  allocations_ = {{1, "p/1"}};
  connect_worker(1, 4);
  submit_tasks(make_tasks("sample", 1, R"(,"outputs":["x"],"results":["x"])") +
               R"({"name":"sample/split","array":"sample","command":"true","outputs":["x"]})" + "\n" +
               make_tasks("part", 40, R"(,"inputs":["sample/split/x"])"));
  request_.set_start_delay_us(30 * kSecond);
  EXPECT_DOUBLE_EQ(measure_load(), 0.5);
  pb::WorkerMessage message;
  to_proto(AttemptId{1, 0, 1}, message.mutable_attempt_finished()->mutable_id());
  message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
  message.mutable_attempt_finished()->set_run_time_us(100 * kSecond);
  message.mutable_attempt_finished()->add_outputs()->set_size_bytes(1);
  send_message(1, message);
  to_proto(AttemptId{1, 1, 1}, message.mutable_attempt_started()->mutable_id());
  send_message(1, message);
  advance_time(60 * kSecond);
  EXPECT_DOUBLE_EQ(measure_load(), 0.25);
  advance_time(20 * kSecond);
  EXPECT_DOUBLE_EQ(measure_load(), 10);
  // An attempt that has far overrun its estimate keeps no workers waiting.
  advance_time(60 * kSecond);
  EXPECT_DOUBLE_EQ(measure_load(), 0.25);
  send_attempt_succeeded(1, {1, 1, 1}, {1});
  advance_time(kSecond);
  EXPECT_DOUBLE_EQ(measure_load(), 10);
}

TEST_F(PoolTest, NeedsAWorkerForUncollectedResultsUnlessAnotherCanHoldThem) {
  allocations_ = {{1, "p/1"}};
  connect_worker(1, 4);
  submit_tasks(make_tasks("a", 1, R"(,"outputs":["x"],"results":["x"])"));
  send_attempt_succeeded(1, {1, 0, 1}, {1});
  advance_time(kSecond);
  EXPECT_EQ(measure_load(), 0);
  EXPECT_EQ(send_request(request_).min_worker_count(), 1);
  connect_worker(2);
  EXPECT_EQ(send_request(request_).min_worker_count(), 0);
}

TEST_F(PoolTest, NeedsTwoWorkersToProtectOutputsUnlessTheyAreEphemeral) {
  submit_tasks(make_tasks("a", 1, R"(,"outputs":["x"],"results":["x"],"rerun":"never")"));
  EXPECT_EQ(send_request(request_).min_worker_count(), 2);
  request_.mutable_shape()->set_is_ephemeral(true);
  EXPECT_EQ(send_request(request_).min_worker_count(), 0);
  EXPECT_THAT(query_status(1).job_status().notes(), Contains(HasSubstr("the job needs the key `store`")));
}

TEST_F(PoolTest, StatusSaysWhichTasksDoNotFit) {
  submit_tasks(make_tasks("a", 2) + make_tasks("b", 2, R"(,"resources":{"gpu":1})"));
  submit_tasks(make_tasks("a", 2));
  send_request(request_);
  EXPECT_THAT(query_status(1).job_status().notes(),
              Contains("pool p starts no worker for tasks that need cpus=1 and memory=0 B and gpu=1: its workers have "
                       "cpus=4 and memory=8.0 GiB and gpu=0"));
  EXPECT_THAT(query_status(2).job_status().notes(), testing::ElementsAre("no worker is active"));
}

TEST_F(PoolTest, LeavesTasksWithoutAGpuToAPoolWithoutGpus) {
  submit_tasks(make_tasks("a", 12) + make_tasks("b", 2, R"(,"resources":{"gpu":1})"));
  pb::PoolRequest gpu_request = request_;
  gpu_request.set_name("gpu");
  pb::ResourceCount& resource = *gpu_request.mutable_shape()->add_resources();
  resource.set_name("gpu");
  resource.set_count(1);
  EXPECT_DOUBLE_EQ(send_request(gpu_request).load(), 5);
  EXPECT_DOUBLE_EQ(measure_load(), 3);
  EXPECT_DOUBLE_EQ(send_request(gpu_request).load(), 2);
}

TEST_F(PoolTest, NewInstanceTakesOverAndStatusFollowsIt) {
  submit_task();
  request_.set_requested_count(3);
  request_.set_problem("no such partition");
  send_request(request_);
  EXPECT_THAT(query_status(1).job_status().notes(), Contains("pool p has requested 3 workers"));
  EXPECT_THAT(query_status(1).job_status().notes(), Contains("pool p cannot start workers: no such partition"));

  pb::PoolRequest new_request = request_;
  new_request.set_instance(2);
  new_request.set_takes_over(true);
  EXPECT_TRUE(send_request(new_request).has_live_jobs());
  send_request(request_);
  EXPECT_THAT(last_client_reply_.error(), HasSubstr("has taken over"));
  scheduler_->handle_disconnect(kClientConnection);
  EXPECT_THAT(query_status(1).job_status().notes(), testing::ElementsAre("no worker is active"));
}

TEST_F(PoolTest, ReportsNoDemandUntilTheWorkersHaveReturnedAfterARestart) {
  allocations_ = {{1, "p/1"}};
  connect_worker(1, 4);
  advance_time(kSecond);
  restart_scheduler();
  EXPECT_TRUE(send_request(request_).is_recovering());
  connect_worker(1, 4);
  advance_time(kSecond);
  EXPECT_EQ(send_request(request_).workers_size(), 1);
}

class OverlongTaskTest : public PoolTest {
 protected:
  static constexpr TimeUs kLifetimeUs = 20 * kSecond;

  // Runs the only task on a new worker of the pool, until that worker's time limit. The pool does not see the end yet.
  void run_until_time_limit(
      uint64_t worker_id, const std::function<void()>& run_meanwhile = [] {}) {
    allocations_[worker_id] = fmt::format("p/{}", worker_id);
    lifetime_ends_[worker_id] = now_ + kLifetimeUs;
    responsive_worker_ids_.insert(worker_id);
    connect_worker(worker_id, 4);
    advance_time(kSecond);
    ASSERT_EQ(assigned_attempts_[worker_id].size(), 1U);
    pb::WorkerMessage message;
    *message.mutable_attempt_started()->mutable_id() = assigned_attempts_[worker_id].front();
    send_message(worker_id, message);
    send_request(request_);
    run_meanwhile();
    advance_time(kLifetimeUs - kSecond);
    message.mutable_drain_request();
    send_message(worker_id, message);
    exit_worker(worker_id);
  }

  // The third time limit ends the task while worker 9 is connected, which is not the pool's and has `cpus` CPUs.
  void end_three_attempts(uint32_t cpus, std::optional<TimeUs> lifetime_us) {
    submit_tasks(make_tasks("long", 1, R"(,"cpus":2)"));
    for (const uint64_t worker_id : {2, 3}) {
      run_until_time_limit(worker_id);
      ASSERT_EQ(poll_job_state(), "running");
    }
    run_until_time_limit(4, [&] {
      if (lifetime_us) lifetime_ends_[9] = now_ + *lifetime_us;
      responsive_worker_ids_.insert(9);
      connect_worker(9, cpus);
    });
  }

  std::string poll_job_state() {
    send_request(request_);
    advance_time(kSecond);
    return query_status(1).job_status().state();
  }
};

TEST_F(OverlongTaskTest, SurvivesWhileAWorkerWithMoreTimeCanRunIt) {
  end_three_attempts(4, 10 * kLifetimeUs);
  EXPECT_EQ(poll_job_state(), "running");  // It was pending at this request,
  EXPECT_EQ(poll_job_state(), "running");  // and assigned at this one.
  ASSERT_EQ(assigned_attempts_[9].size(), 1U);
  send_attempt_succeeded(9, from_proto(assigned_attempts_[9].front()), {});
  EXPECT_EQ(poll_job_state(), "finished");
}

TEST_F(OverlongTaskTest, FailsOnceTheWorkerWithMoreTimeHasLeft) {
  end_three_attempts(4, std::nullopt);
  EXPECT_EQ(poll_job_state(), "running");
  exit_worker(9);
  EXPECT_EQ(poll_job_state(), "failed");
  EXPECT_THAT(query_status(1).job_status().errors(), Contains(HasSubstr("time limits have ended 3 of its attempts")));
}

TEST_F(OverlongTaskTest, FailsIfTheWorkerWithMoreTimeIsTooSmall) {
  end_three_attempts(1, std::nullopt);
  EXPECT_EQ(poll_job_state(), "failed");
}

TEST_F(OverlongTaskTest, FailsIfTheOtherWorkerHasLessTimeLeft) {
  end_three_attempts(4, kLifetimeUs * 3 / 2);
  EXPECT_EQ(poll_job_state(), "failed");
}

}  // namespace
}  // namespace handoff
