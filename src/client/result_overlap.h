// Refuses result paths whose delivery would destroy or change something other than an earlier version of that result.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// Files that a job reads on this machine.
struct JobSources {
  std::vector<std::string> paths;  // The job file, the sheets and the sources of [files].

  // Adds GraphData::source_paths.
  void add_paths(std::string_view list);
};

// An empty directory is kNone, and a symbolic link is kFile.
enum class EntryKind { kNone, kFile, kDirectory };
// Takes a path that is relative to the results.
using EntryLookup = absl::FunctionRef<EntryKind(std::string_view path)>;

EntryKind read_entry_kind(const std::filesystem::path& path);

// Returns kAlreadyExists if `path` lies in another recorded result, or is a directory with entries that is not the
// recorded result. `manifest` must be as recent as `directory`, which the metadata lock ensures.
absl::Status check_result_overlap(const std::filesystem::path& directory, const Manifest& manifest,
                                  const std::string& path);

// Likewise for results at any `location`, which only messages use.
absl::Status check_result_overlap(std::string_view location, const Manifest& manifest, const std::string& path,
                                  EntryLookup get_kind);

// Returns kAlreadyExists if a metadata directory below the result `path` has an entry that starts with `prefix`, unless
// the result has its recorded checksum, so that its task has written that entry.
absl::Status check_nested_metadata(const std::filesystem::path& directory, const Manifest& manifest,
                                   const std::string& path, std::string_view prefix);

// Returns kAlreadyExists if one of `result_paths` is, contains or lies in one of `sources`.
absl::Status check_source_overlap(const std::filesystem::path& directory, const std::vector<std::string>& result_paths,
                                  const JobSources& sources);

// Like check_result_overlap for each of `result_paths`. Also refuses one that exists and is, contains or lies in one of
// `sources`, or that contains the results directory of an unfinished job.
absl::Status check_result_paths(const std::filesystem::path& directory, const Manifest& manifest,
                                const std::vector<std::string>& result_paths, const JobSources& sources);

absl::Status describe_overwritten_source(std::string_view result_path, std::string_view source);

}  // namespace handoff
