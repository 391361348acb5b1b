// The entries of [files] that are URLs, and the job key `store`.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "job/job_file.h"
#include "protocol/common.pb.h"

namespace handoff {

// Returns the present version of each of `urls`. Those in options.known_contents are not looked up.
std::vector<absl::StatusOr<pb::VersionedSource>> read_import_sources(std::span<const std::string> urls,
                                                                     const CompileOptions& options);

// Returns the `disk` hint of an import. A directory exists both as a tree and as its archive for a time.
uint64_t compute_import_disk_bytes(const ImportRecord& import);

// Returns GraphData::store_url for the value of `store`. Throws JobError.
std::string parse_store_url(std::string_view text);

// Returns the store of a job without that key. `results_location` is the value of --results.
std::string get_default_store_url(std::string_view results_location);

}  // namespace handoff
