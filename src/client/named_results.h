// Finds the results that cells of their own job name.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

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
