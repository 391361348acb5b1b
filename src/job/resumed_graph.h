// Rewrites a graph for --resume.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <vector>

#include "job/job_graph.h"

namespace handoff {

// Returns `graph` with each task for which `is_skipped` is set turned into an upload without inputs and results. Task
// and object indexes, names, input paths and fingerprints are unchanged. `supplied_contents` must have every output of
// a skipped task that a remaining task reads; other entries are ignored. [files] entries keep their content, whether
// `is_skipped` marks them or not. `expected_digests` is empty or has JobGraph::get_expected_digest of each task.
absl::StatusOr<std::shared_ptr<const JobGraph>> make_resumed_graph(
    const JobGraph& graph, const std::vector<bool>& is_skipped,
    const std::map<ObjectIndex, ObjectContent>& supplied_contents, std::vector<uint64_t> expected_digests = {});

}  // namespace handoff
