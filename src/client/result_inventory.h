// Finds out which results exist and have their recorded bytes, without reading those whose versions are known.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "client/result_store.h"
#include "job/job_graph.h"

namespace handoff {

class ResultInventory {
 public:
  // Reads the versions of `paths`. `store` and `manifest` must outlive the inventory.
  static absl::StatusOr<ResultInventory> load(ResultStore& store, const Manifest& manifest,
                                              std::vector<std::string> paths);

  ResultStore& get_store() const { return store_; }
  // Returns null if `path` is missing or was not loaded. An absent result is not missing, and has an empty stamp.
  const ResultStamp* find_version(const std::string& path) const;
  // Whether the manifest records `path` as absent, and nothing is there.
  bool is_absent(const std::string& path) const { return absent_paths_.contains(path); }

  // Returns whether each of `paths`, which must not be missing and must have a record, has the recorded bytes. Reads a
  // result only if `reads_all`, or if the manifest does not know its version. An error of the store makes all of them
  // false.
  std::vector<bool> verify_results(const std::vector<std::string>& paths, bool reads_all);
  // The first error of verify_results.
  const absl::Status& get_status() const { return status_; }
  // Returns the lines that record what verify_results has found out by reading.
  std::string format_version_lines() const;

 private:
  ResultInventory(ResultStore& store, const Manifest& manifest) : store_(store), manifest_(manifest) {}

  ResultStore& store_;
  const Manifest& manifest_;
  absl::flat_hash_map<std::string, ResultStamp> versions_;
  absl::flat_hash_set<std::string> absent_paths_;
  std::vector<uint64_t> confirmed_hashes_;  // These two are from hash_version.
  std::vector<uint64_t> refuted_hashes_;
  absl::Status status_;
};

// Returns TASK/OUTPUT for each result of `graph`.
std::vector<std::string> list_results(const JobGraph& graph);

}  // namespace handoff
