// The unpacked directories and the copies of replicas that the attempts on a worker share.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/archive.h"
#include "store/file_verifier.h"
#include "store/replica_store.h"

namespace handoff::worker {

// A file, directory or symbolic link of an input.
struct InputEntry {
  std::string path_suffix;  // Empty for the input itself, and otherwise "/RELATIVE_PATH".
  mode_t mode = 0;
  std::string link_target;
  std::shared_ptr<SharedFile> file;
};

// An unpacked directory, or a copy of a file. A task may change it, because no saved bytes depend on it.
struct StagedCopy {
  ObjectId id;
  uint64_t serial = 0;       // Unique and positive.
  bool is_writable = false;  // Its users have no overlay.
  std::string path;
  uint64_t size_bytes = 0;
  std::vector<InputEntry> entries;  // A directory precedes its entries.
  size_t user_count = 0;            // Guarded by the mutex of the InputCache, as is is_obsolete.
  bool is_obsolete = false;
};

// Returns the verified bytes of a small file.
absl::StatusOr<std::string> read_shared_file(SharedFile& file);
// These create `path`, verify it and set its modification time. After an error, the caller removes it.
absl::Status copy_shared_file(SharedFile& file, const std::string& path, int64_t modified_at_ns);
absl::StatusOr<UnpackedArchive> unpack_shared_file(SharedFile& file, const std::string& path, int64_t modified_at_ns);

// The users of a staged copy are charged for it. An idle copy is charged to nobody, and stays only while the unused
// part of the disk limit exceeds it. Thread-safe.
class InputCache {
 public:
  explicit InputCache(ReplicaStore& store);
  ~InputCache();

  // Receives StagedCopy::serial before the copy is made or used, and may refuse it.
  using CopyClaim = std::function<absl::Status(uint64_t serial, bool is_new)>;

  // Returns the object's staged copy, which is made if there is no intact one. Each success needs one release_copy.
  absl::StatusOr<StagedCopy*> acquire_copy(const ObjectId& id, const ObjectContent& content, bool is_writable = true,
                                           const CopyClaim& claim_copy = {});
  // No I/O.
  void release_copy(StagedCopy& copy);

  // Returns whether remove_surplus_copies has work to do. No I/O.
  bool set_free_disk_bytes(uint64_t free_bytes);
  void remove_surplus_copies();
  // Of the copies of `ids`, or of all copies. No I/O.
  uint64_t get_idle_bytes(const std::vector<ObjectId>* ids = nullptr) const;
  bool contains_path(const std::string& path) const;

 private:
  void forget_object(const ObjectId& id);
  // These require mutex_.
  StagedCopy* acquire_intact_copy(const ObjectId& id, bool is_writable);
  std::list<StagedCopy>::iterator find_surplus_copy();
  uint64_t sum_idle_bytes(const std::vector<ObjectId>* ids = nullptr) const;

  ReplicaStore& store_;

  std::mutex removal_mutex_;  // Precedes mutex_.
  mutable std::mutex mutex_;
  absl::flat_hash_map<ObjectId, std::shared_ptr<std::mutex>> staging_mutexes_;  // Held while a copy is being made.
  std::list<StagedCopy> copies_;                                                // The least recently acquired first.
  uint64_t free_disk_bytes_ = 0;
  uint64_t last_serial_ = 0;
};

}  // namespace handoff::worker
