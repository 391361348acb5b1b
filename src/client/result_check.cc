#include "client/result_check.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/parallel.h"
#include "job/local_files.h"
#include "protocol/result_hash.h"

namespace handoff {
namespace {

constexpr size_t kStatThreadCount = 8;

struct Result {
  std::string path;
  ObjectContent content;
  uint64_t verified_stamp = 0;
  bool is_intact = false;
};

void check_files(std::vector<Result>& results) {
  run_in_parallel(results.size(), kStatThreadCount, [&](size_t index) {
    Result& result = results[index];
    result.is_intact = result.verified_stamp != 0 && result.verified_stamp == compute_change_stamp(result.path);
  });
  std::vector<Result*> hashed_results;
  std::vector<std::string> paths;
  for (Result& result : results) {
    if (!result.is_intact && check_upload(result.path).ok())
      paths.push_back(hashed_results.emplace_back(&result)->path);
  }
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    hashed_results[index]->is_intact = contents[index].ok() && *contents[index] == hashed_results[index]->content;
  }
}

absl::Status check_assumed_environment(const Manifest& manifest, JobKey job) {
  const auto entry = manifest.assumed_environments.find(job.token);
  if (entry == manifest.assumed_environments.end()) return absl::OkStatus();
  const AssumedEnvironment& assumed = entry->second;
  std::set<std::string> names =
      manifest.get_environment(assumed.token).digests.list_changes(manifest.get_environment(job.token).digests);
  std::erase_if(names, [&](const std::string& name) {
    return find_variable_choice(assumed.choices, name) == VariableChoice::kIgnore;
  });
  if (names.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "job {} finished, but its workers connected after --resume had kept results that were made with "
      "other values of {}; `run --resume` recomputes them with --rerun-env, and keeps them with --ignore-env",
      job.job, fmt::join(names, ", ")));
}

}  // namespace

absl::Status check_results_complete(const std::filesystem::path& directory, const Manifest& manifest, JobKey job,
                                    const pb::JobStatus& status, const ChangeStamps& verified) {
  std::vector<Result> results;
  for (const auto& [path, record] : manifest.results) {
    const bool is_kept = manifest.is_kept(job.token, record);
    if (!is_kept && !record.job.matches(job)) continue;
    const auto stamp = verified.find(path);
    results.push_back({directory / path, record.content, stamp == verified.end() ? 0 : stamp->second});
  }
  // Release 0.2.0 did not record which results a job kept.
  const bool has_unknown_kept_results = manifest.is_superseded.contains(job.without_token());
  const uint64_t expected_count = status.result_count() + (has_unknown_kept_results ? 0 : status.kept_result_count());
  if (results.size() < expected_count) {
    const pb::ResultsDirectory& other = status.results_directory();
    const bool is_elsewhere = other.id() != 0 && other.id() != manifest.directory_id;
    return absl::FailedPreconditionError(
        fmt::format("job {} finished, but {} has only {} of its {} results; the others {}", job.job, directory.string(),
                    results.size(), expected_count,
                    is_elsewhere ? "were delivered to " + other.path()
                                 : "are in another directory, or a later job has replaced them"));
  }
  HANDOFF_RETURN_IF_ERROR(check_assumed_environment(manifest, job));
  check_files(results);
  std::erase_if(results, [](const Result& result) { return result.is_intact; });
  if (results.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("job {} finished, but {} of its results, such as {}, were deleted or modified after their delivery; "
                  "`run --resume` recomputes them",
                  job.job, results.size(), std::ranges::min(results, {}, &Result::path).path));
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
