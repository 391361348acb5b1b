#include "runtime/file_view.h"

#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/stat.h>

#include "base/shortage.h"

namespace handoff::worker {
namespace {

absl::StatusOr<std::string> read_descriptor_target(const FileDescriptor& file) {
  const std::string path = get_descriptor_path(file.get());
  std::error_code error;
  std::string target = std::filesystem::read_symlink(path, error);
  if (error) return make_errno_status(error.value(), path);
  return target;
}

}  // namespace

absl::StatusOr<FileView> FileView::open_for_process(pid_t process) {
  FileView view;
  HANDOFF_ASSIGN_OR_RETURN(view.mount_namespace, open_file(fmt::format("/proc/{}/ns/mnt", process), O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(view.root_directory, open_file(fmt::format("/proc/{}/root", process), O_PATH));
  return view;
}

FileView::Id FileView::read_id() const {
  struct stat namespace_status {};
  struct stat root_status {};
  ::fstat(mount_namespace.get(), &namespace_status);
  ::fstat(root_directory.get(), &root_status);
  return {namespace_status.st_ino, root_status.st_dev, root_status.st_ino};
}

absl::StatusOr<std::string> FileView::resolve_path(const std::string& path) const {
  const std::string root_path = get_descriptor_path(root_directory.get());
  const std::string inner_path = path.starts_with(root_path + "/") ? path.substr(root_path.size()) : path;
  const auto open_inner_path = [&]() -> absl::StatusOr<FileDescriptor> {
    while (true) {
      FileDescriptor file =
          open_restricted(root_directory.get(), inner_path, O_PATH, RESOLVE_IN_ROOT | RESOLVE_NO_MAGICLINKS);
      if (file.is_open()) return file;
      // A rename or mount anywhere on the machine makes the resolution of ".." fail with EAGAIN.
      if (errno != EAGAIN) return make_errno_status(errno, inner_path);
    }
  };
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, retry_during_shortage(open_inner_path));
  HANDOFF_ASSIGN_OR_RETURN(const std::string target, read_descriptor_target(file));
  // After a chroot(2), the kernel's path of each file starts with that of the root directory.
  HANDOFF_ASSIGN_OR_RETURN(const std::string root_target, read_descriptor_target(root_directory));
  return root_path + target.substr(root_target != "/" && target.starts_with(root_target) ? root_target.size() : 0);
}

}  // namespace handoff::worker
