// Rewrites a graph for --resume, --only and --local.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "job/job_graph.h"

namespace handoff {

// Returns `graph` with each task for which `is_kept` is set turned into an upload without inputs and results. Task
// and object indexes, names, input paths and fingerprints are unchanged. `supplied_contents` must have every output of
// a kept task that a remaining task reads; other entries are ignored. [files] entries keep their content, whether
// `is_kept` marks them or not. `expected_digests` is empty or has JobGraph::get_expected_digest of each task, and
// `output_time_limits_ns` likewise.
//
// Where remaining tasks read several outputs of a kept task, they get each but the first from an appended upload
// with the same names, so that each output is uploaded when its own consumers need it.
absl::StatusOr<std::shared_ptr<const JobGraph>> make_resumed_graph(
    const JobGraph& graph, const std::vector<bool>& is_kept,
    const std::map<ObjectIndex, ObjectContent>& supplied_contents, std::vector<uint64_t> expected_digests = {},
    std::vector<int64_t> output_time_limits_ns = {});

// Returns for each task whether the tasks in `is_target` can run without it, given `supplied_contents`.
std::vector<bool> find_unneeded_tasks(const JobGraph& graph, std::vector<bool> is_target,
                                      const std::map<ObjectIndex, ObjectContent>& supplied_contents = {});

// Adds the path in `results_directory` of each supplied output of a kept task of `graph`.
void add_kept_result_paths(const JobGraph& graph, const std::filesystem::path& results_directory,
                           std::map<ObjectIndex, std::string>* paths);

// What a resumed job may take over from a held one. The scheduler compares the fingerprints.
struct HeldJobTakeover {
  std::string token;                      // Of the held job. The scheduler ignores a job that is no longer held.
  std::vector<TaskIndex> outdated_tasks;  // Ascending. They run even if their fingerprints are unchanged.
  // The results that the results directory has although their producers are not kept. A task that is adopted with
  // these bytes does not deliver them again.
  std::map<ObjectIndex, ObjectContent> delivered_results;
};

absl::StatusOr<std::shared_ptr<const JobGraph>> add_takeover(const JobGraph& graph, HeldJobTakeover takeover);

// Returns `graph` with these two fields of GraphData.
absl::StatusOr<std::shared_ptr<const JobGraph>> add_expected_environment(const JobGraph& graph,
                                                                         std::string expected_environment,
                                                                         std::string variable_choices);

// Returns `graph` with workers that write its results to `url`, where its kept results already are.
absl::StatusOr<std::shared_ptr<const JobGraph>> add_results_url(const JobGraph& graph, std::string url, uint64_t epoch,
                                                                bool discards_replaced);

// Returns `graph` with exactly the objects in `is_result` as its results.
absl::StatusOr<std::shared_ptr<const JobGraph>> replace_results(const JobGraph& graph,
                                                                const std::vector<bool>& is_result);

// Returns `graph` with the fingerprints of `source`, which has the same tasks.
absl::StatusOr<std::shared_ptr<const JobGraph>> copy_fingerprints(const JobGraph& source, const JobGraph& graph);

// Returns `graph` without the values of its `memory` lists that exceed `max_bytes`. The first value always remains.
absl::StatusOr<std::shared_ptr<const JobGraph>> limit_retry_memory(std::shared_ptr<const JobGraph> graph,
                                                                   uint64_t max_bytes);

// Returns a digest of everything that `graph` specifies, except the job's name, the times of its uploads and the
// versions of its external inputs.
uint64_t hash_job_definition(const JobGraph& graph);

}  // namespace handoff
