// Records the state of what a task depends on although its fingerprint does not cover it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "job/graph_data.h"

namespace handoff {

// Bounds the time for a value such as /data.
inline constexpr size_t kMaxDirectoryEntryCount = 100'000;
// The ExternalFileRecord::size_bytes of a directory with more entries. Its state is random, so it counts as changed.
inline constexpr uint64_t kOversizedDirectory = UINT64_MAX;
// A path that names no data has a record with the time 0. Its size_bytes is this if it names a result of the job, and
// otherwise kAbsentCommandPath or 0.
inline constexpr uint64_t kUndeliveredResult = UINT64_MAX - 1;
// Only commands name the path, so it is probably a destination. It counts only if an earlier submit has recorded it.
inline constexpr uint64_t kAbsentCommandPath = UINT64_MAX - 3;
// The size_bytes of a path in `env` or a command whose stat has timed out. Its state is random too. Another system call
// on it may block.
inline constexpr uint64_t kUnresponsivePath = UINT64_MAX - 2;
// The ExternalFileRecord::modified_at_ns of every empty file that only a command names.
inline constexpr int64_t kEmptyFileTime = 1;

// Returns the ExternalFileRecord::path of the record whose state is the letter case of the variables that `column`
// gives to the tasks of `task_template`. It is not absolute.
std::string make_spelling_key(const GraphData& data, const TaskTemplate& task_template, std::string_view column);

// Calls function(name, value) for each variable of the list `environment` that is an absolute path and not exempt.
void for_each_environment_path(std::string_view environment,
                               absl::FunctionRef<void(std::string_view, std::string_view)> function);

// Returns the words of the list `arguments` that are literal absolute paths, without those that it redirects to or
// passes to `tee` or `touch`, and those of the kernel's file systems. A word with `=`, `,` or `:` gives each
// path that it may mean.
std::set<std::string_view> list_command_paths(std::string_view arguments);
// Does that for every command of `data`.
std::set<std::string_view> list_command_paths(const GraphData& data);
// Returns the literal directories of the absolute paths that the commands of `data` compute, as /data of /data/$sample.
std::set<std::string_view> list_command_directories(const GraphData& data);

// Sets `data->external_files` to the spelling of each column, to each absolute path that is a value of a task or of its
// `env`, and to each path of list_command_paths that is missing or a regular file. Of the last two kinds, one without
// data that a command writes to gets no record. The job's results in `results_directory`, which may be empty, do not
// count for a directory. Appends only strings that are the paths of those records.
void add_external_inputs(const std::string& results_directory, GraphData* data);

// Adds the absolute form of `path` to `data->source_paths`, unless it names nothing, as for a job from a string.
// For a symbolic link, also adds its target. `content` identifies the source after a move.
void append_source_path(const std::string& path, const std::optional<ObjectContent>& content, GraphData* data);

// Returns the element of GraphData::source_paths that follows the path of a source with `content`. It is not absolute.
std::string format_source_content(const ObjectContent& content);

// Sets the content digest of the external files of `data` that are also the sources of its uploads.
void add_content_digests(const std::map<ObjectIndex, std::string>& upload_paths, GraphData* data);

}  // namespace handoff
