// Implements remove_recursively of file.h with a constant number of descriptors and no limit on path length.
#include <dirent.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/removal_count.h"

namespace handoff {
namespace {

// A directory on the path from the root of the removal to the current directory.
struct Level {
  std::string name;
  ino_t inode = 0;
  std::vector<std::string> subdirectories;
};

// Returns the line of /proc/self/fdinfo that identifies the mount of `path`, or "" after an error. A device number
// would not reveal a bind mount.
std::string read_mount_id(int parent, const std::filesystem::path& path) {
  const FileDescriptor file(::openat(parent, path.c_str(), O_PATH | O_CLOEXEC));
  const std::string text = read_file("/proc/self/fdinfo/" + std::to_string(file.get())).value_or("");
  const size_t start = std::min(text.find("mnt_id:"), text.size());
  return text.substr(start, text.find('\n', start) - start);
}

bool detach_mount(int parent, const char* name) {
  const FileDescriptor mount_root(::openat(parent, name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  const std::string path = get_descriptor_path(mount_root.get());
  // The unmount of a recursive bind mount would otherwise propagate to the submounts of its source.
  return ::mount(nullptr, path.c_str(), nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
         ::umount2(path.c_str(), MNT_DETACH) == 0;
}

// Opens the directory `name` and grants its owner full access.
absl::StatusOr<FileDescriptor> open_for_removal(int parent, const char* name, bool detaches_mounts, ino_t* inode) {
  while (is_mount_point(parent, name)) {
    if (!detaches_mounts || !detach_mount(parent, name)) {
      return make_errno_status(EBUSY, std::string(name) + " is a mount point");
    }
  }
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  FileDescriptor directory(::openat(parent, name, kFlags));
  if (!directory.is_open() && errno == EACCES && ::fchmodat(parent, name, S_IRWXU, AT_SYMLINK_NOFOLLOW) == 0) {
    directory.reset(::openat(parent, name, kFlags));
  }
  struct stat attributes;
  if (!directory.is_open() || ::fstat(directory.get(), &attributes) != 0) return make_errno_status(errno, name);
  if ((attributes.st_mode & S_IRWXU) != S_IRWXU) ::fchmod(directory.get(), S_IRWXU);
  *inode = attributes.st_ino;
  return directory;
}

// Unlinks the entries of `directory` except its subdirectories, whose names it returns.
absl::StatusOr<std::vector<std::string>> unlink_files(int directory, bool detaches_mounts) {
  std::vector<std::string> subdirectories;
  alignas(dirent64) char buffer[16384];
  while (const ssize_t size_bytes = ::getdents64(directory, buffer, sizeof(buffer))) {
    if (size_bytes < 0)
      return errno == ENOENT ? absl::StatusOr<std::vector<std::string>>(subdirectories)
                             : make_errno_status(errno, "getdents64");
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer + offset);
      offset += entry->d_reclen;
      const std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      if (entry->d_type != DT_DIR) {
        int result = ::unlinkat(directory, entry->d_name, 0);
        while (result != 0 && errno == EBUSY && detaches_mounts && detach_mount(directory, entry->d_name)) {
          result = ::unlinkat(directory, entry->d_name, 0);
        }
        if (result == 0) ++removed_entry_count;
        if (result == 0 || errno == ENOENT) continue;
        if (errno != EISDIR) return make_errno_status(errno, name);
      }
      subdirectories.emplace_back(name);
    }
  }
  return subdirectories;
}

absl::Status remove_tree(const std::filesystem::path& root, bool detaches_mounts) {
  std::vector<Level> levels;
  FileDescriptor current;
  const auto descend = [&](std::string name) -> absl::Status {
    Level level{.name = std::move(name)};
    auto directory =
        open_for_removal(levels.empty() ? AT_FDCWD : current.get(), level.name.c_str(), detaches_mounts, &level.inode);
    if (!directory.ok()) return absl::IsNotFound(directory.status()) ? absl::OkStatus() : directory.status();
    current = *std::move(directory);
    HANDOFF_ASSIGN_OR_RETURN(level.subdirectories, unlink_files(current.get(), detaches_mounts));
    levels.push_back(std::move(level));
    return absl::OkStatus();
  };
  HANDOFF_RETURN_IF_ERROR(descend(root));
  while (!levels.empty()) {
    if (std::vector<std::string>& pending = levels.back().subdirectories; !pending.empty()) {
      std::string name = std::move(pending.back());
      pending.pop_back();
      HANDOFF_RETURN_IF_ERROR(descend(std::move(name)));
      continue;
    }
    const std::string name = std::move(levels.back().name);
    levels.pop_back();
    if (!levels.empty()) {
      current.reset(::openat(current.get(), "..", O_PATH | O_DIRECTORY | O_CLOEXEC));
      struct stat attributes;
      if (!current.is_open() || ::fstat(current.get(), &attributes) != 0) return make_errno_status(errno, name);
      if (attributes.st_ino != levels.back().inode) return absl::AbortedError(name + " was moved during its removal");
    }
    if (::unlinkat(levels.empty() ? AT_FDCWD : current.get(), name.c_str(), AT_REMOVEDIR) != 0 && errno != ENOENT) {
      return make_errno_status(errno, name);
    }
    ++removed_entry_count;
  }
  return absl::OkStatus();
}

}  // namespace

bool is_mount_point(int parent, const char* path) {
  struct statx attributes;
  if (::statx(parent, path, AT_SYMLINK_NOFOLLOW, 0, &attributes) != 0) {
    if (errno == ENOENT) return false;
  } else if ((attributes.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0) {
    return (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  }
  // Linux before 5.8 lacks that attribute.
  const std::string mount_id = read_mount_id(parent, path);
  return mount_id.empty() || mount_id != read_mount_id(parent, std::filesystem::path(path).replace_filename("."));
}

absl::Status remove_recursively(const std::filesystem::path& path, bool detaches_mounts) {
  if (::unlink(path.c_str()) == 0 || errno == ENOENT) return absl::OkStatus();
  const absl::Status status = errno == EISDIR ? remove_tree(path, detaches_mounts) : make_errno_status(errno, "unlink");
  return add_context(status, "remove " + path.string());
}

}  // namespace handoff
