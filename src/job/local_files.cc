#include "job/local_files.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <future>

#include "base/archive.h"
#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"
#include "base/parallel.h"
#include "base/units.h"
#include "job/job_error.h"

namespace handoff {
namespace {

absl::StatusOr<FileDigest> hash_directory(const std::string& path) {
  int descriptors[2];
  if (pipe2(descriptors, O_CLOEXEC) != 0) return make_errno_status(errno, "pipe2");
  const FileDescriptor read_end(descriptors[0]);
  auto packed = std::async(std::launch::async, [&] {
    const FileDescriptor write_end(descriptors[1]);
    return pack_directory(path, write_end.get());
  });
  const absl::StatusOr<FileDigest> digest = hash_file(read_end.get());
  HANDOFF_RETURN_IF_ERROR(packed.get());
  return digest;
}

absl::StatusOr<ObjectContent> hash_upload(const std::string& path) {
  struct stat status;
  if (stat(path.c_str(), &status) != 0) return make_errno_status(errno, path);
  const bool is_directory = S_ISDIR(status.st_mode);
  HANDOFF_ASSIGN_OR_RETURN(const FileDigest digest, is_directory ? hash_directory(path) : hash_file(path));
  return ObjectContent{digest.size_bytes, digest.checksum, is_directory, get_modification_time(status)};
}

}  // namespace

absl::StatusOr<std::string> read_limited_file(const std::string& path, uint64_t limit_bytes) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(uint64_t expected_bytes, get_file_size(file.get()));
  std::string text;
  // Each read asks for one byte more than expected, so that a short read marks the end of the file.
  while (expected_bytes <= limit_bytes && text.size() <= limit_bytes) {
    const size_t offset = text.size();
    text.resize(expected_bytes + 1);
    const absl::StatusOr<size_t> read_bytes = read_all(file.get(), std::span(text).subspan(offset));
    if (!read_bytes.ok()) return add_context(read_bytes.status(), path);
    if (offset + *read_bytes < text.size()) {
      text.resize(offset + *read_bytes);
      return text;
    }
    expected_bytes = std::min(limit_bytes, 2 * text.size());
  }
  return absl::InvalidArgumentError(
      fmt::format("{}: the file exceeds the limit of {}", path, format_size(limit_bytes)));
}

std::string resolve_path(const std::string& job_path, std::string_view path) {
  return std::filesystem::path(job_path).parent_path() / path;
}

absl::Status check_upload(const std::string& path) {
  struct stat status;
  if (stat(path.c_str(), &status) != 0 || access(path.c_str(), R_OK) != 0) return make_errno_status(errno, path);
  if (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) return absl::OkStatus();
  return absl::InvalidArgumentError(path + ": not a regular file or directory");
}

std::vector<absl::StatusOr<ObjectContent>> hash_uploads(const std::vector<std::string>& paths) {
  constexpr size_t kMaxThreadCount = 8;
  std::vector<absl::StatusOr<ObjectContent>> contents(paths.size());
  run_in_parallel(paths.size(), kMaxThreadCount, [&](size_t index) { contents[index] = hash_upload(paths[index]); });
  return contents;
}

std::vector<ExternalFileRecord> find_external_files(const GraphData& data,
                                                    const std::map<ObjectIndex, std::string>& upload_paths) {
  constexpr size_t kStatThreadCount = 8;
  absl::flat_hash_set<std::string_view> known_paths;
  for (const auto& [object, path] : upload_paths) known_paths.insert(path);
  std::vector<ExternalFileRecord> files;
  for (const StringId value : data.values) {
    if (value != kNoValue && data.get_string(value).starts_with('/') &&
        known_paths.insert(data.get_string(value)).second)
      files.push_back({.path = value});
  }
  run_in_parallel(files.size(), kStatThreadCount, [&](size_t index) {
    ExternalFileRecord& file = files[index];
    struct stat status;
    if (stat(std::string(data.get_string(file.path)).c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
    file.size_bytes = status.st_size;
    file.modified_at_ns = get_modification_time(status);
  });
  std::erase_if(files, [](const ExternalFileRecord& file) { return file.modified_at_ns == 0; });
  return files;
}

bool has_script_with_text(const std::string& path, std::string_view text) {
  namespace fs = std::filesystem;
  constexpr uint64_t kMaxScriptBytes = 1 << 20;
  std::error_code error;
  const auto contains_text = [&](const fs::path& file) {
    return fs::is_regular_file(file, error) &&
           read_limited_file(file, kMaxScriptBytes).value_or("").find(text) != std::string::npos;
  };
  if (!fs::is_directory(path, error)) return contains_text(path);
  for (fs::recursive_directory_iterator entry(path, error); entry != end(entry); entry.increment(error)) {
    if (contains_text(*entry)) return true;
  }
  return false;
}

}  // namespace handoff
