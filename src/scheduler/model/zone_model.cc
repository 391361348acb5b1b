#include "scheduler/model/zone_model.h"

#include <fmt/format.h>

namespace handoff {

std::string ZoneModel::describe_zone(const WorkerEntry& worker) const {
  const uint32_t zone = get_zone(worker.index);
  return has_stated_zones() || zone == 0 ? worker.zone_name : fmt::format("learned-{}", zone);
}

void ZoneModel::update_worker(const WorkerEntry& worker, bool is_usable) {
  // What was measured between the zones of a cloud region.
  constexpr double kStatedFactor = 3;
  if (!worker.zone_name.empty() && !has_stated_zones()) set_partition({.cross_zone_factor = kStatedFactor});
  is_usable_.resize(std::max<size_t>(is_usable_.size(), worker.index + 1));
  if (is_usable_[worker.index]) --zone_sizes_[get_zone(worker.index)];
  if (!worker.zone_name.empty() || has_stated_zones()) {
    partition_.zones.resize(is_usable_.size());
    partition_.zones[worker.index] =
        worker.zone_name.empty() ? 0
                                 : stated_zones_.try_emplace(worker.zone_name, stated_zones_.size() + 1).first->second;
    zone_sizes_.resize(stated_zones_.size() + 1);
  }
  is_usable_[worker.index] = is_usable;
  if (is_usable) ++zone_sizes_[get_zone(worker.index)];
}

void ZoneModel::set_partition(ZonePartition partition) {
  partition_ = std::move(partition);
  zone_sizes_.assign(partition_.zones.size() + 1, 0);
  for (WorkerIndex worker = 0; worker < is_usable_.size(); ++worker)
    zone_sizes_[get_zone(worker)] += is_usable_[worker] ? 1 : 0;
}

}  // namespace handoff
