#include "graph_shapes.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "base/check.h"
#include "job/job_file.h"

namespace handoff {
namespace {

using Inputs = std::vector<GraphShape::Input>;

// Returns the calls of the cohorts of one batch, by cohort and region.
std::vector<Inputs> add_batch(const CampaignOptions& options, uint32_t cohort_count, uint32_t panel,
                              std::mt19937& random, GraphShape* shape) {
  std::discrete_distribution<uint32_t> extra_consumers(8, 0.5, 8.5, [](double rank) { return 1 / (rank * rank); });
  const uint32_t region_count = options.region_count;
  const uint32_t output_count = region_count * options.outputs_per_region;
  std::vector<Inputs> call_inputs(cohort_count * region_count);
  for (uint32_t cohort = 0; cohort < cohort_count; ++cohort) {
    std::vector<Inputs> merge_inputs(region_count);
    for (uint32_t index = 0; index < options.aligner_count; ++index) {
      const uint32_t aligner = shape->add_task("align", {{panel}}, output_count);
      for (uint32_t output = 0; output < output_count; ++output) {
        merge_inputs[output % region_count].push_back({aligner, output});
        for (uint32_t offset = extra_consumers(random); offset-- > 0;) {
          call_inputs[random() % cohort_count * region_count + (output + offset) % region_count].push_back(
              {aligner, output});
        }
      }
    }
    for (uint32_t region = 0; region < region_count; ++region) {
      call_inputs[cohort * region_count + region].push_back({shape->add_task("merge", merge_inputs[region])});
    }
  }
  std::vector<Inputs> calls(cohort_count);
  for (uint32_t index = 0; index < call_inputs.size(); ++index) {
    calls[index / region_count].push_back({shape->add_task("call", call_inputs[index])});
  }
  return calls;
}

}  // namespace

uint32_t GraphShape::add_task(std::string stage, std::vector<Input> inputs, uint32_t output_count) {
  tasks.push_back({std::move(stage), std::move(inputs), output_count});
  return tasks.size() - 1;
}

GraphShape make_campaign(const CampaignOptions& options) {
  GraphShape shape;
  std::mt19937 random(options.seed);
  const uint32_t panel = shape.add_task("panel", {});
  const uint32_t batch_size = std::max(1u, options.batch_size);
  Inputs statistics;
  for (uint32_t cohort = 0; cohort < options.cohort_count; cohort += batch_size) {
    const auto calls = add_batch(options, std::min(batch_size, options.cohort_count - cohort), panel, random, &shape);
    if (options.batch_size == 0) {
      shape.add_task("report", calls[0]);
      continue;
    }
    for (uint32_t region = 0; region < options.region_count; ++region) {
      Inputs inputs;
      for (const Inputs& cohort_calls : calls) inputs.push_back(cohort_calls[region]);
      statistics.push_back({shape.add_task("joint", inputs, 2), 1});
    }
  }
  if (statistics.empty()) return shape;
  const uint32_t model = shape.add_task("model", statistics);
  for (const GraphShape::Input& input : statistics) shape.add_task("filter", {{input.task}, {model}});
  return shape;
}

GraphShape make_connected_campaign(const CampaignOptions& options) {
  GraphShape shape = make_campaign(options);
  const auto model = std::ranges::find(shape.tasks, "model", &GraphShape::Task::stage);
  const Inputs statistics = model->inputs;
  shape.tasks.erase(model, shape.tasks.end());
  for (uint32_t index = options.region_count; index < statistics.size(); ++index) {
    shape.tasks[statistics[index].task].inputs.push_back(statistics[index - options.region_count]);
  }
  return shape;
}

GraphShape make_chains(uint32_t chain_count, uint32_t length, bool is_gathered) {
  GraphShape shape;
  Inputs ends;
  for (uint32_t chain = 0; chain < chain_count; ++chain) {
    uint32_t task = shape.add_task("root", {});
    for (uint32_t step = 1; step < length; ++step) task = shape.add_task("step", {{task}});
    ends.push_back({task});
  }
  if (is_gathered) shape.add_task("gather", ends);
  return shape;
}

GraphShape make_caterpillar(uint32_t length) {
  GraphShape shape;
  uint32_t task = shape.add_task("root", {});
  for (uint32_t step = 0; step < length; ++step) task = shape.add_task("step", {{shape.add_task("root", {})}, {task}});
  return shape;
}

GraphShape make_reduction_tree(uint32_t leaf_count, uint32_t arity) {
  GraphShape shape = make_chains(leaf_count, 1);
  for (uint32_t next = 0; next + 1 < shape.tasks.size();) {
    Inputs inputs;
    while (inputs.size() < arity && next < shape.tasks.size()) inputs.push_back({next++});
    shape.add_task("reduce", inputs);
  }
  return shape;
}

GraphShape make_cross_product(uint32_t row_count, uint32_t column_count) {
  GraphShape shape;
  for (uint32_t row = 0; row < row_count; ++row) shape.add_task("row", {});
  // The second output gives the columns a class of their own.
  for (uint32_t column = 0; column < column_count; ++column) shape.add_task("column", {}, 2);
  for (uint32_t index = 0; index < row_count * column_count; ++index) {
    shape.add_task("pair", {{index / column_count}, {row_count + index % column_count}});
  }
  return shape;
}

GraphShape make_stencil(uint32_t width, uint32_t step_count) {
  GraphShape shape = make_chains(width, 1);
  for (uint32_t task = width; task < width * step_count; ++task) {
    Inputs inputs = {{task - width}};
    if (task % width > 0) inputs.push_back({task - width - 1});
    if (task % width + 1 < width) inputs.push_back({task - width + 1});
    shape.add_task("step", inputs);
  }
  return shape;
}

GraphShape make_random_graph(uint32_t task_count, uint32_t span, uint32_t seed) {
  GraphShape shape;
  std::mt19937 random(seed);
  for (uint32_t task = 0; task < task_count; ++task) {
    std::set<GraphShape::Input> inputs;
    for (uint32_t count = task == 0 ? 0 : random() % 5; count > 0; --count) {
      const uint32_t producer = task - 1 - random() % std::min(task, span);
      const uint32_t output_count = shape.tasks[producer].output_count;
      if (output_count > 0) inputs.insert({producer, static_cast<uint32_t>(random() % output_count)});
    }
    shape.add_task("random", {inputs.begin(), inputs.end()}, random() % 4);
  }
  return shape;
}

PlannedJob::PlannedJob(GraphShape graph_shape, uint32_t seed)
    : shape(std::move(graph_shape)), task_indexes(shape.tasks.size()) {
  std::mt19937 random(seed);
  std::iota(task_indexes.begin(), task_indexes.end(), 0);
  if (seed != kUnshuffledSeed) std::ranges::shuffle(task_indexes, random);
  std::vector<std::string> lines(shape.tasks.size());
  for (uint32_t index = 0; index < shape.tasks.size(); ++index) {
    std::vector<std::string> inputs;
    std::vector<std::string> outputs;
    for (const auto [task, output] : shape.tasks[index].inputs)
      inputs.push_back(fmt::format(R"("t{}/o{}")", task_indexes[task], output));
    std::ranges::shuffle(inputs, random);
    while (outputs.size() < shape.tasks[index].output_count) outputs.push_back(fmt::format(R"("o{}")", outputs.size()));
    lines[task_indexes[index]] = fmt::format(R"({{"name":"t{}","command":"true","inputs":[{}],"outputs":[{}]}})",
                                             task_indexes[index], fmt::join(inputs, ","), fmt::join(outputs, ","));
  }
  const absl::StatusOr<CompiledJob> job = compile_json_lines(fmt::format("{}\n", fmt::join(lines, "\n")));
  HANDOFF_CHECK(job.ok(), "{}", job.status().ToString());
  graph = job->graph;
  plan = build_job_plan(*graph);
}

std::vector<TaskIndex> PlannedJob::get_stage_tasks(std::string_view stage) const {
  std::vector<TaskIndex> tasks;
  for (uint32_t index = 0; index < shape.tasks.size(); ++index) {
    if (shape.tasks[index].stage == stage) tasks.push_back(task_indexes[index]);
  }
  return tasks;
}

PartitionRequest PlannedJob::make_request(uint32_t part_count, double object_bytes) const {
  std::span<const TaskIndex> largest;
  for (uint32_t group = 0; group < plan.get_group_count(); ++group) {
    if (plan.get_group_tasks(group).size() > largest.size()) largest = plan.get_group_tasks(group);
  }
  return {.tasks = {largest.begin(), largest.end()},
          .estimates = std::vector(plan.class_count, ClassEstimate{.object_bytes = object_bytes}),
          .part_count = part_count};
}

uint64_t PlannedJob::measure_peak_object_count() const {
  std::vector<int64_t> changes(graph->get_task_count() + 1);
  for (ObjectIndex object = 0; object < graph->get_object_count(); ++object) {
    uint32_t last_rank = plan.task_ranks[graph->get_producer(object)];
    ++changes[last_rank];
    for (TaskIndex consumer : graph->get_consumers(object)) last_rank = std::max(last_rank, plan.task_ranks[consumer]);
    --changes[last_rank + 1];
  }
  std::partial_sum(changes.begin(), changes.end(), changes.begin());
  return std::ranges::max(changes);
}

double PlannedJob::measure_copy_ratio(std::span<const TaskIndex> tasks, std::span<const uint32_t> task_parts) const {
  std::vector<int64_t> parts(graph->get_task_count(), -1);
  for (uint32_t index = 0; index < tasks.size(); ++index) parts[tasks[index]] = task_parts[index];
  std::set<std::pair<ObjectIndex, uint32_t>> copies;
  double output_count = 0;
  for (TaskIndex task : tasks) {
    output_count += graph->get_output_count(task);
    for (ObjectIndex object : graph->get_inputs(task)) {
      if (!plan.is_hot_object[object] && parts[graph->get_producer(object)] != parts[task])
        copies.emplace(object, parts[task]);
    }
  }
  return copies.size() / output_count;
}

}  // namespace handoff
