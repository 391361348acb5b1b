#pragma once

#include <map>
#include <memory>

#include "transfer/block_assembler.h"
#include "transfer/port_state.h"

namespace handoff {

// The bytes that one source of a download may have in transit or in memory before they are written, unless network
// threads are idle.
inline constexpr uint64_t kReceiveWindowBytes = 8 << 20;

// Requests an object in consecutive ranges, no further ahead of the disk than a window. Each range takes the source
// with the fewest open ranges, and the least loaded connection to it. Only the primary source, which is that of the
// request, may make a range wait or fail the download. Calls require the port's mutex.
class RangeFetcher : public std::enable_shared_from_this<RangeFetcher> {
 public:
  // `on_end` runs under the mutex after the last range or the first error, and must call stop_requests.
  RangeFetcher(PortState& port, Download request, uint64_t offset, std::shared_ptr<BlockAssembler> assembler,
               std::function<void(const absl::Status&)> on_end);

  // Fills the window that begins at `written_bytes`.
  void request_ranges(uint64_t written_bytes);
  // See DataPort::offer_sources.
  void add_sources(const std::vector<std::string>& addresses);
  // Stops using the source of the first open range, unless it is the primary one.
  void abandon_stalled_source();
  // Cancels the open ranges, without a callback. Call exactly once.
  void stop_requests();

 private:
  struct Source {
    const std::string address;
    PeerLoad& load;
    TimeUs usable_until_us = 0;
    bool has_failed = false;
    size_t open_range_count = 0;
  };
  struct Range {
    Source& source;
    const size_t set_index;
    const uint64_t end_offset;
    // Only for the connection set's thread.
    uint64_t offset;
    StreamId stream = 0;
  };

  Source& find_or_add_source(const std::string& address);
  size_t select_connection_set(const Source& source) const;
  void request_range(Source& source, uint64_t offset, uint64_t end_offset);
  void release_range(const Range& range);
  void cancel_range(const std::shared_ptr<Range>& range);
  // These run on the range's thread, without the mutex.
  absl::Status receive_bytes(Range& range, std::string_view bytes);
  void end_range(const Range& range, absl::Status status);

  PortState& port_;
  const Download request_;
  const std::shared_ptr<BlockAssembler> assembler_;
  const std::function<void(const absl::Status&)> on_end_;
  std::map<std::string, Source> sources_;
  Source& primary_source_;
  uint64_t next_offset_;
  bool has_requested_all_ = false;
  std::map<uint64_t, std::shared_ptr<Range>> open_ranges_;  // By end offset.
};

}  // namespace handoff
