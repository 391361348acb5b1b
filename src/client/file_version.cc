#include "client/file_version.h"

#include <unistd.h>

#include <ctime>

#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// The coarsest timestamps of a common file system.
constexpr time_t kCoarseTimeStepSeconds = 2;

// On a file system with whole seconds, a second write shortly after the first one changes no time.
bool may_hide_write(const struct stat& status) {
  return status.st_ctim.tv_nsec == 0 && std::abs(std::time(nullptr) - status.st_mtim.tv_sec) <= kCoarseTimeStepSeconds;
}

// The checksum of a directory covers the target of a symbolic link that leaves it.
bool is_inside(const fs::path& link, const fs::path& root) {
  std::error_code error;
  const fs::path target = fs::weakly_canonical(link, error) / "";
  return !error && target.native().starts_with((fs::canonical(root, error) / "").native()) && !error;
}

// Adds the entry `path` of the tree `root` to `version`. Returns false if its metadata proves nothing.
bool add_entry(const fs::path& root, const fs::path& path, const struct stat& status, FileVersion* version) {
  for (const uint64_t value :
       {status.st_ino, static_cast<uint64_t>(status.st_size), static_cast<uint64_t>(get_modification_time(status))})
    version->write_stamp = mix_bits(version->write_stamp + value);
  version->stamp = mix_bits(mix_bits(version->stamp + status.st_ctim.tv_sec) + status.st_ctim.tv_nsec);
  if (may_hide_write(status)) return false;
  if (!S_ISDIR(status.st_mode)) return !S_ISLNK(status.st_mode) || is_inside(path, root);
  const absl::StatusOr<std::vector<std::string>> names = list_directory(path);
  return names.ok() && std::ranges::all_of(*names, [&](const std::string& name) {
           struct stat entry;
           version->write_stamp += hash_bytes(name).low;
           return ::lstat((path / name).c_str(), &entry) == 0 && add_entry(root, path / name, entry, version);
         });
}

}  // namespace

std::optional<FileVersion> read_file_version(const fs::path& path) {
  struct stat status;
  if (::stat(path.c_str(), &status) != 0 || (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode))) return std::nullopt;
  FileVersion version;
  version.modified_at_ns = get_modification_time(status);
  version.stamp = add_entry(path, path, status, &version) ? (version.stamp + version.write_stamp) | 1 : 0;
  return version;
}

void flush_dirty_pages(const fs::path& path) {
  const auto flush_file = [](const fs::directory_entry& entry) {
    if (std::error_code error; !entry.is_regular_file(error)) return;
    const absl::StatusOr<FileDescriptor> file = open_file(entry.path(), O_RDONLY | O_NONBLOCK);
    if (file.ok()) ::fdatasync(file->get());
  };
  std::error_code error;
  flush_file(fs::directory_entry(path, error));
  for (fs::recursive_directory_iterator entry(path, error); entry != end(entry); entry.increment(error))
    flush_file(*entry);
}

}  // namespace handoff
