#include "store/input_cache.h"

#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <filesystem>

#include "base/file_time.h"

namespace handoff::worker {
namespace {

std::shared_ptr<SharedFile> make_shared_file(const ObjectId& id, uint64_t replica_serial, std::string path,
                                             const FileDigest& digest, mode_t mode) {
  auto file = std::make_shared<SharedFile>();
  file->id = id;
  file->replica_serial = replica_serial;
  file->path = std::move(path);
  file->digest = digest;
  file->mode = mode & ALLPERMS;
  file->is_reused = replica_serial == 0;
  return file;
}

}  // namespace

absl::Status copy_shared_file(SharedFile& file, const std::string& path, int64_t modified_at_ns, bool tries_reflink) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor source, open_replica(file.path));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor target, open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  // `path` may be an empty file that a reused sandbox has kept.
  if (::fchmod(target.get(), file.mode) != 0) return make_errno_status(errno, "chmod " + path);
  // A reflink shares blocks but no cached pages, so that a verification of the source does not cover it.
  const bool is_reflink = tries_reflink && ::ioctl(target.get(), FICLONE, source.get()) == 0;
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

InputCache::InputCache(ReplicaStore& store, FileVerifier& verifier, bool has_reflinks)
    : store_(store), verifier_(verifier), has_reflinks_(has_reflinks) {
  store_.set_deletion_handler([this](const ObjectId& id) { forget_object(id); });
}

InputCache::~InputCache() { store_.set_deletion_handler(nullptr); }

absl::StatusOr<std::shared_ptr<SharedFile>> InputCache::get_replica(const ObjectId& id) {
  std::unique_lock lock(mutex_);
  // The store forgets a replica before it calls forget_object, so no entry is added after that call.
  std::optional<ReplicaFile> replica = store_.find_replica(id);
  if (!replica) return absl::NotFoundError(fmt::format("object={} has no complete replica", id.object));
  std::shared_ptr<SharedFile>& entry = objects_[id].replica;
  if (entry != nullptr && entry->replica_serial == replica->serial) return entry;
  const auto file = make_shared_file(id, replica->serial, std::move(replica->path), replica->digest, kReplicaMode);
  const std::shared_ptr<SharedFile> replaced_file = std::exchange(entry, file);
  lock.unlock();
  if (replaced_file != nullptr) verifier_.forget_file(replaced_file);
  return file;
}

uint64_t InputCache::record_use(const ObjectId& id) {
  const std::lock_guard lock(mutex_);
  const auto object = objects_.find(id);
  return object == objects_.end() ? 0 : object->second.use_count++;
}

void InputCache::forget_object(const ObjectId& id) {
  std::unique_lock lock(mutex_);
  const auto object = objects_.extract(id);
  if (!object) return;
  for (StagedCopy& copy : copies_) copy.is_obsolete |= copy.id == id;
  lock.unlock();
  verifier_.forget_file(object.mapped().replica);
  if (object.mapped().staging_mutex != nullptr) remove_surplus_copies();
}

StagedCopy* InputCache::acquire_intact_copy(const ObjectId& id) {
  const auto copy =
      std::ranges::find_if(copies_, [&](const StagedCopy& copy) { return copy.id == id && !copy.is_obsolete; });
  if (copy == copies_.end()) return nullptr;
  copy->is_obsolete =
      std::ranges::any_of(copy->entries, [](const InputEntry& entry) { return entry.file && entry.file->is_damaged; });
  if (copy->is_obsolete) return nullptr;
  ++copy->user_count;
  copies_.splice(copies_.end(), copies_, copy);
  return &*copy;
}

absl::StatusOr<StagedCopy*> InputCache::acquire_copy(const ObjectId& id, const ObjectContent& content) {
  HANDOFF_ASSIGN_OR_RETURN(const std::shared_ptr<SharedFile> replica, get_replica(id));
  std::unique_lock lock(mutex_);
  const auto object = objects_.find(id);
  if (object == objects_.end()) return absl::NotFoundError(fmt::format("{} was deleted", replica->path));
  if (object->second.staging_mutex == nullptr) object->second.staging_mutex = std::make_shared<std::mutex>();
  const std::shared_ptr<std::mutex> staging_mutex = object->second.staging_mutex;
  lock.unlock();
  const std::lock_guard staging_lock(*staging_mutex);
  lock.lock();
  if (StagedCopy* copy = acquire_intact_copy(id)) return copy;
  StagedCopy& copy = copies_.emplace_back();
  copy.id = id;
  copy.path = std::filesystem::path(replica->path).replace_filename(fmt::format("staged-{}", ++last_serial_));
  copy.size_bytes = content.size_bytes;
  copy.user_count = 1;
  copy.is_obsolete = !objects_.contains(id);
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

absl::Status InputCache::fill_copy(StagedCopy& copy, SharedFile& replica, const ObjectContent& content) const {
  if (!content.is_directory) {
    copy.entries.push_back(
        {"", S_IFREG | kReplicaMode, "", make_shared_file(copy.id, 0, copy.path, replica.digest, kReplicaMode)});
    return copy_shared_file(replica, copy.path, content.modified_at_ns, has_reflinks_);
  }
  HANDOFF_ASSIGN_OR_RETURN(UnpackedArchive archive, unpack_shared_file(replica, copy.path, content.modified_at_ns));
  copy.entries.push_back({.mode = S_IFDIR | 0755});
  for (UnpackedEntry& entry : archive.entries) {
    const std::string suffix = "/" + entry.relative_path;
    copy.entries.push_back(
        {suffix, entry.mode, std::move(entry.link_target),
         S_ISREG(entry.mode) ? make_shared_file(copy.id, 0, copy.path + suffix, entry.digest, entry.mode) : nullptr});
  }
  return absl::OkStatus();
}

void InputCache::release_copy(StagedCopy& copy) {
  const std::lock_guard lock(mutex_);
  --copy.user_count;
}

uint64_t InputCache::sum_idle_bytes() const {
  uint64_t idle_bytes = 0;
  for (const StagedCopy& copy : copies_) idle_bytes += copy.user_count == 0 ? copy.size_bytes : 0;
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
    for (const InputEntry& entry : removed.front().entries) {
      if (entry.file != nullptr) verifier_.forget_file(entry.file);
    }
    // The periodic scan and the removal of the job directory retry a failure.
    remove_recursively(removed.front().path).IgnoreError();
  }
}

uint64_t InputCache::get_idle_bytes() const {
  const std::lock_guard lock(mutex_);
  return sum_idle_bytes();
}

uint64_t InputCache::get_idle_bytes(const std::vector<ObjectId>& ids) const {
  const std::lock_guard lock(mutex_);
  uint64_t idle_bytes = 0;
  for (const StagedCopy& copy : copies_) {
    if (copy.user_count == 0 && std::ranges::count(ids, copy.id) > 0) idle_bytes += copy.size_bytes;
  }
  return idle_bytes;
}

bool InputCache::contains_path(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::find(copies_, path, &StagedCopy::path) != copies_.end();
}

}  // namespace handoff::worker
