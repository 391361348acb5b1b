#include "store/input_cache.h"

#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>

#include "base/file_time.h"
#include "base/shortage.h"

namespace handoff::worker {
namespace {

// A reflink forces the source to the disk, and is then read from there.
constexpr uint64_t kMinReflinkBytes = 1 << 20;

// The files of a staged copy have several readers by design.
std::shared_ptr<SharedFile> make_staged_file(const ObjectId& id, std::string path, const FileDigest& digest,
                                             mode_t mode) {
  auto file = std::make_shared<SharedFile>(id, std::move(path), digest, mode & ALLPERMS);
  file->has_reader = true;
  return file;
}

// A file of a staged copy that cannot be opened, as after a scratch cleaner has deleted it, makes that copy obsolete.
absl::StatusOr<FileDescriptor> open_source(SharedFile& file) {
  if (file.is_replica) return open_replica(file.path);
  absl::StatusOr<FileDescriptor> source = open_file(file.path, O_RDONLY | O_NONBLOCK);
  if (source.ok() || is_shortage(source.status())) return source;
  file.is_damaged = true;
  return absl::DataLossError(source.status().message());
}

absl::Status fill_copy(StagedCopy& copy, SharedFile& replica, const ObjectContent& content) {
  if (!content.is_directory) {
    copy.entries.push_back(
        {"", S_IFREG | kReplicaMode, "", make_staged_file(copy.id, copy.path, replica.digest, kReplicaMode)});
    return copy_shared_file(replica, copy.path, content.modified_at_ns);
  }
  HANDOFF_ASSIGN_OR_RETURN(UnpackedArchive archive, unpack_shared_file(replica, copy.path, content.modified_at_ns));
  copy.entries.push_back({.mode = S_IFDIR | 0755});
  for (UnpackedEntry& entry : archive.entries) {
    const std::string suffix = "/" + entry.relative_path;
    copy.entries.push_back(
        {suffix, entry.mode, std::move(entry.link_target),
         S_ISREG(entry.mode) ? make_staged_file(copy.id, copy.path + suffix, entry.digest, entry.mode) : nullptr});
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::string> read_shared_file(SharedFile& file) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor source, open_replica(file.path));
  std::string bytes(file.digest.size_bytes, '\0');
  HANDOFF_ASSIGN_OR_RETURN(const size_t size_bytes, read_all(source.get(), bytes));
  HANDOFF_RETURN_IF_ERROR(check_digest(FileDigest{size_bytes, hash_bytes(bytes)}, file));
  return bytes;
}

absl::Status copy_shared_file(SharedFile& file, const std::string& path, int64_t modified_at_ns) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor source, open_source(file));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor target, open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  // `path` may be an empty file that a reused sandbox has kept.
  if (::fchmod(target.get(), file.mode) != 0) return make_errno_status(errno, "chmod " + path);
  // A reflink shares blocks but no cached pages, so that a verification of the source does not cover it.
  const bool is_reflink =
      file.digest.size_bytes >= kMinReflinkBytes && ::ioctl(target.get(), FICLONE, source.get()) == 0;
  HANDOFF_RETURN_IF_ERROR(
      check_digest(is_reflink ? hash_file(target.get()) : copy_and_hash_file(source.get(), target.get()), file));
  set_modification_time(target.get(), modified_at_ns);
  return absl::OkStatus();
}

absl::StatusOr<UnpackedArchive> unpack_shared_file(SharedFile& file, const std::string& path, int64_t modified_at_ns) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor source, open_replica(file.path));
  HANDOFF_ASSIGN_OR_RETURN(UnpackedArchive archive, unpack_directory(source.get(), path, modified_at_ns));
  HANDOFF_RETURN_IF_ERROR(check_digest(archive.digest, file));
  return archive;
}

InputCache::InputCache(ReplicaStore& store) : store_(store) {
  store_.set_deletion_handler([this](const ObjectId& id) { forget_object(id); });
}

InputCache::~InputCache() { store_.set_deletion_handler(nullptr); }

void InputCache::forget_object(const ObjectId& id) {
  std::unique_lock lock(mutex_);
  if (staging_mutexes_.erase(id) == 0) return;
  for (StagedCopy& copy : copies_) copy.is_obsolete |= copy.id == id;
  lock.unlock();
  remove_surplus_copies();
}

StagedCopy* InputCache::acquire_intact_copy(const ObjectId& id, bool is_writable) {
  const auto copy = std::ranges::find_if(copies_, [&](const StagedCopy& copy) {
    return copy.id == id && copy.is_writable == is_writable && !copy.is_obsolete;
  });
  if (copy == copies_.end()) return nullptr;
  copy->is_obsolete =
      std::ranges::any_of(copy->entries, [](const InputEntry& entry) { return entry.file && entry.file->is_damaged; });
  if (copy->is_obsolete) return nullptr;
  ++copy->user_count;
  copies_.splice(copies_.end(), copies_, copy);
  return &*copy;
}

absl::StatusOr<StagedCopy*> InputCache::acquire_copy(const ObjectId& id, const ObjectContent& content, bool is_writable,
                                                     const CopyClaim& claim_copy) {
  std::unique_lock lock(mutex_);
  // The store forgets a replica before it calls forget_object, so no mutex is added after that call.
  const std::shared_ptr<SharedFile> replica = store_.find_replica(id);
  if (!replica) return absl::NotFoundError("the replica was deleted");
  const std::shared_ptr<std::mutex> staging_mutex =
      staging_mutexes_.try_emplace(id, std::make_shared<std::mutex>()).first->second;
  lock.unlock();
  const std::lock_guard staging_lock(*staging_mutex);
  lock.lock();
  StagedCopy* const intact_copy = acquire_intact_copy(id, is_writable);
  const uint64_t serial = intact_copy != nullptr ? intact_copy->serial : ++last_serial_;
  lock.unlock();
  const absl::Status claim_status = claim_copy ? claim_copy(serial, intact_copy == nullptr) : absl::OkStatus();
  if (!claim_status.ok() && intact_copy != nullptr) release_copy(*intact_copy);
  HANDOFF_RETURN_IF_ERROR(claim_status);
  if (intact_copy != nullptr) return intact_copy;
  lock.lock();
  StagedCopy& copy = copies_.emplace_back();
  copy.id = id;
  copy.serial = serial;
  copy.is_writable = is_writable;
  copy.path = std::filesystem::path(replica->path).replace_filename(fmt::format("staged-{}", serial));
  copy.size_bytes = content.size_bytes;
  copy.user_count = 1;
  copy.is_obsolete = !staging_mutexes_.contains(id);
  lock.unlock();
  remove_surplus_copies();
  const absl::Status status = fill_copy(copy, *replica, content);
  if (status.ok()) return &copy;
  lock.lock();
  copy.is_obsolete = true;
  copy.user_count = 0;
  lock.unlock();
  remove_surplus_copies();
  return status;
}

void InputCache::release_copy(StagedCopy& copy) {
  const std::lock_guard lock(mutex_);
  --copy.user_count;
}

uint64_t InputCache::sum_idle_bytes(const std::vector<ObjectId>* ids) const {
  uint64_t idle_bytes = 0;
  for (const StagedCopy& copy : copies_) {
    if (copy.user_count == 0 && (ids == nullptr || std::ranges::count(*ids, copy.id) > 0))
      idle_bytes += copy.size_bytes;
  }
  return idle_bytes;
}

std::list<StagedCopy>::iterator InputCache::find_surplus_copy() {
  const auto obsolete_copy =
      std::ranges::find_if(copies_, [](const StagedCopy& copy) { return copy.user_count == 0 && copy.is_obsolete; });
  // The margin is for the bytes that are written while a copy is being removed.
  const uint64_t idle_bytes = sum_idle_bytes();
  if (obsolete_copy != copies_.end() || idle_bytes + idle_bytes / 4 <= free_disk_bytes_) return obsolete_copy;
  return std::ranges::find(copies_, 0, &StagedCopy::user_count);
}

bool InputCache::set_free_disk_bytes(uint64_t free_bytes) {
  const std::lock_guard lock(mutex_);
  free_disk_bytes_ = free_bytes;
  return find_surplus_copy() != copies_.end();
}

void InputCache::remove_surplus_copies() {
  const std::lock_guard removal_lock(removal_mutex_);
  while (true) {
    std::list<StagedCopy> removed;
    {
      const std::lock_guard lock(mutex_);
      const auto copy = find_surplus_copy();
      if (copy == copies_.end()) return;
      removed.splice(removed.end(), copies_, copy);
    }
    for (const InputEntry& entry : removed.front().entries) store_.get_verifier().forget_deleted_file(entry.file);
    // The periodic scan and the removal of the job directory retry a failure.
    remove_recursively(removed.front().path).IgnoreError();
  }
}

uint64_t InputCache::get_idle_bytes(const std::vector<ObjectId>* ids) const {
  const std::lock_guard lock(mutex_);
  return sum_idle_bytes(ids);
}

bool InputCache::contains_path(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::find(copies_, path, &StagedCopy::path) != copies_.end();
}

}  // namespace handoff::worker
