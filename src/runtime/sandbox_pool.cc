#include "runtime/sandbox_pool.h"

#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file.h"
#include "base/removal_count.h"

namespace handoff::worker {
namespace {

constexpr mode_t kDirectoryMode = 0755;
// An idle sandbox is not adapted if that takes more directory removals than a new sandbox takes creations.
constexpr size_t kMaxSurplusCount = 4;
constexpr off_t kPageBytes = 4096;

absl::Status make_directory(const std::string& path) {
  return ::mkdir(path.c_str(), kDirectoryMode) == 0 ? absl::OkStatus()
                                                    : make_errno_status(errno, "cannot create " + path);
}

// Keeps a file for the next attempt, which costs less than a new inode, and truncates it if it exceeds
// `max_size_bytes`. Fails if the task has linked it, mounted on it or changed its mode, or if it is open, as a log is
// for `handoff logs`.
bool recycle_file(int parent, const std::string& name, off_t max_size_bytes = 0) {
  if (is_mount_point(parent, name.c_str())) return false;
  const FileDescriptor file(::openat(parent, name.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  struct stat status;
  if (::fstat(file.get(), &status) != 0 || status.st_nlink != 1 ||
      (status.st_mode & (S_IFMT | S_IRWXU)) != (S_IFREG | S_IRUSR | S_IWUSR)) {
    return false;
  }
  // The kernel grants this lease only to the sole open descriptor.
  return ::fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 &&
         (status.st_size <= max_size_bytes || ::ftruncate(file.get(), 0) == 0);
}

bool recycle_input_copy(int parent, const std::string& name) {
  struct stat status;
  return ::fstatat(parent, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 && S_ISREG(status.st_mode) &&
         status.st_nlink == 1 && !is_mount_point(parent, name.c_str()) &&
         ::fchmodat(parent, name.c_str(), S_IRUSR | S_IWUSR, 0) == 0 && recycle_file(parent, name);
}

// Empties a sandbox down to its reusable directories and files. A method fails if a task has changed a directory.
class SandboxCleaner {
 public:
  SandboxCleaner(const std::string& path, StagingMethod method, off_t max_list_bytes)
      : path_(path), method_(method), max_list_bytes_(max_list_bytes) {}

  bool clean_sandbox() {
    const int required_count = method_ == StagingMethod::kOverlay ? 2 : 3;
    return clean_directory(AT_FDCWD, path_, path_, Level::kRoot) && fixed_directory_count_ == required_count;
  }

  InputLayout take_input_layout() { return std::move(input_layout_); }

 private:
  enum class Level { kRoot, kWork, kInputs, kProducer, kTemporary, kLeaf };

  // Returns the level of a subdirectory that stays.
  std::optional<Level> keep_directory(Level parent_level, const std::string& path, const std::string& name) {
    if (method_ == StagingMethod::kOverlay) {
      if (std::ranges::count(kLayerDirectories, std::string_view(path).substr(path_.size())) > 0) return Level::kLeaf;
      // Such attributes would change what the next overlay shows.
      if (name == "in" || ((name == "out" || name == "tmp") && Overlay::has_overlay_attributes(path)))
        return std::nullopt;
    }
    if (parent_level == Level::kInputs) {
      input_layout_.try_emplace(name);
      return Level::kProducer;
    }
    if (parent_level == Level::kRoot && name == "tmp") return Level::kTemporary;
    const bool is_fixed =
        parent_level == Level::kRoot ? name == "work" : parent_level == Level::kWork && (name == "in" || name == "out");
    if (!is_fixed) return std::nullopt;
    ++fixed_directory_count_;
    return name == "work" ? Level::kWork : name == "in" ? Level::kInputs : Level::kLeaf;
  }

  bool keep_file(int parent, const std::string& parent_path, Level parent_level, const std::string& name) {
    if (parent_level == Level::kRoot) {
      if (name == "inputs.tsv" || name == "outputs.tsv") return recycle_file(parent, name, max_list_bytes_);
      return (name == "stdout" || name == "stderr") && recycle_file(parent, name);
    }
    if (parent_level != Level::kProducer || method_ != StagingMethod::kCopies) return false;
    std::string& file_name = input_layout_.at(parent_path.substr(parent_path.rfind('/') + 1));
    if (!file_name.empty() || !recycle_input_copy(parent, name)) return false;
    file_name = name;
    return true;
  }

  bool clean_directory(int parent, const std::string& name, const std::string& path, Level level) {
    FileDescriptor descriptor(::openat(parent, name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    struct stat status;
    if (::fstat(descriptor.get(), &status) != 0 || is_mount_point(parent, name.c_str())) return false;
    if (level == Level::kRoot) root_mode_ = status.st_mode;
    if (status.st_mode != (level == Level::kTemporary ? S_IFDIR | S_IRWXU : root_mode_)) return false;
    alignas(dirent64) char buffer[4096];
    while (const ssize_t size_bytes = ::getdents64(descriptor.get(), buffer, sizeof(buffer))) {
      if (size_bytes < 0) return false;
      for (ssize_t offset = 0; offset < size_bytes;) {
        const auto* entry = reinterpret_cast<const dirent64*>(buffer + offset);
        offset += entry->d_reclen;
        if (!clean_entry(descriptor.get(), *entry, path, level)) return false;
      }
    }
    return true;
  }

  bool clean_entry(int parent, const dirent64& entry, const std::string& parent_path, Level parent_level) {
    const std::string name = entry.d_name;
    if (name == "." || name == "..") return true;
    if (entry.d_type == DT_REG && keep_file(parent, parent_path, parent_level, name)) return true;
    if (entry.d_type != DT_DIR) {
      if (::unlinkat(parent, entry.d_name, 0) != 0) return false;
      ++removed_entry_count;
      return true;
    }
    const std::string path = parent_path + "/" + name;
    const std::optional<Level> level = keep_directory(parent_level, path, name);
    return level ? clean_directory(parent, name, path, *level) : remove_recursively(path).ok();
  }

  const std::string& path_;
  const StagingMethod method_;
  const off_t max_list_bytes_;
  mode_t root_mode_ = 0;
  int fixed_directory_count_ = 0;
  InputLayout input_layout_;
};

// Renames the recycled file `old_name` of `directory`, if there is one, or removes it if `new_name` is empty.
absl::Status rename_recycled_file(const std::string& directory, const std::string& old_name,
                                  const std::string& new_name) {
  if (old_name.empty() || old_name == new_name) return absl::OkStatus();
  const std::string old_path = directory + "/" + old_name;
  const bool is_renamed = !new_name.empty() && ::rename(old_path.c_str(), (directory + "/" + new_name).c_str()) == 0;
  return is_renamed ? absl::OkStatus() : remove_recursively(old_path);
}

// Turns the subdirectories of `directory` from `old_layout` into `new_layout`.
absl::Status rename_directories(const std::string& directory, const InputLayout& old_layout,
                                const InputLayout& new_layout) {
  std::vector<std::pair<std::string, std::string>> surplus;  // The path of a directory and the name of its file.
  for (const auto& [name, file_name] : old_layout) {
    if (!new_layout.contains(name)) surplus.emplace_back(directory + name, file_name);
  }
  for (const auto& [name, file_name] : new_layout) {
    const std::string path = directory + name;
    if (const auto entry = old_layout.find(name); entry != old_layout.end()) {
      HANDOFF_RETURN_IF_ERROR(rename_recycled_file(path, entry->second, file_name));
    } else if (!surplus.empty() && ::rename(surplus.back().first.c_str(), path.c_str()) == 0) {
      HANDOFF_RETURN_IF_ERROR(rename_recycled_file(path, surplus.back().second, file_name));
      surplus.pop_back();
    } else {
      HANDOFF_RETURN_IF_ERROR(make_directory(path));
    }
  }
  for (const auto& [path, file_name] : surplus) HANDOFF_RETURN_IF_ERROR(remove_recursively(path));
  return absl::OkStatus();
}

}  // namespace

std::optional<SandboxPool::IdleSandbox> SandboxPool::take_idle_sandbox(JobId job, bool has_overlay,
                                                                       size_t input_name_count) {
  const auto get_distance = [&](const IdleSandbox& sandbox) {
    const size_t count = sandbox.input_layout.size();
    if (sandbox.job != job || sandbox.has_overlay != has_overlay || count > input_name_count + kMaxSurplusCount)
      return SIZE_MAX;
    return std::max(count, input_name_count) - std::min(count, input_name_count);
  };
  const std::lock_guard lock(mutex_);
  const auto best = std::ranges::min_element(idle_sandboxes_, {}, get_distance);
  if (best == idle_sandboxes_.end() || get_distance(*best) == SIZE_MAX) return std::nullopt;
  IdleSandbox sandbox = std::move(*best);
  idle_sandboxes_.erase(best);
  return sandbox;
}

std::string SandboxPool::register_path(const std::string& job_directory) {
  const std::lock_guard lock(mutex_);
  return *paths_.insert(fmt::format("{}/sandbox-{}", job_directory, ++last_serial_)).first;
}

bool SandboxPool::recycle_sandbox(JobId job, StagingMethod method, const std::string& path) {
  // A program outside the attempt may know the old path, and its late write must not reach the next attempt.
  const std::string new_path = register_path(path.substr(0, path.rfind('/')));
  if (::rename(path.c_str(), new_path.c_str()) == 0) {
    SandboxCleaner cleaner(new_path, method, keeps_list_pages_ ? kPageBytes : 0);
    if (cleaner.clean_sandbox()) {
      const std::lock_guard lock(mutex_);
      if (static_cast<size_t>(std::ranges::count(idle_sandboxes_, job, &IdleSandbox::job)) < max_idle_count_) {
        idle_sandboxes_.push_back({job, new_path, method == StagingMethod::kOverlay, cleaner.take_input_layout()});
        return true;
      }
    }
    // The periodic scan removes it if this fails.
    ::rename(new_path.c_str(), path.c_str());
  }
  const std::lock_guard lock(mutex_);
  paths_.erase(new_path);
  return false;
}

absl::Status SandboxPool::acquire_sandbox(JobId job, StagingMethod method, const InputLayout& input_layout,
                                          std::string& path) {
  const bool has_overlay = method == StagingMethod::kOverlay;
  if (std::optional<IdleSandbox> idle = take_idle_sandbox(job, has_overlay, input_layout.size())) {
    if (::access(idle->path.c_str(), F_OK) == 0) {
      path = idle->path;
      return rename_directories(path + "/work/in/", idle->input_layout, input_layout);
    }
    const std::lock_guard lock(mutex_);
    paths_.erase(idle->path);
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::string job_directory, store_.make_job_directory(job));
  path = register_path(job_directory);
  // The tasks of a dead worker may have kept this name from being removed.
  HANDOFF_RETURN_IF_ERROR(remove_recursively(path));
  for (const char* suffix : {"", "/work", "/work/out"}) HANDOFF_RETURN_IF_ERROR(make_directory(path + suffix));
  if (!has_overlay) HANDOFF_RETURN_IF_ERROR(make_directory(path + "/work/in"));
  return rename_directories(path + "/work/in/", {}, input_layout);
}

absl::Status SandboxPool::release_sandbox(JobId job, StagingMethod method, const std::string& path, bool may_reuse) {
  store_.get_free_space().measure_before_delete();
  if (!may_reuse || !recycle_sandbox(job, method, path)) {
    HANDOFF_RETURN_IF_ERROR(remove_recursively(path, /*detaches_mounts=*/true));
  }
  const std::lock_guard lock(mutex_);
  paths_.erase(path);
  return absl::OkStatus();
}

void SandboxPool::forget_job(JobId job) {
  const std::lock_guard lock(mutex_);
  std::erase_if(idle_sandboxes_,
                [&](const IdleSandbox& sandbox) { return sandbox.job == job && paths_.erase(sandbox.path); });
}

bool SandboxPool::contains_sandbox(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return paths_.contains(path);
}

}  // namespace handoff::worker
