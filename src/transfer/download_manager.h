#pragma once

#include <asio/strand.hpp>

#include "transfer/incoming_file.h"
#include "transfer/range_fetcher.h"

namespace handoff {

// Copies of a Status share a reference count that ThreadSanitizer cannot see, so another thread gets a deep copy.
inline absl::Status clone_status(const absl::Status& status) { return {status.code(), status.message()}; }

// The bytes from one peer, or of one push, into a download. A change of source or a removal closes it.
struct IncomingStream {
  const ObjectId id;
  const std::shared_ptr<BlockAssembler> assembler;
  std::optional<absl::Status> outcome;  // Set once the download has no more use for it. Guarded by the port's mutex.
};

// Fills partial replicas, from peers or from pushes, and reports the outcomes. Network threads receive the bytes, and
// disk threads write and hash them. Calls require the port's mutex.
class DownloadManager {
 public:
  explicit DownloadManager(PortState& port) : port_(port) {}

  void start_download(Download request);
  // Calls `add_sources` if the download accepts sources other than its own.
  void offer_sources(const ObjectId& id, const std::function<void(RangeFetcher&)>& add_sources);
  // Forgets a download, running or failed, without a callback. `token` is released once the file is closed.
  void remove_download(const ObjectId& id, std::shared_ptr<void> token = nullptr);
  // Call once per progress interval.
  void report_progress();
  // Makes a download's bytes readable soon after they arrive, and keeps them in the page cache. Returns the
  // assembler with those that are not written yet, or null.
  std::shared_ptr<BlockAssembler> mark_relayed(const ObjectId& id);
  // Whether the download's next bytes wait for a blocked disk call.
  bool is_write_overdue(const ObjectId& id) const;

  struct Push {
    std::shared_ptr<IncomingStream> stream;  // Null unless the replica's download expects a push.
    uint64_t offset = 0;
  };
  Push begin_push(const ObjectId& id);
  // Verifies the replica if `status` is OK. Later sets the stream's outcome and wakes the replica's waiters.
  void end_stream(const IncomingStream& stream, const absl::Status& status);

 private:
  // Only for the replica's strand.
  struct DiskState {
    IncomingFile file;
    absl::Status write_error;  // Later blocks are dropped until the stream has ended.
    std::atomic<bool> is_relayed = false;
    std::atomic<bool> is_removed = false;  // Its queued blocks are dropped.
  };
  struct PartialReplica {
    Download request;
    std::shared_ptr<DiskState> disk;
    std::shared_ptr<IncomingStream> stream;
    std::shared_ptr<RangeFetcher> fetcher;  // Set while a peer feeds `stream`.
    uint64_t next_offset = 0;               // Where the next stream starts.
    uint64_t reported_bytes = 0;
    TimeUs started_at_us = 0;
    bool has_accepted_offer = false;
    bool refuses_offers = false;
    bool is_ending = false;                    // `stream` has ended, and the disk thread has not reported yet.
    std::optional<Download> deferred_request;  // Arrived while is_ending.
  };
  // Orders the disk calls for one id, also those of a removed download before those of its successor.
  struct DiskQueue {
    asio::strand<asio::io_context::executor_type> strand;
    size_t reference_count = 0;
  };

  void attach_stream(PartialReplica& partial);
  void request_bytes(PartialReplica& partial);
  void close_stream(PartialReplica& partial);
  void detach_stream(PartialReplica& partial);
  void report_outcome(PartialReplica& partial, const absl::Status& status, FileDescriptor verified_file);
  // Returns null if the download that owns `disk` was removed.
  PartialReplica* find_partial(const ObjectId& id, const DiskState& disk);
  void release_disk_queue(const ObjectId& id);
  // Returns a function that runs its argument on the strand of `id`. It is callable without the mutex.
  auto make_poster(const ObjectId& id);

  // These run on the replica's strand, without the mutex.
  void write_block(const ObjectId& id, DiskState& disk, const DiskBlock& block);
  void finish_file(const Download& request, DiskState& disk, absl::Status status);

  PortState& port_;
  std::map<ObjectId, PartialReplica> partials_;
  std::map<ObjectId, DiskQueue> disk_queues_;
};

}  // namespace handoff
