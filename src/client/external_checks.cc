#include "client/external_checks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>

#include "client/path_index.h"
#include "client/result_locations.h"
#include "job/external_table.h"
#include "job/local_files.h"
#include "protocol/client.pb.h"
#include "storage/url.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

std::string remove_trailing_slashes(std::string text) { return text.erase(text.find_last_not_of('/') + 1); }

// Returns the forms of `location` that may equal those of a result: for a path, that of its entry and that of its
// target.
std::vector<std::string> list_forms(std::string_view location) {
  const fs::path path = remove_trailing_slashes(std::string(location));
  if (is_url(location)) return {has_scheme(location, UrlScheme::kS3) ? fold_s3_url(location) : path.native()};
  return {fs::path(resolve_links(path.parent_path())) / path.filename(), remove_trailing_slashes(resolve_links(path))};
}

// Returns the location of each result of `graph` and of the metadata, without symbolic links.
absl::StatusOr<std::vector<std::string>> locate_written_paths(const JobGraph& graph, std::string location) {
  constexpr std::string_view kFilePrefix = "file://";
  std::vector<std::string> paths = {".handoff"};
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (graph.is_result(object)) paths.push_back(graph.get_object_name(object));
  }
  if (location.starts_with(kFilePrefix)) location.erase(0, kFilePrefix.size());
  const bool is_remote = is_url(location);
  if (is_remote) location = fold_s3_url(location);
  if (std::error_code error; !is_remote && fs::exists(location, error)) {
    HANDOFF_ASSIGN_OR_RETURN(ResultLocations locations, locate_results(location, paths));
    return std::move(locations.result_paths);
  }
  if (std::error_code error; !is_remote) location = resolve_links(fs::absolute(location, error));
  for (std::string& path : paths) path = fmt::format("{}/{}", remove_trailing_slashes(location), path);
  return paths;
}

}  // namespace

absl::Status check_external_overlap(const CompiledJob& job, const std::string& results_location) {
  const JobGraph& graph = job.complete_graph ? *job.complete_graph : *job.graph;
  const GraphData& data = graph.get_data();
  if (data.external_records.empty() || results_location.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> written_paths, locate_written_paths(graph, results_location));
  const PathIndex written_index(written_paths);
  absl::flat_hash_set<uint64_t> path_hashes;
  for (const ExternalRecord& record : data.external_records) {
    if (!path_hashes.insert(record.path_hash).second) continue;
    const std::vector<std::string> forms = list_forms(data.get_string(record.location));
    if (!written_index.find_overlapping_path(forms)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "input external/{} is {}, which overlaps {}, and the job writes that. List an output of this job in \"inputs\" "
        "by its task, or choose another --results",
        data.get_string(record.name), describe_url(data.get_string(record.location)),
        PathIndex(forms).find_overlapping_path(written_paths).value_or(results_location)));
  }
  return absl::OkStatus();
}

absl::Status check_external_inputs_present(const JobGraph& graph, TaskIndex task) {
  const GraphData& data = graph.get_data();
  for (const uint32_t index : data.get_external_inputs(task)) {
    const ExternalRecord& record = data.external_records[index];
    if (record.version_hash != 0) continue;
    return absl::FailedPreconditionError(fmt::format(
        "task {} has to run, but its input external/{} does not exist: {}. Restore that, or move it to "
        "\"optional_inputs\" if the task can run without it",
        graph.get_task_name(task), data.get_string(record.name), describe_url(data.get_string(record.location))));
  }
  return absl::OkStatus();
}

absl::Status check_external_inputs_present(const JobGraph& graph) {
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (!graph.get_settings(task).is_upload) HANDOFF_RETURN_IF_ERROR(check_external_inputs_present(graph, task));
  }
  return absl::OkStatus();
}

absl::Status check_external_table(const CompiledJob& job, bool keeps_work,
                                  absl::FunctionRef<void(std::string_view)> print_warning) {
  if (job.external_suggestion.empty()) return absl::OkStatus();
  if (keeps_work)
    return absl::FailedPreconditionError("--resume cannot tell what is current, because " + job.external_suggestion);
  print_warning("warning: --resume will refuse to keep results, because " + job.external_suggestion);
  return absl::OkStatus();
}

absl::Status check_entries_chosen(const std::set<std::string>& undecided_entries) {
  constexpr size_t kMaxPrintedCount = 30;
  if (undecided_entries.empty()) return absl::OkStatus();
  const size_t printed_count = std::min(undecided_entries.size(), kMaxPrintedCount);
  return absl::FailedPreconditionError(fmt::format(
      "tasks that have already run list new entries of [external]: {}{}. With --resume, pass --keep-external NAMES to "
      "keep their results if they have read those inputs as they are now, or --rerun-external NAMES to recompute them. "
      "'*' matches all names",
      fmt::join(undecided_entries.begin(), std::next(undecided_entries.begin(), static_cast<int>(printed_count)), ","),
      printed_count < undecided_entries.size() ? ",..." : ""));
}

absl::Status check_live_versions(const JobGraph& graph, const Manifest& manifest, JobId job,
                                 const pb::OutsideState& state) {
  absl::flat_hash_map<uint64_t, uint64_t> versions = manifest.outside.versions;
  for (int index = 0; index < std::min(state.path_hashes_size(), state.version_hashes_size()); ++index)
    versions[state.path_hashes(index)] = state.version_hashes(index);
  const GraphData& data = graph.get_data();
  for (const ExternalRecord& record : data.external_records) {
    const auto size = versions.find(make_size_key(record, record.version_hash, RecordedSize::kLast));
    const bool has_other_size = size != versions.end() && size->second != hash_sized_version(data, record);
    if (record.version_hash == 0 || (versions[record.path_hash] == record.version_hash && !has_other_size)) continue;
    return describe_outdated_job(job, fmt::format("input external/{} has changed: {}", data.get_string(record.name),
                                                  describe_url(data.get_string(record.location))));
  }
  return absl::OkStatus();
}

absl::Status describe_outdated_job(JobId job, std::string_view cause, std::string_view alternative) {
  return absl::FailedPreconditionError(
      fmt::format("results of job {0} may be outdated, because {1}. To recompute them, resume once it has ended; "
                  "`handoff cancel {0}` ends it now{2}",
                  job, cause, alternative));
}

}  // namespace handoff
