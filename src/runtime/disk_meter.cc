#include "runtime/disk_meter.h"

#include <fcntl.h>
#include <sys/inotify.h>

#include <algorithm>
#include <utility>

#include "protocol/task_spec.h"

namespace handoff::worker {
namespace {

// An entry takes about 2 microseconds.
constexpr size_t kEntriesPerUpdate = 512;
constexpr size_t kNewDirectoryEntriesPerUpdate = 2048;
constexpr size_t kBacklogEntriesPerUpdate = 128;
constexpr size_t kVerifiedEntriesPerUpdate = 32;
constexpr size_t kEventBytesPerUpdate = 256 << 10;
constexpr size_t kMaxChangedNameCount = 1 << 20;
// Without IN_MODIFY, so that no write costs an event.
constexpr uint32_t kEventMask = IN_CREATE | IN_CLOSE_WRITE | IN_DELETE | IN_MOVE | IN_ONLYDIR | IN_DONT_FOLLOW;
constexpr uint32_t kRemovalMask = IN_DELETE | IN_MOVED_FROM;

// Adds the owner's read and search permissions to each directory from `root` down to `path`.
void grant_read_access(const std::string& root, const std::string& path) {
  constexpr mode_t kRequiredMode = S_IRUSR | S_IXUSR;
  for (size_t length = root.size();; length = path.find('/', length + 1)) {
    const std::string directory = path.substr(0, length);
    struct stat status;
    if (::lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
    if ((status.st_mode & kRequiredMode) != kRequiredMode) {
      ::fchmodat(AT_FDCWD, directory.c_str(), (status.st_mode & ALLPERMS) | kRequiredMode, AT_SYMLINK_NOFOLLOW);
    }
    if (length == std::string::npos) return;
  }
}

// Calls `operation`, which returns false and sets errno on failure, and repeats it if a directory's mode denied it.
bool run_with_read_access(const std::string& root, const std::string& directory, const auto& operation) {
  if (operation()) return true;
  if (errno != EACCES) return false;
  grant_read_access(root, directory);
  return operation();
}

}  // namespace

DiskMeter::DiskMeter(std::string root, const std::string& excluded_name, ExemptBytesFinder find_exempt_bytes)
    : root_(std::move(root)),
      excluded_path_(root_ + "/" + excluded_name),
      find_exempt_bytes_(std::move(find_exempt_bytes)) {
  directories_[root_];
}

uint64_t DiskMeter::get_file_bytes(ino_t inode) const {
  const auto file = files_.find(inode);
  return file == files_.end() ? 0 : file->second.get_bytes();
}

uint64_t DiskMeter::get_counted_size(const struct stat& status) const {
  const uint64_t size_bytes = std::min<uint64_t>(status.st_size, status.st_blocks * S_BLKSIZE);
  return size_bytes - std::min(size_bytes, find_exempt_bytes_(status).value_or(0));
}

void DiskMeter::update_file(const struct stat& status, int added_name_count) {
  File& file = files_[status.st_ino];
  linked_bytes_ -= file.get_bytes();
  file = {get_counted_size(status), find_exempt_bytes_(status) ? 1 : status.st_nlink,
          file.name_count + added_name_count};
  linked_bytes_ += file.get_bytes();
}

void DiskMeter::remove_entry(const std::string& directory_path, const std::string& name) {
  const auto entry = directories_.at(directory_path).entries.extract(name);
  if (entry.empty()) return;
  if (const ino_t inode = entry.mapped().inode; inode != 0) {
    File& file = files_.at(inode);
    linked_bytes_ -= file.get_bytes();
    --file.name_count;
    file.link_count = std::max<uint64_t>(file.link_count, 2) - 1;
    linked_bytes_ += file.get_bytes();
    if (file.name_count == 0) files_.erase(inode);
    return;
  }
  const std::string path = directory_path + "/" + name;
  std::vector<std::string> names;
  for (const auto& [child_name, child] : directories_.at(path).entries) names.push_back(child_name);
  for (const std::string& child_name : names) remove_entry(path, child_name);
  // A directory that was moved has the same watch under its new path.
  const auto watch = watched_paths_.find(directories_.extract(path).mapped().watch);
  if (watch == watched_paths_.end() || watch->second != path) return;
  ::inotify_rm_watch(events_.get(), watch->first);
  watched_paths_.erase(watch);
}

void DiskMeter::update_entry(const std::string& directory_path, const std::string& name, int parent,
                             const char* stat_path, Walk& walk) {
  struct stat status;
  const auto read_status = [&] { return ::fstatat(parent, stat_path, &status, AT_SYMLINK_NOFOLLOW) == 0; };
  if (!run_with_read_access(root_, directory_path, read_status)) return remove_entry(directory_path, name);
  const std::string path = S_ISDIR(status.st_mode) ? directory_path + "/" + name : "";
  const bool is_directory = !path.empty() && status.st_dev == device_ && path != excluded_path_;
  if (!is_directory && !S_ISREG(status.st_mode)) return remove_entry(directory_path, name);
  const ino_t inode = is_directory ? 0 : status.st_ino;
  const auto& entries = directories_.at(directory_path).entries;
  if (const auto entry = entries.find(name); entry != entries.end() && entry->second.inode != inode) {
    remove_entry(directory_path, name);
  }
  const bool is_new = directories_.at(directory_path).entries.insert_or_assign(name, Entry{inode, ++sequence_}).second;
  if (!is_directory) return update_file(status, is_new);
  directories_[path];
  walk.pending_paths.push_back(path);
}

void DiskMeter::open_next_directory(Walk& walk) {
  walk.path = std::move(walk.pending_paths.back());
  walk.pending_paths.pop_back();
  const auto directory = directories_.find(walk.path);
  if (directory == directories_.end()) return;
  run_with_read_access(root_, walk.path, [&] {
    walk.stream.reset(::opendir(walk.path.c_str()));
    return walk.stream != nullptr;
  });
  if (is_large_) {
    directory->second.watch = ::inotify_add_watch(events_.get(), walk.path.c_str(), kEventMask);
    if (directory->second.watch >= 0) {
      watched_paths_[directory->second.watch] = walk.path;
    } else if (errno != ENOENT && errno != ENOTDIR) {
      is_fully_watched_ = false;
    }
  }
  walk.opened_at = ++sequence_;
  if (struct stat status; device_ == 0 && ::stat(root_.c_str(), &status) == 0) device_ = status.st_dev;
}

void DiskMeter::close_directory(Walk& walk) {
  walk.stream.reset();
  std::vector<std::string> missing_names;
  for (const auto& [name, entry] : directories_.at(walk.path).entries) {
    if (entry.seen_at < walk.opened_at) missing_names.push_back(name);
  }
  for (const std::string& name : missing_names) remove_entry(walk.path, name);
}

void DiskMeter::advance_walk(Walk& walk, size_t entry_count) {
  if (!directories_.contains(walk.path)) walk.stream.reset();
  for (; entry_count > 0 && !walk.is_done(); --entry_count) {
    if (walk.stream == nullptr) {
      open_next_directory(walk);
    } else if (const dirent* entry = ::readdir(walk.stream.get()); entry == nullptr) {
      close_directory(walk);
    } else if (const std::string name = entry->d_name; name != "." && name != "..") {
      update_entry(walk.path, name, ::dirfd(walk.stream.get()), entry->d_name, walk);
    }
  }
}

void DiskMeter::read_events() {
  alignas(inotify_event) char buffer[kEventBytesPerUpdate];
  const ssize_t size_bytes = ::read(events_.get(), buffer, sizeof(buffer));
  had_events_ = size_bytes > 0;
  has_unread_events_ = size_bytes > static_cast<ssize_t>(sizeof(buffer) / 2);
  for (ssize_t offset = 0; offset < size_bytes;) {
    const auto* event = reinterpret_cast<const inotify_event*>(buffer + offset);
    offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
    if ((event->mask & IN_Q_OVERFLOW) || changed_names_.size() >= kMaxChangedNameCount) {
      discovery_ = {.pending_paths = {root_}};
      if (changed_names_.size() >= kMaxChangedNameCount) changed_names_.clear();
    }
    const auto watch = watched_paths_.find(event->wd);
    if (watch == watched_paths_.end()) continue;
    const std::string path = watch->second;
    if ((event->mask & IN_IGNORED) || !directories_.contains(path)) {
      watched_paths_.erase(watch);
    } else if (event->len > 0) {
      // A directory may have been replaced by another of the same name.
      if (event->mask & (IN_ISDIR | kRemovalMask)) remove_entry(path, event->name);
      std::pair<int, std::string> change(event->wd, event->name);
      const bool is_repeated = !changed_names_.empty() && changed_names_.back() == change;
      if (!(event->mask & kRemovalMask) && !is_repeated) changed_names_.push_back(std::move(change));
    }
  }
}

void DiskMeter::update_changed_names() {
  const auto update_name = [this](const std::pair<int, std::string>& change) {
    const auto& [watch, name] = change;
    if (!watched_paths_.contains(watch)) return;
    const std::string path = watched_paths_.at(watch);
    if (directories_.contains(path)) update_entry(path, name, AT_FDCWD, (path + "/" + name).c_str(), new_directories_);
  };
  // Both ends advance, so that a backlog of small files does not hide the large ones that follow it.
  const auto get_batch_size = [this] {
    return std::min<ptrdiff_t>(std::ssize(changed_names_), kBacklogEntriesPerUpdate);
  };
  const auto oldest_end = changed_names_.begin() + get_batch_size();
  std::for_each(changed_names_.begin(), oldest_end, update_name);
  changed_names_.erase(changed_names_.begin(), oldest_end);
  const auto newest_begin = changed_names_.end() - get_batch_size();
  std::for_each(newest_begin, changed_names_.end(), update_name);
  changed_names_.erase(newest_begin, changed_names_.end());
}

void DiskMeter::find_open_files(const ProcessSet& processes) {
  open_files_.clear();
  const std::string prefix = root_ + "/";
  for (pid_t process : processes) {
    for (OpenFile& file : list_open_files(process)) {
      if (!file.target.starts_with(prefix) && !file.target.starts_with(kConstantSandboxPath)) continue;
      const std::optional<struct stat> status = stat_if_writable(file);
      if (status && S_ISREG(status->st_mode)) open_files_[status->st_ino] = std::move(file.link_path);
    }
  }
}

void DiskMeter::measure_open_files() {
  unlinked_bytes_ = 0;
  for (const auto& [inode, link_path] : open_files_) {
    struct stat status;
    if (::stat(link_path.c_str(), &status) != 0 || status.st_ino != inode) continue;
    if (files_.contains(inode)) {
      update_file(status, 0);
    } else if (status.st_nlink == 0 || !is_fully_watched_ || has_backlog()) {
      unlinked_bytes_ += get_counted_size(status);
    }
  }
}

void DiskMeter::update_sizes() {
  if (verification_.is_done()) verification_.pending_paths.push_back(root_);
  advance_walk(verification_, is_large_ && is_fully_watched_ ? kVerifiedEntriesPerUpdate : kEntriesPerUpdate);
  if (!is_large_ && !verification_.is_done()) {
    is_large_ = true;
    events_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    discovery_.pending_paths.push_back(root_);
  } else if (is_large_) {
    read_events();
    update_changed_names();
    advance_walk(new_directories_, kNewDirectoryEntriesPerUpdate);
    advance_walk(discovery_, kBacklogEntriesPerUpdate);
  }
  measure_open_files();
}

void DiskMeter::update_all_sizes() {
  verification_ = {.pending_paths = {root_}};
  advance_walk(verification_, SIZE_MAX);
  measure_open_files();
}

}  // namespace handoff::worker
