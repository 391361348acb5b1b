#include "plan/placement_search.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace handoff {
namespace {

constexpr float kLinkRate = 100e6;

PlacementProblem make_problem(uint32_t worker_count) {
  return {.workers = {worker_count, {.link_rate = kLinkRate, .free_bytes = 1e12, .capacity_bytes = 1e12}},
          .slot_counts = std::vector<uint32_t>(worker_count, 1),
          .is_avoided = std::vector<bool>(worker_count)};
}

// Adds a task of one second on the first worker, and returns its index.
uint32_t add_task(PlacementProblem& problem, const std::vector<uint32_t>& inputs = {}) {
  problem.tasks.push_back({.run_seconds = 1});
  problem.inputs.values.insert(problem.inputs.values.end(), inputs.begin(), inputs.end());
  problem.inputs.finish_list();
  return problem.tasks.size() - 1;
}

// Adds `task_count` readers of one object that lies on the first worker.
void add_readers(PlacementProblem& problem, int task_count, float transfer_seconds) {
  problem.objects.push_back({.bytes = transfer_seconds * kLinkRate, .source = 0, .copies = {{.worker = 0}}});
  for (int task = 0; task < task_count; ++task) add_task(problem, {0});
}

TEST(PlacementSearchTest, GivesSlowWorkersFewerTasks) {
  PlacementProblem problem = make_problem(2);
  problem.workers[0].slowdown = 3;
  for (int task = 0; task < 40; ++task) add_task(problem);
  const Placement placement = improve_placement(problem, 1);
  EXPECT_NEAR(std::ranges::count(placement.workers, 0), 10, 2);
  EXPECT_LT(std::ranges::max(placement.finish_seconds), 37);
}

TEST(PlacementSearchTest, MovesReadersOnlyIfTheDownloadEndsInTime) {
  for (const auto& [transfer_seconds, should_move] : {std::pair(5.0F, true), {50.0F, false}}) {
    PlacementProblem problem = make_problem(2);
    add_readers(problem, 40, transfer_seconds);
    const auto moved_count = std::ranges::count(improve_placement(problem, 1).workers, 1);
    EXPECT_TRUE(should_move ? moved_count > 10 : moved_count == 0) << "moved_count=" << moved_count;
  }
}

TEST(PlacementSearchTest, MovesACohortWholeAlthoughNoTaskIsWorthMovingAlone) {
  constexpr uint32_t kWidth = 6;
  PlacementProblem problem = make_problem(2);
  for (int cohort = 0; cohort < 2; ++cohort) {
    std::vector<std::vector<uint32_t>> inputs(kWidth);
    for (uint32_t index = 0; index < kWidth; ++index) {
      const uint32_t producer = add_task(problem);
      for (std::vector<uint32_t>& consumer_inputs : inputs) {
        consumer_inputs.push_back(problem.objects.size());
        problem.objects.push_back({.bytes = 10 * kLinkRate, .producer = producer});
      }
    }
    for (const std::vector<uint32_t>& consumer_inputs : inputs) add_task(problem, consumer_inputs);
  }
  const std::vector<uint32_t> workers = improve_placement(problem, 1).workers;
  const std::span first_cohort = std::span(workers).first(2 * kWidth);
  EXPECT_EQ(std::ranges::count(first_cohort, first_cohort[0]), 2 * kWidth);
  EXPECT_EQ(std::ranges::count(workers, 1), 2 * kWidth);
}

TEST(PlacementSearchTest, ChargesAFixedCostPerTransfer) {
  PlacementProblem problem = make_problem(2);
  for (int task = 0; task < 2; ++task) {
    std::vector<uint32_t> inputs(100);
    std::iota(inputs.begin(), inputs.end(), problem.objects.size());
    problem.objects.resize(inputs.back() + 1, {.bytes = 100, .source = 0, .copies = {{.worker = 0}}});
    problem.tasks[add_task(problem, inputs)].run_seconds = 0.005;
  }
  EXPECT_EQ(std::ranges::count(improve_placement(problem, 1).workers, 1), 0);
}

TEST(PlacementSearchTest, MovesNoBytesOverFastLinksWhileUnclaimedTasksCanFillTheIdleWorker) {
  for (const auto& [unclaimed_seconds, should_move] : {std::pair(0.0F, true), {1000.0F, false}}) {
    PlacementProblem problem = make_problem(2);
    problem.unclaimed_seconds = unclaimed_seconds;
    for (uint32_t task = 0; task < 40; ++task) {
      problem.objects.push_back({.bytes = 0.02F * kLinkRate, .source = 0, .copies = {{.worker = 0}}});
      add_task(problem, {task});
    }
    const auto moved_count = std::ranges::count(improve_placement(problem, 1).workers, 1);
    EXPECT_TRUE(should_move ? moved_count > 10 : moved_count == 0) << "moved_count=" << moved_count;
  }
}

TEST(PlacementSearchTest, PaysMoreBytesForBalanceNearTheEndOfTheJob) {
  const auto count_moves = [](float open_work_share) {
    PlacementProblem problem = make_problem(2);
    problem.open_work_share = open_work_share;
    for (uint32_t task = 0; task < 40; ++task) {
      const uint32_t worker = task < 22 ? 0 : 1;
      problem.objects.push_back({.bytes = 0.02F * kLinkRate, .source = worker, .copies = {{.worker = worker}}});
      problem.tasks[add_task(problem, {task})].worker = worker;
    }
    return std::ranges::count(improve_placement(problem, 1).workers, 1) - 18;
  };
  EXPECT_EQ(count_moves(1), 0);
  EXPECT_GT(count_moves(0.05), 0);
}

TEST(PlacementSearchTest, KeepsRetriesOffAvoidedWorkers) {
  PlacementProblem problem = make_problem(3);
  problem.is_avoided[1] = true;
  for (int task = 0; task < 10; ++task) add_task(problem);
  const std::vector<uint32_t> workers = improve_placement(problem, 1).workers;
  EXPECT_EQ(std::ranges::count(workers, 1), 0);
  EXPECT_EQ(std::ranges::count(workers, 2), 5);
}

}  // namespace
}  // namespace handoff
