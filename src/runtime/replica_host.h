// Carries out the state machine's effects on replicas, with the store and the data port.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/page_cache.h"
#include "runtime/storage_threads.h"
#include "storage/storage.h"
#include "store/replica_store.h"
#include "store/sync_queue.h"
#include "transfer/data_port.h"
#include "worker/effects.h"

namespace handoff::worker {

// To be used on the event loop's thread, except where noted.
class ReplicaHost {
 public:
  ReplicaHost(EventLoop& loop, ReplicaStore& store, Storage& storage, const Config& config, bool skip_sync,
              uint64_t log_capacity_bytes)
      : loop_(loop),
        store_(store),
        storage_(storage),
        skip_sync_(skip_sync),
        max_early_report_count_(config.get_max_early_report_count()),
        page_cache_(loop.background_pool, store, config.cpus, skip_sync,
                    [this](bool bypasses_cache) { data_port_->set_cache_bypass(bypasses_cache); }),
        sync_queue_(store, skip_sync, log_capacity_bytes) {}

  ~ReplicaHost() { promotion_pool_.stop(); }

  // Must succeed before any other call.
  absl::Status open_data_port(const TlsContext& tls, const DataPortOptions& options);
  DataPort& get_data_port() { return *data_port_; }
  bool skips_sync() const { return skip_sync_; }
  Storage& get_storage() { return storage_; }
  PageCache& get_page_cache() { return page_cache_; }

  // Offers a complete replica on the data port.
  void offer_replica(const ObjectId& id);

  // Syncs new replicas and offers them, or deletes them if that fails. Thread-safe; `on_done` runs on any thread.
  void publish_replicas(const std::vector<ObjectId>& ids, SyncQueue::Callback on_done);
  // Likewise for an attempt's outputs, and posts `event` or OutputsFailed. If the sync outlasts a positive
  // `early_report_delay_us`, it offers them and posts `event` at that time, and a ReplicaSynced for each later,
  // within Config::get_max_early_report_count.
  void publish_outputs(const std::vector<ObjectId>& ids, const OutputsStored& event, TimeUs early_report_delay_us);
  // Deletes new replicas that the state machine does not know. Blocking and thread-safe.
  void discard_replicas(const std::vector<ObjectId>& ids);
  // Posts ReplicaCorrupt and returns true if the replica fails its checksum or is unreadable. Blocking and thread-safe.
  bool report_if_corrupt(const ObjectId& id, std::optional<uint64_t> token = std::nullopt);

  void apply_effect(const StartDownload& effect);
  void apply_effect(const OfferSources& effect) { data_port_->offer_sources(effect.id, effect.addresses); }
  void apply_effect(const JoinSwarm& effect) {
    data_port_->join_swarm(effect.id, effect.origin_address, effect.own_address);
  }
  void apply_effect(const StartProbe& effect) {
    data_port_->start_probe(effect.probe, [this](const auto& result) { loop_.post_event(ProbeFinished{result}); });
  }
  void apply_effect(const SyncReplica& effect);
  void apply_effect(const RenameReplica& effect);
  void apply_effect(const VerifyReplica& effect);
  void apply_effect(const RestoreReplica& effect);
  void apply_effect(const DeleteReplicas& effect);

 private:
  static constexpr uint32_t kMaxUrlDownloadCount = 8;

  // A download from a URL. Until it has ended, nothing else may write or delete the file of its partial replica.
  struct UrlDownload {
    StartDownload request;
    std::stop_source stop_source;
    std::optional<StartDownload> next_request;         // With another source.
    std::vector<std::shared_ptr<void>> delete_tokens;  // Each delays a delete.
  };

  void start_url_download(const StartDownload& request, std::string path);
  void end_url_download(const ObjectId& id, std::optional<DownloadFailed> failure);
  // Gives a verified download its final name. Blocking and thread-safe.
  void store_download(const ObjectId& id);
  void report_download(const ObjectId& id);
  void finish_download(const ObjectId& id);
  void report_rename_failure(const RenameReplica& effect, const absl::Status& status);
  void finish_publication(const std::vector<ObjectId>& ids, const absl::Status& status);
  void report_sync(std::span<const ObjectId> ids, const absl::Status& status);
  absl::Status delete_files(std::vector<ObjectId>& remaining_ids);
  // Verifies the quarantined replicas after `delay`, and repeats that for as long as there are any.
  void schedule_quarantine_check(std::chrono::microseconds delay);

  EventLoop& loop_;
  ReplicaStore& store_;
  Storage& storage_;
  const bool skip_sync_;
  const uint32_t max_early_report_count_;
  uint32_t early_report_count_ = 0;
  bool is_checking_quarantine_ = false;
  TimeUs next_rename_warning_us_ = 0;  // Only for the thread of `download_pool`.
  absl::flat_hash_set<ObjectId> downloading_ids_;
  std::map<ObjectId, UrlDownload> url_downloads_;
  PageCache page_cache_;
  std::unique_ptr<DataPort> data_port_;
  SyncQueue sync_queue_;
  asio::thread_pool promotion_pool_{4};  // A promotion reads a whole replica, which must not delay the sync of outputs.
  StorageThreads url_threads_{kMaxUrlDownloadCount};
};

}  // namespace handoff::worker
