// Verifies the files that attempts read, once each time that their bytes enter memory. See journal/task-inputs.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "protocol/ids.h"
#include "store/change_watcher.h"

namespace handoff::worker {

inline constexpr TimeUs kVerificationLifetimeUs = 60 * kSecond;

// Evidence that the cached pages of a file are still the ones that were hashed.
struct Verification;

// A replica, or a file of a staged copy of one.
struct SharedFile {
  ObjectId id;
  std::string path;
  FileDigest digest;
  mode_t mode = 0;
  bool is_replica = false;
  bool is_cache = false;                 // Stored as a cache copy, whether or not it has been promoted since.
  std::atomic<bool> is_damaged = false;  // Its bytes may have changed.
  std::atomic<bool> is_deleted = false;
  std::atomic<bool> has_been_copied = false;  // For an attempt, instead of being linked.
  std::atomic<bool> has_conflict = false;     // A task has changed a link to its bytes while another one ran.

  // Linux reports a failed writeback once, so it is kept here. The cached pages may be right and the disk wrong.
  std::mutex writeback_mutex;
  absl::Status writeback_error;

  std::mutex mutex;         // Guards the rest, which belongs to the FileVerifier.
  bool has_reader = false;  // It has been verified for an attempt.
  TimeUs next_mapping_at_us = 0;
  std::shared_ptr<const Verification> verification;
};

// Returns the first writeback error of the file. `descriptor` is open on it, or -1.
absl::Status check_writeback(SharedFile& file, int descriptor);
// fdatasync(2), which fails for good once any writeback of the file has failed.
absl::Status sync_shared_file(SharedFile& file, int descriptor);

// Returns kDataLoss, and marks the file as damaged, if `digest` is not the expected one.
absl::Status check_digest(const absl::StatusOr<FileDigest>& digest, SharedFile& file);

// Thread-safe. It must outlive the files and their verifications.
class FileVerifier {
 public:
  FileVerifier();

  // Records that the caller has just read and hashed a new file, so that its first reader needs no second pass. The
  // caller must have excluded writers since the start of the hash.
  void record_hash(const std::shared_ptr<SharedFile>& file);

  // Verifies `link_path`, a hard link to the file, for a new reader. The file is hashed unless that was done within
  // kVerificationLifetimeUs, it is unchanged, and none of its pages has left memory since. The result may be null, and
  // does not expire while the caller holds it.
  absl::StatusOr<std::shared_ptr<const Verification>> verify_file(const std::shared_ptr<SharedFile>& file,
                                                                  const std::string& link_path);
  // Repeats verify_file for a reader that has waited, and ignores the age of the last hash.
  absl::Status renew_verification(const std::shared_ptr<SharedFile>& file, const std::string& link_path);

  // Frees the mappings and watches of the verifications that are too old at `now_us`.
  void expire_verifications(TimeUs now_us);
  // Frees those of one file, because a mapping keeps its pages cached.
  void forget_verification(const std::shared_ptr<SharedFile>& file);
  // Also prevents later ones, because a mapping keeps the file's blocks allocated. `file` may be null.
  void forget_deleted_file(const std::shared_ptr<SharedFile>& file);

  ChangeWatcher& get_watcher() { return change_watcher_; }

 private:
  // These three require the file's mutex.
  absl::Status hash_link(const std::shared_ptr<SharedFile>& file, const std::string& link_path, bool is_shared);
  void keep_verification(const std::shared_ptr<SharedFile>& file, std::shared_ptr<const Verification> verification);
  bool is_valid(const Verification& verification, const std::string& link_path) const;

  // Returns null if the file cannot be watched.
  std::shared_ptr<Verification> begin_verification(ChangeWatcher& watcher, const SharedFile& file,
                                                   const std::string& link_path);
  bool are_pages_mapped(const Verification& verification) const;

  ChangeWatcher change_watcher_;
  ChangeWatcher access_watcher_{IN_ACCESS};
  const FileDescriptor page_map_;
  std::mutex mutex_;
  absl::flat_hash_set<std::shared_ptr<SharedFile>> verified_files_;
};

}  // namespace handoff::worker
