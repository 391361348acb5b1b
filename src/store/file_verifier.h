// Verifies the files that attempts share, and reuses a verification while it holds. See journal/task-inputs.md.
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

struct Verification;

// A replica, or a file of a staged copy of one.
struct SharedFile {
  ObjectId id;
  uint64_t replica_serial = 0;  // 0 in a staged copy.
  std::string path;
  FileDigest digest;
  mode_t mode = 0;
  std::atomic<bool> is_damaged = false;  // Its bytes may have changed.

  std::mutex mutex;        // Guards the rest, which belongs to the FileVerifier.
  bool is_reused = false;  // It has had a reader, so more are likely.
  TimeUs next_mapping_at_us = 0;
  std::shared_ptr<const Verification> verification;
};

// Returns kDataLoss, and marks the file as damaged, if `digest` is not the expected one.
absl::Status check_digest(const absl::StatusOr<FileDigest>& digest, SharedFile& file);

// A verification holds for kVerificationLifetimeUs, while the file is unchanged and none of its pages has left memory.
// Thread-safe. It must outlive the files.
class FileVerifier {
 public:
  FileVerifier();

  // Verifies `link_path`, which is a hard link to the file.
  absl::Status verify_file(const std::shared_ptr<SharedFile>& file, const std::string& link_path);

  // Frees the mappings and watches of the verifications that are too old at `now_us`.
  void expire_verifications(TimeUs now_us);
  // Frees those of one file, whose blocks a mapping would keep allocated after its deletion.
  void forget_file(const std::shared_ptr<SharedFile>& file);

  ChangeWatcher& get_watcher() { return watcher_; }

 private:
  std::shared_ptr<const Verification> begin_verification(int descriptor, const std::string& link_path,
                                                         uint64_t size_bytes);
  bool are_pages_mapped(const Verification& verification) const;

  ChangeWatcher watcher_;
  const FileDescriptor page_map_;
  std::mutex mutex_;
  absl::flat_hash_set<std::shared_ptr<SharedFile>> verified_files_;
};

}  // namespace handoff::worker
