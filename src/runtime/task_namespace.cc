#include "runtime/task_namespace.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/file.h"
#include "base/log.h"
#include "runtime/constant_path.h"

// The alias of clone(2) that sanitizers do not mistake for a fork.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace handoff::worker {
namespace {

constexpr size_t kChildStackBytes = 64 << 10;
constexpr char kParentPath[] = "/var/opt";
static_assert(std::string_view(kConstantSandboxPath).starts_with(kParentPath));

// An entry of kParentPath on the machine.
struct ParentEntry {
  std::string name;
  std::string path;
  std::string link_target;  // Empty unless it is a symbolic link.
  bool is_directory = false;
};

absl::StatusOr<std::vector<ParentEntry>> list_parent_entries() {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(kParentPath));
  std::vector<ParentEntry> entries;
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", kParentPath, name);
    if (path == kConstantSandboxPath || path == kConstantPathRoot)
      return absl::AlreadyExistsError(path + " exists, and must not be hidden");
    std::error_code error;
    entries.push_back(
        {name, path, std::filesystem::read_symlink(path, error), std::filesystem::is_directory(path, error)});
  }
  return entries;
}

bool bind_tree(NamespaceProcess& process, const char* source, const char* target) {
  return process.call_kernel(target, SYS_mount, source, target, nullptr, long{MS_BIND | MS_REC}, nullptr);
}

// The working directory of `process` must be the covered kParentPath.
bool restore_entry(NamespaceProcess& process, const ParentEntry& entry) {
  const char* path = entry.path.c_str();
  if (!entry.link_target.empty())
    return process.call_kernel(path, SYS_symlinkat, entry.link_target.c_str(), AT_FDCWD, path);
  return (entry.is_directory ? process.call_kernel(path, SYS_mkdirat, AT_FDCWD, path, 0755)
                             : process.write_text(path, "", 0644)) &&
         bind_tree(process, entry.name.c_str(), path);
}

bool create_entry(NamespaceProcess& process, const ConstantPathEntry& entry) {
  const char* path = entry.path.c_str();
  return entry.link_target.empty()
             ? process.call_kernel(path, SYS_mkdirat, AT_FDCWD, path, 0755)
             : process.call_kernel(path, SYS_symlinkat, entry.link_target.c_str(), AT_FDCWD, path);
}

// A worker cannot create the mount point in kParentPath. So a tmpfs covers that directory, and shows its entries again.
// The tmpfs is read-only, because a file that a task created there would be lost.
bool mount_constant_path(NamespaceProcess& process, const std::vector<ParentEntry>& entries,
                         const std::vector<ConstantPathEntry>& path_entries, const char* sandbox_path,
                         const char* constant_path) {
  return process.call_kernel(kParentPath, SYS_chdir, kParentPath) &&
         process.call_kernel("mount tmpfs", SYS_mount, "handoff", kParentPath, "tmpfs", 0L, "mode=0755") &&
         std::ranges::all_of(entries, [&](const ParentEntry& entry) { return restore_entry(process, entry); }) &&
         std::ranges::all_of(path_entries,
                             [&](const ConstantPathEntry& entry) { return create_entry(process, entry); }) &&
         process.call_kernel(kConstantSandboxPath, SYS_symlinkat, constant_path, AT_FDCWD, +kConstantSandboxPath) &&
         process.call_kernel("remount tmpfs", SYS_mount, nullptr, kParentPath, nullptr,
                             long{MS_REMOUNT | MS_BIND | MS_RDONLY}, nullptr) &&
         bind_tree(process, sandbox_path, constant_path);
}

}  // namespace

bool NamespaceProcess::open_path(const char* path, int flags, FileDescriptor& descriptor) {
  if (!call_kernel(path, SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC)) return false;
  descriptor.reset(result_);
  return true;
}

bool NamespaceProcess::write_text(const char* path, std::string_view text, mode_t mode) {
  if (!call_kernel(path, SYS_openat, AT_FDCWD, path, O_WRONLY | O_CLOEXEC | (mode != 0 ? O_CREAT : 0), mode))
    return false;
  const int file = result_;
  const bool is_written = call_kernel(path, SYS_write, file, text.data(), text.size()) && result_ == std::ssize(text);
  ::syscall(SYS_close, file);
  return is_written;
}

absl::StatusOr<std::unique_ptr<TaskNamespace>> TaskNamespace::create(const Options& options) {
  absl::StatusOr<std::vector<ParentEntry>> entries = std::vector<ParentEntry>();
  std::vector<ConstantPathEntry> path_entries;
  if (!options.constant_path.empty()) {
    entries = list_parent_entries();
    path_entries = list_constant_path_entries(options.constant_path, std::string(kConstantPathRoot));
  }
  if (!entries.ok()) return absl::UnavailableError(entries.status().message());
  const std::string user_map = fmt::format("{0} {0} 1", ::geteuid());
  const std::string group_map = fmt::format("{0} {0} 1", ::getegid());
  auto result = std::make_unique<TaskNamespace>();
  NamespaceProcess process;
  const auto map_user = [&] {
    return process.write_text("/proc/self/setgroups", "deny") && process.write_text("/proc/self/uid_map", user_map) &&
           process.write_text("/proc/self/gid_map", group_map) &&
           process.open_path("/proc/self/ns/user", O_RDONLY, result->user_namespace_);
  };
  auto set_up_namespace = [&] {
    // The machine's later mounts, such as those of an automounter, still reach the task.
    return (!options.has_user_namespace || map_user()) &&
           process.call_kernel("mount --make-rslave /", SYS_mount, nullptr, "/", nullptr, long{MS_REC | MS_SLAVE},
                               nullptr) &&
           (!options.mount_inputs || options.mount_inputs(process)) &&
           (options.constant_path.empty() ||
            mount_constant_path(process, *entries, path_entries, options.sandbox_path.c_str(),
                                options.constant_path.c_str())) &&
           process.open_path("/proc/self/ns/mnt", O_RDONLY, result->view_.mount_namespace) &&
           process.open_path("/", O_PATH, result->view_.root_directory);
  };
  // A process with threads cannot enter a user namespace, so a child does the work.
  const auto stack = std::make_unique_for_overwrite<std::byte[]>(kChildStackBytes);
  const pid_t child =
      __clone([](void* function) { return (*static_cast<decltype(set_up_namespace)*>(function))() ? 0 : 1; },
              stack.get() + kChildStackBytes,
              CLONE_VM | CLONE_VFORK | CLONE_FILES | CLONE_NEWNS | (options.has_user_namespace ? CLONE_NEWUSER : 0),
              &set_up_namespace);
  int wait_status = 0;
  if (child < 0) {
    process.error_number_ = errno;
  } else if (TEMP_FAILURE_RETRY(::waitpid(child, &wait_status, __WALL)) == child && wait_status == 0) {
    return result;
  }
  // ENOSPC would stand for a limit on namespaces here, and not for a full disk.
  return absl::UnavailableError(make_errno_status(process.error_number_, process.step_).message());
}

std::vector<int> TaskNamespace::list_descriptors() const {
  if (!user_namespace_.is_open()) return {view_.mount_namespace.get()};
  return {user_namespace_.get(), view_.mount_namespace.get()};
}

ConstantPaths::ConstantPaths(const std::string& scratch_path) {
  absl::Status status;
  for (const bool has_user_namespace : {false, true}) {
    // In a user namespace, root would lose its access to the files of other users.
    if (has_user_namespace && ::geteuid() == 0) break;
    status = make_directories(scratch_path);
    if (status.ok()) status = TaskNamespace::create({scratch_path, has_user_namespace, get_constant_path({})}).status();
    remove_recursively(scratch_path).IgnoreError();
    if (!status.ok()) continue;
    has_user_namespace_ = has_user_namespace;
    log_info("tasks with constant_directory run in {}/HASH/work", kConstantPathRoot);
    return;
  }
  log_info("constant_directory has no effect on this worker, because no mount namespace is available: {}",
           get_message(status));
}

absl::StatusOr<std::unique_ptr<TaskNamespace>> ConstantPaths::create_namespace(const std::string& sandbox_path,
                                                                               const std::string& constant_path) const {
  auto result = TaskNamespace::create({sandbox_path, has_user_namespace_.value_or(false), constant_path});
  if (!result.ok()) return add_context(result.status(), "cannot mount the sandbox");
  return result;
}

}  // namespace handoff::worker
