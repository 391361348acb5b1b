#include "plan/recursive_bisection.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "plan/refinement.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

// journal/graph-partitioning.md has the measurements behind these values.
// Coarsening is skipped if refining a split of the task order cuts no more than this share of the bytes.
constexpr double kNegligibleCutShare = 0.01;
constexpr uint32_t kCoarsestVertexCount = 100;
constexpr double kMaxClusterShare = 0.2;  // Of each stage.
constexpr double kMaxCoarseningRatio = 0.8;
constexpr uint32_t kInitialTrialCount = 2;

// Bisects one hypergraph so that side 0 gets `first_share` of each stage.
class Bisector {
 public:
  Bisector(const Hypergraph& hypergraph, double first_share, double imbalance)
      : hypergraph_(hypergraph), first_share_(first_share), balances_(hypergraph.stage_count) {
    for (uint32_t vertex = 0; vertex < hypergraph.get_vertex_count(); ++vertex) {
      double& task_bytes = balances_[hypergraph.get_weights(vertex)[0].stage].task_bytes;
      for (uint32_t net : hypergraph.nets[vertex]) task_bytes += hypergraph.net_weights[net];
    }
    const auto get_limit = [&](double target) {
      return std::max(std::ceil(target - 1e-3), std::floor(target * (1 + imbalance)));
    };
    const std::vector<double> totals = hypergraph.sum_stage_weights();
    for (uint32_t stage = 0; stage < totals.size(); ++stage) {
      balances_[stage] = {.min_weight = totals[stage] - get_limit(totals[stage] * (1 - first_share)),
                          .max_weight = get_limit(totals[stage] * first_share),
                          .task_bytes = 1 + balances_[stage].task_bytes / std::max(1.0, totals[stage])};
      max_cluster_weights_.push_back(totals[stage] * kMaxClusterShare);
    }
  }

  std::vector<uint8_t> find_sides() const {
    Bisection best = refine_bisection(hypergraph_, balances_, split_by_order(hypergraph_));
    const double total_bytes = std::reduce(hypergraph_.net_weights.begin(), hypergraph_.net_weights.end(), 0.0);
    if (best.cost > kNegligibleCutShare * total_bytes) keep_cheaper(bisect_level(hypergraph_, balances_), &best);
    return std::move(best.sides);
  }

 private:
  static void keep_cheaper(Bisection candidate, Bisection* best) {
    if (best->sides.empty() || candidate.cost < best->cost) *best = std::move(candidate);
  }

  // Each level has at most kMaxCoarseningRatio of the vertices of the last, which bounds the recursion depth.
  Bisection bisect_level(const Hypergraph& level, std::span<const StageBalance> balances) const {
    const uint32_t vertex_count = level.get_vertex_count();
    if (vertex_count <= kCoarsestVertexCount) return bisect_coarsest(level, balances);
    std::vector<uint32_t> clusters = cluster_vertices(level, max_cluster_weights_);
    const uint32_t cluster_count = compact_labels(clusters, vertex_count);
    if (cluster_count > kMaxCoarseningRatio * vertex_count) return bisect_coarsest(level, balances);
    const Hypergraph coarse_level = map_vertices(level, clusters, cluster_count);
    const Bisection coarse = bisect_level(coarse_level, relax_balances(coarse_level));
    std::vector<uint8_t> sides(vertex_count);
    for (uint32_t vertex = 0; vertex < vertex_count; ++vertex) sides[vertex] = coarse.sides[clusters[vertex]];
    return refine_bisection(level, balances, std::move(sides));
  }

  // The first trial starts from the task order. The others grow side 0 from one vertex.
  Bisection bisect_coarsest(const Hypergraph& level, std::span<const StageBalance> balances) const {
    Bisection best;
    for (uint32_t trial = 0; trial < kInitialTrialCount; ++trial) {
      std::vector<uint8_t> sides =
          trial == 0 ? split_by_order(level) : std::vector<uint8_t>(level.get_vertex_count(), 1);
      if (trial > 0) sides[mix_bits(trial) % sides.size()] = 0;
      keep_cheaper(refine_bisection(level, balances, std::move(sides)), &best);
    }
    return best;
  }

  std::vector<uint8_t> split_by_order(const Hypergraph& level) const {
    std::vector<uint8_t> sides;
    for (double quantile : get_stage_quantiles(level, 0, level.get_vertex_count()))
      sides.push_back(quantile > first_share_);
    return sides;
  }

  // Clusters cannot meet the exact ranges, so each is widened by about half of the heaviest cluster.
  std::vector<StageBalance> relax_balances(const Hypergraph& level) const {
    std::vector<StageBalance> balances = balances_;
    for (const auto [stage, weight] : level.weights) {
      const double slack = (weight - 1) / 2;
      balances[stage].min_weight = std::min(balances[stage].min_weight, balances_[stage].min_weight - slack);
      balances[stage].max_weight = std::max(balances[stage].max_weight, balances_[stage].max_weight + slack);
    }
    return balances;
  }

  const Hypergraph& hypergraph_;
  const double first_share_;
  std::vector<StageBalance> balances_;
  std::vector<double> max_cluster_weights_;
};

std::vector<uint32_t> bisect_recursively(const Hypergraph& hypergraph, uint32_t part_count, double imbalance) {
  const uint32_t vertex_count = hypergraph.get_vertex_count();
  std::vector<uint32_t> parts(vertex_count);
  if (part_count == 1) return parts;
  std::vector<uint8_t> sides = Bisector(hypergraph, 1.0 * (part_count / 2) / part_count, imbalance).find_sides();
  // Very uneven task weights can leave a side with fewer vertices than parts.
  if (std::ranges::count(sides, sides[0]) == vertex_count) sides[0] = !sides[0];
  const uint32_t second_size = std::ranges::count(sides, 1);
  const uint32_t first_part_count =
      std::clamp(part_count / 2, part_count - std::min(part_count, second_size), vertex_count - second_size);

  for (uint8_t side : {0, 1}) {
    std::vector<uint32_t> vertex_map(vertex_count, kNoIndex);
    uint32_t side_size = 0;
    for (uint32_t vertex = 0; vertex < vertex_count; ++vertex) {
      if (sides[vertex] == side) vertex_map[vertex] = side_size++;
    }
    const uint32_t side_part_count = side == 0 ? first_part_count : part_count - first_part_count;
    const std::vector<uint32_t> side_parts =
        side_part_count == 1
            ? std::vector<uint32_t>(side_size)
            : bisect_recursively(map_vertices(hypergraph, vertex_map, side_size), side_part_count, imbalance);
    for (uint32_t vertex = 0; vertex < vertex_count; ++vertex) {
      if (sides[vertex] == side) parts[vertex] = side * first_part_count + side_parts[vertex_map[vertex]];
    }
  }
  return parts;
}

}  // namespace

std::vector<uint32_t> partition_hypergraph(const Hypergraph& hypergraph, uint32_t part_count, double imbalance) {
  const uint32_t recursion_depth = std::max<uint32_t>(1, std::bit_width(part_count - 1));
  return bisect_recursively(hypergraph, part_count, imbalance / recursion_depth);
}

std::vector<double> get_stage_quantiles(const Hypergraph& hypergraph, uint32_t begin, uint32_t end) {
  std::vector<double> sums(hypergraph.stage_count);
  std::vector<double> quantiles;
  for (uint32_t vertex = begin; vertex < end; ++vertex) {
    const StageWeight& heaviest = hypergraph.get_weights(vertex)[0];
    quantiles.push_back(sums[heaviest.stage] + heaviest.weight / 2);
    for (const auto [stage, weight] : hypergraph.get_weights(vertex)) sums[stage] += weight;
  }
  for (uint32_t vertex = begin; vertex < end; ++vertex)
    quantiles[vertex - begin] /= sums[hypergraph.get_weights(vertex)[0].stage];
  return quantiles;
}

}  // namespace handoff
