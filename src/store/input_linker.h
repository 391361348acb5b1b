// Hard links to the files that attempts share, and the detection of writes to them. See journal/task-inputs.md.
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

struct LeasedFile;

// One attempt's view of its linked inputs.
struct InputLinks {
  enum class Phase { kNotStarted, kRunning, kCollecting, kFinished };

  struct WatchedLink {
    std::shared_ptr<SharedFile> file;
    std::string path;
    std::unique_ptr<ChangeWatcher::Watch> watch;
  };

  SandboxId sandbox = 0;
  bool is_behind_overlay = false;                 // The attempt's processes cannot write to the links.
  std::atomic<Phase> phase = Phase::kNotStarted;  // Set by the owner.
  std::function<bool(pid_t)> owns_process;        // Whether a process is the attempt's. Set by the owner.
  std::atomic<bool> was_input_opened_for_writing = false;
  std::atomic<bool> is_invalidated = false;             // Another process may have changed a linked input.
  absl::flat_hash_map<ino_t, uint64_t> sizes_by_inode;  // When the files were linked.
  std::vector<std::shared_ptr<LeasedFile>> leased_files;
  std::vector<WatchedLink> watched_links;
};

// Holds a kernel read lease on every file that is linked into a sandbox. A process that opens such a file for writing
// blocks, even as root, and this process receives SIGIO, which it must block or handle. Two kinds of change are only
// found afterwards: open(O_RDONLY | O_TRUNC), which breaks no lease, and writes to the files beyond `max_lease_count`,
// which have a watch instead. Thread-safe.
class InputLinker {
 public:
  struct Callbacks {
    std::function<void(SandboxId)> on_invalidated;  // Called before a blocked writer continues.
    std::function<void(const ObjectId&)> on_replica_damaged;
    DiskClaim claim_unreserved;  // Precedes the copy of a replica that has a blocked writer.
  };

  InputLinker(ReplicaStore& store, size_t max_lease_count, Callbacks callbacks)
      : store_(store), max_lease_count_(max_lease_count), callbacks_(std::move(callbacks)) {}

  // Creates `path` as a link to the file, which the caller verifies afterwards. Returns false, and leaves `path`
  // absent, if a change of the file could go unnoticed.
  bool link_file(const std::shared_ptr<SharedFile>& file, const std::string& path, int64_t modified_at_ns,
                 InputLinks& links);

  // Ends the leases that only `links` needs. Call it after unlinking the inputs and before destroying `links`.
  void release_links(InputLinks& links);

  // To be called after SIGIO. Moves each replica that has a blocked writer to a new inode, invalidates the attempts
  // that share the old inode with the writer, and lets the writer continue.
  void handle_lease_breaks();

  // Brings the flags of `links` up to date, even if a SIGIO is still pending, and restores its files' attributes.
  void check_links(InputLinks& links);

 private:
  std::shared_ptr<LeasedFile> find_or_add_lease(const std::shared_ptr<SharedFile>& file);
  void break_lease_if_pending(LeasedFile& lease);
  // Looks for the changes that break no lease. Requires the lease's mutex.
  void check_attributes(LeasedFile& lease, const InputLinks* caller);
  void mark_damaged(SharedFile& file) const;
  void invalidate_user(InputLinks& user) const;

  ReplicaStore& store_;
  const size_t max_lease_count_;
  const Callbacks callbacks_;
  std::mutex mutex_;
  absl::flat_hash_map<const SharedFile*, std::shared_ptr<LeasedFile>> leases_;
};

}  // namespace handoff::worker
