// The workers' zones: sets of workers among which a byte costs less than between two of the sets.
#pragma once

#include <absl/container/btree_map.h>

#include <cmath>
#include <string>

#include "scheduler/core/worker_entry.h"
#include "scheduler/model/zone_clustering.h"

namespace handoff {

// Once any worker has stated its zone, only the stated names count, and the workers without one form one more zone.
class ZoneModel {
 public:
  // Returns a small number, which may change between two turns. Workers whose zone is unknown have 0.
  uint32_t get_zone(WorkerIndex worker) const {
    return worker < partition_.zones.size() ? partition_.zones[worker] : 0;
  }
  // The cost of a byte between zones over that of one within a zone. It is 1 if no zones are known.
  // A slow path leaves its workers' links and CPUs free for other pairs, so it costs less than its rate suggests.
  double get_cross_zone_factor() const {
    return partition_.has_shared_link ? partition_.cross_zone_factor : std::sqrt(partition_.cross_zone_factor);
  }
  // Counts the usable workers in the zone of `worker`.
  uint32_t get_zone_size(WorkerIndex worker) const { return zone_sizes_[get_zone(worker)]; }
  // The time of a transfer between these two workers over that of one within a zone.
  double get_time_factor(WorkerIndex source, WorkerIndex worker) const {
    return get_zone(source) == get_zone(worker) ? 1 : partition_.cross_zone_factor;
  }
  bool has_stated_zones() const { return !stated_zones_.empty(); }
  std::string describe_zone(const WorkerEntry& worker) const;

  void update_worker(const WorkerEntry& worker, bool is_usable);
  void set_learned_zones(ZonePartition partition) {
    if (!has_stated_zones()) set_partition(std::move(partition));
  }

 private:
  void set_partition(ZonePartition partition);

  ZonePartition partition_;
  std::vector<bool> is_usable_;  // By worker.
  std::vector<uint32_t> zone_sizes_ = {0};
  absl::btree_map<std::string, uint32_t> stated_zones_;  // By name.
};

}  // namespace handoff
