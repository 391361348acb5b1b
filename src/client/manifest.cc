#include "client/manifest.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <vector>

#include "base/file.h"

namespace handoff {
namespace {

constexpr std::string_view kHeader = "handoff-results\t1\n";
// The last field of every line, by which a truncated line is recognized.
constexpr char kEndField[] = "end";

using Fields = std::vector<absl::string_view>;

std::filesystem::path get_manifest_path(const std::filesystem::path& results_directory) {
  return results_directory / kMetadataDirectoryName / "manifest";
}

bool parse_job_key(const Fields& fields, JobKey* key) {
  return absl::SimpleHexAtoi(fields[1], &key->cluster_id) && absl::SimpleAtoi(fields[2], &key->job);
}

bool parse_result(const Fields& fields, ResultRecord* record, std::string* path) {
  record->content.is_directory = fields[0] == "directory";
  return (fields[0] == "file" || record->content.is_directory) && parse_job_key(fields, &record->job) &&
         absl::SimpleAtoi(fields[3], &record->attempt) && absl::SimpleHexAtoi(fields[4], &record->fingerprint) &&
         absl::SimpleAtoi(fields[5], &record->content.size_bytes) && fields[6].size() == 32 &&
         absl::SimpleHexAtoi(fields[6].substr(0, 16), &record->content.checksum.high) &&
         absl::SimpleHexAtoi(fields[6].substr(16), &record->content.checksum.low) && absl::CUnescape(fields[7], path) &&
         absl::SimpleAtoi(fields[8], &record->revision);
}

void parse_line(absl::string_view line, Manifest* manifest) {
  const Fields fields = absl::StrSplit(line, '\t');
  if (fields.back() != kEndField) return;
  if (JobKey job; fields.size() == 4 && fields[0] == "overwrite" && parse_job_key(fields, &job)) {
    for (auto& [other_job, is_superseded] : manifest->is_superseded) is_superseded |= other_job != job;
    manifest->is_superseded.try_emplace(job, false);
    manifest->overwriting_job = job;
  }
  uint64_t fingerprint = 0;
  if (DigestRecord digest;
      fields.size() == 5 && fields[0] == "digest" && absl::SimpleHexAtoi(fields[1], &fingerprint) &&
      absl::SimpleHexAtoi(fields[2], &digest.digest) && absl::SimpleAtoi(fields[3], &digest.revision)) {
    manifest->digests[fingerprint] = digest;
    manifest->revision = std::max(manifest->revision, digest.revision);
  }
  ResultRecord record;
  if (std::string path; fields.size() == 10 && parse_result(fields, &record, &path)) {
    manifest->results[path] = record;
    manifest->is_superseded.try_emplace(record.job, false);
  }
}

}  // namespace

absl::StatusOr<Manifest> load_manifest(const std::filesystem::path& results_directory) {
  Manifest manifest;
  HANDOFF_RETURN_IF_ERROR(update_manifest(results_directory, &manifest));
  return manifest;
}

absl::Status update_manifest(const std::filesystem::path& results_directory, Manifest* manifest) {
  const std::filesystem::path path = get_manifest_path(results_directory);
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  if (absl::IsNotFound(file.status()) && manifest->parsed_bytes == 0) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(file.status());
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_file_size(file->get()));
  if (size_bytes < manifest->parsed_bytes) {
    return absl::FailedPreconditionError(fmt::format("{} was truncated while it was in use", path.string()));
  }
  std::string text(size_bytes - manifest->parsed_bytes, '\0');
  HANDOFF_RETURN_IF_ERROR(add_context(read_all_at(file->get(), text, manifest->parsed_bytes).status(), path.string()));
  if (manifest->parsed_bytes == 0 && !text.starts_with(kHeader)) {
    return absl::FailedPreconditionError(fmt::format("{} is not a results manifest of version 1", path.string()));
  }
  // A line without its newline may still be being written.
  text.resize(text.rfind('\n') + 1);
  for (const absl::string_view line : absl::StrSplit(text, '\n')) parse_line(line, manifest);
  manifest->parsed_bytes += text.size();
  return absl::OkStatus();
}

std::string format_result_line(std::string_view path, const ResultRecord& record) {
  return fmt::format("{}\t{:016x}\t{}\t{}\t{:016x}\t{}\t{}\t{}\t{}\t{}\n",
                     record.content.is_directory ? "directory" : "file", record.job.cluster_id, record.job.job,
                     record.attempt, record.fingerprint, record.content.size_bytes,
                     format_checksum(record.content.checksum), absl::Utf8SafeCEscape({path.data(), path.size()}),
                     record.revision, kEndField);
}

std::string format_digest_line(uint64_t fingerprint, const DigestRecord& record) {
  return fmt::format("digest\t{:016x}\t{:016x}\t{}\t{}\n", fingerprint, record.digest, record.revision, kEndField);
}

std::string format_overwrite_line(JobKey job) {
  return fmt::format("overwrite\t{:016x}\t{}\t{}\n", job.cluster_id, job.job, kEndField);
}

absl::Status append_to_manifest(const std::filesystem::path& results_directory, std::string_view lines) {
  const std::filesystem::path path = get_manifest_path(results_directory);
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_WRONLY | O_APPEND);
  if (absl::IsNotFound(file.status()))
    return replace_file_durably(path, fmt::format("{}{}", kHeader, lines), kUserFileMode);
  HANDOFF_RETURN_IF_ERROR(file.status());
  // The leading newline ends a line that a crash has truncated.
  absl::Status status = write_all(file->get(), fmt::format("\n{}", lines));
  if (status.ok()) status = sync_file(file->get());
  return add_context(status, path.string());
}

}  // namespace handoff
