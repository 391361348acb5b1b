// Hard links to the files that attempts share, and the detection of changes to them. See journal/task-inputs.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "store/file_verifier.h"
#include "store/replica_store.h"

namespace handoff::worker {

struct LinkedFile;

// One attempt's view of its linked inputs.
struct InputLinks {
  enum class Phase { kNotStarted, kRunning, kCollecting, kFinished };

  struct Link {
    std::shared_ptr<LinkedFile> file;
    std::string path;
  };

  SandboxId sandbox = 0;
  bool is_behind_overlay = false;                       // The attempt's processes cannot write to the links.
  std::atomic<Phase> phase = Phase::kNotStarted;        // Set by the owner.
  std::atomic<bool> is_invalidated = false;             // Another process may have changed a linked input.
  absl::flat_hash_map<ino_t, uint64_t> sizes_by_inode;  // When the files were linked.
  std::vector<Link> files;                              // Constant once the inputs are staged.
};

// A change of the bytes, mode, owner or modification time of a linked file invalidates the attempts that share it. An
// attempt that alone can have changed the mode, owner or time continues. Thread-safe.
class InputLinker {
 public:
  // What notices a write to a linked file.
  enum class Guard {
    // An inotify watch, afterwards. Behind an overlay, the size and the time suffice if no watch is available.
    kWatch,
    // A read lease, for a replica that the disk has no space to copy, and for the files beyond the limit of watches. A
    // process that opens the file for writing blocks until all users have released their links, and this process
    // receives SIGIO, which it must block or handle.
    kLease,
  };

  struct Callbacks {
    std::function<void(SandboxId)> on_invalidated;
    std::function<void(const ObjectId&)> on_replica_damaged;
    // A task has changed the attributes of a linked replica. It precedes the invalidations, and may be repeated.
    std::function<void(const ObjectId&)> on_replica_attributes_changed;
  };

  InputLinker(ReplicaStore& store, size_t max_lease_count, Callbacks callbacks)
      : store_(store), max_lease_count_(max_lease_count), callbacks_(std::move(callbacks)) {}

  // Creates `path` as a link to the file, which the caller verifies afterwards. Returns false, and leaves `path`
  // absent, if the file has been changed or `guard` is not available.
  bool link_file(const std::shared_ptr<SharedFile>& file, const std::string& path, int64_t modified_at_ns, Guard guard,
                 InputLinks& links);

  // These bring links.is_invalidated up to date. The first also enters Phase::kRunning, and must precede the command.
  void start_attempt(InputLinks& links);
  void check_links(InputLinks& links);
  // Enters Phase::kFinished, and restores the attributes that the attempt has changed.
  void finish_attempt(InputLinks& links);
  // Call it after unlinking the inputs and before destroying `links`.
  void release_links(InputLinks& links);

  // To be called after SIGIO. Invalidates the users of each replica that has a blocked writer.
  void handle_lease_breaks();
  // Checks the attributes of a bounded number of files, so that an invalidated attempt ends early. To be called
  // periodically.
  void check_next_files();

 private:
  // These require the mutex of `linked`.
  bool acquire_guard(LinkedFile& linked, Guard guard, const std::string& path);
  // Acts on the changes so far, and returns whether there are none. `path` is a link that the caller owns, or empty.
  bool check_file(LinkedFile& linked, const std::string& path, bool queries_watch);
  void handle_byte_change(LinkedFile& linked);

  void release_file(const std::shared_ptr<LinkedFile>& linked);
  void record_conflict(const SharedFile& file) const;
  void invalidate_user(InputLinks& user) const;

  ReplicaStore& store_;
  const size_t max_lease_count_;
  const Callbacks callbacks_;
  std::atomic<size_t> lease_count_ = 0;
  std::mutex mutex_;  // Guards the rest.
  absl::flat_hash_map<const SharedFile*, std::shared_ptr<LinkedFile>> files_;
  std::vector<std::weak_ptr<LinkedFile>> unchecked_files_;  // What remains of the present round of check_next_files.
};

}  // namespace handoff::worker
