// Gives the jobs of a scenario storage outside the cluster.
#pragma once

#include <memory>

#include "simulation/scenario.h"

namespace handoff::simulation {

inline constexpr char kStoreUrl[] = "s3://store";

// Returns `graph` with kStoreUrl as its store.
std::shared_ptr<const JobGraph> add_store(const JobGraph& graph);

// Gives every job a store, and with `exports_results` a results URL. Seeds with faults also get outages, refusals, and
// lost or corrupt stored objects. In half of the seeds with several workers, all of them drain or lose their disks at
// once.
void add_storage(Scenario& scenario, bool exports_results);

}  // namespace handoff::simulation
