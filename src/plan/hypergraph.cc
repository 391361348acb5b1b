#include "plan/hypergraph.h"

#include <algorithm>
#include <array>
#include <bit>

#include "protocol/ids.h"

namespace handoff {
namespace {

// Clustering looks at no more than this many pins of a net, which keeps it linear.
constexpr uint32_t kMaxRatedPins = 16;

void map_weights(const Hypergraph& source, std::span<const uint32_t> vertex_map, uint32_t vertex_count,
                 Hypergraph* target) {
  std::vector<uint32_t> keys(vertex_map.begin(), vertex_map.end());
  std::ranges::replace(keys, kNoIndex, vertex_count);
  const IndexLists members = group_by_key(keys, vertex_count + 1);
  std::array<float, kMaxStageCount> sums{};
  for (uint32_t vertex = 0; vertex < vertex_count; ++vertex) {
    for (uint32_t member : members[vertex]) {
      for (const auto [stage, weight] : source.get_weights(member)) {
        if (sums[stage] == 0) target->weights.push_back({stage, 0});
        sums[stage] += weight;
      }
    }
    const std::span<StageWeight> weights = std::span(target->weights).subspan(target->weight_offsets.back());
    for (auto& [stage, weight] : weights) weight = std::exchange(sums[stage], 0);
    std::swap(weights.front(), *std::ranges::max_element(weights, std::less(), &StageWeight::weight));
    target->weight_offsets.push_back(target->weights.size());
  }
}

// Nets count as equal if the sums of their pins' hashes are; a collision would only misprice one net.
void map_nets(const Hypergraph& source, std::span<const uint32_t> vertex_map, uint32_t vertex_count,
              Hypergraph* target) {
  std::vector<uint32_t> last_nets(vertex_count, kNoIndex);
  std::vector<uint32_t> slots(std::bit_ceil(2 * source.pins.size() + 1), kNoIndex);
  std::vector<uint64_t> net_hashes;
  std::vector<uint32_t>& pins = target->pins.values;
  pins.resize(source.pins.values.size());
  uint32_t pin_count = 0;
  for (uint32_t net = 0; net < source.pins.size(); ++net) {
    uint32_t net_end = pin_count;
    uint64_t hash = 0;
    for (uint32_t pin : source.pins[net]) {
      const uint32_t vertex = vertex_map[pin];
      if (vertex == kNoIndex || std::exchange(last_nets[vertex], net) == net) continue;
      pins[net_end++] = vertex;
      hash += mix_bits(vertex + 1);
    }
    if (net_end - pin_count < 2) continue;
    size_t slot = hash & (slots.size() - 1);
    while (slots[slot] != kNoIndex && net_hashes[slots[slot]] != hash) slot = (slot + 1) & (slots.size() - 1);
    if (slots[slot] != kNoIndex) {
      target->net_weights[slots[slot]] += source.net_weights[net];
      continue;
    }
    slots[slot] = net_hashes.size();
    net_hashes.push_back(hash);
    target->net_weights.push_back(source.net_weights[net]);
    target->pins.offsets.push_back(pin_count = net_end);
  }
  pins.resize(pin_count);
  target->nets = target->pins.transpose(vertex_count);
}

// One pass in which each vertex that is still alone joins the cluster with the highest rating that has capacity.
class Clustering {
 public:
  Clustering(const Hypergraph& hypergraph, std::span<const double> max_weights)
      : hypergraph_(hypergraph),
        max_weights_(max_weights),
        clusters_(hypergraph.get_vertex_count()),
        sizes_(clusters_.size(), 1),
        ratings_(clusters_.size()),
        cluster_weights_(clusters_.size() * hypergraph.stage_count) {
    std::iota(clusters_.begin(), clusters_.end(), 0);
    for (uint32_t vertex : clusters_) add_weights(vertex, vertex);
  }

  std::vector<uint32_t> find_clusters() && {
    uint32_t isolated_cluster = kNoIndex;
    for (uint32_t vertex = 0; vertex < clusters_.size(); ++vertex) {
      if (sizes_[vertex] > 1) continue;
      uint32_t cluster = choose_cluster(vertex);
      if (hypergraph_.nets[vertex].empty()) {
        if (isolated_cluster == kNoIndex || !has_capacity(isolated_cluster, vertex)) isolated_cluster = vertex;
        cluster = isolated_cluster;
      }
      if (cluster == vertex) continue;
      clusters_[vertex] = cluster;
      ++sizes_[cluster];
      add_weights(cluster, vertex);
    }
    return std::move(clusters_);
  }

 private:
  uint32_t choose_cluster(uint32_t vertex) {
    for (uint32_t net : hypergraph_.nets[vertex]) {
      std::span<const uint32_t> pins = hypergraph_.pins[net];
      const float rating = static_cast<float>(hypergraph_.net_weights[net]) / (pins.size() - 1);
      if (pins.size() > kMaxRatedPins) {
        pins = pins.subspan(mix_bits(vertex) % (pins.size() - kMaxRatedPins + 1), kMaxRatedPins);
      }
      for (uint32_t pin : pins) {
        const uint32_t cluster = clusters_[pin];
        if (ratings_[cluster] == 0) rated_clusters_.push_back(cluster);
        ratings_[cluster] += rating;
      }
    }
    uint32_t best_cluster = vertex;
    float best_rating = 0;
    for (uint32_t cluster : rated_clusters_) {
      const float rating = std::exchange(ratings_[cluster], 0);
      if (cluster == vertex || rating < best_rating) continue;
      if (rating == best_rating && sizes_[cluster] >= sizes_[best_cluster]) continue;
      if (!has_capacity(cluster, vertex)) continue;
      best_cluster = cluster;
      best_rating = rating;
    }
    rated_clusters_.clear();
    return best_cluster;
  }

  float& get_cluster_weight(size_t cluster, uint32_t stage) {
    return cluster_weights_[cluster * hypergraph_.stage_count + stage];
  }

  bool has_capacity(uint32_t cluster, uint32_t vertex) {
    return std::ranges::all_of(hypergraph_.get_weights(vertex), [&](const StageWeight& entry) {
      const float weight = get_cluster_weight(cluster, entry.stage);
      return weight == 0 || weight + entry.weight <= max_weights_[entry.stage];
    });
  }

  void add_weights(uint32_t cluster, uint32_t vertex) {
    for (const auto [stage, weight] : hypergraph_.get_weights(vertex)) get_cluster_weight(cluster, stage) += weight;
  }

  const Hypergraph& hypergraph_;
  const std::span<const double> max_weights_;
  std::vector<uint32_t> clusters_;  // By vertex.
  std::vector<uint32_t> sizes_;     // By cluster.
  std::vector<float> ratings_;      // By cluster; 0 outside choose_cluster.
  std::vector<uint32_t> rated_clusters_;
  std::vector<float> cluster_weights_;
};

}  // namespace

std::vector<double> Hypergraph::sum_stage_weights() const {
  std::vector<double> sums(stage_count);
  for (const auto [stage, weight] : weights) sums[stage] += weight;
  return sums;
}

Hypergraph map_vertices(const Hypergraph& hypergraph, std::span<const uint32_t> vertex_map, uint32_t vertex_count) {
  Hypergraph result{.stage_count = hypergraph.stage_count};
  map_weights(hypergraph, vertex_map, vertex_count, &result);
  map_nets(hypergraph, vertex_map, vertex_count, &result);
  return result;
}

std::vector<uint32_t> cluster_vertices(const Hypergraph& hypergraph, std::span<const double> max_weights) {
  return Clustering(hypergraph, max_weights).find_clusters();
}

}  // namespace handoff
