// Reads the options that the user passes to sbatch through a pool.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "protocol/pool.pb.h"

namespace handoff {

// Refuses the options with which a job would not be one worker that the pool can find again.
absl::Status check_sbatch_options(std::span<const std::string> options);

// Returns what a worker will offer, if the options state its CPUs and memory and nothing that could add to them.
std::optional<pb::WorkerShape> predict_worker_shape(std::span<const std::string> options,
                                                    std::span<const std::string> worker_options);

}  // namespace handoff
