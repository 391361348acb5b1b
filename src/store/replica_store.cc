#include "store/replica_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/file.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/shortage.h"
#include "store/replica_log.h"
#include "store/writeback.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxOpenFilesPerSync = 128;
// Concurrent syncs share the flushes of the disk's cache.
constexpr size_t kFilesPerSyncThread = 8;
// An empty file with a cache copy's name and this suffix shows that the copy is durable.
constexpr std::string_view kMarkerSuffix = ".synced";

// An empty file with a replica's name and this suffix shows that a power loss may have damaged that download.
constexpr std::string_view kUnsyncedSuffix = ".unsynced";

// Whether the error of an open or a read shows that the path has no regular file.
bool is_missing_file(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR || error_number == EISDIR || error_number == ELOOP ||
         error_number == ENXIO || error_number == ENOTSUP;
}

std::optional<JobId> parse_job_name(const std::string& name) {
  JobId job = 0;
  if (!absl::SimpleAtoi(name, &job) || std::to_string(job) != name) return std::nullopt;
  return job;
}

absl::Status rename_file(const std::string& source, const std::string& target) {
  if (::rename(source.c_str(), target.c_str()) == 0) return absl::OkStatus();
  return make_errno_status(errno, fmt::format("cannot rename {} to {}", source, target));
}

// Asks ext4 to spread the subdirectories over its block groups. Otherwise all sandboxes allocate their inodes under the
// lock of one group. Also disables access times below `path`, whose updates dirty an inode at the first read of each
// file and directory. See journal/task-overhead.md.
void set_directory_flags(const std::string& path) {
  constexpr int kFlags = FS_TOPDIR_FL | FS_NOATIME_FL;
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  int flags = 0;
  if (::ioctl(directory.get(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & kFlags) == kFlags) return;
  flags |= kFlags;
  ::ioctl(directory.get(), FS_IOC_SETFLAGS, &flags);
}

// Returns true if the entry existed.
bool remove_stray_entry(const std::string& path) {
  struct stat status;
  return ::lstat(path.c_str(), &status) == 0 && remove_recursively(path).ok();
}

// Gives the promoted cache copies of a job directory the names of durable replicas.
absl::Status rename_promoted_copies(JobId job, const std::string& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> file_names, list_directory(directory));
  bool has_renamed = false;
  for (const std::string& file_name : file_names) {
    std::optional<ReplicaName> name = parse_replica_name(job, file_name);
    if (!name || !name->is_cache || !std::ranges::binary_search(file_names, file_name + std::string(kMarkerSuffix))) {
      continue;
    }
    name->is_cache = false;
    HANDOFF_RETURN_IF_ERROR(rename_file(directory + "/" + file_name, directory + "/" + format_replica_name(*name)));
    has_renamed = true;
  }
  // The new names must be durable before the markers are removed.
  return has_renamed ? sync_directory(directory) : absl::OkStatus();
}

// Hashes the file without the page cache, which keeps the right bytes after a failed writeback. A file system that
// refuses O_DIRECT is read after its cached pages are dropped.
absl::StatusOr<FileDigest> hash_from_disk(int descriptor) {
  if (::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  struct alignas(4096) Buffer {
    char bytes[1 << 20];
  };
  const auto buffer = std::make_unique_for_overwrite<Buffer>();
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_file_size(descriptor));
  Hasher hasher;
  for (uint64_t offset = 0; offset < size_bytes;) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor, buffer->bytes, sizeof(Buffer), offset));
    if (count <= 0) return make_errno_status(count < 0 ? errno : EIO, "read");
    hasher.add_bytes({buffer->bytes, static_cast<size_t>(count)});
    offset += count;
  }
  return FileDigest{size_bytes, hasher.get_checksum()};
}

absl::StatusOr<FileDigest> hash_replica(const SharedFile& replica) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_replica(replica.path));
  return hash_file(file.get());
}

absl::StatusOr<FileDigest> hash_replica_from_disk(const SharedFile& replica) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_replica(replica.path));
  return hash_from_disk(file.get());
}

// Copies the whole file at `descriptor` to `path`, which is absent after a failure.
absl::StatusOr<FileDigest> copy_to_file(int descriptor, const std::string& path) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor target, open_file(path, O_WRONLY | O_CREAT | O_TRUNC, kReplicaMode));
  ::lseek(descriptor, 0, SEEK_SET);
  absl::StatusOr<FileDigest> digest = copy_and_hash_file(descriptor, target.get());
  if (!digest.ok()) ::unlink(path.c_str());
  return digest;
}

}  // namespace

absl::StatusOr<FileDescriptor> open_replica(const std::string& path) {
  absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (get_errno(file.status()) != EACCES || ::chmod(path.c_str(), kReplicaMode) != 0) return file;
  return open_file(path, O_RDONLY | O_NONBLOCK);
}

std::string ReplicaStore::get_job_path(JobId job) const { return fmt::format("{}/{}", jobs_directory_, job); }

std::string ReplicaStore::get_path(const ReplicaName& name) const {
  return fmt::format("{}/{}/{}", jobs_directory_, name.id.job, format_replica_name(name));
}

std::shared_ptr<SharedFile> ReplicaStore::make_file(const ReplicaName& name) const {
  return std::make_shared<SharedFile>(name.id, get_path(name), *name.digest, kReplicaMode, /*is_replica=*/true,
                                      name.is_cache);
}

std::shared_ptr<SharedFile> ReplicaStore::register_replica(const ReplicaName& name) {
  std::shared_ptr<SharedFile> file = make_file(name);
  const std::lock_guard lock(mutex_);
  entries_[name.id] = {name, file};
  if (const auto old = quarantined_entries_.find(name.id);
      old != quarantined_entries_.end() && old->second.name == name)
    quarantined_entries_.erase(old);
  return file;
}

absl::StatusOr<DirectoryState> ReplicaStore::reclaim_replicas() {
  set_directory_flags(jobs_directory_);
  DirectoryState state;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(jobs_directory_));
  for (const std::string& name : names) {
    const std::string path = jobs_directory_ + "/" + name;
    const std::optional<JobId> job = parse_job_name(name);
    std::error_code error;
    if (!job || !std::filesystem::is_directory(path, error)) {
      HANDOFF_RETURN_IF_ERROR(remove_recursively(path));
      continue;
    }
    HANDOFF_RETURN_IF_ERROR(reclaim_job(*job, state.replicas));
    state.jobs.push_back(*job);
  }
  const std::lock_guard lock(mutex_);
  for (const auto& [id, entry] : quarantined_entries_) state.unreadable_replicas.push_back(id);
  return state;
}

absl::Status ReplicaStore::reclaim_job(JobId job, std::vector<StoredReplica>& replicas) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string directory, make_job_directory(job));
  HANDOFF_RETURN_IF_ERROR(rename_promoted_copies(job, directory));
  HANDOFF_ASSIGN_OR_RETURN(std::vector<std::string> file_names, list_directory(directory));
  std::vector<std::string> log_paths;
  absl::flat_hash_set<std::string> unsynced_markers;
  for (const std::string& file_name : file_names) {
    const ReplicaName name = parse_replica_name(job, file_name).value_or(ReplicaName{});
    if (file_name.ends_with(kLogSuffix)) {
      log_paths.push_back(directory + "/" + file_name);
    } else if (file_name.ends_with(kUnsyncedSuffix)) {
      unsynced_markers.insert(directory + "/" + file_name);
    } else if (!name.digest || name.is_cache) {
      // The periodic scan and the removal of the job directory retry a failure.
      remove_recursively(directory + "/" + file_name, /*detaches_mounts=*/true).IgnoreError();
    }
  }
  LogRecords unwritten_records;
  for (const std::string& path : log_paths) HANDOFF_RETURN_IF_ERROR(replay_log_segment(job, path, unwritten_records));

  HANDOFF_ASSIGN_OR_RETURN(file_names, list_directory(directory));
  std::vector<ObjectId> ids;
  for (const std::string& file_name : file_names) {
    const std::string path = directory + "/" + file_name;
    const std::optional<ReplicaName> name = parse_replica_name(job, file_name);
    if (!name || !name->digest || name->is_cache) continue;
    std::error_code error;
    const uint64_t size_bytes = std::filesystem::file_size(path, error);
    if (is_shortage(error.value())) return make_errno_status(error.value(), path);
    if (find_replica(name->id) || (error ? is_missing_file(error.value()) : size_bytes != name->digest->size_bytes)) {
      remove_recursively(path).IgnoreError();
      continue;
    }
    register_replica(*name);
    if (unsynced_markers.contains(path + std::string(kUnsyncedSuffix)) && is_corrupt(name->id)) {
      delete_replica(name->id).IgnoreError();
      continue;
    }
    ids.push_back(name->id);
  }
  // A process that was killed leaves complete replicas that are not synced.
  const std::vector<absl::Status> statuses = sync_replicas(ids);
  for (size_t index = 0; index < ids.size(); ++index) {
    // The next start would repeat the sync, which then succeeds without the bytes.
    const std::shared_ptr<SharedFile> replica = find_replica(ids[index]);
    if (!statuses[index].ok() && has_failed_verification(replica, hash_replica_from_disk(*replica))) {
      delete_replica(ids[index]).IgnoreError();
      continue;
    }
    HANDOFF_RETURN_IF_ERROR(statuses[index]);
    replicas.push_back({ids[index], {replica->digest.size_bytes, replica->digest.checksum}});
  }
  for (const std::string& path : unsynced_markers) ::unlink(path.c_str());
  std::erase_if(unwritten_records, [this](const auto& entry) { return find_replica(entry.first) != nullptr; });
  if (unwritten_records.empty()) {
    for (const std::string& path : log_paths) HANDOFF_RETURN_IF_ERROR(remove_recursively(path));
    return absl::OkStatus();
  }
  // Most were deleted before the crash, but a record may also be the only copy. The scheduler knows which.
  for (const auto& [id, record] : unwritten_records) {
    register_replica(record.name);
    replicas.push_back({id, {record.name.digest->size_bytes, record.name.digest->checksum}});
  }
  const std::lock_guard lock(restore_mutex_);
  unwritten_records_.merge(unwritten_records);
  retained_log_paths_.insert(retained_log_paths_.end(), log_paths.begin(), log_paths.end());
  return absl::OkStatus();
}

absl::Status ReplicaStore::restore_logged_replicas() {
  const std::lock_guard lock(restore_mutex_);
  for (; !unwritten_records_.empty(); unwritten_records_.erase(unwritten_records_.begin())) {
    const LogRecord& record = unwritten_records_.begin()->second;
    // Each try writes a new file, so no sync is repeated.
    HANDOFF_RETURN_IF_ERROR(replace_file_durably(get_path(record.name), record.bytes, kReplicaMode));
  }
  for (; !retained_log_paths_.empty(); retained_log_paths_.pop_back()) {
    HANDOFF_RETURN_IF_ERROR(remove_recursively(retained_log_paths_.back()));
  }
  return absl::OkStatus();
}

bool ReplicaStore::awaits_restore(const ObjectId& id) const {
  const std::lock_guard lock(restore_mutex_);
  return unwritten_records_.contains(id);
}

absl::StatusOr<std::string> ReplicaStore::make_job_directory(JobId job) {
  std::string path = get_job_path(job);
  {
    std::unique_lock lock(mutex_);
    is_job_durable_.try_emplace(job);
    rename_ended_.wait(lock, [&] { return !removing_jobs_.contains(job); });
  }
  const bool is_new = ::mkdir(path.c_str(), kPrivateDirectoryMode) == 0;
  // A scratch cleaner may have removed the ancestors, and a task's `mkdir -p` may have recreated them with its umask.
  const bool lacks_parent = !is_new && errno == ENOENT;
  if (lacks_parent) HANDOFF_RETURN_IF_ERROR(make_directory_durably(jobs_directory_));
  if (!is_new) HANDOFF_RETURN_IF_ERROR(make_private_directories(path));
  set_directory_flags(path);
  const std::lock_guard lock(mutex_);
  if (is_new || lacks_parent) is_job_durable_[job] = false;
  return path;
}

absl::Status ReplicaStore::remove_job_directory(JobId job) {
  free_space_.measure_bytes();
  HANDOFF_RETURN_IF_ERROR(remove_recursively(get_job_path(job)));
  const std::lock_guard lock(mutex_);
  is_job_durable_.erase(job);
  absl::erase_if(orphans_, [&](const auto& orphan) { return orphan.first.job == job; });
  std::erase_if(quarantined_entries_, [&](const auto& entry) { return entry.first.job == job; });
  return absl::OkStatus();
}

absl::StatusOr<FileDigest> ReplicaStore::add_file(const ObjectId& id, const std::string& path, bool must_copy,
                                                  const DiskClaim& claim_disk) {
  // O_NONBLOCK keeps a FIFO from blocking the open.
  absl::StatusOr<FileDescriptor> opened = open_file(path, O_RDONLY | O_NONBLOCK | O_NOFOLLOW);
  const bool is_symbolic_link = get_errno(opened.status()) == ELOOP;
  if (is_symbolic_link) opened = open_file(path, O_RDONLY | O_NONBLOCK);
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, std::move(opened));
  struct stat status;
  if (::fstat(file.get(), &status) != 0) return make_errno_status(errno, path);
  if (S_ISDIR(status.st_mode)) return make_errno_status(EISDIR, path);
  if (!S_ISREG(status.st_mode)) return absl::InvalidArgumentError("it is neither a regular file nor a directory");

  // A sparse file can be far above the limit, and counts with its whole size once it is a replica.
  must_copy |= claim_disk && std::cmp_greater(status.st_size, disk_limit_bytes_);

  FileDigest digest;
  // A read lease is granted only while no process has the file open for writing.
  if (!must_copy && !is_symbolic_link && status.st_nlink == 1 && ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) {
    HANDOFF_ASSIGN_OR_RETURN(digest, hash_file(file.get()));
    HANDOFF_RETURN_IF_ERROR(take_writeback_error(file.get(), path));
    const std::string replica_path = get_path({id, digest});
    if (rename_file(path, replica_path).ok()) {
      if (::fcntl(file.get(), F_GETLEASE) == F_RDLCK) {
        // Another open descriptor, which precludes a write lease, could load evicted pages unnoticed.
        const bool is_exclusive =
            ::fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 && ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0;
        const std::shared_ptr<SharedFile> replica = register_replica({id, digest});
        if (is_exclusive) verifier_.record_hash(replica);
        return digest;
      }
      // A writer arrived during the hashing, and gets this inode as soon as the lease ends.
      ::unlink(replica_path.c_str());
    }
  }
  if (claim_disk) HANDOFF_RETURN_IF_ERROR(claim_disk(status.st_size));
  HANDOFF_ASSIGN_OR_RETURN(digest, copy_to_file(file.get(), get_path({id})));
  if (const absl::Status source_status = take_writeback_error(file.get(), path); !source_status.ok()) {
    ::unlink(get_path({id}).c_str());
    return source_status;
  }
  HANDOFF_RETURN_IF_ERROR(rename_file(get_path({id}), get_path({id, digest})));
  register_replica({id, digest});
  return digest;
}

std::string ReplicaStore::begin_download(const ObjectId& id, const FileDigest& digest, bool is_cache) {
  const std::lock_guard lock(mutex_);
  is_job_durable_.try_emplace(id.job);
  entries_.try_emplace(id, Entry{{id, digest, is_cache}});
  return get_path({id});
}

absl::Status ReplicaStore::finish_download(const ObjectId& id) {
  std::unique_lock lock(mutex_);
  // The partial file may be in the directory that is being removed, and then the rename below must fail.
  rename_ended_.wait(lock, [&] { return !removing_jobs_.contains(id.job); });
  const ReplicaName name = entries_.at(id).name;
  lock.unlock();
  // The file system may commit the new name before the bytes.
  const std::string marker_path = get_path(name) + std::string(kUnsyncedSuffix);
  if (!name.is_cache) HANDOFF_RETURN_IF_ERROR(open_file(marker_path, O_WRONLY | O_CREAT).status());
  if (absl::Status status = rename_file(get_path({id}), get_path(name)); !status.ok()) {
    ::unlink(marker_path.c_str());
    return status;
  }
  register_replica(name);
  lock.lock();
  if (const auto entry = entries_.find(id); entry != entries_.end()) entry->second.is_unconfirmed = !name.is_cache;
  return absl::OkStatus();
}

void ReplicaStore::confirm_download(const ObjectId& id) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !std::exchange(entry->second.is_unconfirmed, false)) return;
  const std::string marker_path = get_path(entry->second.name) + std::string(kUnsyncedSuffix);
  lock.unlock();
  ::unlink(marker_path.c_str());
}

absl::Status ReplicaStore::rename_replica(const ObjectId& old_id, const ObjectId& id, bool is_cache) {
  const std::shared_ptr<SharedFile> replica = find_replica(old_id);
  if (!replica) return absl::NotFoundError("the replica is not complete");
  if (awaits_restore(old_id)) HANDOFF_RETURN_IF_ERROR(restore_logged_replicas());
  HANDOFF_RETURN_IF_ERROR(make_job_directory(id.job).status());
  HANDOFF_RETURN_IF_ERROR(rename_file(replica->path, get_path({id, replica->digest, is_cache})));
  const std::shared_ptr<SharedFile> renamed = register_replica({id, replica->digest, is_cache});
  const absl::Status writeback_error = check_writeback(*replica, -1);
  if (const std::lock_guard lock(renamed->writeback_mutex); !writeback_error.ok())
    renamed->writeback_error = writeback_error;
  return delete_replica(old_id);
}

std::shared_ptr<SharedFile> ReplicaStore::find_replica(const ObjectId& id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : entry->second.file;
}

void ReplicaStore::drop_cached_pages(const ObjectId& id) {
  const std::shared_ptr<SharedFile> replica = find_replica(id);
  if (!replica) return;
  verifier_.forget_verification(replica);
  if (const auto file = open_replica(replica->path); file.ok()) ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
}

std::vector<absl::Status> ReplicaStore::sync_replicas(std::span<const ObjectId> ids) {
  const size_t max_file_count = std::clamp<size_t>(get_descriptor_limit() / 16, 1, kMaxOpenFilesPerSync);
  std::vector<absl::Status> statuses;
  while (statuses.size() < ids.size()) {
    // Starting every write before the first wait lets the disk and the file system's journal batch them.
    std::vector<absl::StatusOr<FileDescriptor>> files;
    std::vector<std::shared_ptr<SharedFile>> replicas;
    for (const ObjectId& id : ids.subspan(statuses.size(), std::min(ids.size() - statuses.size(), max_file_count))) {
      const std::shared_ptr<SharedFile> replica = replicas.emplace_back(find_replica(id));
      files.push_back(replica ? open_replica(replica->path) : absl::NotFoundError("the replica is not complete"));
      if (files.back().ok()) ::sync_file_range(files.back()->get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
    const size_t first_index = statuses.size();
    statuses.resize(first_index + files.size());
    run_in_parallel(files.size(), files.size() / kFilesPerSyncThread, [&](size_t index) {
      statuses[first_index + index] =
          files[index].ok() ? sync_shared_file(*replicas[index], files[index]->get()) : files[index].status();
    });
  }
  std::map<JobId, absl::Status> directory_statuses;
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto [entry, is_new] = directory_statuses.try_emplace(ids[index].job);
    if (is_new) entry->second = sync_job_directory(ids[index].job);
    statuses[index].Update(entry->second);
  }
  return statuses;
}

absl::Status ReplicaStore::sync_job_directory(JobId job) {
  HANDOFF_RETURN_IF_ERROR(sync_directory(get_job_path(job)));
  if (const std::lock_guard lock(mutex_); is_job_durable_[job]) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(sync_directory(jobs_directory_));
  const std::lock_guard lock(mutex_);
  is_job_durable_[job] = true;
  return absl::OkStatus();
}

absl::Status ReplicaStore::promote_replica(const ObjectId& id) {
  const std::shared_ptr<SharedFile> replica = find_replica(id);
  if (!replica) return absl::NotFoundError("the replica is not complete");
  const auto allow_retry = [](const absl::Status& status) {
    return is_exhaustion(status) ? absl::AbortedError(status.message()) : status;
  };
  const absl::StatusOr<FileDescriptor> file = open_replica(replica->path);
  HANDOFF_RETURN_IF_ERROR(allow_retry(file.status()));
  HANDOFF_RETURN_IF_ERROR(sync_shared_file(*replica, file->get()));
  const absl::StatusOr<FileDigest> digest = hash_from_disk(file->get());
  HANDOFF_RETURN_IF_ERROR(allow_retry(digest.status()));
  if (*digest != replica->digest) return absl::DataLossError(fmt::format("{} fails its checksum", replica->path));
  {
    const std::lock_guard lock(mutex_);
    entries_.at(id).may_have_marker = true;
  }
  HANDOFF_RETURN_IF_ERROR(
      allow_retry(open_file(replica->path + std::string(kMarkerSuffix), O_WRONLY | O_CREAT).status()));
  // The scope tells a directory that could not be opened from a sync that has failed.
  const ShortageScope shortage(0);
  const absl::Status status = sync_job_directory(id.job);
  return shortage.get_status().ok() ? status : allow_retry(status);
}

bool ReplicaStore::has_failed_verification(const std::shared_ptr<SharedFile>& replica,
                                           const absl::StatusOr<FileDigest>& digest) {
  if ((digest.ok() && *digest == replica->digest) || is_shortage(digest.status())) return false;
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(replica->id);
  // The replica may have been deleted and downloaded again meanwhile.
  if (position == entries_.end() || position->second.file != replica) return false;
  Entry& entry = position->second;
  const bool is_durable = entry.name.is_cache ? entry.may_have_marker : !entry.is_unconfirmed;
  entry.is_unreadable = is_durable && !digest.ok() && !is_missing_file(get_errno(digest.status()));
  return true;
}

bool ReplicaStore::is_corrupt(const ObjectId& id) {
  const std::shared_ptr<SharedFile> replica = find_replica(id);
  if (!replica || awaits_restore(id)) return false;
  return has_failed_verification(replica, hash_replica(*replica));
}

bool ReplicaStore::is_unreadable(const ObjectId& id) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(id) && entries_.at(id).is_unreadable;
}

void ReplicaStore::mark_unreadable(const ObjectId& id) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.find(id); entry != entries_.end()) entry->second.is_unreadable = true;
}

bool ReplicaStore::is_missing(const ObjectId& id) const {
  const std::shared_ptr<SharedFile> replica = find_replica(id);
  return !replica || (!awaits_restore(id) && ::access(replica->path.c_str(), F_OK) != 0 && is_missing_file(errno));
}

bool ReplicaStore::has_quarantined_replicas() const {
  const std::lock_guard lock(mutex_);
  return !quarantined_entries_.empty();
}

std::vector<StoredReplica> ReplicaStore::verify_quarantined_replicas() {
  std::vector<std::shared_ptr<SharedFile>> files;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, entry] : quarantined_entries_) {
      if (!entries_.contains(id)) files.push_back(entry.file);
    }
  }
  std::vector<StoredReplica> replicas;
  for (const std::shared_ptr<SharedFile>& file : files) {
    absl::StatusOr<FileDigest> digest = hash_replica(*file);
    // After a failed sync, only the page cache may have the right bytes.
    if (digest.ok() && *digest == file->digest) digest = hash_replica_from_disk(*file);
    if (!digest.ok() && !is_missing_file(get_errno(digest.status()))) continue;
    const std::lock_guard lock(mutex_);
    const auto entry = quarantined_entries_.find(file->id);
    if (entry == quarantined_entries_.end() || entry->second.file != file) continue;
    if (digest.ok() && *digest == file->digest) {
      replicas.push_back({file->id, {digest->size_bytes, digest->checksum}});
    } else {
      quarantined_entries_.erase(entry);
    }
  }
  return replicas;
}

void ReplicaStore::restore_quarantined_replica(const ObjectId& id) {
  const std::lock_guard lock(mutex_);
  if (const auto node = quarantined_entries_.extract(id))
    entries_.try_emplace(id, Entry{node.mapped().name, make_file(node.mapped().name), node.mapped().may_have_marker});
}

void ReplicaStore::set_deletion_handler(std::function<void(const ObjectId&)> handler) {
  const std::lock_guard lock(mutex_);
  deletion_handler_ = std::move(handler);
}

absl::Status ReplicaStore::delete_replica(const ObjectId& id) {
  {
    const std::lock_guard lock(restore_mutex_);
    unwritten_records_.erase(id);
  }
  ReplicaName name{id};
  bool is_unconfirmed = false;
  bool may_have_marker = false;
  bool keeps_file = false;
  std::shared_ptr<SharedFile> file;
  std::function<void(const ObjectId&)> handler;
  {
    const std::lock_guard lock(mutex_);
    handler = deletion_handler_;
    if (const auto entry = entries_.extract(id)) {
      file = entry.mapped().file;
      if (file) name = entry.mapped().name;
      may_have_marker = entry.mapped().may_have_marker;
      is_unconfirmed = entry.mapped().is_unconfirmed;
      keeps_file = entry.mapped().is_unreadable;
      if (keeps_file) quarantined_entries_[id] = entry.mapped();
      orphans_.erase(id);
    } else if (const auto orphan = orphans_.extract(id)) {
      name = orphan.mapped();
    }
  }
  verifier_.forget_deleted_file(file);
  if (handler) handler(id);
  if (keeps_file) return absl::OkStatus();
  const std::string path = get_path(name);
  free_space_.measure_before_delete();
  // A marker that a power loss restores must not vouch for a later, unsynced copy with the same name.
  if (may_have_marker && ::unlink((path + std::string(kMarkerSuffix)).c_str()) == 0) {
    sync_directory(get_job_path(id.job)).IgnoreError();
  }
  const absl::Status status =
      ::unlink(path.c_str()) == 0 || errno == ENOENT ? absl::OkStatus() : remove_recursively(path);
  if (status.ok() && is_unconfirmed) ::unlink((path + std::string(kUnsyncedSuffix)).c_str());
  if (status.ok()) return status;
  const std::lock_guard lock(mutex_);
  orphans_[id] = name;
  return status;
}

bool ReplicaStore::remove_unknown_job(const std::string& name) {
  std::string path = jobs_directory_ + "/" + name;
  if (const std::optional<JobId> job = parse_job_name(name)) {
    // A job that starts at this moment waits for the rename, which keeps the removal away from its files.
    const std::string stray_path = fmt::format("{}.{}", path, generate_random_hex(4));
    std::unique_lock lock(mutex_);
    if (is_job_durable_.contains(*job) || !removing_jobs_.insert(*job).second) return false;
    lock.unlock();
    const absl::Status status = rename_file(path, stray_path);
    lock.lock();
    removing_jobs_.erase(*job);
    rename_ended_.notify_all();
    if (!status.ok()) return false;
    path = stray_path;
  }
  return remove_stray_entry(path);
}

bool ReplicaStore::is_quarantined(const ReplicaName& name) const {
  const std::lock_guard lock(mutex_);
  return quarantined_entries_.contains(name.id) && quarantined_entries_.at(name.id).name == name;
}

bool ReplicaStore::note_scanned_file(const ReplicaName& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(name.id);
  if (entry != entries_.end()) return !name.digest || name == entry->second.name;
  orphans_.try_emplace(name.id, name);
  return true;
}

DiskScanned ReplicaStore::scan_disk(const std::function<bool(const std::string&)>& is_in_use) {
  const auto list_names = [](const std::string& path) {
    return list_directory(path).value_or(std::vector<std::string>());
  };
  DiskScanned scan;
  for (const std::string& job_name : list_names(jobs_directory_)) {
    scan.stray_file_count += remove_unknown_job(job_name);
    const std::optional<JobId> job = parse_job_name(job_name);
    if (!job) continue;
    for (const std::string& file_name : list_names(get_job_path(*job))) {
      const std::string path = get_job_path(*job) + "/" + file_name;
      const std::optional<ReplicaName> name = parse_replica_name(*job, file_name);
      if (name && is_quarantined(*name)) continue;
      if (name && note_scanned_file(*name)) {
        scan.replicas.push_back(name->id);
      } else if (!file_name.ends_with(kLogSuffix) && !file_name.ends_with(kMarkerSuffix) &&
                 !file_name.ends_with(kUnsyncedSuffix) && !is_in_use(path)) {
        scan.stray_file_count += remove_stray_entry(path);
      }
    }
  }
  return scan;
}

}  // namespace handoff::worker
