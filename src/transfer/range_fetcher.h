#pragma once

#include <map>
#include <memory>

#include "transfer/block_assembler.h"
#include "transfer/port_state.h"

namespace handoff {

// The bytes of one download that may be in transit or in memory before they are written, unless threads are idle.
inline constexpr uint64_t kReceiveWindowBytes = 8 << 20;

// Requests an object from one peer in consecutive ranges, no further ahead of the disk than a window. Each range takes
// the least loaded connection to that peer.
// Calls require the port's mutex.
class RangeFetcher : public std::enable_shared_from_this<RangeFetcher> {
 public:
  // `on_end` runs under the mutex after the last range or the first error, and must call stop_requests.
  RangeFetcher(PortState& port, Download request, uint64_t offset, std::shared_ptr<BlockAssembler> assembler,
               std::function<void(const absl::Status&)> on_end);

  // Fills the window that begins at `written_bytes`.
  void request_ranges(uint64_t written_bytes);
  // Cancels the open ranges, without a callback. Call exactly once.
  void stop_requests();

 private:
  struct Range {
    const size_t set_index;
    const uint64_t end_offset;
    // Only for the connection set's thread.
    uint64_t offset;
    StreamId stream = 0;
  };

  size_t select_connection_set(size_t candidate_count) const;
  void request_range(size_t set_index, uint64_t end_offset);
  void release_range(const Range& range);
  // These run on the range's thread, without the mutex.
  absl::Status receive_bytes(Range& range, std::string_view bytes);
  void end_range(const Range& range, absl::Status status);

  PortState& port_;
  const Download request_;
  const std::shared_ptr<BlockAssembler> assembler_;
  const std::function<void(const absl::Status&)> on_end_;
  PeerLoad& peer_load_;
  uint64_t next_offset_;
  bool has_requested_all_ = false;
  std::map<uint64_t, std::shared_ptr<Range>> open_ranges_;  // By end offset.
};

}  // namespace handoff
