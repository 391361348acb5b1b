// The simulator's only source of randomness. Unlike <random>'s distributions, it is the same on every platform.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "protocol/ids.h"

namespace handoff::simulation {

// SplitMix64.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_bool(double probability) { return draw_fraction() < probability; }
  // Uniform in [low, high].
  int64_t draw_integer(int64_t low, int64_t high) { return low + static_cast<int64_t>(draw_bits() % (high - low + 1)); }
  // In [low, high], with a uniform logarithm. Requires low > 0.
  int64_t draw_log_uniform(int64_t low, int64_t high) {
    return std::llround(low * std::pow(static_cast<double>(high) / low, draw_fraction()));
  }
  // Uniform in [value, value * max_factor].
  int64_t draw_jittered(int64_t value, double max_factor) {
    return value + static_cast<int64_t>(value * (max_factor - 1) * draw_fraction());
  }
  int64_t draw_exponential(double mean) { return std::llround(-mean * std::log1p(-draw_fraction())); }

  template <typename Container>
  auto& draw_element(Container& values) {
    return *(std::begin(values) + draw_integer(0, std::size(values) - 1));
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return draw_element(values);
  }

 private:
  uint64_t state_;
};

}  // namespace handoff::simulation
