#pragma once

#include <future>

#include "transfer/disk_block.h"
#include "transfer/port_state.h"

namespace handoff {

// Queues the bytes of a file on one stream without waiting for the disk. Cached bytes are read in place; the others by
// a disk thread, which then calls `wake`. It keeps no file open between reads, and its destruction cancels a read that
// has not started. Not thread-safe.
class FileSender {
 public:
  FileSender(PortState& port, Connection& connection, StreamId stream, uint64_t offset, std::function<void()> wake)
      : port_(port), connection_(connection), stream_(stream), wake_(std::move(wake)), offset_(offset) {}

  // Queues up to `max_bytes` of the bytes before `end_offset`, and returns their number, which is 0 while a read is in
  // progress. A read that has failed at an earlier location is repeated. Requires get_offset() < end_offset.
  absl::StatusOr<size_t> send_bytes(const std::shared_ptr<const FileLocation>& location, uint64_t end_offset,
                                    size_t max_bytes);

  // Queues the next bytes from memory instead. Requires that no read is in progress.
  void send_bytes(std::string_view bytes) {
    queue_chunks(connection_, stream_, bytes);
    offset_ += bytes.size();
  }

  uint64_t get_offset() const { return offset_; }
  // Call periodically, because the pages may be evicted while the peer does not read.
  void forget_cached_range() { cached_end_offset_ = 0; }
  // Whether it waits for a file of which a read is overdue.
  bool is_blocked() const { return is_reading() && port_.disk_scheduler.is_overdue(queued_read_->file); }

 private:
  bool is_reading() const;
  void start_read(const std::shared_ptr<const FileLocation>& location, uint64_t end_offset);

  PortState& port_;
  Connection& connection_;
  const StreamId stream_;
  const std::function<void()> wake_;
  uint64_t offset_;
  uint64_t cached_end_offset_ = 0;  // The bytes from offset_ to there were in the page cache a moment ago.
  std::future<absl::StatusOr<DiskBlock>> read_;
  std::weak_ptr<const FileLocation> read_location_;
  std::shared_ptr<const DiskScheduler::Read> queued_read_;  // Set while read_ is valid.
  std::optional<DiskBlock> block_;                          // Contains offset_.
};

}  // namespace handoff
