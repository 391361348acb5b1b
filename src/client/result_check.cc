#include "client/result_check.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "client/result_inventory.h"
#include "protocol/result_hash.h"

namespace handoff {
namespace {

// Returns those of `paths` that are missing or lack their recorded bytes.
absl::StatusOr<std::vector<std::string>> list_changed_results(ResultStore& store, Manifest* manifest,
                                                              std::vector<std::string> paths) {
  HANDOFF_ASSIGN_OR_RETURN(ResultInventory inventory, ResultInventory::load(store, *manifest, paths));
  const auto missing =
      std::ranges::partition(paths, [&](const std::string& path) { return inventory.find_version(path) != nullptr; });
  std::vector<std::string> changed_paths(missing.begin(), missing.end());
  paths.erase(missing.begin(), missing.end());
  const std::vector<bool> is_intact = inventory.verify_results(paths, /*reads_all=*/false);
  HANDOFF_RETURN_IF_ERROR(inventory.get_status());
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!is_intact[index]) changed_paths.push_back(paths[index]);
  }
  // Without these lines, the next resume reads those results again.
  if (std::string lines = inventory.format_version_lines(); !lines.empty())
    store.append_lines(manifest, [&] { return lines; }).IgnoreError();
  return changed_paths;
}

}  // namespace

absl::Status check_results_complete(ResultStore& store, Manifest* manifest, JobKey job, const pb::JobStatus& status) {
  std::vector<std::string> results;
  for (const auto& [path, record] : manifest->results) {
    if (manifest->is_kept(job.token, record) || record.job.matches(job)) results.push_back(path);
  }
  // Release 0.2.0 did not record which results a job kept.
  const bool has_unknown_kept_results = manifest->is_superseded.contains(job.without_token());
  const uint64_t expected_count = status.result_count() + (has_unknown_kept_results ? 0 : status.kept_result_count());
  if (results.size() < expected_count) {
    const pb::ResultsDirectory& other = status.results_directory();
    const bool is_elsewhere = other.id() != 0 && other.id() != manifest->directory_id;
    return absl::FailedPreconditionError(
        fmt::format("job {} finished, but {} has only {} of its {} results; the others {}", status.id(),
                    store.get_location(), results.size(), expected_count,
                    is_elsewhere ? "were delivered to " + other.path()
                                 : "are in another directory, or a later job has replaced them"));
  }
  HANDOFF_ASSIGN_OR_RETURN(results, list_changed_results(store, manifest, std::move(results)));
  if (results.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("job {} finished, but {} of its results, such as {}, were deleted or modified after their delivery; "
                  "`run --resume` recomputes them",
                  status.id(), results.size(), store.locate_result(std::ranges::min(results))));
}

void restore_kept_ranges(JobKey job, absl::Span<const uint64_t> kept_result_hashes, Manifest* manifest) {
  if (kept_result_hashes.empty() || manifest->kept_ranges.contains(job.token)) return;
  const absl::flat_hash_set<uint64_t> hashes(kept_result_hashes.begin(), kept_result_hashes.end());
  std::set<uint64_t> outdated_tokens;
  for (const auto& [token, record] : manifest->environments) {
    if (!record.digests.list_changes(manifest->get_environment(job.token).digests).empty())
      outdated_tokens.insert(token);
  }
  for (const auto& [path, record] : manifest->results) {
    if (hashes.contains(hash_result(record.fingerprint, record.content.checksum)) &&
        !outdated_tokens.contains(record.job.token))
      manifest->kept_ranges[job.token][record.index] = record.index;
  }
}

absl::Status check_result_versions(const std::filesystem::path& directory, const Manifest& manifest, JobKey job,
                                   absl::Span<const uint64_t> result_hashes) {
  absl::flat_hash_set<uint64_t> recorded_hashes;
  for (const auto& [path, record] : manifest.results) {
    if (record.job.matches(job) || manifest.is_kept(job.token, record))
      recorded_hashes.insert(hash_result(record.fingerprint, record.content.checksum));
  }
  const auto count = std::ranges::count_if(
      result_hashes, [&](uint64_t hash) { return !recorded_hashes.contains(hash & ~kRerunResultBit); });
  if (count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "job {} finished, but {} of its results in {} are from other attempts than the scheduler's: one of the "
      "two was restored from a backup. `run --resume` recomputes those that do not match the others",
      job.job, count, directory.string()));
}

}  // namespace handoff
