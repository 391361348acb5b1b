// What starts, lists and ends the allocations of a pool.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "pool/allocation.h"
#include "protocol/pool.pb.h"

namespace handoff {

struct BackendOptions {
  std::string pool_name;
  std::filesystem::path directory;            // It exists, and belongs to this pool.
  std::filesystem::path access_path;          // Absolute.
  std::vector<std::string> arguments;         // The options of sbatch, or the command.
  std::vector<std::string> worker_arguments;  // Only for Slurm.
};

// The calls block. An allocation outlives the backend, and a later one with the same options lists it.
class PoolBackend {
 public:
  virtual ~PoolBackend() = default;

  // Returns the ID. The worker gets the variable HANDOFF_ALLOCATION=POOL_NAME/ID.
  virtual absl::StatusOr<std::string> start_allocation() = 0;
  virtual absl::StatusOr<std::vector<Allocation>> list_allocations() = 0;
  // The shortest time between two calls of list_allocations that a shared service should have to bear.
  virtual TimeUs get_min_list_interval() const = 0;
  virtual absl::Status cancel_allocations(std::span<const std::string> ids) = 0;
  // Returns what is known about a failed allocation: how it has ended, and the end of its log.
  virtual std::string describe_failure(const std::string& id) = 0;
  // Deletes what the backend keeps about an allocation that has ended.
  virtual void forget_allocation(const std::string& /*id*/) {}
};

// Returns the path and the last lines of a log as one line of text, or an empty string if it is empty or unreadable.
std::string describe_log(const std::filesystem::path& path);

// Returns the NAME=VALUE entries of this process's environment, except those that start with one of `prefixes`.
std::vector<std::string> copy_environment_without(std::initializer_list<std::string_view> prefixes);

}  // namespace handoff
