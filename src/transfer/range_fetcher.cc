#include "transfer/range_fetcher.h"

#include <fmt/format.h>

#include <asio/post.hpp>

namespace handoff {
namespace {

constexpr uint64_t kRangeBytes = 2 * kMaxBlockBytes;

}  // namespace

RangeFetcher::RangeFetcher(PortState& port, Download request, uint64_t offset,
                           std::shared_ptr<BlockAssembler> assembler, std::function<void(const absl::Status&)> on_end)
    : port_(port),
      request_(std::move(request)),
      assembler_(std::move(assembler)),
      on_end_(std::move(on_end)),
      peer_load_(port.peer_loads[request_.source_address]),
      next_offset_(offset) {
  ++port_.fetcher_count;
  ++peer_load_.fetcher_count;
  peer_load_.open_range_counts.resize(port_.connection_sets.size());
}

size_t RangeFetcher::select_connection_set(size_t candidate_count) const {
  const std::vector<ConnectionSet>& sets = port_.connection_sets;
  const auto get_load = [&](size_t index) {
    return std::pair(peer_load_.open_range_counts[index], sets[index].open_range_count);
  };
  const size_t first_index = std::hash<std::string>()(request_.source_address) % sets.size();
  size_t best_index = first_index;
  for (size_t step = 1; step < candidate_count; ++step) {
    const size_t index = (first_index + step) % sets.size();
    if (get_load(index) < get_load(best_index)) best_index = index;
  }
  return best_index;
}

void RangeFetcher::request_ranges(uint64_t written_bytes) {
  const uint64_t size_bytes = request_.content.size_bytes;
  const size_t thread_share = port_.options.network_thread_count / port_.fetcher_count;
  const uint64_t window_end = written_bytes + std::max(kReceiveWindowBytes, 2 * thread_share * kRangeBytes);
  // For small objects, a handshake would cost more than a second connection gains.
  const size_t connection_count =
      size_bytes < kMaxBlockBytes
          ? 1
          : std::max(port_.options.connections_per_peer, port_.options.network_thread_count / port_.peer_loads.size());
  const uint64_t range_bytes = size_bytes <= kReceiveWindowBytes ? kReceiveWindowBytes : kRangeBytes;
  while (!has_requested_all_) {
    const uint64_t end_offset = std::min(next_offset_ - next_offset_ % range_bytes + range_bytes, size_bytes);
    if (end_offset > window_end) return;
    request_range(select_connection_set(connection_count), end_offset);
  }
}

void RangeFetcher::request_range(size_t set_index, uint64_t end_offset) {
  const auto range = std::make_shared<Range>(set_index, end_offset, next_offset_);
  open_ranges_[end_offset] = range;
  ConnectionSet& set = port_.connection_sets[set_index];
  ++set.open_range_count;
  ++peer_load_.open_range_counts[set_index];
  next_offset_ = end_offset;
  has_requested_all_ = end_offset == request_.content.size_bytes;
  asio::post(set.io_context, [this, self = shared_from_this(), range, &set] {
    pb::DataMessage message = make_read_request(request_.id, request_.content, range->offset);
    message.mutable_read_replica()->set_end_offset(range->end_offset);
    const absl::StatusOr<StreamId> stream = set.peers->open_stream(
        request_.source_address, std::move(message),
        {.on_bytes = [self, range](std::string_view bytes) { return self->receive_bytes(*range, bytes); },
         .on_end = [self, range](const absl::Status& status) { self->end_range(*range, status); }});
    if (!stream.ok()) return end_range(*range, stream.status());
    range->stream = *stream;
  });
}

void RangeFetcher::release_range(const Range& range) {
  --port_.connection_sets[range.set_index].open_range_count;
  --peer_load_.open_range_counts[range.set_index];
}

absl::Status RangeFetcher::receive_bytes(Range& range, std::string_view bytes) {
  port_.bytes_received += bytes.size();
  if (bytes.size() > range.end_offset - range.offset) {
    return absl::DataLossError(fmt::format("received bytes past end_offset={}", range.end_offset));
  }
  assembler_->add_chunk(range.offset, bytes);
  range.offset += bytes.size();
  return absl::OkStatus();
}

void RangeFetcher::end_range(const Range& range, absl::Status status) {
  if (status.ok() && range.offset != range.end_offset) {
    status = absl::DataLossError(
        fmt::format("a range ended at offset={} before end_offset={}", range.offset, range.end_offset));
  }
  const std::lock_guard lock(port_.mutex);
  if (open_ranges_.erase(range.end_offset) == 0) return;
  release_range(range);
  if (!status.ok() || (has_requested_all_ && open_ranges_.empty())) on_end_(status);
}

void RangeFetcher::stop_requests() {
  --port_.fetcher_count;
  for (const auto& [end_offset, range] : std::exchange(open_ranges_, {})) {
    release_range(*range);
    const ConnectionSet& set = port_.connection_sets[range->set_index];
    asio::post(set.io_context, [&set, range = range] { set.peers->cancel_stream(range->stream); });
  }
  if (--peer_load_.fetcher_count == 0) port_.peer_loads.erase(request_.source_address);
}

}  // namespace handoff
