#include "client/result_check.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/parallel.h"
#include "job/local_files.h"

namespace handoff {
namespace {

constexpr size_t kStatThreadCount = 8;

struct Result {
  std::string path;
  ObjectContent content;
  bool needs_hash = false;
  bool is_intact = false;
};

bool has_type_and_size(const Result& result) {
  struct stat status;
  if (::stat(result.path.c_str(), &status) != 0) return false;
  if (result.content.is_directory) return S_ISDIR(status.st_mode);
  return S_ISREG(status.st_mode) && static_cast<uint64_t>(status.st_size) == result.content.size_bytes;
}

void check_files(std::vector<Result>& results) {
  run_in_parallel(results.size(), kStatThreadCount,
                  [&](size_t index) { results[index].is_intact = has_type_and_size(results[index]); });
  std::vector<Result*> hashed_results;
  std::vector<std::string> paths;
  for (Result& result : results) {
    if (result.is_intact && result.needs_hash) paths.push_back(hashed_results.emplace_back(&result)->path);
  }
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    hashed_results[index]->is_intact = contents[index].ok() && *contents[index] == hashed_results[index]->content;
  }
}

}  // namespace

absl::Status check_results_complete(const std::filesystem::path& directory, JobKey job, const pb::JobStatus& status,
                                    const VerifiedResults& verified) {
  HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(directory));
  std::vector<Result> results;
  for (const auto& [path, record] : manifest.results) {
    const bool is_kept = manifest.is_kept(job.token, record);
    if (!is_kept && !record.job.matches(job)) continue;
    const bool is_verified = is_kept ? verified.includes_kept_results : verified.paths.contains(path);
    results.push_back({directory / path, record.content, !is_verified});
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
  check_files(results);
  std::erase_if(results, [](const Result& result) { return result.is_intact; });
  if (results.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("job {} finished, but {} of its results, such as {}, were deleted or modified after their delivery; "
                  "`run --resume` remakes them",
                  job.job, results.size(), std::ranges::min(results, {}, &Result::path).path));
}

}  // namespace handoff
