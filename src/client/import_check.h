// Finds a file:// import that has other bytes than an earlier job read, although its version, which covers only the
// size and the modification time, is the same. See journal/bug-import-with-same-time-keeps-stale-result.md.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

enum class ImportReads {
  kNone,     // For a job that keeps no result.
  kChanged,  // Each file whose change time differs from the recorded ones.
  kAll,
};

// Compares the files that `reads` selects with the digests of their imports in `manifest`, and returns
// kFailedPrecondition if one differs. Otherwise returns the manifest line that records the new change times.
absl::StatusOr<std::string> check_imported_files(const JobGraph& graph, const Manifest& manifest, ImportReads reads);

// Returns the manifest line that records, for the job with `token`, the change times of the files without a digest.
std::string format_submitted_imports_line(const JobGraph& graph, const Manifest& manifest, uint64_t token);

// Returns the imports whose files have no digest, and another change time than that line has for the held job with
// `token`. Nothing proves that they have the bytes that it read, so a takeover must not adopt them.
std::vector<TaskIndex> list_changed_held_imports(const JobGraph& graph, const Manifest& manifest, uint64_t token);

}  // namespace handoff
