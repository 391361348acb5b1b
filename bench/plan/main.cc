// Prints the quality and the CPU time of plans and partitions. Arguments select scenarios by name; the default is all.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <functional>
#include <set>

#include "graph_shapes.h"

namespace handoff {
namespace {

constexpr double kObjectBytes = 6.3e6;  // The mean of the standard workloads.

struct Scenario {
  std::string_view name;
  std::function<GraphShape(uint32_t seed)> make_shape;
  uint32_t seed_count;
  uint32_t part_count;
  bool is_shuffled = true;
};

template <typename Function>
double measure_cpu_ms(Function function) {
  const std::clock_t start = std::clock();
  function();
  return 1e3 * (std::clock() - start) / CLOCKS_PER_SEC;
}

// Returns the objects that the busiest part sends or receives, relative to the mean.
double measure_link_imbalance(const PlannedJob& job, const PartitionRequest& request,
                              std::span<const uint32_t> partition) {
  const size_t part_count = request.part_count;
  std::vector<int64_t> parts(job.graph->get_task_count(), -1);
  for (uint32_t index = 0; index < request.tasks.size(); ++index) parts[request.tasks[index]] = partition[index];
  std::vector<double> link_loads(2 * part_count);
  std::set<std::pair<ObjectIndex, int64_t>> copies;
  for (TaskIndex task : request.tasks) {
    for (ObjectIndex object : job.graph->get_inputs(task)) {
      const int64_t source = parts[job.graph->get_producer(object)];
      if (source < 0 || source == parts[task] || !copies.emplace(object, parts[task]).second) continue;
      ++link_loads[source];
      ++link_loads[part_count + parts[task]];
    }
  }
  return copies.empty() ? 1 : std::ranges::max(link_loads) * part_count / copies.size();
}

// Prints the means over the seeds.
void run_scenario(const Scenario& scenario) {
  std::vector<double> means(8);
  for (uint32_t seed = 1; seed <= scenario.seed_count; ++seed) {
    const PlannedJob job(scenario.make_shape(seed), scenario.is_shuffled ? seed : PlannedJob::kUnshuffledSeed);
    const double plan_ms = measure_cpu_ms([&] { build_job_plan(*job.graph); });
    PartitionRequest request = job.make_request(scenario.part_count, kObjectBytes);
    std::vector<uint32_t> partition;
    const double partition_ms = measure_cpu_ms([&] { partition = partition_tasks(*job.graph, job.plan, request); });
    const double values[] = {1.0 * job.plan.get_group_count(),
                             plan_ms,
                             1.0 * job.measure_peak_object_count(),
                             1.0 * request.tasks.size(),

                             1.0 * request.part_count,
                             job.measure_copy_ratio(request.tasks, partition),
                             measure_link_imbalance(job, request, partition),

                             partition_ms};
    for (size_t index = 0; index < means.size(); ++index) means[index] += values[index] / scenario.seed_count;
  }
  fmt::print("{:<18}{:>11.6g}\n", scenario.name, fmt::join(means, " "));
}

std::vector<Scenario> list_scenarios() {
  const auto bind_campaign = [](CampaignOptions options,
                                GraphShape (*make_shape)(const CampaignOptions&) = make_campaign) {
    return [=](uint32_t seed) mutable {
      options.seed = seed;
      return make_shape(options);
    };
  };
  const auto bind_full = [&](uint32_t cohort_count, GraphShape (*make_shape)(const CampaignOptions&) = make_campaign) {
    return bind_campaign({.cohort_count = cohort_count, .batch_size = 25, .outputs_per_region = 2}, make_shape);
  };
  return {
      {"joint-4", bind_campaign({.batch_size = 8}), 20, 4},
      {"joint-16", bind_campaign({.batch_size = 8}), 20, 16},
      {"batch-8", bind_full(50), 20, 8},
      {"shuffle-16", bind_campaign({.cohort_count = 1, .aligner_count = 64, .region_count = 48}), 20, 16},
      {"stencil-16", [](uint32_t) { return make_stencil(400, 25); }, 3, 16},
      {"random-16", [](uint32_t seed) { return make_random_graph(10'000, 1000, seed); }, 3, 16},
      {"full", bind_full(5000), 1, 8},
      {"full-x10", bind_full(50'000), 1, 8},
      {"unshuffled", bind_full(5000), 1, 8, false},
      {"unshuffled-x10", bind_full(50'000), 1, 8, false},
      {"cross-400", [](uint32_t) { return make_cross_product(100, 2000); }, 1, 400},
      {"giant-400", bind_full(5000, make_connected_campaign), 1, 400},
      {"giant-4000", bind_full(5000, make_connected_campaign), 1, 4000},
      {"stencil-400", [](uint32_t) { return make_stencil(4000, 50); }, 1, 400},
      {"random-400", [](uint32_t seed) { return make_random_graph(200'000, 200'000, seed); }, 1, 400},
      {"independent-tasks", [](uint32_t) { return make_chains(200'000, 1); }, 1, 1},
      {"gather", [](uint32_t) { return make_chains(100'000, 1, true); }, 1, 1},
      {"chain", [](uint32_t) { return make_chains(1, 200'000); }, 1, 400},
      {"caterpillar", [](uint32_t) { return make_caterpillar(100'000); }, 1, 400},
      {"tree", [](uint32_t) { return make_reduction_tree(100'000, 2); }, 1, 1},
  };
}

}  // namespace
}  // namespace handoff

int main(int argc, char** argv) {
  const std::set<std::string_view> names(argv + 1, argv + argc);
  const std::string_view columns[] = {"groups", "plan_ms",    "peak_count", "group_tasks",
                                      "parts",  "copy_ratio", "link_ratio", "group_ms"};
  fmt::print("{:<18}{:>11}\n", "scenario", fmt::join(columns, " "));
  for (const handoff::Scenario& scenario : handoff::list_scenarios()) {
    if (names.empty() || names.contains(scenario.name)) handoff::run_scenario(scenario);
  }
}
