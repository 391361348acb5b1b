#include "scheduler/model/zone_clustering.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "scheduler/model/mean.h"

namespace handoff {
namespace {

constexpr int kMaxPassCount = 8;

struct Edge {
  std::array<uint32_t, 2> ends;
  double log_ratio = 0;  // Its rate over the best rate of its slower end, so a slow machine does not look distant.
};

// Returns one edge for each pair of workers that has samples.
std::vector<Edge> build_edges(std::span<const RateSample> samples, size_t worker_count) {
  absl::btree_map<std::pair<uint32_t, uint32_t>, Mean<double>> log_rates;
  for (const RateSample& sample : samples)
    log_rates[std::minmax(sample.worker, sample.source)].add_value(std::log(sample.bytes_per_second));
  std::vector<double> best_log_rates(worker_count);
  for (const auto& [pair, mean] : log_rates) {
    for (const uint32_t end : {pair.first, pair.second})
      best_log_rates[end] = std::max(best_log_rates[end], mean.get_value());
  }
  std::vector<Edge> edges;
  for (const auto& [pair, mean] : log_rates) {
    edges.push_back({{pair.first, pair.second},
                     mean.get_value() - std::min(best_log_rates[pair.first], best_log_rates[pair.second])});
  }
  return edges;
}

// Returns the `log_ratio` that separates slow edges from fast ones, by k-means with k=2.
double find_threshold(std::span<const Edge> edges) {
  Mean<double> all;
  for (const Edge& edge : edges) all.add_value(edge.log_ratio);
  double threshold = all.get_value();
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    std::array<Mean<double>, 2> means;
    for (const Edge& edge : edges) means[edge.log_ratio < threshold ? 0 : 1].add_value(edge.log_ratio);
    threshold = std::midpoint(means[0].get_value(), means[1].get_value());
  }
  return threshold;
}

// One step of the Louvain method, in which fast edges attract and slow ones repel: moves each unit to the zone that
// attracts it most. `units` and `zones` are by worker, and the workers of a unit share a zone.
void move_units(std::span<const Edge> edges, double threshold, const std::vector<uint32_t>& units,
                std::vector<uint32_t>& zones) {
  std::vector<std::vector<std::pair<uint32_t, double>>> neighbors(units.size());
  for (const auto& [ends, log_ratio] : edges) {
    if (units[ends[0]] == units[ends[1]]) continue;
    const double weight = std::max(log_ratio - threshold, threshold);  // One outlier must not outweigh several edges.
    for (const int end : {0, 1}) neighbors[units[ends[end]]].emplace_back(units[ends[1 - end]], weight);
  }
  std::vector<uint32_t> unit_zones(units.size());
  for (size_t worker = 0; worker < units.size(); ++worker) unit_zones[units[worker]] = zones[worker];
  for (size_t unit = 0; unit < units.size(); ++unit) {
    absl::btree_map<uint32_t, double> weights = {{unit_zones[unit], 0}};
    for (const auto& [neighbor, weight] : neighbors[unit]) weights[unit_zones[neighbor]] += weight;
    unit_zones[unit] = std::ranges::max_element(weights, {}, [](const auto& entry) { return entry.second; })->first;
  }
  for (size_t worker = 0; worker < units.size(); ++worker) zones[worker] = unit_zones[units[worker]];
}

double find_median(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Returns 1 unless the difference between the edges within and between `zones` is large, also beside their noise.
double estimate_factor(std::span<const Edge> edges, std::span<const uint32_t> zones) {
  constexpr double kMinFactor = 1.5;
  constexpr double kMinMedianDeviations = 3;
  std::array<std::vector<double>, 2> log_ratios;  // Between zones, and within one.
  for (const auto& [ends, log_ratio] : edges) log_ratios[zones[ends[0]] == zones[ends[1]] ? 1 : 0].push_back(log_ratio);
  if (log_ratios[0].empty() || log_ratios[1].empty()) return 1;
  const std::array medians = {find_median(log_ratios[0]), find_median(log_ratios[1])};
  std::vector<double> deviations;
  for (const int index : {0, 1}) {
    for (const double log_ratio : log_ratios[index]) deviations.push_back(std::abs(log_ratio - medians[index]));
  }
  const double gap = medians[1] - medians[0];
  return gap > std::max(std::log(kMinFactor), kMinMedianDeviations * find_median(deviations)) ? std::exp(gap) : 1;
}

}  // namespace

ZonePartition find_zones(std::span<const RateSample> samples, size_t worker_count) {
  const std::vector<Edge> edges = build_edges(samples, worker_count);
  const double threshold = find_threshold(edges);
  std::vector<uint32_t> workers(worker_count);
  std::iota(workers.begin(), workers.end(), 0);
  std::vector<uint32_t> zones = workers;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    move_units(edges, threshold, workers, zones);
    move_units(edges, threshold, std::vector(zones), zones);
  }
  ZonePartition partition = {.cross_zone_factor = estimate_factor(edges, zones)};
  if (partition.cross_zone_factor == 1) return partition;
  partition.zones.resize(worker_count);
  absl::btree_map<uint32_t, uint32_t> numbers;
  for (const Edge& edge : edges) {
    for (const uint32_t end : edge.ends)
      partition.zones[end] = numbers.try_emplace(zones[end], numbers.size() + 1).first->second;
  }
  return partition;
}

}  // namespace handoff
