#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "transfer/block_assembler.h"
#include "transfer/port_state.h"

namespace handoff {

// The bytes that one source of a download may have in transit or in memory before they are written, unless network
// threads are idle.
inline constexpr uint64_t kReceiveWindowBytes = 8 << 20;

// Requests an object in consecutive ranges, no further ahead of the disk than a window. Each range takes the source
// with the fewest open ranges, or in a swarm its owner, and the least loaded connection to it. Only the primary source,
// which is that of the request, may stall or fail the download. In a swarm, the origin succeeds one that becomes
// unreachable. Calls require the port's mutex.
class RangeFetcher : public std::enable_shared_from_this<RangeFetcher> {
 public:
  // `on_end` runs under the mutex after the last range or the first error, and must call stop_requests.
  RangeFetcher(PortState& port, Download request, uint64_t offset, std::shared_ptr<BlockAssembler> assembler,
               std::function<void(const absl::Status&)> on_end);

  // Fills the window that begins at `written_bytes`.
  void request_ranges(uint64_t written_bytes);
  // See DataPort::offer_sources.
  void add_sources(const std::vector<std::string>& addresses);
  // See DataPort::join_swarm.
  void join_swarm(const std::string& origin_address, const std::string& own_address);
  // In a swarm, requests the rest of the primary source's ranges from `address`, and keeps those of the other members.
  // Otherwise returns false.
  bool replace_primary_source(const std::string& address);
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
    std::atomic<bool> has_delivered = false;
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
  uint64_t get_range_end(uint64_t range_bytes) const;
  void request_next_range(Source& source, uint64_t range_bytes);
  void request_range(Source& source, uint64_t offset, uint64_t end_offset);
  bool is_in_swarm() const { return origin_ != nullptr && !origin_->has_failed; }
  void claim_ranges();
  void release_range(const Range& range);
  void cancel_ranges(const Source& source);
  void cancel_range(const std::shared_ptr<Range>& range);
  // These run on the range's thread, without the mutex.
  absl::Status receive_bytes(Range& range, std::string_view bytes);
  void end_range(const Range& range, absl::Status status);
  void finish_claim(const std::string& owner_lines, const absl::Status& status);

  PortState& port_;
  const Download request_;
  const std::shared_ptr<BlockAssembler> assembler_;
  const std::function<void(const absl::Status&)> on_end_;
  std::map<std::string, Source> sources_;
  Source* primary_source_;
  Source* origin_ = nullptr;  // Of the swarm.
  std::string own_address_;
  bool is_claiming_ = false;  // A claim is unanswered, and its answer is expected.
  uint64_t written_bytes_ = 0;
  uint64_t next_offset_;
  bool has_requested_all_ = false;
  std::map<uint64_t, std::shared_ptr<Range>> open_ranges_;  // By end offset.
};

}  // namespace handoff
