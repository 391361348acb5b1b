#include "store/input_linker.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <optional>

#include "base/file.h"
#include "base/file_time.h"
#include "base/log.h"

namespace handoff::worker {

struct LeasedFile {
  std::shared_ptr<SharedFile> file;
  size_t reference_count = 0;  // Guarded by the mutex of the InputLinker.

  std::mutex mutex;  // Guards the rest.
  FileDescriptor descriptor;
  ino_t inode = 0;
  int64_t modified_at_ns = 0;  // At the last link.
  bool is_broken = false;
  std::vector<InputLinks*> users;
};

namespace {

// False from the moment that a writer arrives: F_GETLEASE then returns the type that the lease must take. Also false
// after the kernel has revoked a lease whose break was not handled within /proc/sys/fs/lease-break-time.
bool has_lease(const LeasedFile& lease) { return ::fcntl(lease.descriptor.get(), F_GETLEASE) == F_RDLCK; }

// Whether a process waits in open(2) for the break of the lease. Such a process already counts as a writer, which
// makes the kernel refuse a read lease. An open with O_NONBLOCK, as that of truncate(1), has failed instead.
bool has_blocked_writer(const LeasedFile& lease) { return ::fcntl(lease.descriptor.get(), F_SETLEASE, F_RDLCK) != 0; }

// Returns the processes that wait for the break of the lease. The id of one in another PID namespace is 0.
std::vector<pid_t> list_blocked_writers(const LeasedFile& lease) {
  std::vector<pid_t> writers;
  bool follows_lease = false;
  for (absl::string_view line : absl::StrSplit(read_file("/proc/locks").value_or(""), '\n')) {
    // "1: LEASE BREAKING UNLCK PID MAJOR:MINOR:INODE 0 EOF", and then "1: -> LEASE BREAKER WRITE PID ..." for each.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (fields.size() < 6) continue;
    if (fields[1] != "->") {
      follows_lease = fields[1] == "LEASE" && fields[4] == std::to_string(::getpid()) &&
                      fields[5].ends_with(":" + std::to_string(lease.inode));
    } else if (pid_t writer = 0; follows_lease) {
      writers.push_back(absl::SimpleAtoi(fields[5], &writer) ? writer : 0);
    }
  }
  return writers;
}

bool is_sole_writer(const InputLinks& user, const LeasedFile& lease) {
  // A read of /proc/locks can skip a lock while others are being removed.
  constexpr int kMaxReadCount = 10;
  std::vector<pid_t> writers;
  for (int count = 0; count < kMaxReadCount && writers.empty(); ++count) writers = list_blocked_writers(lease);
  return !writers.empty() && std::ranges::all_of(writers, user.owns_process);
}

std::vector<InputLinks*> list_running_users(const LeasedFile& lease) {
  std::vector<InputLinks*> users = lease.users;
  std::erase_if(users, [](const InputLinks* user) { return user->phase != InputLinks::Phase::kRunning; });
  return users;
}

// Returns 0 without a descriptor.
int64_t read_modification_time(const LeasedFile& lease) {
  struct stat status;
  return lease.descriptor.is_open() && ::fstat(lease.descriptor.get(), &status) == 0 ? get_modification_time(status)
                                                                                     : 0;
}

// Links the file at `path`, undoes earlier changes of its attributes, and returns its inode.
std::optional<ino_t> create_link(const SharedFile& file, const std::string& path, int64_t modified_at_ns) {
  struct stat status;
  if (::link(file.path.c_str(), path.c_str()) != 0 || ::stat(path.c_str(), &status) != 0) return std::nullopt;
  if ((status.st_mode & ALLPERMS) != file.mode) ::chmod(path.c_str(), file.mode);
  if (modified_at_ns != 0 && get_modification_time(status) != modified_at_ns) {
    set_modification_time(path.c_str(), modified_at_ns);
  }
  return status.st_ino;
}

// Makes sure that `lease` is held on `inode`, which `path` names.
bool acquire_lease(LeasedFile& lease, const std::string& path, ino_t inode) {
  if (!lease.descriptor.is_open()) {
    FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (::fcntl(descriptor.get(), F_SETLEASE, F_RDLCK) == 0) lease.descriptor = std::move(descriptor);
    lease.inode = inode;
  }
  return lease.descriptor.is_open() && lease.inode == inode;
}

}  // namespace

std::shared_ptr<LeasedFile> InputLinker::find_or_add_lease(const std::shared_ptr<SharedFile>& file) {
  const std::lock_guard lock(mutex_);
  if (leases_.size() >= max_lease_count_ && !leases_.contains(file.get())) return nullptr;
  std::shared_ptr<LeasedFile>& lease = leases_[file.get()];
  if (lease == nullptr) {
    lease = std::make_shared<LeasedFile>();
    lease->file = file;
  }
  ++lease->reference_count;
  return lease;
}

bool InputLinker::link_file(const std::shared_ptr<SharedFile>& file, const std::string& path, int64_t modified_at_ns,
                            InputLinks& links) {
  // Its pages could turn into zeros while the attempt reads them. A copy is verified as it is made.
  if (!check_writeback(*file, -1).ok()) return false;
  const std::shared_ptr<LeasedFile> lease = find_or_add_lease(file);
  std::unique_lock<std::mutex> lock;
  if (lease != nullptr) {
    links.leased_files.push_back(lease);
    lock = std::unique_lock(lease->mutex);
    // A new link would undo the time that a running user has set.
    if (read_modification_time(*lease) != lease->modified_at_ns && !list_running_users(*lease).empty()) return false;
    check_attributes(*lease, &links);
    // A write through one of two links in a sandbox would change both.
    if (lease->is_broken || (!links.is_behind_overlay && std::ranges::count(lease->users, &links) > 0)) return false;
  }
  const std::optional<ino_t> inode = create_link(*file, path, modified_at_ns);
  if (inode && lease != nullptr && acquire_lease(*lease, path, *inode)) {
    lease->users.push_back(&links);
    lease->modified_at_ns = read_modification_time(*lease);
  } else if (std::unique_ptr<ChangeWatcher::Watch> watch =
                 inode ? store_.get_verifier().get_watcher().add_watch(path) : nullptr) {
    links.watched_links.push_back({file, path, std::move(watch)});
  } else {
    ::unlink(path.c_str());
    return false;
  }
  links.sizes_by_inode[*inode] = file->digest.size_bytes;
  return true;
}

void InputLinker::release_links(InputLinks& links) {
  links.watched_links.clear();
  for (const std::shared_ptr<LeasedFile>& lease : std::exchange(links.leased_files, {})) {
    {
      const std::lock_guard lock(lease->mutex);
      std::erase(lease->users, &links);
    }
    const std::lock_guard lock(mutex_);
    if (--lease->reference_count == 0) leases_.erase(lease->file.get());
  }
}

void InputLinker::handle_lease_breaks() {
  std::vector<std::shared_ptr<LeasedFile>> leases;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [file, lease] : leases_) leases.push_back(lease);
  }
  for (const std::shared_ptr<LeasedFile>& lease : leases) break_lease_if_pending(*lease);
}

void InputLinker::check_links(InputLinks& links) {
  for (const std::shared_ptr<LeasedFile>& lease : links.leased_files) {
    break_lease_if_pending(*lease);
    const std::lock_guard lock(lease->mutex);
    check_attributes(*lease, &links);
    const bool is_user = std::ranges::count(lease->users, &links) > 0;
    if (is_user && !check_writeback(*lease->file, lease->descriptor.get()).ok()) {
      mark_damaged(*lease->file);
      invalidate_user(links);
    }
  }
  for (const auto& [file, path, watch] : links.watched_links) {
    const FileDescriptor descriptor(::open(file->path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    const bool is_stored = check_writeback(*file, descriptor.get()).ok();
    // The task may have removed its link, and the store may have deleted the replica.
    if (is_stored && (watch->is_unchanged(path) || watch->is_unchanged(file->path))) continue;
    mark_damaged(*file);
    invalidate_user(links);
  }
}

void InputLinker::check_attributes(LeasedFile& lease, const InputLinks* caller) {
  SharedFile& file = *lease.file;
  struct stat status;
  if (lease.is_broken || ::fstat(lease.descriptor.get(), &status) != 0) return;
  // A truncated file cannot grow again without a lease break.
  if (static_cast<uint64_t>(status.st_size) != file.digest.size_bytes) {
    lease.is_broken = true;
    lease.descriptor.reset();
    mark_damaged(file);
    for (InputLinks* user : lease.users) {
      if (user->phase != InputLinks::Phase::kFinished) invalidate_user(*user);
    }
  } else if ((status.st_mode & ALLPERMS) != file.mode || get_modification_time(status) != lease.modified_at_ns) {
    ::fchmod(lease.descriptor.get(), file.mode);
    // A sole running user has made the change itself, and keeps its time until it exits.
    const std::vector<InputLinks*> running_users = list_running_users(lease);
    if (running_users.size() == 1 && running_users.front() != caller) return;
    set_modification_time(lease.descriptor.get(), lease.modified_at_ns);
    const bool is_harmless = (status.st_mode & S_IRUSR) != 0 && get_modification_time(status) == lease.modified_at_ns;
    if (is_harmless || running_users.size() < 2) return;
    for (InputLinks* user : running_users) invalidate_user(*user);
  }
}

void InputLinker::mark_damaged(SharedFile& file) const {
  file.is_damaged = true;
  if (file.is_replica) callbacks_.on_replica_damaged(file.id);
}

void InputLinker::invalidate_user(InputLinks& user) const {
  if (!user.is_invalidated.exchange(true)) callbacks_.on_invalidated(user.sandbox);
}

void InputLinker::break_lease_if_pending(LeasedFile& lease) {
  const std::lock_guard lock(lease.mutex);
  if (!lease.descriptor.is_open() || lease.is_broken || has_lease(lease)) return;
  check_attributes(lease, nullptr);
  if (std::exchange(lease.is_broken, true)) return;
  SharedFile& file = *lease.file;
  file.is_damaged = true;
  // Asked before and after the copy: a failing open is a writer for a moment, and a blocking one may follow it.
  bool has_failed_open = !has_blocked_writer(lease);
  absl::Status status;
  if (file.is_replica) {
    status = callbacks_.claim_unreserved(file.digest.size_bytes);
    if (status.ok()) status = store_.replace_file(lease.file, lease.descriptor.get());
    if (!status.ok()) log_warning("cannot copy an input that a task opened for writing: {}", get_message(status));
    if (absl::IsDataLoss(status)) mark_damaged(file);
  }

  has_failed_open = has_failed_open || !has_blocked_writer(lease);
  const bool is_intact = check_writeback(file, lease.descriptor.get()).ok();

  // The writers are blocked. If they all belong to the only running user, it may keep the inode.
  const std::vector<InputLinks*> running_users = list_running_users(lease);
  for (InputLinks* user : lease.users) {
    user->was_input_opened_for_writing = true;
    const bool keeps_inode = status.ok() && is_intact && !has_failed_open && !user->is_behind_overlay &&
                             running_users == std::vector{user} && is_sole_writer(*user, lease);
    if (user->phase != InputLinks::Phase::kFinished && !keeps_inode) invalidate_user(*user);
  }
  // Without a copy, the lease protects the replica until the invalidated attempts have been killed.
  if (status.ok()) lease.descriptor.reset();
}

}  // namespace handoff::worker
