// Reads the files that a job refers to on the submitting machine.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "job/graph_data.h"
#include "protocol/ids.h"

namespace handoff {

// Fails if the file has more than `limit_bytes`. Also reads pipes.
absl::StatusOr<std::string> read_limited_file(const std::string& path, uint64_t limit_bytes);

// Returns `path` relative to the directory of the job file `job_path`, unless it is absolute.
std::string resolve_path(const std::string& job_path, std::string_view path);

// Like weakly_canonical, but also follows dangling symbolic links. Returns an empty string after an error.
std::string resolve_links(const std::string& path);

// Adds the absolute form of `path` to `data->source_paths`, unless it names nothing, as for a job from a string.
// For a symbolic link, also adds its target.
void append_source_path(const std::string& path, GraphData* data);

// Fails unless `path` is a readable regular file or directory. Follows symbolic links.
absl::Status check_upload(const std::string& path);

// Hashes each file, or the archive of each directory, on several threads.
std::vector<absl::StatusOr<ObjectContent>> hash_uploads(const std::vector<std::string>& paths);

// Whether the file `path`, or the archive of that directory, contains `text`. False after an error.
bool does_upload_contain_text(const std::string& path, std::string_view text);

}  // namespace handoff
