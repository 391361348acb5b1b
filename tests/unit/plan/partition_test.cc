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
using Partition = std::vector<uint32_t>;

constexpr CampaignOptions kFullBatches = {.cohort_count = 50, .batch_size = 25, .outputs_per_region = 2};

Partition partition_job(const PlannedJob& job, const PartitionRequest& request) {
  return partition_tasks(*job.graph, job.plan, request);
}

std::vector<uint32_t> count_stage_tasks_by_part(const PlannedJob& job, const PartitionRequest& request,
                                                const Partition& partition, std::string_view stage) {
  const std::vector<TaskIndex> stage_tasks = job.get_stage_tasks(stage);
  std::vector<uint32_t> counts(std::ranges::max(partition) + 1);
  for (uint32_t index = 0; index < request.tasks.size(); ++index) {
    counts[partition[index]] += std::ranges::count(stage_tasks, request.tasks[index]);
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
      const PartitionRequest request = job.make_request(part_count);
      const Partition partition = partition_job(job, request);
      EXPECT_EQ(std::ranges::max(partition) + 1, part_count);
      EXPECT_LE(job.measure_copy_ratio(request.tasks, partition), max_copy_ratio);
    }
  }
}

TEST(PartitionTest, BalancesEveryStageOfAShuffle) {
  const PlannedJob job(make_campaign({.cohort_count = 1, .aligner_count = 64, .region_count = 48}));
  const PartitionRequest request = job.make_request(16);
  const Partition partition = partition_job(job, request);
  EXPECT_THAT(count_stage_tasks_by_part(job, request, partition, "align"), Each(4));
  EXPECT_THAT(count_stage_tasks_by_part(job, request, partition, "merge"), Each(3));
  EXPECT_THAT(count_stage_tasks_by_part(job, request, partition, "call"), Each(3));
}

TEST(PartitionTest, CutsTheSmallObjects) {
  for (const auto& [row_bytes, expected_cut_stage] : {std::pair{1, "row"}, std::pair{10'000, "column"}}) {
    const PlannedJob job(make_cross_product(8, 8));
    PartitionRequest request = job.make_request(4, 100);
    request.estimates[job.plan.task_classes[job.get_stage_tasks("row")[0]]].object_bytes = row_bytes;
    const Partition partition = partition_job(job, request);
    const std::vector<TaskIndex> cut_producers = job.get_stage_tasks(expected_cut_stage);
    std::set<std::pair<ObjectIndex, uint32_t>> uncut_replicas;
    for (uint32_t index = 0; index < request.tasks.size(); ++index) {
      for (ObjectIndex object : job.graph->get_inputs(request.tasks[index])) {
        if (std::ranges::count(cut_producers, job.graph->get_producer(object)) > 0) continue;
        uncut_replicas.emplace(object, partition[index]);
      }
    }
    EXPECT_EQ(uncut_replicas.size(), 8) << "row_bytes=" << row_bytes;
  }
}

TEST(PartitionTest, RandomRequestsGetValidDeterministicPartitions) {
  for (uint32_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937 random(seed);
    const uint32_t task_count = 1 + random() % 500;
    const PlannedJob job(make_random_graph(task_count, 1 + random() % task_count, seed), seed);
    PartitionRequest request = job.make_request(1);
    request.tasks.erase(request.tasks.begin(), request.tasks.begin() + random() % request.tasks.size());
    for (ClassEstimate& estimate : request.estimates) {
      estimate = {.cpu_seconds = std::pow(10, random() % 5) - 1, .object_bytes = std::pow(10, random() % 10) - 1};
    }
    request.part_count = 1 + random() % std::min<size_t>(request.tasks.size(), 40);
    const Partition partition = partition_job(job, request);

    ASSERT_EQ(partition.size(), request.tasks.size());
    const std::set<uint32_t> parts(partition.begin(), partition.end());
    EXPECT_EQ(*parts.rbegin() + 1, parts.size());
    EXPECT_EQ(parts.size(), request.part_count);
    EXPECT_EQ(partition_job(job, request), partition);
  }
}

}  // namespace
}  // namespace handoff
