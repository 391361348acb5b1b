// Presents replicas to tasks as hard links with copy-on-write. See journal/task-inputs.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "store/replica_store.h"

namespace handoff::worker {

struct LeasedFile;

// One attempt's view of its linked inputs.
struct InputLinks {
  enum class Phase { kNotStarted, kRunning, kCollecting, kFinished };

  SandboxId sandbox = 0;
  std::atomic<Phase> phase = Phase::kNotStarted;  // Set by the owner.
  std::atomic<bool> was_input_opened_for_writing = false;
  std::atomic<bool> is_invalidated = false;  // Another process may have changed a linked input.
  uint64_t unshared_bytes = 0;  // Of the inputs that were copied only because another attempt had linked them.
  absl::flat_hash_set<ino_t> inodes;
  std::vector<std::shared_ptr<LeasedFile>> files;
};

// Holds a kernel read lease on every replica that is linked into a sandbox. A process that opens such a file for
// writing blocks, even as root, and this process receives SIGIO, which it must block or handle. Thread-safe.
class InputLinker {
 public:
  // `on_invalidated` is called before the writer continues. At most `max_lease_count` descriptors are held.
  // `claim_unreserved` precedes the copies that can be avoided: by sharing a link, or by invalidating a writer.
  InputLinker(ReplicaStore& store, size_t max_lease_count, std::function<void(SandboxId)> on_invalidated,
              DiskClaim claim_unreserved);

  // Verifies the replica and creates `path` with its bytes: as a link if that is safe, and otherwise as a copy.
  // `claim_disk` precedes every copy.
  absl::Status link_input(const ObjectId& id, const std::string& path, InputLinks& links, const DiskClaim& claim_disk);
  absl::Status copy_input(const ObjectId& id, const std::string& path, const DiskClaim& claim_disk) const;
  // Verifies an archive and unpacks it as the directory `path`.
  absl::Status unpack_input(const ObjectId& id, const std::string& path, const DiskClaim& claim_disk) const;

  // Ends the leases that only `links` needs. Call it after unlinking the inputs and before destroying `links`.
  void release_links(InputLinks& links);

  // To be called after SIGIO. Moves each replica that has a blocked writer to a new inode, invalidates the attempts
  // that share the old inode with the writer, and lets the writer continue.
  void handle_lease_breaks();

  // Whether a process has tried to open one of the linked inputs for writing, even if its SIGIO is still pending.
  // Also restores their modes.
  bool has_seen_writer(const InputLinks& links);

 private:
  std::shared_ptr<LeasedFile> find_or_add_file(const ObjectId& id, uint64_t serial);
  void break_lease_if_pending(LeasedFile& file);
  // Undoes a chmod, which breaks no lease, and invalidates the running users if it may have kept one from reading.
  // Requires the file's mutex.
  void restore_mode(LeasedFile& file);
  void invalidate_user(InputLinks& user);

  ReplicaStore& store_;
  const size_t max_lease_count_;
  const std::function<void(SandboxId)> on_invalidated_;
  const DiskClaim claim_unreserved_;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<LeasedFile>> files_;  // By ReplicaFile::serial.
};

}  // namespace handoff::worker
