#include "store/input_linker.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/archive.h"
#include "base/file.h"
#include "base/log.h"

namespace handoff::worker {

struct LeasedFile {
  ObjectId id;
  uint64_t serial = 0;
  size_t reference_count = 0;  // Guarded by the mutex of the InputLinker.

  std::mutex mutex;  // Guards the rest.
  FileDescriptor descriptor;
  ino_t inode = 0;
  bool is_broken = false;
  TimeUs verified_at_us = 0;
  std::vector<InputLinks*> users;
};

namespace {

// An input up to this size is copied if it is already linked elsewhere, so that a write invalidates no other attempt.
constexpr uint64_t kMaxUnsharedBytes = 256 << 10;
// The scheduler reserves no space for those copies.
constexpr uint64_t kMaxUnsharedBytesPerAttempt = 1 << 20;
// The lease excludes writers, so attempts that start this soon after one another share one verification.
constexpr TimeUs kVerificationLifetimeUs = kSecond;

absl::StatusOr<ReplicaFile> get_replica(const ReplicaStore& store, const ObjectId& id) {
  std::optional<ReplicaFile> replica = store.find_replica(id);
  if (!replica) return absl::NotFoundError(fmt::format("object={} has no complete replica", id.object));
  return *std::move(replica);
}

absl::Status check_digest(const absl::StatusOr<FileDigest>& digest, const ReplicaFile& replica) {
  if (!digest.ok() || *digest == replica.digest) return digest.status();
  return absl::DataLossError(fmt::format("{} fails its checksum", replica.path));
}

// False from the moment that a writer arrives: F_GETLEASE then returns the type that the lease must take.
bool has_lease(const LeasedFile& file) { return ::fcntl(file.descriptor.get(), F_GETLEASE) == F_RDLCK; }

std::vector<InputLinks*> list_running_users(const LeasedFile& file) {
  std::vector<InputLinks*> users = file.users;
  std::erase_if(users, [](const InputLinks* user) { return user->phase != InputLinks::Phase::kRunning; });
  return users;
}

// Links the replica at `path` and makes sure that `file` holds a lease on that inode. On failure `path` is absent.
bool link_with_lease(const ReplicaFile& replica, const std::string& path, LeasedFile& file) {
  if (::link(replica.path.c_str(), path.c_str()) != 0) return false;
  struct stat status;
  if (::stat(path.c_str(), &status) == 0) {
    if ((status.st_mode & ALLPERMS) != kReplicaMode) ::chmod(path.c_str(), kReplicaMode);
    if (!file.descriptor.is_open()) {
      FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
      if (::fcntl(descriptor.get(), F_SETLEASE, F_RDLCK) == 0) file.descriptor = std::move(descriptor);
      file.inode = status.st_ino;
    }
    if (file.descriptor.is_open() && file.inode == status.st_ino) return true;
  }
  ::unlink(path.c_str());
  return false;
}

}  // namespace

InputLinker::InputLinker(ReplicaStore& store, size_t max_lease_count, std::function<void(SandboxId)> on_invalidated,
                         DiskClaim claim_unreserved)
    : store_(store),
      max_lease_count_(max_lease_count),
      on_invalidated_(std::move(on_invalidated)),
      claim_unreserved_(std::move(claim_unreserved)) {}

std::shared_ptr<LeasedFile> InputLinker::find_or_add_file(const ObjectId& id, uint64_t serial) {
  const std::lock_guard lock(mutex_);
  if (files_.size() >= max_lease_count_ && !files_.contains(serial)) return nullptr;
  std::shared_ptr<LeasedFile>& file = files_[serial];
  if (file == nullptr) {
    file = std::make_shared<LeasedFile>();
    file->id = id;
    file->serial = serial;
  }
  ++file->reference_count;
  return file;
}

absl::Status InputLinker::link_input(const ObjectId& id, const std::string& path, InputLinks& links,
                                     const DiskClaim& claim_disk) {
  HANDOFF_ASSIGN_OR_RETURN(const ReplicaFile replica, get_replica(store_, id));
  const std::shared_ptr<LeasedFile> file = find_or_add_file(id, replica.serial);
  if (file == nullptr) return copy_input(id, path, claim_disk);
  links.files.push_back(file);

  std::unique_lock lock(file->mutex);
  restore_mode(*file);
  const uint64_t size_bytes = replica.digest.size_bytes;
  const bool prefers_copy = !file->users.empty() && size_bytes <= kMaxUnsharedBytes &&
                            links.unshared_bytes + size_bytes <= kMaxUnsharedBytesPerAttempt &&
                            claim_unreserved_(size_bytes).ok();
  if (prefers_copy) links.unshared_bytes += size_bytes;
  if (prefers_copy || file->is_broken || std::ranges::count(file->users, &links) > 0 ||
      !link_with_lease(replica, path, *file)) {
    lock.unlock();
    return copy_input(id, path, claim_disk);
  }
  file->users.push_back(&links);
  links.inodes.insert(file->inode);
  // The kernel revokes a lease whose break is not handled within /proc/sys/fs/lease-break-time.
  if (file->verified_at_us != 0 && get_time_us() - file->verified_at_us < kVerificationLifetimeUs && has_lease(*file)) {
    return absl::OkStatus();
  }
  ::lseek(file->descriptor.get(), 0, SEEK_SET);
  HANDOFF_RETURN_IF_ERROR(check_digest(hash_file(file->descriptor.get()), replica));
  file->verified_at_us = get_time_us();
  return absl::OkStatus();
}

absl::Status InputLinker::copy_input(const ObjectId& id, const std::string& path, const DiskClaim& claim_disk) const {
  HANDOFF_ASSIGN_OR_RETURN(const ReplicaFile replica, get_replica(store_, id));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor source, open_replica(replica.path));
  HANDOFF_RETURN_IF_ERROR(claim_disk(replica.digest.size_bytes));
  return check_digest(copy_to_file(source.get(), path), replica);
}

absl::Status InputLinker::unpack_input(const ObjectId& id, const std::string& path, const DiskClaim& claim_disk) const {
  HANDOFF_ASSIGN_OR_RETURN(const ReplicaFile replica, get_replica(store_, id));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor archive, open_replica(replica.path));
  HANDOFF_RETURN_IF_ERROR(check_digest(hash_file(archive.get()), replica));
  ::lseek(archive.get(), 0, SEEK_SET);
  HANDOFF_RETURN_IF_ERROR(claim_disk(replica.digest.size_bytes));
  return unpack_directory(archive.get(), path);
}

void InputLinker::release_links(InputLinks& links) {
  for (const std::shared_ptr<LeasedFile>& file : std::exchange(links.files, {})) {
    {
      const std::lock_guard lock(file->mutex);
      std::erase(file->users, &links);
    }
    const std::lock_guard lock(mutex_);
    if (--file->reference_count == 0) files_.erase(file->serial);
  }
}

void InputLinker::handle_lease_breaks() {
  std::vector<std::shared_ptr<LeasedFile>> files;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [serial, file] : files_) files.push_back(file);
  }
  for (const std::shared_ptr<LeasedFile>& file : files) break_lease_if_pending(*file);
}

bool InputLinker::has_seen_writer(const InputLinks& links) {
  for (const std::shared_ptr<LeasedFile>& file : links.files) {
    break_lease_if_pending(*file);
    const std::lock_guard lock(file->mutex);
    restore_mode(*file);
  }
  return links.was_input_opened_for_writing;
}

void InputLinker::restore_mode(LeasedFile& file) {
  struct stat status;
  if (::fstat(file.descriptor.get(), &status) != 0 || (status.st_mode & ALLPERMS) == kReplicaMode) return;
  ::fchmod(file.descriptor.get(), kReplicaMode);
  // A sole running user has changed the mode itself.
  const std::vector<InputLinks*> running_users = list_running_users(file);
  if ((status.st_mode & S_IRUSR) != 0 || running_users.size() < 2) return;
  for (InputLinks* user : running_users) invalidate_user(*user);
}

void InputLinker::invalidate_user(InputLinks& user) {
  user.is_invalidated = true;
  on_invalidated_(user.sandbox);
}

void InputLinker::break_lease_if_pending(LeasedFile& file) {
  using enum InputLinks::Phase;
  const std::lock_guard lock(file.mutex);
  if (!file.descriptor.is_open() || file.is_broken || has_lease(file)) return;
  file.is_broken = true;
  absl::Status status = claim_unreserved_(get_file_size(file.descriptor.get()).value_or(0));
  if (status.ok()) status = store_.replace_file(file.id, file.serial, file.descriptor.get());
  if (!status.ok()) log_warning("cannot copy an input that a task opened for writing: {}", get_message(status));

  // The writer is blocked, so if only one user is running, it is the writer and may keep the inode.
  const std::vector<InputLinks*> running_users = list_running_users(file);
  for (InputLinks* user : file.users) {
    user->was_input_opened_for_writing = true;
    if (user->phase == kFinished || (status.ok() && running_users == std::vector{user})) continue;
    invalidate_user(*user);
  }
  // Without a copy, the lease protects the replica until the invalidated attempts have been killed.
  if (status.ok()) file.descriptor.reset();
}

}  // namespace handoff::worker
