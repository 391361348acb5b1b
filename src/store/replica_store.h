// The replica files under a worker's jobs/ directory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "store/file_verifier.h"
#include "store/free_space.h"
#include "store/replica_name.h"
#include "worker/config.h"

namespace handoff::worker {

// Replicas are executable, so that a task can run an input.
inline constexpr mode_t kReplicaMode = 0755;

// A replica's record in the ReplicaLog.
struct LogRecord {
  ReplicaName name;
  std::string bytes;
};
using LogRecords = std::map<ObjectId, LogRecord>;

// Thread-safe. The calls block on the disk unless they say otherwise. New replicas are not synced.
class ReplicaStore {
 public:
  explicit ReplicaStore(const std::filesystem::path& jobs_directory) : jobs_directory_(jobs_directory.string()) {}

  // Registers and syncs the complete replicas that an earlier process left, and removes every other file, including
  // cache copies that were not promoted. It reads only the downloads that may not have been synced. The result has no
  // identity.
  // On a full file system, a logged replica is registered without its file, and its log stays.
  absl::StatusOr<DirectoryState> reclaim_replicas();
  // Writes the files of those that have not been deleted since, and then removes their logs.
  absl::Status restore_logged_replicas();

  const std::string& get_jobs_directory() const { return jobs_directory_; }
  FreeSpace& get_free_space() { return free_space_; }
  FileVerifier& get_verifier() { return verifier_; }
  // Must precede the calls of add_file.
  void set_disk_limit(uint64_t limit_bytes) { disk_limit_bytes_ = limit_bytes; }

  // Returns jobs/JOB, which is created if it is missing.
  absl::StatusOr<std::string> make_job_directory(JobId job);
  absl::Status remove_job_directory(JobId job);
  std::string get_job_path(JobId job) const;
  // Makes the directory and its entries durable.
  absl::Status sync_job_directory(JobId job);

  // Turns the regular file at `path` into a replica. The file is moved, unless `must_copy` is set or its bytes could
  // still change through a symbolic link, another hard link or an open descriptor. `claim_disk` precedes a copy,
  // and any read of a file above the disk limit.
  // A directory is EISDIR, and any other type is kInvalidArgument.
  absl::StatusOr<FileDigest> add_file(const ObjectId& id, const std::string& path, bool must_copy = false,
                                      const DiskClaim& claim_disk = {});

  // Registers a partial replica unless the id is known, and returns its path. The first call decides whether the
  // replica is stored as a cache copy. No I/O.
  std::string begin_download(const ObjectId& id, const FileDigest& digest, bool is_cache = false);
  // Gives a verified download its final name. Unless it is a cache copy, a marker makes the next start verify it.
  absl::Status finish_download(const ObjectId& id);
  // Removes that marker. Call once the download is synced.
  void confirm_download(const ObjectId& id);

  // Moves a complete replica to `id`, which may be of another job.
  absl::Status rename_replica(const ObjectId& old_id, const ObjectId& id, bool is_cache);

  // Returns a complete replica, or null. No I/O.
  std::shared_ptr<SharedFile> find_replica(const ObjectId& id) const;
  // Drops a replica's clean pages from the page cache.
  void drop_cached_pages(const ObjectId& id);

  // Makes the replicas and their directory entries durable, and returns one status for each.
  std::vector<absl::Status> sync_replicas(std::span<const ObjectId> ids);

  // Syncs a cache copy, verifies the bytes on the disk, and records durably that it outlives a restart. Its path stays
  // the same, because other threads may be about to open it. Must not overlap with delete_replica.
  // kAborted: descriptors or space were lacking, and the call may be repeated.
  absl::Status promote_replica(const ObjectId& id);

  // Rehashes a replica. False if it is intact, unknown, or cannot be checked for lack of memory or descriptors.
  // An I/O error is no proof of damage, so it marks a durable replica as unreadable. delete_replica then quarantines
  // that replica: it is unlisted, and its file stays until its job ends or a new download replaces it.
  bool is_corrupt(const ObjectId& id);
  bool is_unreadable(const ObjectId& id) const;
  // For a durable replica that has had another I/O error.
  void mark_unreadable(const ObjectId& id);
  // Whether the replica is not complete, or its file is known to be gone.
  bool is_missing(const ObjectId& id) const;
  bool has_quarantined_replicas() const;
  // Rehashes the quarantined replicas, and returns the intact ones. Leaves the damaged ones to the next scan.
  std::vector<StoredReplica> verify_quarantined_replicas();
  // Lists a quarantined replica again. No I/O.
  void restore_quarantined_replica(const ObjectId& id);

  // Deletes a replica that is complete, partial, or an orphan of the last scan. An absent one is not an error.
  absl::Status delete_replica(const ObjectId& id);
  // delete_replica calls `handler` once find_replica no longer returns the replica, and before it unlinks the file.
  void set_deletion_handler(std::function<void(const ObjectId&)> handler);

  // Lists the replica files, and removes every other entry of a job directory for which `is_in_use(path)` is false.
  DiskScanned scan_disk(const std::function<bool(const std::string& path)>& is_in_use);

 private:
  struct Entry {
    ReplicaName name;                  // Of the complete replica.
    std::shared_ptr<SharedFile> file;  // Null for a partial replica.
    bool may_have_marker = false;      // Of a promotion.
    bool is_unconfirmed = false;       // It has the marker of finish_download.
    bool is_unreadable = false;
  };

  std::string get_path(const ReplicaName& name) const;
  std::shared_ptr<SharedFile> make_file(const ReplicaName& name) const;
  std::shared_ptr<SharedFile> register_replica(const ReplicaName& name);
  absl::Status reclaim_job(JobId job, std::vector<StoredReplica>& replicas);
  bool awaits_restore(const ObjectId& id) const;
  // Returns whether `digest`, the result of reading `replica`, shows that it is damaged or unreadable.
  bool has_failed_verification(const std::shared_ptr<SharedFile>& replica, const absl::StatusOr<FileDigest>& digest);
  // Returns true if the entry of jobs/ existed and belonged to no known job.
  bool remove_unknown_job(const std::string& name);
  bool is_quarantined(const ReplicaName& name) const;
  bool note_scanned_file(const ReplicaName& name);

  const std::string jobs_directory_;
  FreeSpace free_space_{jobs_directory_};
  FileVerifier verifier_;
  uint64_t disk_limit_bytes_ = UINT64_MAX;
  mutable std::mutex mutex_;  // The event loop takes it, so no disk call happens under it.
  // A rename of these jobs' directories is in progress, whose precondition must hold until it returns.
  absl::flat_hash_set<JobId> removing_jobs_;
  std::condition_variable rename_ended_;
  absl::flat_hash_map<ObjectId, Entry> entries_;
  absl::flat_hash_map<ObjectId, ReplicaName> orphans_;
  std::map<ObjectId, Entry> quarantined_entries_;
  std::map<JobId, bool> is_job_durable_;  // For each known job: whether its entry in jobs/ is synced.
  std::function<void(const ObjectId&)> deletion_handler_;
  mutable std::mutex restore_mutex_;  // Guards the rest, and precedes `mutex_`.
  LogRecords unwritten_records_;
  std::vector<std::string> retained_log_paths_;
};

// Opens a replica for reading, after restoring its mode if a task has changed that.
absl::StatusOr<FileDescriptor> open_replica(const std::string& path);

}  // namespace handoff::worker
