// Refuses result paths whose delivery would destroy or change something other than an earlier version of that result.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// Files that a job reads on this machine.
struct JobSources {
  std::vector<std::string> paths;           // The job file, the sheets and the sources of [files].
  std::vector<std::string> external_paths;  // From cells. A cell may name a result that the job has delivered before.
  // By format_source_content, the elements of `paths` that had that content at the submit.
  std::multimap<std::string, std::string> paths_by_content;

  // Adds GraphData::source_paths.
  void add_paths(std::string_view list);
  // Leaves out those that had no data at the submit.
  void add_external_files(const std::vector<pb::ExternalFile>& files);
};

// Returns kAlreadyExists if `path` lies in another recorded result, or is a directory with entries that is not the
// recorded result. `manifest` must be as recent as `directory`, which the metadata lock ensures.
absl::Status check_result_overlap(const std::filesystem::path& directory, const Manifest& manifest,
                                  const std::string& path);

// Returns kAlreadyExists if a metadata directory below the result `path` has an entry that starts with `prefix`, unless
// the result has its recorded checksum, so that its task has written that entry.
absl::Status check_nested_metadata(const std::filesystem::path& directory, const Manifest& manifest,
                                   const std::string& path, std::string_view prefix);

// Like check_result_overlap for each of `result_paths`. Also refuses one that exists and is, contains or lies in one of
// `sources`, or that contains the results directory of an unfinished job.
absl::Status check_result_paths(const std::filesystem::path& directory, const Manifest& manifest,
                                const std::vector<std::string>& result_paths, const JobSources& sources);

// Returns kAlreadyExists if one of `result_paths` holds a source that has moved since the submit, as with a renamed
// project: it has the source's content, or the end of its path.
absl::Status check_moved_sources(const std::filesystem::path& directory, const Manifest& manifest,
                                 const std::vector<std::string>& result_paths, const JobSources& sources);

// Returns kAlreadyExists if a command of `graph` reads a file at a result path that `manifest` has no record of. The
// external files of `graph` lack such a file.
absl::Status check_command_sources(const std::filesystem::path& directory, const Manifest& manifest,
                                   const JobGraph& graph);

absl::Status describe_overwritten_source(std::string_view result_path, std::string_view source);

}  // namespace handoff
