#include "scheduler/model/zone_clustering.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "simulation/random.h"

namespace handoff {
namespace {

struct Network {
  uint32_t worker_count = 16;
  uint32_t zone_count = 1;  // The zone of a worker is its index modulo this.
  double cross_zone_factor = 1;
  double max_noise_factor = 1.5;
  double slow_link_factor = 1;  // Of worker 0.
};

// Each worker has about 8 samples, with random peers.
ZonePartition find_network_zones(const Network& network, uint64_t seed) {
  simulation::Random random(seed);
  std::vector<RateSample> samples;
  for (uint32_t worker = 0; worker < network.worker_count; ++worker) {
    for (uint32_t source = 0; source < worker; ++source) {
      if (!random.draw_bool(8.0 / (network.worker_count - 1))) continue;
      const double zone_factor = (worker - source) % network.zone_count == 0 ? 1 : network.cross_zone_factor;
      const double factor = std::max(zone_factor, source == 0 ? network.slow_link_factor : 1);
      samples.push_back({worker, source, 200e6 / factor / std::pow(network.max_noise_factor, random.draw_fraction())});
    }
  }
  return find_zones(samples, network.worker_count);
}

TEST(ZoneClusteringTest, FindsNoZonesInNoiseOrInOneSlowLink) {
  for (const uint32_t worker_count : {8, 16, 400}) {
    for (const Network& network : {Network{.worker_count = worker_count, .max_noise_factor = 1},
                                   Network{.worker_count = worker_count, .max_noise_factor = 2},
                                   Network{.worker_count = worker_count, .slow_link_factor = 10}}) {
      for (uint64_t seed = 0; seed < 20; ++seed) {
        const ZonePartition partition = find_network_zones(network, seed);
        EXPECT_TRUE(partition.zones.empty()) << "worker_count=" << worker_count << " seed=" << seed;
        EXPECT_EQ(partition.cross_zone_factor, 1);
      }
    }
  }
  EXPECT_TRUE(find_zones({}, 4).zones.empty());
}

TEST(ZoneClusteringTest, FindsZonesAndTheirFactor) {
  for (const Network& network : {Network{8, 2, 3}, Network{8, 2, 10}, Network{400, 2, 3}, Network{1000, 3, 3}}) {
    SCOPED_TRACE(testing::Message() << "worker_count=" << network.worker_count);
    const ZonePartition partition = find_network_zones(network, 1);
    EXPECT_NEAR(partition.cross_zone_factor, network.cross_zone_factor, 0.2 * network.cross_zone_factor);
    ASSERT_EQ(partition.zones.size(), network.worker_count);
    // A worker without a sample in its own zone cannot be placed.
    std::map<std::pair<uint32_t, uint32_t>, uint32_t> counts;
    for (uint32_t worker = 0; worker < network.worker_count; ++worker)
      ++counts[{worker % network.zone_count, partition.zones[worker]}];
    std::erase_if(counts,
                  [&](const auto& entry) { return entry.second < 0.85 * network.worker_count / network.zone_count; });
    std::set<uint32_t> zones;
    for (const auto& [key, count] : counts) zones.insert(key.second);
    EXPECT_EQ(zones.size(), network.zone_count);
  }
}

}  // namespace
}  // namespace handoff
