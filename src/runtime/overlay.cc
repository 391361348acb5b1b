#include "runtime/overlay.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <filesystem>
#include <memory>

#include "base/file_time.h"
#include "base/log.h"
#include "store/writeback.h"

namespace handoff::worker {

struct OverlayKind {
  const char* options;
  const char* metacopy_attribute;
  const char* redirect_attribute;
  bool has_user_namespace;
};

namespace {

// The directory of the links in layers/data. The privileged kind shows that layer, so a whiteout hides this name.
constexpr std::string_view kLinkDirectory = ".handoff-inputs";

// The paths are relative to SANDBOX/layers on the disk, so that none needs escaping, and ../layers is the tmpfs that
// covers it. Without `volatile`, the unmount would sync the whole file system.
constexpr const char* kPrivilegedOptions =
    "lowerdir=../layers:data,upperdir=../work,workdir=work,volatile,xino=off,index=off,metacopy=on,redirect_dir=on";
constexpr const char* kUnprivilegedOptions =
    "lowerdir=../layers::data,upperdir=../work,workdir=work,volatile,xino=off,index=off,userxattr";

// The first needs Linux 5.10, and the others 6.16. The second is for the root of a user namespace.
constexpr OverlayKind kOverlayKinds[] = {
    {kPrivilegedOptions, "trusted.overlay.metacopy", "trusted.overlay.redirect", false},
    {kUnprivilegedOptions, "user.overlay.metacopy", "user.overlay.redirect", false},
    {kUnprivilegedOptions, "user.overlay.metacopy", "user.overlay.redirect", true}};

absl::Status test_overlay(const OverlayKind& kind, const std::string& path) {
  HANDOFF_RETURN_IF_ERROR(make_directories(path + "/work"));
  Overlay overlay(kind, path);
  HANDOFF_RETURN_IF_ERROR(overlay.make_layers());
  const std::string data_path = overlay.add_file("x", 0600, 1, 0);
  HANDOFF_RETURN_IF_ERROR(write_file(data_path, "a"));
  HANDOFF_ASSIGN_OR_RETURN(const auto task_namespace, overlay.mount_layers(/*constant_path=*/""));
  HANDOFF_ASSIGN_OR_RETURN(const std::string file_path, task_namespace->get_view().resolve_path(path + "/work/x"));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(file_path, O_WRONLY | O_APPEND));
  HANDOFF_RETURN_IF_ERROR(write_all(file.get(), "b"));
  const bool is_copied = read_file(file_path).value_or("") == "ab" && read_file(data_path).value_or("") == "a";
  return is_copied ? absl::OkStatus() : absl::UnimplementedError("the kernel does not follow the redirect");
}

bool create_file(NamespaceProcess& process, const OverlayKind& kind, const Overlay::Entry& entry) {
  const char* path = entry.path.c_str();
  if (S_ISREG(entry.mode) && entry.target.empty()) return process.write_text(path, entry.bytes, entry.mode & ALLPERMS);
  if (!process.call_kernel(path, SYS_mknodat, AT_FDCWD, path, entry.mode, 0)) return false;
  if (S_ISCHR(entry.mode)) return true;
  return process.call_kernel(path, SYS_truncate, path, entry.size_bytes) &&
         process.call_kernel(path, SYS_setxattr, path, kind.metacopy_attribute, "", 0L, 0) &&
         process.call_kernel(path, SYS_setxattr, path, kind.redirect_attribute, entry.target.data(),
                             entry.target.size(), 0);
}

bool create_entries(NamespaceProcess& process, const OverlayKind& kind, const std::vector<Overlay::Entry>& entries) {
  for (const Overlay::Entry& entry : entries) {
    const char* path = entry.path.c_str();
    const bool is_created = S_ISDIR(entry.mode) ? process.call_kernel(path, SYS_mkdirat, AT_FDCWD, path, entry.mode)
                            : S_ISLNK(entry.mode)
                                ? process.call_kernel(path, SYS_symlinkat, entry.target.c_str(), AT_FDCWD, path)
                                : create_file(process, kind, entry);
    if (!is_created) return false;
  }
  for (const Overlay::Entry& entry : entries) {
    if (entry.modified_at_ns == 0) continue;
    ::syscall(SYS_utimensat, AT_FDCWD, entry.path.c_str(), make_file_times(entry.modified_at_ns).data(),
              AT_SYMLINK_NOFOLLOW);
  }
  return true;
}

}  // namespace

const OverlayKind* find_overlay_kind(const std::string& scratch_path) {
  for (const OverlayKind& kind : kOverlayKinds) {
    // In a user namespace, root would lose its access to the files of other users.
    if (kind.has_user_namespace && ::geteuid() == 0) continue;
    const absl::Status status = test_overlay(kind, scratch_path);
    remove_recursively(scratch_path).IgnoreError();
    if (status.ok()) return &kind;
    log_debug("no overlay with options={} and user_namespace={}: {}", kind.options, kind.has_user_namespace,
              get_message(status));
  }
  return nullptr;
}

absl::Status Overlay::make_layers() const {
  for (const char* suffix : kLayerDirectories) {
    const std::string path = sandbox_path_ + suffix;
    if (::mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) return make_errno_status(errno, "cannot create " + path);
  }
  return absl::OkStatus();
}

std::string Overlay::add_file(const std::string& path, mode_t mode, uint64_t size_bytes, int64_t modified_at_ns) {
  add_entry(
      {path, S_IFREG | mode, modified_at_ns, fmt::format("/{}/{}", kLinkDirectory, entries_.size()), "", size_bytes});
  return sandbox_path_ + "/layers/data" + entries_.back().target;
}

absl::StatusOr<std::unique_ptr<TaskNamespace>> Overlay::mount_layers(const std::string& constant_path) {
  entries_.push_back({std::string(kLinkDirectory), S_IFCHR});
  const std::vector<Entry> entries = std::exchange(entries_, {});
  const std::string layers_path = sandbox_path_ + "/layers";
  const std::string working_path = sandbox_path_ + "/work";
  FileDescriptor covered_directory;
  const auto mount_inputs = [&](NamespaceProcess& process) {
    const char* layers = layers_path.c_str();
    return process.open_path(layers, O_PATH, covered_directory) &&
           process.call_kernel("mount tmpfs", SYS_mount, "handoff", layers, "tmpfs", 0L, "mode=0755") &&
           process.call_kernel(layers, SYS_chdir, layers) && create_entries(process, kind_, entries) &&
           process.call_kernel(layers, SYS_fchdir, covered_directory.get()) &&
           process.call_kernel("mount overlay", SYS_mount, "handoff", "../work", "overlay", 0L, kind_.options) &&
           process.open_path(working_path.c_str(), O_RDONLY, working_directory_);
  };
  auto result = TaskNamespace::create({sandbox_path_, kind_.has_user_namespace, constant_path, mount_inputs});
  if (!result.ok()) return add_context(result.status(), "cannot mount the overlay of the inputs");
  return result;
}

absl::Status Overlay::check_writeback() const {
  // On a volatile overlay, a sync only reports these errors.
  const int error_number = ::fsync(working_directory_.get()) == 0 ? 0 : errno;
  return make_writeback_status(error_number, "a file of the worker's file system");
}

bool Overlay::has_overlay_attributes(const std::string& path) {
  char names[1024];
  const ssize_t size_bytes = ::llistxattr(path.c_str(), names, sizeof(names));
  return size_bytes < 0 || std::string_view(names, size_bytes).find(".overlay.") != std::string_view::npos;
}

}  // namespace handoff::worker
