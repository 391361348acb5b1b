#include "runtime/overlay.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <filesystem>
#include <memory>

#include "base/file_time.h"
#include "base/log.h"
#include "store/writeback.h"

// The alias of clone(2) that sanitizers do not mistake for a fork.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace handoff::worker {

struct OverlayKind {
  const char* options;
  const char* metacopy_attribute;
  const char* redirect_attribute;
  bool has_user_namespace;
};

namespace {

constexpr size_t kChildStackBytes = 64 << 10;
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
  HANDOFF_RETURN_IF_ERROR(overlay.mount_layers());
  HANDOFF_ASSIGN_OR_RETURN(const std::string file_path, overlay.resolve_path(path + "/work/x"));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(file_path, O_WRONLY | O_APPEND));
  HANDOFF_RETURN_IF_ERROR(write_all(file.get(), "b"));
  const bool is_copied = read_file(file_path).value_or("") == "ab" && read_file(data_path).value_or("") == "a";
  return is_copied ? absl::OkStatus() : absl::UnimplementedError("the kernel does not follow the redirect");
}

}  // namespace

// Creates the namespaces in a child process, because a process with threads cannot enter a user namespace.
class Overlay::Mounter {
 public:
  explicit Mounter(Overlay& overlay) : overlay_(overlay) {}

  absl::Status run_child() {
    const auto stack = std::make_unique_for_overwrite<std::byte[]>(kChildStackBytes);
    const pid_t child = __clone(
        [](void* mounter) { return static_cast<Mounter*>(mounter)->mount_layers() ? 0 : 1; },
        stack.get() + kChildStackBytes,
        CLONE_VM | CLONE_VFORK | CLONE_FILES | CLONE_NEWNS | (overlay_.kind_.has_user_namespace ? CLONE_NEWUSER : 0),
        this);
    int wait_status = 0;
    if (child < 0) {
      error_number_ = errno;
    } else if (TEMP_FAILURE_RETRY(::waitpid(child, &wait_status, __WALL)) == child && wait_status == 0) {
      return absl::OkStatus();
    }
    // The result has no error number, because ENOSPC would stand for a limit on namespaces and not for a full disk.
    return absl::UnavailableError(make_errno_status(error_number_, step_).message());
  }

 private:
  // The child runs on the memory of its suspended parent. It makes raw system calls, which take no lock.
  template <typename... Arguments>
  bool call_kernel(const char* step, long number, Arguments... arguments) {
    result_ = static_cast<int>(::syscall(number, arguments...));
    if (result_ >= 0) return true;
    step_ = step;
    error_number_ = errno;
    return false;
  }

  bool open_path(const char* path, int flags, FileDescriptor& descriptor) {
    if (!call_kernel(path, SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC)) return false;
    descriptor.reset(result_);
    return true;
  }

  bool write_text(const char* path, std::string_view text, mode_t mode = 0) {
    if (!call_kernel(path, SYS_openat, AT_FDCWD, path, O_WRONLY | O_CLOEXEC | (mode != 0 ? O_CREAT : 0), mode))
      return false;
    const int file = result_;
    const bool is_written = call_kernel(path, SYS_write, file, text.data(), text.size()) && result_ == std::ssize(text);
    ::syscall(SYS_close, file);
    return is_written;
  }

  bool create_file(const Entry& entry) {
    const char* path = entry.path.c_str();
    const OverlayKind& kind = overlay_.kind_;
    if (S_ISREG(entry.mode) && entry.target.empty()) return write_text(path, entry.bytes, entry.mode & ALLPERMS);
    if (!call_kernel(path, SYS_mknodat, AT_FDCWD, path, entry.mode, 0)) return false;
    if (S_ISCHR(entry.mode)) return true;
    return call_kernel(path, SYS_truncate, path, entry.size_bytes) &&
           call_kernel(path, SYS_setxattr, path, kind.metacopy_attribute, "", 0L, 0) &&
           call_kernel(path, SYS_setxattr, path, kind.redirect_attribute, entry.target.data(), entry.target.size(), 0);
  }

  bool create_entries() {
    for (const Entry& entry : overlay_.entries_) {
      const char* path = entry.path.c_str();
      const bool is_created = S_ISDIR(entry.mode) ? call_kernel(path, SYS_mkdirat, AT_FDCWD, path, entry.mode)
                              : S_ISLNK(entry.mode)
                                  ? call_kernel(path, SYS_symlinkat, entry.target.c_str(), AT_FDCWD, path)
                                  : create_file(entry);
      if (!is_created) return false;
    }
    for (const Entry& entry : overlay_.entries_) {
      if (entry.modified_at_ns == 0) continue;
      ::syscall(SYS_utimensat, AT_FDCWD, entry.path.c_str(), make_file_times(entry.modified_at_ns).data(),
                AT_SYMLINK_NOFOLLOW);
    }
    return true;
  }

  bool mount_layers() {
    if (overlay_.kind_.has_user_namespace &&
        !(write_text("/proc/self/setgroups", "deny") && write_text("/proc/self/uid_map", user_map_) &&
          write_text("/proc/self/gid_map", group_map_) &&
          open_path("/proc/self/ns/user", O_RDONLY, overlay_.user_namespace_))) {
      return false;
    }
    const char* layers = layers_path_.c_str();
    // The machine's later mounts, such as those of an automounter, still reach the task.
    return call_kernel("mount --make-rslave /", SYS_mount, nullptr, "/", nullptr, long{MS_REC | MS_SLAVE}, nullptr) &&
           open_path(layers, O_PATH, covered_directory_) &&
           call_kernel("mount tmpfs", SYS_mount, "handoff", layers, "tmpfs", 0L, "mode=0755") &&
           call_kernel(layers, SYS_chdir, layers) && create_entries() &&
           call_kernel(layers, SYS_fchdir, covered_directory_.get()) &&
           call_kernel("mount overlay", SYS_mount, "handoff", "../work", "overlay", 0L, overlay_.kind_.options) &&
           open_path("/proc/self/ns/mnt", O_RDONLY, overlay_.view_.mount_namespace) &&
           open_path(working_path_.c_str(), O_RDONLY, overlay_.working_directory_) &&
           open_path("/", O_PATH, overlay_.view_.root_directory);
  }

  Overlay& overlay_;
  const std::string layers_path_ = overlay_.sandbox_path_ + "/layers";
  const std::string working_path_ = overlay_.sandbox_path_ + "/work";
  const std::string user_map_ = fmt::format("{0} {0} 1", ::geteuid());
  const std::string group_map_ = fmt::format("{0} {0} 1", ::getegid());
  FileDescriptor covered_directory_;
  int result_ = 0;
  const char* step_ = "clone";
  int error_number_ = EINTR;
};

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

absl::Status Overlay::mount_layers() {
  entries_.push_back({std::string(kLinkDirectory), S_IFCHR});
  const absl::Status status = Mounter(*this).run_child();
  entries_ = {};
  return add_context(status, "cannot mount the overlay of the inputs");
}

std::vector<int> Overlay::list_namespace_descriptors() const {
  if (!user_namespace_.is_open()) return {view_.mount_namespace.get()};
  return {user_namespace_.get(), view_.mount_namespace.get()};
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
