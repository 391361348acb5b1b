#include "plan/job_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "graph_shapes.h"
#include "job/job_file.h"
#include "plan/serial_order.h"

namespace handoff {
namespace {

using SizeCounts = std::map<size_t, uint32_t>;

SizeCounts count_groups_by_size(const JobPlan& plan) {
  SizeCounts counts;
  for (uint32_t group = 0; group < plan.get_group_count(); ++group) ++counts[plan.get_group_tasks(group).size()];
  return counts;
}

void expect_consistent_plan(const JobGraph& graph, const JobPlan& plan) {
  ASSERT_EQ(plan.task_order.size(), graph.get_task_count());
  ASSERT_EQ(plan.grouped_tasks.size(), graph.get_task_count());
  ASSERT_EQ(plan.is_hot_object.size(), graph.get_object_count());
  std::vector<uint32_t> visited_counts;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    ASSERT_EQ(plan.task_order[plan.task_ranks[task]], task);
    for (ObjectIndex object : graph.get_inputs(task)) {
      ASSERT_LT(plan.task_ranks[graph.get_producer(object)], plan.task_ranks[task]);
    }
  }
  for (TaskIndex task : plan.task_order) {
    const uint32_t group = plan.task_groups[task];
    ASSERT_LE(group, visited_counts.size()) << "groups must appear by index";
    if (group == visited_counts.size()) visited_counts.push_back(0);
    ASSERT_EQ(plan.get_group_tasks(group)[visited_counts[group]++], task);
  }
  EXPECT_EQ(visited_counts.size(), plan.get_group_count());
  const std::set<uint32_t> classes(plan.task_classes.begin(), plan.task_classes.end());
  EXPECT_EQ(classes.size(), plan.class_count);
  EXPECT_EQ(*classes.rbegin() + 1, plan.class_count);
}

GraphShape make_scatter_gather(uint32_t width) {
  GraphShape shape;
  const uint32_t scatter = shape.add_task("scatter", {}, width);
  std::vector<GraphShape::Input> ends;
  for (uint32_t index = 0; index < width; ++index) {
    ends.push_back({shape.add_task("second", {{shape.add_task("first", {{scatter, index}})}})});
  }
  shape.add_task("gather", ends);
  return shape;
}

// Each of `object_count` objects has `consumer_count` consumers of its own.
GraphShape make_fan_outs(uint32_t object_count, uint32_t consumer_count) {
  GraphShape shape = make_chains(object_count, 1);
  for (uint32_t index = 0; index < object_count * consumer_count; ++index)
    shape.add_task("read", {{index % object_count}});
  return shape;
}

TEST(JobPlanTest, SeparatesGroupsAtHotObjectsAndBarriersOnly) {
  struct TestCase {
    std::string_view name;
    GraphShape shape;
    SizeCounts expected_groups;
    int64_t expected_hot_count;
  };
  const TestCase test_cases[] = {
      {"independent", make_campaign({}), {{1, 1}, {40, 32}}, 1},
      {"two cohorts", make_campaign({.cohort_count = 2}), {{1, 1}, {40, 2}}, 1},
      {"joint", make_campaign({.batch_size = 8}), {{1, 2}, {336, 4}}, 2},
      {"two batches", make_campaign({.cohort_count = 4, .batch_size = 2}), {{1, 2}, {102, 2}}, 2},
      {"full", make_campaign({.cohort_count = 300, .batch_size = 25, .outputs_per_region = 2}), {{1, 2}, {999, 12}}, 2},
      {"shuffle", make_campaign({.cohort_count = 1, .aligner_count = 64, .region_count = 48}), {{1, 1}, {161, 1}}, 1},
      {"report over short chains", make_chains(24, 3, true), {{73, 1}}, 0},
      {"gather of long chains", make_chains(4, 50, true), {{1, 1}, {50, 4}}, 0},
      {"wide gather", make_chains(100'000, 1, true), {{1, 100'001}}, 0},
      {"scatter and gather", make_scatter_gather(1000), {{1, 2}, {2, 1000}}, 0},
      {"equally popular objects", make_fan_outs(16, 24), {{25, 16}}, 0},
      {"a few popular objects", make_fan_outs(3, 100), {{1, 303}}, 3},
      {"deep chain", make_chains(1, 100'000), {{100'000, 1}}, 0},
      {"stencil", make_stencil(100, 20), {{2000, 1}}, 0},
  };
  for (const auto& [name, shape, expected_groups, expected_hot_count] : test_cases) {
    SCOPED_TRACE(name);
    const PlannedJob job(shape);
    expect_consistent_plan(*job.graph, job.plan);
    EXPECT_EQ(count_groups_by_size(job.plan), expected_groups);
    EXPECT_EQ(std::ranges::count(job.plan.is_hot_object, true), expected_hot_count);
  }
}

TEST(JobPlanTest, MarksTheMostPopularOfSkewedObjectsAsHot) {
  GraphShape shape = make_chains(30, 1);
  for (uint32_t reference = 0; reference < 30; ++reference) {
    for (uint32_t index = 0; index < 1000 / (reference + 1); ++index) shape.add_task("read", {{reference}});
  }
  const PlannedJob job(shape);
  const auto is_hot = [&](uint32_t index) {
    return job.plan.is_hot_object[job.graph->get_first_output(job.task_indexes[index])];
  };
  EXPECT_TRUE(is_hot(0) && is_hot(1) && is_hot(2));
  EXPECT_FALSE(is_hot(29));
}

TEST(JobPlanTest, KeepsFewObjectsStored) {
  struct TestCase {
    std::string_view name;
    GraphShape shape;
    uint64_t max_object_count;
  };
  const TestCase test_cases[] = {
      {"independent", make_campaign({}), 185},
      // Running all aligners of one batch first would store 9,000 objects.
      {"full", make_campaign({.cohort_count = 50, .batch_size = 25, .outputs_per_region = 2}), 3900},
      {"chains", make_chains(100, 100), 2},
      {"caterpillar", make_caterpillar(50'000), 3},
      {"small tree", make_reduction_tree(32, 2), 7},
      {"large tree", make_reduction_tree(4096, 2), 128},
      {"stencil", make_stencil(1000, 10), 22},
  };
  for (const auto& [name, shape, max_object_count] : test_cases) {
    for (uint32_t seed : {1, 2}) {
      EXPECT_LE(PlannedJob(shape, seed).measure_peak_object_count(), max_object_count) << name << " seed=" << seed;
    }
  }
}

TEST(JobPlanTest, FinishesCohortsInTurnWhenAlignersShareAnOrdinaryInput) {
  // Each of 20 batches has an index of its own, which is therefore not hot.
  GraphShape shape = make_campaign({.cohort_count = 160, .batch_size = 8});
  uint32_t aligner_count = 0;
  const uint32_t first_index = shape.tasks.size();
  for (GraphShape::Task& task : shape.tasks) {
    if (task.stage == "align") task.inputs = {{first_index + aligner_count++ / 120}};
  }
  for (uint32_t batch = 0; batch < 20; ++batch) shape.add_task("index", {});
  // The 480 joint outputs, and half of the 1,440 aligner outputs of one batch.
  EXPECT_LE(PlannedJob(shape).measure_peak_object_count(), 480 + 780);
}

TEST(JobPlanTest, StartsLongCriticalPathsFirst) {
  GraphShape shape = make_chains(50, 2);
  uint32_t task = shape.add_task("long", {});
  for (uint32_t step = 0; step < 5; ++step) task = shape.add_task("long", {{task}});
  const PlannedJob job(shape);
  EXPECT_EQ(job.plan.task_groups[job.get_stage_tasks("long")[0]], 0);
}

TEST(JobPlanTest, StartsTheProducerOfAHotObjectBeforeLongerGroups) {
  GraphShape shape = make_chains(50, 5);
  const uint32_t index = shape.add_task("index", {});
  for (uint32_t chain = 0; chain < 50; ++chain) shape.add_task("align", {{5 * chain + 4}, {index}});
  const PlannedJob job(shape);
  EXPECT_EQ(job.plan.task_order[0], job.task_indexes[index]);
  EXPECT_EQ(job.measure_peak_object_count(), 3);
}

TEST(JobPlanTest, UploadsConnectNothing) {
  const auto job = compile_json_lines(R"({"files":{"ref":"ref.fa"}}
{"name":"a","command":"true","inputs":["files/ref"],"outputs":["o"]}
{"name":"b","command":"true","inputs":["files/ref"],"outputs":["o"]}
)",
                                      {.known_contents = {{"ref.fa", {.size_bytes = 1000}}}});
  ASSERT_TRUE(job.ok()) << job.status();
  const JobPlan plan = build_job_plan(*job->graph);
  EXPECT_EQ(plan.get_group_count(), 3);
  EXPECT_TRUE(job->graph->get_settings(plan.task_order[0]).is_upload);
}

TEST(JobPlanTest, AssignsOneClassPerStage) {
  const PlannedJob job(make_campaign({.batch_size = 8}));
  EXPECT_EQ(job.plan.class_count, 7);
  for (std::string_view stage : {"align", "merge", "call", "joint", "filter"}) {
    std::set<uint32_t> classes;
    for (TaskIndex task : job.get_stage_tasks(stage)) classes.insert(job.plan.task_classes[task]);
    EXPECT_EQ(classes.size(), 1) << stage;
  }
  EXPECT_LE(PlannedJob(make_chains(1, 1000)).plan.class_count, 17);
}

TEST(JobPlanTest, SerialOrderCountsTheNeverOutputsThatARerunMayRead) {
  const auto choose_order = [](const std::string& rerun_mode) {
    const auto graph = compile_json_lines(R"({"name":"index","outputs":["o"],"disk":1,"command":"true"}
{"name":"large","inputs":["index/o"],"outputs":["o"],"disk":6000,"command":"true"}
{"name":"count","inputs":["index/o","fetch/o"],"outputs":["o"],"disk":1,"command":"true"}
{"name":"fetch","outputs":["o"],"disk":2000,"command":"true","rerun":")" +
                                          rerun_mode + R"("})")
                           .value()
                           .graph;
    return choose_serial_order(*graph, build_dependency_graph(*graph), {0, 3, 2, 1});
  };
  EXPECT_THAT(choose_order("consistent"), testing::ElementsAre(0, 3, 2, 1));
  // `count` may rerun until `large` has finished, so fetch/o would stay beside the output of `large`.
  EXPECT_THAT(choose_order("never"), testing::ElementsAre(0, 1, 3, 2));
}

TEST(JobPlanTest, RandomGraphsHaveConsistentDeterministicPlans) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937 random(seed);
    const uint32_t task_count = 1 + random() % 600;
    const PlannedJob job(make_random_graph(task_count, 1 + random() % task_count, seed), seed);
    expect_consistent_plan(*job.graph, job.plan);
    const JobPlan second_plan = build_job_plan(*job.graph);
    EXPECT_EQ(second_plan.task_order, job.plan.task_order);
    EXPECT_EQ(second_plan.task_classes, job.plan.task_classes);
  }
}

}  // namespace
}  // namespace handoff
