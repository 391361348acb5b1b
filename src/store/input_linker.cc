#include "store/input_linker.h"

#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "base/file.h"
#include "base/file_time.h"

namespace handoff::worker {

struct LinkedFile {
  std::shared_ptr<SharedFile> file;
  size_t reference_count = 0;  // Guarded by the mutex of the InputLinker.

  std::mutex mutex;                     // Guards the rest.
  std::optional<struct stat> original;  // At the first link.
  int64_t modified_at_ns = 0;           // What that link has requested.
  std::unique_ptr<ChangeWatcher::Watch> watch;
  FileDescriptor lease;
  bool has_changed_bytes = false;
  std::vector<InputLinks*> users;
};

namespace {

using Phase = InputLinks::Phase;

// False from the moment that a writer arrives: F_GETLEASE then returns the type that the lease must take.
bool has_lease(const FileDescriptor& lease) { return ::fcntl(lease.get(), F_GETLEASE) == F_RDLCK; }

// Returns the users whose processes can have changed the file.
std::vector<InputLinks*> list_possible_authors(const LinkedFile& linked) {
  std::vector<InputLinks*> users = linked.users;
  std::erase_if(users, [](const InputLinks* user) {
    return user->is_behind_overlay || user->phase == Phase::kNotStarted || user->phase == Phase::kFinished;
  });
  return users;
}

// Returns a path of the linked inode, and its attributes in `status`. The task may have replaced `link_path`, and the
// store may have deleted the replica.
std::optional<std::string> find_inode(const LinkedFile& linked, const std::string& link_path, struct stat& status) {
  for (const std::string* path : {&std::as_const(linked.file->path), &link_path}) {
    if (::lstat(path->c_str(), &status) == 0 && status.st_ino == linked.original->st_ino) return *path;
  }
  if (::fstat(linked.lease.get(), &status) != 0) return std::nullopt;
  return "/proc/self/fd/" + std::to_string(linked.lease.get());
}

bool has_equal_attributes(const struct stat& left, const struct stat& right) {
  return left.st_mode == right.st_mode && left.st_uid == right.st_uid && left.st_gid == right.st_gid &&
         get_modification_time(left) == get_modification_time(right);
}

// Returns whether the file at `path` has the mode, owner and time of `expected` afterwards.
bool restore_attributes(const std::string& path, const struct stat& expected) {
  const bool has_owner = ::chown(path.c_str(), expected.st_uid, expected.st_gid) == 0;
  ::chmod(path.c_str(), expected.st_mode & ALLPERMS);
  set_modification_time(path.c_str(), get_modification_time(expected));
  struct stat status;
  return has_owner && ::stat(path.c_str(), &status) == 0 && has_equal_attributes(status, expected);
}

// Links the file at `path`. The first link also gives the file its mode and time.
bool create_link(LinkedFile& linked, const std::string& path, int64_t modified_at_ns) {
  const SharedFile& file = *linked.file;
  struct stat status;
  if (::link(file.path.c_str(), path.c_str()) != 0 || ::stat(path.c_str(), &status) != 0) return false;
  if (linked.original) return status.st_ino == linked.original->st_ino && modified_at_ns == linked.modified_at_ns;
  if ((status.st_mode & ALLPERMS) != file.mode ||
      (modified_at_ns != 0 && get_modification_time(status) != modified_at_ns)) {
    ::chmod(path.c_str(), file.mode);
    if (modified_at_ns != 0) set_modification_time(path.c_str(), modified_at_ns);
    if (::stat(path.c_str(), &status) != 0) return false;
  }
  linked.original = status;
  linked.modified_at_ns = modified_at_ns;
  return true;
}

}  // namespace

bool InputLinker::link_file(const std::shared_ptr<SharedFile>& file, const std::string& path, int64_t modified_at_ns,
                            Guard guard, InputLinks& links) {
  // Its pages could turn into zeros while the attempt reads them. A copy is verified as it is made.
  if (!check_writeback(*file, -1).ok()) return false;
  std::unique_lock files_lock(mutex_);
  const auto linked = files_.try_emplace(file.get(), std::make_shared<LinkedFile>(file)).first->second;
  ++linked->reference_count;
  files_lock.unlock();

  std::unique_lock lock(linked->mutex);
  // A write through one of two links in a sandbox would change both.
  if ((links.is_behind_overlay || std::ranges::count(linked->users, &links) == 0) &&
      (!linked->original || check_file(*linked, "", /*queries_watch=*/true)) &&
      create_link(*linked, path, modified_at_ns) && (acquire_guard(*linked, guard, path) || links.is_behind_overlay)) {
    linked->users.push_back(&links);
    links.files.push_back({linked, path});
    links.sizes_by_inode[linked->original->st_ino] = file->digest.size_bytes;
    return true;
  }
  lock.unlock();
  ::unlink(path.c_str());
  release_file(linked);
  return false;
}

bool InputLinker::acquire_guard(LinkedFile& linked, Guard guard, const std::string& path) {
  if (linked.lease.is_open()) return true;
  if (guard == Guard::kWatch) {
    if (!linked.watch) linked.watch = store_.get_verifier().get_watcher().add_watch(path);
    return linked.watch != nullptr;
  }
  if (lease_count_ >= max_lease_count_) return false;
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (::fcntl(descriptor.get(), F_SETLEASE, F_RDLCK) != 0) return false;
  linked.lease = std::move(descriptor);
  ++lease_count_;
  return true;
}

void InputLinker::release_file(const std::shared_ptr<LinkedFile>& linked) {
  {
    const std::lock_guard lock(mutex_);
    if (--linked->reference_count > 0) return;
    files_.erase(linked->file.get());
  }
  const std::lock_guard lock(linked->mutex);
  lease_count_ -= linked->lease.is_open();
  linked->lease.reset();
  linked->watch.reset();
  linked->original.reset();
}

void InputLinker::start_attempt(InputLinks& links) {
  for (const auto& [linked, path] : links.files) {
    const std::lock_guard lock(linked->mutex);
    if (!check_file(*linked, path, /*queries_watch=*/!links.is_behind_overlay)) invalidate_user(links);
  }
  if (!links.is_invalidated) links.phase = Phase::kRunning;
}

void InputLinker::check_links(InputLinks& links) {
  for (const auto& [linked, path] : links.files) {
    const std::lock_guard lock(linked->mutex);
    check_file(*linked, path, /*queries_watch=*/true);
    struct stat status;
    const std::optional<std::string> inode_path = find_inode(*linked, path, status);
    const FileDescriptor descriptor(inode_path ? ::open(inode_path->c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC) : -1);
    if (check_writeback(*linked->file, descriptor.get()).ok()) continue;
    handle_byte_change(*linked);
    invalidate_user(links);
  }
}

void InputLinker::finish_attempt(InputLinks& links) {
  if (links.phase == Phase::kFinished) return;
  // The changes of this attempt must be found while it still counts as a possible author.
  check_links(links);
  links.phase = Phase::kFinished;
  if (links.is_behind_overlay) return;
  for (const auto& [linked, path] : links.files) {
    const std::lock_guard lock(linked->mutex);
    check_file(*linked, path, /*queries_watch=*/false);
  }
}

void InputLinker::release_links(InputLinks& links) {
  for (const auto& [linked, path] : std::exchange(links.files, {})) {
    {
      const std::lock_guard lock(linked->mutex);
      std::erase(linked->users, &links);
    }
    release_file(linked);
  }
}

void InputLinker::handle_lease_breaks() {
  if (lease_count_ == 0) return;
  std::vector<std::shared_ptr<LinkedFile>> files;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [file, linked] : files_) files.push_back(linked);
  }
  for (const std::shared_ptr<LinkedFile>& linked : files) {
    const std::lock_guard lock(linked->mutex);
    if (linked->lease.is_open() && !has_lease(linked->lease)) handle_byte_change(*linked);
  }
}

void InputLinker::check_next_files() {
  constexpr int kMaxFileCount = 256;
  for (int count = 0; count < kMaxFileCount; ++count) {
    std::unique_lock files_lock(mutex_);
    if (unchecked_files_.empty() && count == 0) {
      for (const auto& [file, linked] : files_) unchecked_files_.push_back(linked);
    }
    if (unchecked_files_.empty()) return;
    const std::shared_ptr<LinkedFile> linked = unchecked_files_.back().lock();
    unchecked_files_.pop_back();
    files_lock.unlock();
    if (!linked) continue;
    const std::lock_guard lock(linked->mutex);
    if (linked->original) check_file(*linked, "", /*queries_watch=*/false);
  }
}

bool InputLinker::check_file(LinkedFile& linked, const std::string& path, bool queries_watch) {
  if (linked.has_changed_bytes) return false;
  struct stat status;
  const std::optional<std::string> inode_path = find_inode(linked, path, status);
  if (!inode_path && path.empty()) return false;  // Each user still checks its own link.
  const bool has_guard = linked.watch || linked.lease.is_open();
  // The watch of a file that the worker cannot read cannot be queried, which counts as a change.
  if (!inode_path || status.st_size != linked.original->st_size ||
      (linked.lease.is_open() && !has_lease(linked.lease)) ||
      (linked.watch && queries_watch && !linked.watch->is_unchanged(*inode_path)) ||
      (!has_guard && get_modification_time(status) != get_modification_time(*linked.original))) {
    handle_byte_change(linked);
    return false;
  }
  if (has_equal_attributes(status, *linked.original)) return true;
  // A write also sets the time, so the watch decides whether the attributes are all that has changed.
  if (linked.watch && !queries_watch) return check_file(linked, path, /*queries_watch=*/true);

  const std::vector<InputLinks*> authors = list_possible_authors(linked);
  if (authors.empty() && restore_attributes(*inode_path, *linked.original)) return true;
  if (authors.empty()) handle_byte_change(linked);
  if (!authors.empty() && linked.file->is_replica) callbacks_.on_replica_attributes_changed(linked.file->id);
  if (authors.size() < 2) return false;
  record_conflict(*linked.file);
  for (InputLinks* author : authors) invalidate_user(*author);
  return false;
}

// Even a sole user may not be the writer, because another task can have moved its link out of its sandbox.
void InputLinker::handle_byte_change(LinkedFile& linked) {
  if (std::exchange(linked.has_changed_bytes, true)) return;
  SharedFile& file = *linked.file;
  file.is_damaged = true;
  if (!list_possible_authors(linked).empty()) record_conflict(file);
  if (file.is_replica) callbacks_.on_replica_damaged(file.id);
  for (InputLinks* user : linked.users) {
    if (user->phase != Phase::kFinished) invalidate_user(*user);
  }
}

void InputLinker::record_conflict(const SharedFile& file) const {
  if (const std::shared_ptr<SharedFile> replica = store_.find_replica(file.id)) replica->has_conflict = true;
}

void InputLinker::invalidate_user(InputLinks& user) const {
  if (!user.is_invalidated.exchange(true)) callbacks_.on_invalidated(user.sandbox);
}

}  // namespace handoff::worker
