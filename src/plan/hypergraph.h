// A hypergraph whose vertices are tasks or clusters of tasks, and whose nets are objects.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/index_lists.h"

namespace handoff {

// Each stage is one balance constraint.
inline constexpr uint32_t kMaxStageCount = 32;

struct StageWeight {
  uint32_t stage;
  float weight;  // The mean task of a stage weighs 1.
};

struct Hypergraph {
  IndexLists pins;                   // By net: at least two distinct vertices.
  IndexLists nets;                   // By vertex.
  std::vector<int64_t> net_weights;  // Bytes.
  std::vector<uint32_t> weight_offsets = {0};
  std::vector<StageWeight> weights;  // By vertex, heaviest first.
  uint32_t stage_count = 0;

  uint32_t get_vertex_count() const { return weight_offsets.size() - 1; }
  std::span<const StageWeight> get_weights(uint32_t vertex) const {
    return {weights.data() + weight_offsets[vertex], weights.data() + weight_offsets[vertex + 1]};
  }
  std::vector<double> sum_stage_weights() const;
};

// Returns the hypergraph in which each vertex is replaced by vertex_map[vertex], or removed if that is kNoIndex. Nets
// with equal pins are merged and nets with fewer than two are dropped. Does not read `hypergraph.nets`.
Hypergraph map_vertices(const Hypergraph& hypergraph, std::span<const uint32_t> vertex_map, uint32_t vertex_count);

// Clusters strongly connected vertices, up to `max_weights` per stage. Returns each vertex's cluster as a vertex index.
std::vector<uint32_t> cluster_vertices(const Hypergraph& hypergraph, std::span<const double> max_weights);

}  // namespace handoff
