#pragma once

#include <atomic>
#include <map>

#include "transfer/peer_pool.h"
#include "transfer/replica_table.h"

namespace handoff {

// Fills partial replicas, from peers or from pushes, and reports the outcomes. Only the counter is thread-safe.
class DownloadManager {
 public:
  // Identifies one push. A later push, a change of source or a removal invalidates it.
  struct PushHandle {
    ObjectId id;
    uint64_t serial = 0;
  };

  DownloadManager(asio::io_context& io_context, const TlsContext& tls, const DataPortOptions& options,
                  const DataPortCallbacks& callbacks, ReplicaTable& table);

  void start_download(Download download);
  // Runs no callback. Ignores a replica that has no download.
  void cancel_download(const ObjectId& id);
  // Call once per progress interval.
  void report_progress();

  // Returns nullopt unless the replica's download expects a push.
  std::optional<PushHandle> begin_push(const ObjectId& id);
  // An error ends the push.
  absl::Status append_push(const PushHandle& push, std::string_view bytes);
  // Verifies the replica if `status` is OK, and returns the outcome.
  absl::Status end_push(const PushHandle& push, const absl::Status& status);

  uint64_t get_bytes_received() const { return bytes_received_; }

 private:
  struct ActiveDownload {
    Download request;
    TimeUs started_at_us = 0;
    StreamId stream = 0;       // Non-zero while a peer is the source.
    uint64_t push_serial = 0;  // Non-zero once a push has begun.
  };

  void request_bytes(ActiveDownload& download);
  void detach_source(ActiveDownload& download);
  absl::Status append_bytes(const ObjectId& id, std::string_view bytes);
  absl::Status end_download(ObjectId id, absl::Status status);
  bool is_current(const PushHandle& push) const;

  const DataPortOptions& options_;
  const DataPortCallbacks& callbacks_;
  ReplicaTable& table_;
  PeerPool pool_;
  std::map<ObjectId, ActiveDownload> downloads_;  // The replicas with is_downloading.
  uint64_t last_push_serial_ = 0;
  std::atomic<uint64_t> bytes_received_ = 0;
};

}  // namespace handoff
