#include "plan/partition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "graph_shapes.h"

namespace handoff {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Le;

constexpr CampaignOptions kFullBatches = {.cohort_count = 50, .batch_size = 25, .outputs_per_region = 2};

Partition partition_job(const PlannedJob& job, const PartitionRequest& request) {
  return partition_group(*job.graph, job.plan, request);
}

std::vector<uint32_t> count_stage_tasks_by_part(const PlannedJob& job, const PartitionRequest& request,
                                                const Partition& partition, std::string_view stage) {
  const std::vector<TaskIndex> stage_tasks = job.get_stage_tasks(stage);
  std::vector<uint32_t> counts(partition.part_peak_bytes.size());
  for (uint32_t index = 0; index < request.tasks.size(); ++index) {
    counts[partition.task_parts[index]] += std::ranges::count(stage_tasks, request.tasks[index]);
  }
  return counts;
}

TEST(PartitionTest, CopiesFewObjects) {
  struct TestCase {
    std::string_view name;
    GraphShape shape;
    uint32_t part_count;
    double max_copy_ratio;
  };
  const TestCase test_cases[] = {
      {"joint", make_campaign({.batch_size = 8}), 4, 0.39},
      {"full", make_campaign(kFullBatches), 8, 0.54},
      {"stencil", make_stencil(400, 50), 8, 0.04},  // Strips copy 0.034.
      {"gathered chains", make_chains(24, 10, true), 4, 0.075},
  };
  for (const auto& [name, shape, part_count, max_copy_ratio] : test_cases) {
    for (uint32_t seed : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << name << " seed=" << seed);
      const PlannedJob job(shape, seed);
      const PartitionRequest request = job.make_request(part_count, 400);
      const Partition partition = partition_job(job, request);
      EXPECT_EQ(partition.part_peak_bytes.size(), part_count);
      EXPECT_LE(job.measure_copy_ratio(request.tasks, partition.task_parts), max_copy_ratio);
    }
  }
}

TEST(PartitionTest, BalancesEveryStageOfAShuffle) {
  const PlannedJob job(make_campaign({.cohort_count = 1, .aligner_count = 64, .region_count = 48}));
  const PartitionRequest request = job.make_request(16, 16);
  const Partition partition = partition_job(job, request);
  EXPECT_THAT(count_stage_tasks_by_part(job, request, partition, "align"), Each(4));
  EXPECT_THAT(count_stage_tasks_by_part(job, request, partition, "merge"), Each(3));
  EXPECT_THAT(count_stage_tasks_by_part(job, request, partition, "call"), Each(3));
}

TEST(PartitionTest, CutsTheSmallObjects) {
  for (const auto& [row_bytes, expected_cut_stage] : {std::pair{1, "row"}, std::pair{10'000, "column"}}) {
    const PlannedJob job(make_cross_product(8, 8));
    PartitionRequest request = job.make_request(4, 4, 100);
    request.estimates[job.plan.task_classes[job.get_stage_tasks("row")[0]]].object_bytes = row_bytes;
    const Partition partition = partition_job(job, request);
    const std::vector<TaskIndex> cut_producers = job.get_stage_tasks(expected_cut_stage);
    std::set<std::pair<ObjectIndex, uint32_t>> uncut_replicas;
    for (uint32_t index = 0; index < request.tasks.size(); ++index) {
      for (ObjectIndex object : job.graph->get_inputs(request.tasks[index])) {
        if (std::ranges::count(cut_producers, job.graph->get_producer(object)) > 0) continue;
        uncut_replicas.emplace(object, partition.task_parts[index]);
      }
    }
    EXPECT_EQ(uncut_replicas.size(), 8) << "row_bytes=" << row_bytes;
  }
}

TEST(PartitionTest, UsesFewPartsThatFitTheBudget) {
  const PlannedJob job(make_campaign(kFullBatches));
  PartitionRequest request = job.make_request(1, 400, 6.3e6);
  request.max_part_bytes = 30e9;
  EXPECT_THAT(partition_job(job, request).part_peak_bytes,
              ElementsAre(estimate_peak_bytes(*job.graph, job.plan, request.tasks, request.estimates)));
  request.max_part_bytes = 5e9;
  const Partition partition = partition_job(job, request);
  EXPECT_THAT(partition.part_peak_bytes, Each(Le(request.max_part_bytes)));
  EXPECT_LE(partition.part_peak_bytes.size(), 9);
}

TEST(PartitionTest, ReportsPeaksAboveABudgetThatNothingFits) {
  const PlannedJob job(make_campaign({}));
  PartitionRequest request = job.make_request(1, 3, 100);
  request.max_part_bytes = 1;
  const Partition partition = partition_job(job, request);
  EXPECT_EQ(partition.part_peak_bytes.size(), 3);
  EXPECT_THAT(partition.part_peak_bytes, Each(testing::Ge(1200)));
}

TEST(PartitionTest, DoesNotSplitAChain) {
  const PlannedJob job(make_chains(1, 1000));
  EXPECT_THAT(partition_job(job, job.make_request(8, 8, 5)).part_peak_bytes, ElementsAre(10));
}

TEST(PartitionTest, SpreadsEachWindowOfTheOrderWhenOnlyThatFits) {
  // One giant group. A part that runs a range of cohorts by itself stores a whole batch.
  const PlannedJob job(make_connected_campaign({.cohort_count = 256, .batch_size = 8}));
  PartitionRequest request = job.make_request(8, 8);
  request.max_part_bytes = 500;
  const Partition partition = partition_job(job, request);
  ASSERT_GT(request.tasks.size(), 10'000);
  EXPECT_THAT(partition.part_peak_bytes, Each(Le(request.max_part_bytes)));
  const size_t range_size = request.tasks.size() / 8;
  for (size_t range = 0; range < 8; ++range) {
    const auto parts = std::span(partition.task_parts).subspan(range * range_size, range_size);
    EXPECT_EQ(std::set(parts.begin(), parts.end()).size(), 8) << "range=" << range;
  }
}

TEST(PartitionTest, SerialPeakEqualsAnIndependentCount) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    const PlannedJob job(make_random_graph(300, 1 + 5 * seed, seed), seed);
    const std::vector<ClassEstimate> estimates(job.plan.class_count, {.object_bytes = 3});
    EXPECT_EQ(estimate_peak_bytes(*job.graph, job.plan, job.plan.task_order, estimates),
              3 * job.measure_peak_object_count())
        << "seed=" << seed;
  }
}

TEST(PartitionTest, RandomRequestsGetValidDeterministicPartitions) {
  for (uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937 random(seed);
    const uint32_t task_count = 1 + random() % 500;
    const PlannedJob job(make_random_graph(task_count, 1 + random() % task_count, seed), seed);
    const uint32_t max_part_count = 1 + random() % 40;
    PartitionRequest request = job.make_request(1 + random() % max_part_count, max_part_count);
    request.tasks.erase(request.tasks.begin(), request.tasks.begin() + random() % request.tasks.size());
    for (ClassEstimate& estimate : request.estimates) {
      estimate = {.cpu_seconds = std::pow(10, random() % 5) - 1, .object_bytes = std::pow(10, random() % 10) - 1};
    }
    request.max_part_bytes = random() % 2 * std::pow(10, 6 + random() % 5);
    const Partition partition = partition_job(job, request);

    ASSERT_EQ(partition.task_parts.size(), request.tasks.size());
    const std::set<uint32_t> parts(partition.task_parts.begin(), partition.task_parts.end());
    EXPECT_EQ(parts.size(), partition.part_peak_bytes.size());
    EXPECT_EQ(*parts.rbegin() + 1, parts.size());
    EXPECT_LE(parts.size(), request.max_part_bytes == 0 ? request.min_part_count : max_part_count);
    EXPECT_EQ(partition_job(job, request).task_parts, partition.task_parts);
  }
}

TEST(PartitionTest, EmptyRequestHasNoParts) {
  const PlannedJob job(make_chains(1, 1));
  EXPECT_THAT(partition_job(job, {}).part_peak_bytes, testing::IsEmpty());
}

}  // namespace
}  // namespace handoff
