// The process of `handoff pool`: it connects the state machine to the scheduler and to a backend.
#pragma once

#include <filesystem>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

struct PoolOptions {
  enum class Backend { kSlurm, kCommand };

  Backend backend = Backend::kCommand;
  uint32_t max_workers = 0;
  TimeUs start_timeout_us = 15 * 60 * kSecond;
  std::vector<std::string> arguments;         // The options of sbatch, or the command.
  std::vector<std::string> worker_arguments;  // Only for Slurm.
  std::filesystem::path directory;            // Empty: handoff/pools in the user's XDG state directory.
  std::filesystem::path access_path;
};

// Runs until `stop` is requested, or with max_workers=0 until no allocation is left. Returns an error if another pool
// takes over or the scheduler has lost its state. The options of sbatch must have passed check_sbatch_options.
absl::Status run_pool(const PoolOptions& options, const std::stop_token& stop);

}  // namespace handoff
