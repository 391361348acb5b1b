// Protects a result that a cell of its own job names as an input.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// Fails if a task that is not skipped would replace a recorded result that is or contains an external file of `graph`,
// and the result has either been modified, or was made with another fingerprint before any job named that file.
// The latter also holds for a skipped task, but not if only the commands of its descendants name the file. Also fails
// for an unrecorded file at a result path in an external directory, and for a modified result in a directory that the
// job names in `results_directory`.
absl::Status check_named_results(const JobGraph& graph, const std::vector<bool>& is_skipped, const Manifest& manifest,
                                 const std::filesystem::path& results_directory);

// Returns, by path, the producer of the result of `graph` that each of `paths` is or lies in.
absl::flat_hash_map<std::string, TaskIndex> find_result_producers(const JobGraph& graph,
                                                                  const std::vector<std::string>& paths,
                                                                  const std::filesystem::path& results_directory);

// Gives the size kUndeliveredResult to the absent `files` that are or lie in one of `result_paths`, which are relative
// to `results_directory`. A submit without a results directory cannot do that.
absl::Status mark_undelivered_results(const std::filesystem::path& results_directory,
                                      const std::vector<std::string>& result_paths,
                                      std::vector<pb::ExternalFile>* files);

// Fails if a path of `graph` has timed out and one of its results exists, which may be that file or depend on it.
absl::Status check_paths_responsive(const JobGraph& graph, const std::filesystem::path& results_directory);

}  // namespace handoff
