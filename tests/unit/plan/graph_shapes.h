// Generators of task graphs, and measurements of their plans. PlannedJob::measure_* do not use the planner's code.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "job/job_graph.h"
#include "plan/job_plan.h"
#include "plan/partition.h"

namespace handoff {

struct GraphShape {
  struct Input {
    uint32_t task;
    uint32_t output = 0;
    auto operator<=>(const Input&) const = default;
  };
  struct Task {
    std::string stage;
    std::vector<Input> inputs;
    uint32_t output_count;
  };

  // Returns the index of the new task.
  uint32_t add_task(std::string stage, std::vector<Input> inputs, uint32_t output_count = 1);

  std::vector<Task> tasks;
};

// The parameters of bench/generate_campaign.py.
struct CampaignOptions {
  uint32_t cohort_count = 32;
  uint32_t batch_size = 0;
  uint32_t aligner_count = 15;
  uint32_t region_count = 12;
  uint32_t outputs_per_region = 1;
  uint32_t seed = 1;
};

GraphShape make_campaign(const CampaignOptions& options);
// A campaign of batches without the model, in which each joint task reads the statistics of the previous batch.
GraphShape make_connected_campaign(const CampaignOptions& options);
// With `is_gathered`, one task reads the end of every chain.
GraphShape make_chains(uint32_t chain_count, uint32_t length, bool is_gathered = false);
// A chain in which each step also reads a root of its own.
GraphShape make_caterpillar(uint32_t length);
GraphShape make_reduction_tree(uint32_t leaf_count, uint32_t arity);
// Each task reads the object of its row and the object of its column.
GraphShape make_cross_product(uint32_t row_count, uint32_t column_count);
// Each task reads its own column and both adjacent columns of the previous step.
GraphShape make_stencil(uint32_t width, uint32_t step_count);
// Each task reads up to four outputs of the previous `span` tasks.
GraphShape make_random_graph(uint32_t task_count, uint32_t span, uint32_t seed);

// A shape that is compiled with its lines shuffled, and its plan.
struct PlannedJob {
  static constexpr uint32_t kUnshuffledSeed = UINT32_MAX;

  explicit PlannedJob(GraphShape graph_shape, uint32_t seed = 1);

  std::vector<TaskIndex> get_stage_tasks(std::string_view stage) const;
  // Requests the largest group, with equal estimates for all classes.
  PartitionRequest make_request(uint32_t part_count, double object_bytes = 1) const;
  // The most objects that are stored at a time when one worker runs plan.task_order.
  uint64_t measure_peak_object_count() const;
  // Copies per object written, without hot objects. `task_parts` is parallel to `tasks`.
  double measure_copy_ratio(std::span<const TaskIndex> tasks, std::span<const uint32_t> task_parts) const;

  GraphShape shape;
  std::vector<TaskIndex> task_indexes;  // By index in shape.tasks.
  std::shared_ptr<const JobGraph> graph;
  JobPlan plan;
};

}  // namespace handoff
