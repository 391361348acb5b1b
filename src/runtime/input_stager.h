// Puts the inputs of attempts into their sandboxes. See journal/task-inputs.md.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/disk_reservation.h"
#include "runtime/overlay.h"
#include "store/input_cache.h"
#include "store/input_linker.h"

namespace handoff::worker {

enum class StagingMethod {
  kCopies,   // Private copies and unpacked directories.
  kOverlay,  // Links behind an overlay.
  kLinks,    // Private copies, and hard links that the task sees.
};

// A regular file among the inputs of an attempt.
struct StagedFile {
  std::string path;
  FileDigest digest;
  std::shared_ptr<SharedFile> linked_file;           // Null for a private copy.
  std::shared_ptr<const Verification> verification;  // Held until the command starts.
};

// The inputs of one attempt.
struct StagedInputs {
  StagingMethod method = StagingMethod::kCopies;
  std::vector<StagedFile> files;
  TimeUs staged_at_us = 0;
  InputLinks links;
  std::unique_ptr<Overlay> overlay;
  std::vector<StagedCopy*> copies;
  uint64_t copy_bytes = 0;  // Of the directories in `copies`, for which the attempt is charged.
  absl::flat_hash_map<ino_t, uint64_t> granted_sizes_by_inode;  // The private copies of InputCopyRequested.
};

// Thread-safe.
class InputStager {
 public:
  struct Options {
    std::string scratch_path;  // On the file system of the replicas. It is created and removed during construction.
    uint32_t cpus = 1;
    size_t max_lease_count = 0;
    uint64_t unreserved_bytes = 0;  // What every attempt may copy beyond the scheduler's reservation.
  };

  InputStager(ReplicaStore& store, const Options& options, const InputLinker::Callbacks& callbacks);

  // Extends `reservation` by the copies that it chooses for a retry. No I/O.
  StagingMethod choose_method(const pb::Assign& assign, DiskReservation& reservation) const;

  // Creates the verified inputs below SANDBOX/work/in with `staged.method`. The directories of their producers exist,
  // unless that is kOverlay, whose overlay the caller then mounts. `claim_disk` or `reservation` grants every copy. If
  // an input is the cause of an error, `failed_input` receives its id.
  absl::Status stage_inputs(const pb::Assign& assign, const std::vector<ObjectId>& ids, const std::string& sandbox_path,
                            const DiskClaim& claim_disk, DiskReservation& reservation, StagedInputs& staged,
                            std::optional<ObjectId>& failed_input);

  // Verifies the inputs again if the attempt has waited since stage_inputs. To be called before its command starts.
  absl::Status renew_verification(StagedInputs& staged);

  // To be called once the attempt is no longer charged for its staged copies. No I/O.
  void release_copies(StagedInputs& staged);

  void set_free_disk_bytes(uint64_t free_bytes) { free_disk_bytes_ = free_bytes; }

  InputLinker& get_linker() { return linker_; }
  InputCache& get_cache() { return cache_; }

 private:
  class Run;

  absl::Status verify_links(std::vector<StagedFile>& files, std::optional<ObjectId>& failed_input);

  ReplicaStore& store_;
  const Options options_;
  const std::function<void(const ObjectId&)> on_replica_damaged_;
  const OverlayKind* const overlay_kind_;
  InputCache cache_;
  InputLinker linker_;
  std::atomic<uint64_t> free_disk_bytes_ = 0;
};

}  // namespace handoff::worker
