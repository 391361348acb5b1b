#include "runtime/unpacked_image.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <optional>

#include "base/checksum.h"
#include "base/file.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

std::optional<int64_t> read_change_time(const std::string& path) {
  struct stat status;
  if (::lstat(path.c_str(), &status) != 0) return std::nullopt;
  return status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
}

uint64_t hash_name(const std::string& name) { return hash_bytes(name).low; }

bool has_names(const std::string& path, uint64_t names_hash) {
  const absl::StatusOr<std::vector<std::string>> names = list_directory(path);
  if (!names.ok()) return false;
  for (const std::string& name : *names) names_hash -= hash_name(name);
  return names_hash == 0;
}

}  // namespace

absl::Status UnpackedImage::read_directories() {
  for (std::vector<std::string> pending_paths = {path_}; !pending_paths.empty();) {
    Directory directory{.path = std::move(pending_paths.back())};
    pending_paths.pop_back();
    directory.changed_at_ns = read_change_time(directory.path).value_or(0);
    std::error_code error;
    for (fs::directory_iterator entry(directory.path, error); entry != end(entry); entry.increment(error)) {
      directory.names_hash += hash_name(entry->path().filename());
      if (std::error_code type_error; !entry->is_symlink(type_error) && entry->is_directory(type_error))
        pending_paths.push_back(entry->path());
    }
    if (error == std::errc::permission_denied) continue;  // No task can list it either.
    if (error) return make_errno_status(error.value(), directory.path);
    directories_.push_back(std::move(directory));
  }
  return absl::OkStatus();
}

bool UnpackedImage::check_directories() {
  // A purge may restore the modification time. A backup or chmod(1) may set the change time without a deletion.
  const auto is_intact = [](const Directory& directory) {
    return read_change_time(directory.path) == directory.changed_at_ns ||
           has_names(directory.path, directory.names_hash);
  };
  if (!std::ranges::all_of(directories_, is_intact)) is_damaged_ = true;
  return !is_damaged_;
}

}  // namespace handoff::worker
