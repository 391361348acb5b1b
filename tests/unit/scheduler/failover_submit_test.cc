// When a new scheduler accepts a job although a worker has not reported.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

class FailoverSubmitTest : public SchedulerTest {
 protected:
  void SetUp() override {
    restart_in_generation(0);
    connect_worker(1);
    connect_worker(2);
    advance_time(kSecond);
  }

  void restart_in_generation(uint64_t generation_id) {
    options_.generation_id = generation_id;
    restart_scheduler();
  }

  void verify_generation(uint64_t generation_id) {
    restart_in_generation(generation_id);
    connect_worker(1);
    connect_worker(2);
    advance_time(kSecond);
  }

  // Submits while worker 2 is silent.
  bool is_accepted_at_once(const std::shared_ptr<const JobGraph>& graph) {
    connect_worker(1);
    submit_job(graph);
    advance_time(kSecond);
    const bool is_accepted = query_status(1).has_job_status();
    advance_time(2 * options_.lease_us);
    EXPECT_TRUE(query_status(1).has_job_status());
    return is_accepted;
  }

  const std::shared_ptr<const JobGraph> graph_ = compile_plain_array("1", {"true"})->graph;
};

TEST_F(FailoverSubmitTest, LaterLeaderOfAGenerationDoesNotWait) {
  verify_generation(7);
  restart_in_generation(7);
  EXPECT_TRUE(is_accepted_at_once(graph_));
}

TEST_F(FailoverSubmitTest, NewGenerationWaits) {
  verify_generation(7);
  restart_in_generation(8);
  EXPECT_FALSE(is_accepted_at_once(graph_));
}

TEST_F(FailoverSubmitTest, SingleSchedulerWaits) {
  verify_generation(7);
  restart_in_generation(0);
  EXPECT_FALSE(is_accepted_at_once(graph_));
}

TEST_F(FailoverSubmitTest, FailoverDuringTheFirstWaitRepeatsIt) {
  restart_in_generation(7);
  connect_worker(1);
  advance_time(kSecond);
  restart_in_generation(7);
  EXPECT_FALSE(is_accepted_at_once(graph_));
}

}  // namespace
}  // namespace handoff
