// Counted resources, such as GPUs: which units a worker has, and which attempt uses each.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "worker/config.h"

namespace handoff::worker {

// Parses the values of --resource, such as "gpu=2".
absl::StatusOr<ResourceCounts> parse_resource_counts(const std::vector<std::string>& assignments);

// Units are named 0, 1, ... If the worker has CUDA_VISIBLE_DEVICES, as under Slurm, that names the units of "gpu".
// Not thread-safe.
class ResourceUnits {
 public:
  // Fails if CUDA_VISIBLE_DEVICES has too few devices.
  static absl::StatusOr<ResourceUnits> create(const ResourceCounts& counts);

  // Assigns free units, and returns the variables that name them. The state machine ensures that enough are free.
  std::map<std::string, std::string> acquire_units(SandboxId owner, const pb::TaskSpec& spec);
  void release_units(SandboxId owner);

 private:
  struct Unit {
    std::string name;
    SandboxId owner = 0;
  };

  std::map<std::string, std::vector<Unit>> units_;  // By resource name.
};

}  // namespace handoff::worker
