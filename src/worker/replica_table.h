// The worker's index of replicas, with their downloads and deletes.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "worker/context.h"

namespace handoff::worker {

// A removed replica leaves the index at once. Its file is deleted when no operation pins it, and a new download of the
// same id waits for that.
class ReplicaTable {
 public:
  explicit ReplicaTable(Context& context) : context_(context) {}

  // Registers a synced replica. `owner` is the unacknowledged attempt that wrote it, or 0.
  void add_replica(const ObjectId& id, const ObjectContent& content, SandboxId owner);
  // Treats a new output as a cache copy until the ReplicaSynced that the host owes for it.
  void await_sync(const ObjectId& id);
  // Returns false if the replica is absent.
  bool clear_owner(const ObjectId& id);
  // Returns a verified replica of the object with these bytes, from any attempt.
  std::optional<ObjectId> find_input(JobId job, ObjectIndex object, const ObjectContent& content) const;
  void pin_replica(const ObjectId& id) { ++pin_counts_[id]; }
  void unpin_replica(const ObjectId& id);

  // Does nothing unless `old_id` is complete and `id` is free. The old id counts as a pending delete meanwhile. The
  // file is renamed once a running promotion, verification or rename of `old_id` has ended.
  void rename_replica(const ObjectId& old_id, const ObjectId& id);
  // Unknown ids are ignored.
  void remove_replica(const ObjectId& id);
  void remove_job(JobId job);
  // Removes the replicas that have no owner and are in neither set, and reports those of `kept_ids` that are absent.
  void keep_only(const std::set<ObjectId>& kept_ids, const std::set<ObjectId>& download_ids);
  void report_loss(const ObjectId& id, bool is_unreadable = false);
  // Has each session report it.
  void add_unreadable_replica(const ObjectId& id) { unreadable_ids_.insert(id); }
  // Registers a replica of ReplicasRecovered. Returns false if its id is in use.
  bool restore_replica(const StoredReplica& replica);

  void handle_fetch(const pb::Fetch& fetch);
  // Reports ReplicaSynced once the replica is durable and has been verified again.
  void handle_sync_request(const ObjectId& id);
  // Likewise for an output that has just been hashed, which needs no verification.
  void report_when_synced(const ObjectId& id);
  void verify_replica(const ObjectId& id);
  void handle_event(const DownloadProgressed& event);
  void handle_event(const DownloadVerified& event);
  void handle_event(const DownloadFailed& event);
  void handle_event(const ReplicaSynced& event);
  void handle_event(const ReplicaRenamed& event);
  void handle_event(const ReplicasDeleted& event);
  void handle_event(const ReplicaUnreadable& event) { verify_replica(event.id); }
  // Returns the owner that has to report the loss, or 0.
  SandboxId drop_corrupt_replica(const ReplicaCorrupt& event);

  // Emits ScanDisk unless a scan is running.
  void start_scan();
  // Deletes the files that the index does not list and verifies the replicas that the scan missed. `found_ids` is
  // sorted, has no duplicates, and excludes outputs that are being stored. Returns the number of orphans.
  uint64_t finish_scan(std::span<const ObjectId> found_ids);

  // Emits the deletes, the downloads that may start, and the progress reports that are due.
  void issue_effects();
  TimeUs get_next_deadline() const { return downloading_ids_.empty() ? kNever : next_progress_us_; }

  void list_inventory(pb::Hello* hello) const;
  uint64_t compute_digest() const;
  // Whether any replica is more than a partial download.
  bool has_verified_replicas() const;

  // Updates DiskUsage::overdue_bytes.
  void mark_overdue_deletes();
  bool has_pending_deletes() const { return !deletions_.empty(); }
  bool has_files(JobId job) const;

 private:
  enum class State : uint8_t { kWaiting, kDownloading, kFailed, kSyncing, kComplete };

  struct Replica {
    // An exported directory arrives as a tree, which stays on the disk until its archive is complete.
    uint64_t get_tree_bytes() const { return is_source_result && content.is_directory ? content.size_bytes : 0; }

    ObjectContent content;
    State state = State::kWaiting;
    bool has_file = false;           // Counted in DiskUsage.
    bool predates_scan = false;      // Complete when the running scan began.
    bool is_cache = false;           // Not synced, or to be left so.
    bool is_promoting = false;       // A complete cache copy for which a ReplicaSynced is pending.
    bool is_renaming = false;        // A ReplicaRenamed to this id is pending.
    bool owes_fetch_report = false;  // FetchFinished is due when the replica becomes durable.
    bool owes_sync_report = false;   // Likewise ReplicaSynced.
    SandboxId owner = 0;
    uint64_t fetch_id = 0;
    uint64_t token = 0;
    uint64_t source_worker_id = 0;
    std::string source_address;
    std::string source_url;
    bool is_source_result = false;
    uint64_t scratch_bytes = 0;  // Its part of DiskUsage::reserved_bytes.
    uint64_t received_bytes = 0;
    TimeUs started_at_us = 0;
  };

  // A file whose delete is not confirmed.
  struct Deletion {
    TimeUs started_at_us = 0;
    uint64_t size_bytes = 0;
    uint64_t overdue_bytes = 0;  // Its share of DiskUsage::overdue_bytes.
  };

  void set_state(const ObjectId& id, Replica& replica, State state);
  void set_scratch_bytes(Replica& replica, uint64_t size_bytes);
  void start_download(const ObjectId& id, Replica& replica);
  void fail_download(const ObjectId& id, Replica& replica, pb::FetchFailed::Cause cause,
                     const std::string& message = "");
  void report_completion(const ObjectId& id, const Replica& replica);
  void start_sync(const ObjectId& id);
  // Makes the replica durable: now if it is complete, and otherwise when its download ends.
  void require_durability(const ObjectId& id, Replica& replica);
  void send_owed_reports(const ObjectId& id, Replica& replica);
  // Starts the rename that has waited for an operation on `old_id`, if any. It fails unless `is_intact`.
  void resume_rename(const ObjectId& old_id, bool is_intact, bool has_synced);
  void release_file(const ObjectId& id, Replica& replica);
  void delete_file(const ObjectId& id, uint64_t size_bytes);
  void admit_downloads();
  void report_progress();
  template <typename Predicate>
  void remove_matching(Predicate predicate);

  Context& context_;
  std::map<ObjectId, Replica> replicas_;
  std::vector<ObjectId> waiting_ids_;  // In the order of their Fetch. May hold ids that no longer wait.
  std::set<ObjectId> downloading_ids_;
  std::map<ObjectId, uint32_t> pin_counts_;
  std::map<ObjectId, Deletion> deletions_;
  std::set<ObjectId> unreadable_ids_;  // Reported in each session, because the scheduler does not journal them.
  std::map<ObjectId, RenameReplica> deferred_renames_;  // By old id.
  std::vector<ObjectId> unissued_deletes_;
  bool is_scanning_ = false;
  std::set<ObjectId> deleted_during_scan_;
  uint64_t last_token_ = 0;
  TimeUs next_progress_us_ = 0;
};

}  // namespace handoff::worker
