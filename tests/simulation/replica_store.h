// The replica and download effects of one worker process, on a simulated disk.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "simulation/transfer.h"
#include "simulation/worker_disk.h"
#include "worker/effects.h"

namespace handoff::simulation {

class WorkerHost;

class ReplicaStore {
 public:
  explicit ReplicaStore(WorkerHost& host);

  void run_effect(const worker::StartDownload& effect);
  void run_effect(const worker::OfferSources&) {}  // A simulated download has one source.
  void run_effect(const worker::JoinSwarm&) {}
  void run_effect(const worker::SyncReplica& effect);
  void run_effect(const worker::RenameReplica& effect);
  void run_effect(const worker::VerifyReplica& effect);
  void run_effect(const worker::RestoreReplica&) {}  // No simulated read fails.
  void run_effect(const worker::DeleteReplicas& effect);
  void run_effect(const worker::RemoveJobDirectory& effect);
  void run_effect(const worker::ScanDisk&);

  void add_output(const ObjectId& id, const ObjectContent& content, bool is_synced);
  // Ends a sync, which fails on a failing disk, and delivers ReplicaSynced.
  void finish_sync(const ObjectId& id);
  // Starts to receive an upload from the process `submitter`. Returns false if the worker does not wait for it.
  bool accept_push(const ObjectId& id, std::shared_ptr<Process> submitter);
  bool is_receiving(const ObjectId& id) const;

  uint64_t get_stored_bytes() const { return stored_bytes_; }
  // Counts each download with its final size.
  uint64_t get_admitted_bytes() const { return admitted_bytes_; }

  void record_inventory(const pb::Hello& hello);
  // Remembers the replicas of the last Hello that `welcome` does not keep, until they are deleted.
  void mark_unlisted_replicas(const pb::Welcome& welcome);
  std::optional<ObjectId> find_unlisted_replica() const;

 private:
  struct Download {
    uint64_t token = 0;
    TimeUs next_progress_time = 0;
    std::shared_ptr<Transfer> transfer;  // Null while it waits for a push.
  };

  ReplicaFile& create_file(const ObjectId& id, const ObjectContent& content);
  void remove_file(const ObjectId& id);
  void cancel_download(const ObjectId& id);
  void start_transfer(const ObjectId& id, NodeId source, std::function<SourceState()> get_source_state);
  void store_chunk(const ObjectId& id, uint64_t size_bytes, bool is_corrupt);
  void finish_download(const ObjectId& id, std::optional<pb::FetchFailed::Cause> failure);

  WorkerHost& host_;
  World& world_;
  WorkerDisk& disk_;
  absl::btree_map<ObjectId, Download> downloads_;
  absl::btree_set<ObjectId> deleting_ids_;
  absl::btree_set<ObjectId> unanswered_ids_;
  absl::btree_set<ObjectId> unlisted_ids_;
  uint64_t stored_bytes_ = 0;
  uint64_t admitted_bytes_ = 0;
};

}  // namespace handoff::simulation
