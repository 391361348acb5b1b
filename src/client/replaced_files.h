// Keeps what a delivery finds at its result path, so that the results directory never loses bytes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <mutex>
#include <set>
#include <span>
#include <string>

#include "base/status.h"
#include "protocol/ids.h"

namespace handoff {

// For one batch of deliveries. Paths are relative to the results directory. Calls for different paths may be
// concurrent, except that each allow_discard precedes the other calls.
class ReplacedFiles {
 public:
  // `token` is that of the delivering job.
  ReplacedFiles(std::filesystem::path results_directory, uint64_t token)
      : directory_(std::move(results_directory)), token_(token) {}

  // Lets the delivery discard what is at `path` if that has one of `contents` and stays unchanged. Reads it unless its
  // type or size shows a difference.
  void allow_discard(const std::string& path, std::span<const ObjectContent> contents);
  bool is_discard_allowed(const std::string& path) const { return discardable_stamps_.contains(path); }

  // Renames what is at `path` to .handoff/replaced/TOKEN/PATH, unless it may be discarded. If that path is taken, TOKEN
  // gets the suffix .1, .2 and so on.
  absl::Status move_aside(const std::string& path);
  // Removes what is at `path` without a backup.
  absl::Status remove_entry(const std::string& path);
  // Makes the renames and removals since the last call durable.
  absl::Status sync_renames();

 private:
  const std::filesystem::path directory_;
  const uint64_t token_;
  std::mutex mutex_;                                               // Guards the writes of the next two.
  absl::flat_hash_map<std::string, uint64_t> discardable_stamps_;  // From before the file was read.
  std::set<std::filesystem::path> changed_directories_;
};

}  // namespace handoff
