#include "client/result_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <set>
#include <vector>

#include "base/file.h"
#include "base/parallel.h"
#include "base/random.h"
#include "client/file_version.h"
#include "client/metadata_calls.h"
#include "client/path_sync.h"
#include "client/result_overlap.h"
#include "protocol/result_hash.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingPrefix = "partial-";

absl::Status remove_stale_staging_directories(const fs::path& metadata_directory) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(metadata_directory));
  for (const std::string& name : names) {
    if (name.starts_with(kStagingPrefix) && lock_directory(metadata_directory / name).ok()) {
      HANDOFF_RETURN_IF_ERROR(remove_recursively(metadata_directory / name));
    }
  }
  return absl::OkStatus();
}

bool is_safe_relative_path(const fs::path& path) {
  return !path.empty() && path.is_relative() && *path.begin() != kMetadataDirectoryName &&
         std::ranges::none_of(path, [](const fs::path& part) { return part == ".." || part == "." || part.empty(); });
}

}  // namespace

fs::path ResultDirectory::get_staging_path(const fs::path& directory, uint64_t token) {
  return directory / kMetadataDirectoryName / fmt::format("{}{:016x}", kStagingPrefix, token);
}

absl::Status ResultDirectory::prepare(const fs::path& directory) {
  HANDOFF_RETURN_IF_ERROR(check_no_exports(directory));
  // The entries of new directories must be durable before any result in them is confirmed.
  std::vector<fs::path> changed_directories;
  std::error_code error;
  for (fs::path path = fs::absolute(directory / kMetadataDirectoryName, error); !path.empty() && !has_entry(path);) {
    path = path.parent_path();
    changed_directories.push_back(path);
  }
  HANDOFF_RETURN_IF_ERROR(add_context(lock_metadata(directory).status(), "cannot write to the results directory"));
  // An earlier release or a copy may have left the metadata readable. A directory that another user owns keeps its
  // mode.
  const fs::path metadata_directory = directory / kMetadataDirectoryName;
  if (struct stat status;
      ::stat(metadata_directory.c_str(), &status) == 0 && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
    ::chmod(metadata_directory.c_str(), kPrivateDirectoryMode | (status.st_mode & S_ISGID));
  return sync_paths(changed_directories);
}

absl::Status ResultDirectory::check_claimed_paths(const ResultClaim& claim, const JobSources& sources,
                                                  Manifest* manifest) {
  const fs::path& directory = claim.get_directory();
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory, manifest));
  return check_result_paths(directory, *manifest, claim.get_record().result_paths, sources);
}

absl::Status ResultDirectory::allow_overwrite(const fs::path& directory, JobKey job) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
  return append_to_manifest(directory, format_job_line(job) + format_overwrite_line(job));
}

absl::Status ResultDirectory::append_lines(const fs::path& directory, Manifest* manifest,
                                           absl::FunctionRef<std::string()> format_lines) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory, manifest));
  const std::string lines = format_lines();
  if (lines.empty()) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(append_to_manifest(directory, lines));
  return update_manifest(directory, manifest);
}

absl::Status ResultDirectory::update_identified_manifest(const fs::path& directory, Manifest* manifest) {
  return append_lines(directory, manifest,
                      [&] { return manifest->directory_id == 0 ? format_directory_line(generate_random_id()) : ""; });
}

absl::Status ResultDirectory::record_job(const fs::path& directory, JobKey job) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
  return append_to_manifest(directory, format_job_line(job));
}

absl::StatusOr<std::unique_ptr<ResultDirectory>> ResultDirectory::open(const ResultClaim& claim, JobKey job,
                                                                       std::shared_ptr<Manifest> manifest) {
  const fs::path& directory = claim.get_directory();
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
  const fs::path metadata_directory = directory / kMetadataDirectoryName;
  HANDOFF_RETURN_IF_ERROR(remove_stale_staging_directories(metadata_directory));
  HANDOFF_RETURN_IF_ERROR(remove_temporary_files(metadata_directory));
  const fs::path staging = get_staging_path(directory, job.token);
  if (has_entry(staging)) {
    return absl::AlreadyExistsError(
        fmt::format("another collector of job {} is writing to {}", job.job, directory.string()));
  }
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory, manifest.get()));
  HANDOFF_RETURN_IF_ERROR(make_directories(staging));
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor staging_lock, lock_directory(staging));

  std::unique_ptr<ResultDirectory> result(new ResultDirectory(claim, staging));
  result->directory_ = directory;
  result->staging_lock_ = std::move(staging_lock);
  result->job_ = job;
  result->manifest_ = std::move(manifest);
  return result;
}

ResultDirectory::~ResultDirectory() {
  // After an error, the next collector removes the directory.
  if (const auto lock = lock_metadata(directory_); lock.ok()) {
    staging_lock_.reset();
    remove_recursively(staging_area_.get_path()).IgnoreError();
    sync_directory(staging_area_.get_path().parent_path()).IgnoreError();
  }
}

absl::StatusOr<fs::path> ResultDirectory::prepare_staging_directory(std::string_view path) {
  return staging_area_.prepare_directory(directory_ / path);
}

absl::Status ResultDirectory::check_target(const StagedResult& result) const {
  if (!is_safe_relative_path(result.path)) {
    return absl::InvalidArgumentError(fmt::format("result path {} is not inside the results directory", result.path));
  }
  const fs::path target = directory_ / result.path;
  const auto record = manifest_->results.find(result.path);
  if (record != manifest_->results.end() && record->second.job.matches(job_)) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(check_result_overlap(directory_, *manifest_, result.path));
  HANDOFF_RETURN_IF_ERROR(check_nested_metadata(directory_, *manifest_, result.path, "manifest"));
  if (claim_.get_record().may_overwrite || !has_entry(target)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{0} exists and was not delivered by job {1}; move it, or collect with --overwrite. `handoff cancel {1}` keeps "
      "it and discards the job's uncollected results",
      target.string(), job_.job));
}

absl::Status ResultDirectory::append_records(std::span<const StagedResult> results) {
  std::string lines = format_job_line(job_) + digest_tracker_.apply_digests(*manifest_);
  // Revision 0 outdates a result that has a digest among its ancestors.
  const bool is_superseded = manifest_->has_changed_since_plan(job_.token, has_kept_results_);
  for (const StagedResult& result : results) {
    ResultRecord record = result.record;
    record.revision = is_superseded ? 0 : digest_tracker_.get_revision(result.digest_change_count);
    lines += format_result_line(result.path, record);
  }
  HANDOFF_RETURN_IF_ERROR(append_to_manifest(directory_, lines));
  return update_manifest(directory_, manifest_.get());
}

absl::Status ResultDirectory::rename_result(const StagedResult& result) const {
  const fs::path target = directory_ / result.path;
  const char* source = result.staged_path.c_str();
  if (std::rename(source, target.c_str()) == 0) return absl::OkStatus();
  if (errno == ENOTEMPTY || errno == EEXIST || errno == EISDIR || errno == ENOTDIR) {
    // rename(2) replaces neither a non-empty directory nor an entry of another type.
    if (renameat2(AT_FDCWD, source, AT_FDCWD, target.c_str(), RENAME_EXCHANGE) == 0) return remove_recursively(source);
    // Network file systems cannot exchange entries, so there the path is briefly absent.
    const fs::path previous = result.staged_path.string() + ".previous";
    if (errno == EINVAL && std::rename(target.c_str(), previous.c_str()) == 0 &&
        std::rename(source, target.c_str()) == 0) {
      return remove_recursively(previous);
    }
  }
  return make_errno_status(errno, "cannot write " + target.string());
}

// The bytes that a delivery brings are not lost, and a rerun makes the job's own earlier delivery obsolete, unless that
// has replaced the same bytes without a backup.
void ResultDirectory::find_discardable_files(std::span<const StagedResult> results,
                                             ReplacedFiles* replaced_files) const {
  run_in_parallel(results.size(), count_metadata_threads(results.size()), [&](size_t index) {
    const StagedResult& result = results[index];
    if (result.record.content.is_absent) return;
    std::vector<ObjectContent> contents = {result.record.content};
    const auto record = manifest_->results.find(result.path);
    if (record != manifest_->results.end() && record->second.job.matches(job_) &&
        created_path_hashes_.contains(hash_bytes(result.path).low))
      contents.push_back(record->second.content);
    if (is_safe_relative_path(result.path)) replaced_files->allow_discard(result.path, contents);
  });
}

absl::Status ResultDirectory::replace_targets(std::span<const StagedResult> results,
                                              const std::vector<fs::path>& target_directories,
                                              ReplacedFiles* replaced_files) {
  const auto move_aside = [&](const StagedResult& result) {
    if (!discards_replaced_) return replaced_files->move_aside(result.path);
    return result.record.content.is_absent ? replaced_files->remove_entry(result.path) : absl::OkStatus();
  };
  HANDOFF_RETURN_IF_ERROR(check_no_exports(directory_));
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory_, manifest_.get()));
  if (!claim_.is_held()) return describe_lost_claim(directory_, job_.job);
  HANDOFF_RETURN_IF_ERROR(
      run_metadata_calls(results.size(), [&](size_t index) { return check_target(results[index]); }));
  HANDOFF_RETURN_IF_ERROR(run_metadata_calls(results.size(), [&](size_t index) { return move_aside(results[index]); }));
  HANDOFF_RETURN_IF_ERROR(replaced_files->sync_renames());
  // The records come first, so that after a crash the job still owns every file that it has renamed.
  HANDOFF_RETURN_IF_ERROR(append_records(results));
  HANDOFF_RETURN_IF_ERROR(run_metadata_calls(
      target_directories.size(), [&](size_t index) { return make_directories(target_directories[index]); }));
  std::mutex mutex;
  std::vector<uint64_t> versions;
  HANDOFF_RETURN_IF_ERROR(run_metadata_calls(results.size(), [&](size_t index) {
    const StagedResult& result = results[index];
    if (result.record.content.is_absent) return absl::OkStatus();
    const std::optional<FileVersion> staged = read_file_version(result.staged_path);
    // Another program may have written to the path during the syncs.
    HANDOFF_RETURN_IF_ERROR(move_aside(result));
    HANDOFF_RETURN_IF_ERROR(replaced_files->sync_renames());
    HANDOFF_RETURN_IF_ERROR(rename_result(result));
    const std::optional<FileVersion> installed = read_file_version(directory_ / result.path);
    const std::lock_guard lock(mutex);
    if (staged && installed && staged->write_stamp == installed->write_stamp)
      versions.push_back(hash_version(installed->stamp, result.record.content));
    return absl::OkStatus();
  }));
  // A version that a crash loses only costs one read of its result.
  return append_to_manifest(directory_, format_versions_line(std::move(versions)), /*is_durable=*/false);
}

absl::Status ResultDirectory::install_results(std::span<const StagedResult> results) {
  std::vector<fs::path> staged_paths;
  std::set<fs::path> distinct_directories = {directory_};
  for (const StagedResult& result : results) {
    if (result.record.content.is_absent) continue;
    staged_paths.push_back(result.staged_path);
    for (fs::path path = fs::path(result.path).parent_path(); path.has_relative_path(); path = path.parent_path()) {
      distinct_directories.insert(directory_ / path);
    }
  }
  const std::vector<fs::path> target_directories(distinct_directories.begin(), distinct_directories.end());
  HANDOFF_RETURN_IF_ERROR(sync_trees(std::move(staged_paths)));
  ReplacedFiles replaced_files(directory_, job_.token);
  if (!discards_replaced_) find_discardable_files(results, &replaced_files);
  {
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory_));
    HANDOFF_RETURN_IF_ERROR(replace_targets(results, target_directories, &replaced_files));
  }
  for (const StagedResult& result : results) {
    if (!replaced_files.is_discard_allowed(result.path)) created_path_hashes_.insert(hash_bytes(result.path).low);
  }
  return sync_paths(target_directories);
}

absl::Status ResultDirectory::invalidate_digests(absl::Span<const uint64_t> fingerprints) {
  if (fingerprints.empty()) return absl::OkStatus();
  digest_tracker_.invalidate_digests(fingerprints);
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory_));
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory_, manifest_.get()));
  return claim_.is_held() ? append_records({}) : absl::OkStatus();
}

absl::Status ResultDirectory::renew_records(const absl::flat_hash_set<uint64_t>& result_hashes) {
  if (result_hashes.empty()) return absl::OkStatus();
  return append_lines(directory_, manifest_.get(), [&]() -> std::string {
    if (!claim_.is_held() || manifest_->has_changed_since_plan(job_.token, has_kept_results_)) return "";
    std::string lines = format_job_line(job_) + digest_tracker_.apply_digests(*manifest_);
    const auto is_own = [&](const ResultRecord& record) {
      return record.job.matches(job_) || manifest_->is_kept(job_.token, record);
    };
    // The results of one task are renewed together or not at all.
    absl::flat_hash_set<uint64_t> other_fingerprints;
    for (const auto& [path, record] : manifest_->results) {
      if (is_own(record) && !result_hashes.contains(hash_result(record.fingerprint, record.content.checksum)))
        other_fingerprints.insert(record.fingerprint);
    }
    for (auto [path, record] : manifest_->results) {
      if (!is_own(record) || other_fingerprints.contains(record.fingerprint)) continue;
      record.job = job_;
      record.attempt = 0;  // Whichever attempt wrote them first, they are the outputs of the last one.
      record.revision = digest_tracker_.get_revision();
      lines += format_result_line(path, record);
    }
    return lines;
  });
}

absl::Status check_no_exports(const fs::path& directory) {
  if (!has_entry(directory / kMetadataDirectoryName / "manifest-1")) return absl::OkStatus();
  std::error_code error;
  return absl::FailedPreconditionError(fmt::format(
      "workers have written the results in {}, so a collector cannot continue there; pass --results file://{}",
      directory.string(), fs::absolute(directory, error).lexically_normal().string()));
}

absl::Status describe_lost_claim(const fs::path& directory, JobId job) {
  return absl::FailedPreconditionError(
      fmt::format("a later job has taken over the result paths of job {0} in {1}; cancel job {0}, or collect it with "
                  "--overwrite",
                  job, directory.string()));
}

}  // namespace handoff
