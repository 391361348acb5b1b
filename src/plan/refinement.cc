#include "plan/refinement.h"

#include <algorithm>
#include <array>
#include <limits>

namespace handoff {
namespace {

// journal/graph-partitioning.md has the measurements behind these values.
constexpr uint32_t kMaxPassCount = 6;
constexpr double kMinPassImprovement = 0.005;
// A pass ends after kMinSearchMoves + kSearchMoveShare * vertex_count moves without an improvement.
constexpr uint32_t kMinSearchMoves = 25;
constexpr double kSearchMoveShare = 0.01;
// The choice of a move sees only this share of the penalty that it adds, so that a pass can swap two vertices.
constexpr double kSelectionPenaltyShare = 0.15;
// The coefficient of the squared excess weight in the penalty; that of the excess weight is 1.
constexpr double kQuadraticPenalty = 0.25;

// Max-heaps of vertices by gain, with each vertex in at most one heap.
class GainHeaps {
 public:
  GainHeaps(uint32_t heap_count, uint32_t vertex_count) : heaps_(heap_count), locations_(vertex_count) {}

  uint32_t get_heap_count() const { return heaps_.size(); }

  // Returns the vertex of `heap` with the highest of `gains`, or kNoIndex. Gains may decrease without update_gain.
  uint32_t find_top(uint32_t heap, std::span<const int64_t> gains) {
    std::vector<Entry>& entries = heaps_[heap];
    if (entries.empty()) return kNoIndex;
    while (entries[0].gain != gains[entries[0].vertex]) update_gain(entries[0].vertex, gains[entries[0].vertex]);
    return entries[0].vertex;
  }

  void insert_vertex(uint32_t heap, uint32_t vertex, int64_t gain) {
    locations_[vertex].heap = heap;
    heaps_[heap].emplace_back();
    sift_entry(heaps_[heap], heaps_[heap].size() - 1, {gain, vertex});
  }

  // Does nothing if `vertex` is in no heap.
  void update_gain(uint32_t vertex, int64_t gain) {
    const auto [heap, index] = locations_[vertex];
    if (heap != kNoIndex) sift_entry(heaps_[heap], index, {gain, vertex});
  }

  void remove_vertex(uint32_t vertex) {
    std::vector<Entry>& entries = heaps_[std::exchange(locations_[vertex].heap, kNoIndex)];
    const Entry last = entries.back();
    entries.pop_back();
    if (last.vertex != vertex) sift_entry(entries, locations_[vertex].index, last);
  }

  void clear() {
    for (std::vector<Entry>& entries : heaps_) entries.clear();
    std::ranges::fill(locations_, Location{});
  }

 private:
  struct Entry {
    int64_t gain;
    uint32_t vertex;
  };
  struct Location {
    uint32_t heap = kNoIndex;
    uint32_t index = 0;
  };

  // Overwrites entries[index] with `entry` and restores the heap property.
  void sift_entry(std::span<Entry> entries, uint32_t index, Entry entry) {
    const auto move_entry_from = [&](uint32_t source) {
      entries[index] = entries[source];
      locations_[entries[index].vertex].index = index;
      index = source;
    };
    while (index > 0 && entries[(index - 1) / 2].gain < entry.gain) move_entry_from((index - 1) / 2);
    for (uint32_t child = 2 * index + 1; child < entries.size(); child = 2 * index + 1) {
      child += child + 1 < entries.size() && entries[child + 1].gain > entries[child].gain;
      if (entries[child].gain <= entry.gain) break;
      move_entry_from(child);
    }
    entries[index] = entry;
    locations_[entry.vertex].index = index;
  }

  std::vector<std::vector<Entry>> heaps_;
  std::vector<Location> locations_;
};

class Refiner {
 public:
  Refiner(const Hypergraph& hypergraph, std::span<const StageBalance> balances, std::vector<uint8_t> sides)
      : hypergraph_(hypergraph),
        balances_(balances),
        sides_(std::move(sides)),
        pin_counts_(hypergraph.pins.size()),
        gains_(sides_.size()),
        heaps_(2 * hypergraph.stage_count, sides_.size()) {
    for (uint32_t net = 0; net < pin_counts_.size(); ++net) {
      const std::span<const uint32_t> pins = hypergraph.pins[net];
      const int64_t weight = hypergraph.net_weights[net];
      uint32_t second_count = 0;
      for (uint32_t pin : pins) second_count += sides_[pin];
      const uint32_t first_count = pins.size() - second_count;
      pin_counts_[net] = {first_count, second_count};
      cost_ += weight * (first_count > 0 && second_count > 0);
      const int64_t side_gains[] = {weight * ((first_count == 1) - (second_count == 0)),
                                    weight * ((second_count == 1) - (first_count == 0))};
      for (uint32_t pin : pins) gains_[pin] += side_gains[sides_[pin]];
    }
    for (uint32_t vertex = 0; vertex < sides_.size(); ++vertex) {
      if (sides_[vertex] != 0) continue;
      for (const auto [stage, weight] : hypergraph.get_weights(vertex)) stage_weights_[stage] += weight;
    }
    for (uint32_t stage = 0; stage < hypergraph.stage_count; ++stage)
      cost_ += get_penalty(stage, stage_weights_[stage]);
  }

  Bisection refine() && {
    for (uint32_t pass = 1; cost_ > 0; ++pass) {
      const double previous_cost = cost_;
      const auto [best_cost, later_moves] = run_pass();
      if (pass == kMaxPassCount || best_cost > previous_cost * (1 - kMinPassImprovement)) {
        for (uint32_t vertex : later_moves) sides_[vertex] ^= 1;
        return {std::move(sides_), best_cost};
      }
      for (uint32_t vertex : later_moves) move_vertex(vertex, [](uint32_t, int64_t) {});
      cost_ = best_cost;
    }
    return {std::move(sides_), cost_};
  }

 private:
  // Moves each vertex at most once, also at a loss. Returns the lowest cost that it has seen, and the moves since.
  std::pair<double, std::vector<uint32_t>> run_pass() {
    heaps_.clear();
    for (uint32_t vertex = 0; vertex < sides_.size(); ++vertex) {
      heaps_.insert_vertex(2 * hypergraph_.get_weights(vertex)[0].stage + sides_[vertex], vertex, gains_[vertex]);
    }
    const size_t max_search_moves = kMinSearchMoves + kSearchMoveShare * sides_.size();
    std::vector<uint32_t> later_moves;
    double best_cost = cost_;
    while (later_moves.size() < max_search_moves) {
      const uint32_t vertex = choose_vertex();
      if (vertex == kNoIndex) break;
      heaps_.remove_vertex(vertex);
      move_vertex(vertex, [&](uint32_t pin, int64_t gain_change) {
        if (gain_change > 0) heaps_.update_gain(pin, gains_[pin]);
      });
      later_moves.push_back(vertex);
      if (cost_ < best_cost) {
        best_cost = cost_;
        later_moves.clear();
      }
    }
    return {best_cost, std::move(later_moves)};
  }

  uint32_t choose_vertex() {
    uint32_t best_vertex = kNoIndex;
    double best_score = -std::numeric_limits<double>::infinity();
    for (uint32_t heap = 0; heap < heaps_.get_heap_count(); ++heap) {
      const uint32_t vertex = heaps_.find_top(heap, gains_);
      if (vertex == kNoIndex) continue;
      const double penalty_change = get_penalty_change(vertex);
      const double score = gains_[vertex] - penalty_change * (penalty_change > 0 ? kSelectionPenaltyShare : 1);
      if (score > best_score) {
        best_vertex = vertex;
        best_score = score;
      }
    }
    return best_vertex;
  }

  double get_penalty(uint32_t stage, double weight) const {
    const StageBalance& balance = balances_[stage];
    const double excess = std::max({0.0, weight - balance.max_weight, balance.min_weight - weight});
    return balance.task_bytes * excess * (1 + kQuadraticPenalty * excess);
  }

  double get_penalty_change(uint32_t vertex) const {
    double change = 0;
    for (const auto [stage, weight] : hypergraph_.get_weights(vertex)) {
      const double current_weight = stage_weights_[stage];
      change +=
          get_penalty(stage, current_weight + (sides_[vertex] ? weight : -weight)) - get_penalty(stage, current_weight);
    }
    return change;
  }

  template <typename OnGainChange>
  void move_vertex(uint32_t vertex, OnGainChange on_gain_change) {
    const int64_t gain = gains_[vertex];
    cost_ += get_penalty_change(vertex) - gain;
    const uint8_t source = sides_[vertex];
    for (const auto [stage, weight] : hypergraph_.get_weights(vertex))
      stage_weights_[stage] += source ? weight : -weight;
    for (uint32_t net : hypergraph_.nets[vertex]) {
      const uint32_t source_count = pin_counts_[net][source]--;
      const uint32_t target_count = pin_counts_[net][!source]++;
      if (source_count > 2 && target_count > 1) continue;
      const int64_t weight = hypergraph_.net_weights[net];
      const int64_t gain_changes[] = {weight * ((target_count == 0) + (source_count == 2)),
                                      -weight * ((target_count == 1) + (source_count == 1))};
      for (uint32_t pin : hypergraph_.pins[net]) {
        const int64_t change = gain_changes[sides_[pin] ^ source];
        gains_[pin] += change;
        on_gain_change(pin, change);
      }
    }
    sides_[vertex] = !source;
    gains_[vertex] = -gain;
  }

  const Hypergraph& hypergraph_;
  const std::span<const StageBalance> balances_;
  std::vector<uint8_t> sides_;
  std::vector<std::array<uint32_t, 2>> pin_counts_;     // By net and side.
  std::vector<int64_t> gains_;                          // By vertex: the decrease of the cut if it moves.
  GainHeaps heaps_;                                     // One per stage and side.
  std::array<double, kMaxStageCount> stage_weights_{};  // On side 0.
  double cost_ = 0;
};

}  // namespace

Bisection refine_bisection(const Hypergraph& hypergraph, std::span<const StageBalance> balances,
                           std::vector<uint8_t> sides) {
  return Refiner(hypergraph, balances, std::move(sides)).refine();
}

}  // namespace handoff
