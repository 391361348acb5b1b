#include "job/local_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <future>

#include "base/archive.h"
#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"
#include "base/parallel.h"
#include "base/units.h"
#include "job/job_error.h"
#include "job/names.h"

namespace handoff {
namespace {

// Returns read(descriptor) for a pipe with the archive of the directory `path`. `read` must read to its end.
template <typename Function>
std::invoke_result_t<Function, int> read_archive(const std::string& path, const Function& read) {
  int descriptors[2];
  if (pipe2(descriptors, O_CLOEXEC) != 0) return make_errno_status(errno, "pipe2");
  const FileDescriptor read_end(descriptors[0]);
  auto packed = std::async(std::launch::async, [&] {
    const FileDescriptor write_end(descriptors[1]);
    return pack_directory(path, write_end.get());
  });
  auto result = read(read_end.get());
  HANDOFF_RETURN_IF_ERROR(packed.get());
  return result;
}

absl::StatusOr<FileDigest> hash_directory(const std::string& path) {
  return read_archive(path, [](int descriptor) { return hash_file(descriptor); });
}

// Reads `descriptor` to its end.
absl::StatusOr<bool> search_text(int descriptor, std::string_view text) {
  constexpr size_t kBlockBytes = 64 * 1024;
  // The last bytes of the previous block precede the next one.
  std::string buffer(text.size() + kBlockBytes, '\0');
  for (bool is_found = false;;) {
    HANDOFF_ASSIGN_OR_RETURN(const size_t count, read_all(descriptor, std::span(buffer).subspan(text.size())));
    is_found = is_found || memmem(buffer.data(), text.size() + count, text.data(), text.size()) != nullptr;
    if (count < kBlockBytes) return is_found;
    buffer.replace(0, text.size(), buffer.substr(kBlockBytes));
  }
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

std::string resolve_links(const std::string& path) {
  namespace fs = std::filesystem;
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  fs::path location = fs::weakly_canonical(path, error);
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    fs::path entry = location;
    while (entry.has_relative_path() && !fs::exists(fs::symlink_status(entry, error))) entry = entry.parent_path();
    const fs::path target = fs::read_symlink(entry, error);
    if (error) return location;
    const fs::path resolved = entry.parent_path() / target;
    location =
        fs::weakly_canonical(entry == location ? resolved : resolved / location.lexically_relative(entry), error);
  }
  return "";
}

void append_source_path(const std::string& path, GraphData* data) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path target = fs::canonical(path, error);
  if (error) return;
  // The directories through which `path` leads may be gone later. A link itself is a source too.
  if (fs::is_symlink(path, error)) {
    const fs::path link = fs::canonical(fs::absolute(path, error).parent_path(), error) / fs::path(path).filename();
    append_element(link.native(), &data->source_paths);
  }
  append_element(target.native(), &data->source_paths);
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

bool does_upload_contain_text(const std::string& path, std::string_view text) {
  const auto search = [&](int descriptor) { return search_text(descriptor, text); };
  if (std::error_code error; std::filesystem::is_directory(path, error))
    return read_archive(path, search).value_or(false);
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  return file.ok() && search(file->get()).value_or(false);
}

}  // namespace handoff
