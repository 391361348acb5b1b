#include "scheduler/stragglers.h"

#include <gtest/gtest.h>

#include "job/job_file.h"

namespace handoff {
namespace {

TEST(StragglersTest, WorkerThatHasKeptUpIsMarkedOnlyAfterLosingSeconds) {
  struct TestCase {
    std::string_view name;
    std::vector<double> run_seconds;  // The estimate is 0.1 s.
    bool expects_straggler;
  };
  const TestCase test_cases[] = {
      {"one slow run", {1}, false},
      {"slow from the start", {1, 1}, true},
      {"recovered", {1, 1, 0.1}, false},
      {"slow for a while", {0.1, 1, 1, 1, 0.1, 1, 1, 1}, false},
      {"slow from then on", {0.1, 1, 1, 1, 1, 1, 1}, true},
      {"long runs", {0.1, 4, 4}, true},
  };
  const std::shared_ptr<Job> job = prepare_job(compile_plain_array("1", {"true"})->graph);
  learn_from_commit(*job, 0, 0.1);
  for (const auto& [name, run_seconds, expects_straggler] : test_cases) {
    SCOPED_TRACE(name);
    State state;
    for (WorkerIndex index = 0; index < 8; ++index) {
      state.workers.push_back(std::make_unique<WorkerEntry>(WorkerEntry{.index = index}));
      state.live_workers.push_back(index);
    }
    for (const double seconds : run_seconds) check_run_time(state, *job, 0, state.get_worker(0), seconds);
    EXPECT_EQ(state.is_straggler(state.get_worker(0)), expects_straggler);
  }
}

}  // namespace
}  // namespace handoff
