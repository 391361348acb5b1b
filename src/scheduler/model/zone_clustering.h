// Finds zones in the transfer rates between some pairs of workers. journal/zones.md has the measurements.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace handoff {

struct RateSample {
  uint32_t worker = 0;
  uint32_t source = 0;
  double bytes_per_second = 0;  // Positive.
};

struct ZonePartition {
  std::vector<uint32_t> zones;   // By worker, from 1 on. 0: it has no sample. Empty: the samples show no zones.
  double cross_zone_factor = 1;  // The typical rate within a zone over that between two.
  bool has_shared_link = true;   // False: the factor holds for each pair, and other pairs do not slow it further.
};

// Requires that every index in `samples` is less than `worker_count`. Takes time in proportion to the samples.
ZonePartition find_zones(std::span<const RateSample> samples, size_t worker_count);

}  // namespace handoff
