#include "runtime/reaper/program/mount_check.h"

#include <sys/statvfs.h>
#include <sys/vfs.h>

#include "runtime/reaper/program/runtime.h"

namespace handoff::reaper {
namespace {

bool is_writable_mount(const char* path) {
  struct statfs status {};
  return call_kernel(SYS_statfs, path, &status) == 0 && (status.f_flags & ST_RDONLY) == 0;
}

// Calls function(path) for each mount point in /proc/self/mounts.
template <typename Function>
void visit_mount_points(const Function& function) {
  const File table(AT_FDCWD, "/proc/self/mounts", O_RDONLY);
  Path text;
  Path mount_point;
  int field_index = 0;
  int pending_digit_count = 0;  // A blank or a backslash is a backslash and three octal digits.
  char decoded = 0;
  for (table.read_text(text); text.size > 0; table.read_text(text)) {
    for (const char character : text.get_view()) {
      if (character == '\n') {
        function(mount_point);
        mount_point.set_size(0);
        field_index = 0;
      } else if (character == ' ') {
        ++field_index;
      } else if (field_index == 1 && character == '\\') {
        pending_digit_count = 3;
        decoded = 0;
      } else if (field_index == 1) {
        decoded = pending_digit_count > 0 ? static_cast<char>(8 * decoded + character - '0') : character;
        if (pending_digit_count > 0) --pending_digit_count;
        if (pending_digit_count == 0) mount_point.append_text({&decoded, 1});
      }
    }
  }
}

// Whether the innermost of `mounts` that contains `path` is read-only.
bool must_be_read_only(std::string_view path, std::span<const ExpectedMount> mounts, const char* const* paths) {
  size_t longest_size = 0;
  bool is_read_only = false;
  for (size_t index = 0; index < mounts.size(); ++index) {
    const std::string_view parent = paths[index];
    if (parent.size() < longest_size || !path.starts_with(parent)) continue;
    if (path.size() > parent.size() && path[parent.size()] != '/') continue;
    longest_size = parent.size();
    is_read_only = mounts[index].is_read_only;
  }
  return is_read_only;
}

}  // namespace

const char* find_unexpected_mount(std::span<const ExpectedMount> mounts, const char* const* paths) {
  if (mounts.empty()) return nullptr;
  for (size_t index = 0; index < mounts.size(); ++index) {
    const ExpectedMount& mount = mounts[index];
    struct stat status {};
    read_file_status(AT_FDCWD, paths[index], status);
    if (mount.device != 0 && (status.st_dev != mount.device || status.st_ino != mount.inode)) return paths[index];
    if (mount.is_read_only && is_writable_mount(paths[index])) return paths[index];
  }
  const char* unexpected_path = nullptr;
  visit_mount_points([&](const Path& path) {
    if (unexpected_path == nullptr && must_be_read_only(path.get_view(), mounts, paths) &&
        is_writable_mount(path.c_str()))
      unexpected_path = join_text({path.get_view()});
  });
  return unexpected_path;
}

}  // namespace handoff::reaper
