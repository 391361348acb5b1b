#include "transfer/range_fetcher.h"

#include <fmt/format.h>

#include <asio/post.hpp>

namespace handoff {
namespace {

constexpr uint64_t kRangeBytes = 2 * kMaxBlockBytes;
constexpr size_t kMaxWindowCount = 4;
constexpr int kProgressIntervalsPerOffer = 3;

}  // namespace

RangeFetcher::RangeFetcher(PortState& port, Download request, uint64_t offset,
                           std::shared_ptr<BlockAssembler> assembler, std::function<void(const absl::Status&)> on_end)
    : port_(port),
      request_(std::move(request)),
      assembler_(std::move(assembler)),
      on_end_(std::move(on_end)),
      primary_source_(find_or_add_source(request_.source_address)),
      next_offset_(offset) {
  ++port_.fetcher_count;
}

RangeFetcher::Source& RangeFetcher::find_or_add_source(const std::string& address) {
  PeerLoad& load = port_.peer_loads[address];
  load.open_range_counts.resize(port_.connection_sets.size());
  const auto [position, is_new] = sources_.try_emplace(address, Source{address, load});
  load.fetcher_count += is_new;
  return position->second;
}

void RangeFetcher::add_sources(const std::vector<std::string>& addresses) {
  const TimeUs until_us = get_time_us() + kProgressIntervalsPerOffer * port_.options.progress_interval_us;
  for (const std::string& address : addresses) find_or_add_source(address).usable_until_us = until_us;
}

size_t RangeFetcher::select_connection_set(const Source& source) const {
  const std::vector<ConnectionSet>& sets = port_.connection_sets;
  const size_t first_index = std::hash<std::string>()(source.address) % sets.size();
  // For small objects, a handshake would cost more than a second connection gains.
  if (request_.content.size_bytes < kMaxBlockBytes) return first_index;
  const size_t candidate_count =
      std::max(port_.options.connections_per_peer, port_.options.network_thread_count / port_.peer_loads.size());
  const auto get_load = [&](size_t index) {
    return std::pair(source.load.open_range_counts[index], sets[index].open_range_count);
  };
  size_t best_index = first_index;
  for (size_t step = 1; step < candidate_count; ++step) {
    const size_t index = (first_index + step) % sets.size();
    if (get_load(index) < get_load(best_index)) best_index = index;
  }
  return best_index;
}

void RangeFetcher::request_ranges(uint64_t written_bytes) {
  std::vector<Source*> sources = {&primary_source_};
  for (auto& [address, source] : sources_) {
    if (&source != &primary_source_ && !source.has_failed && get_time_us() < source.usable_until_us) {
      sources.push_back(&source);
    }
  }
  const uint64_t size_bytes = request_.content.size_bytes;
  const size_t thread_share = port_.options.network_thread_count / port_.fetcher_count;
  const uint64_t window_bytes =
      std::max(std::min(sources.size(), kMaxWindowCount) * kReceiveWindowBytes, 2 * thread_share * kRangeBytes);
  const uint64_t range_bytes = size_bytes <= kReceiveWindowBytes ? kReceiveWindowBytes : kRangeBytes;
  while (!has_requested_all_) {
    const uint64_t end_offset = std::min(next_offset_ - next_offset_ % range_bytes + range_bytes, size_bytes);
    if (end_offset > written_bytes + window_bytes) return;
    request_range(*std::ranges::min(sources, {}, &Source::open_range_count), next_offset_, end_offset);
    next_offset_ = end_offset;
    has_requested_all_ = end_offset == size_bytes;
  }
}

void RangeFetcher::request_range(Source& source, uint64_t offset, uint64_t end_offset) {
  const auto range = std::make_shared<Range>(source, select_connection_set(source), end_offset, offset);
  open_ranges_[end_offset] = range;
  ConnectionSet& set = port_.connection_sets[range->set_index];
  ++set.open_range_count;
  ++source.open_range_count;
  ++source.load.open_range_counts[range->set_index];
  asio::post(set.io_context, [this, self = shared_from_this(), range, &set] {
    pb::DataMessage message = make_read_request(request_.id, request_.content, range->offset);
    message.mutable_read_replica()->set_end_offset(range->end_offset);
    message.mutable_read_replica()->set_never_waits(&range->source != &primary_source_);
    const absl::StatusOr<StreamId> stream = set.peers->open_stream(
        range->source.address, std::move(message),
        {.on_bytes = [self, range](std::string_view bytes) { return self->receive_bytes(*range, bytes); },
         .on_end = [self, range](const absl::Status& status) { self->end_range(*range, status); }});
    if (!stream.ok()) return end_range(*range, stream.status());
    range->stream = *stream;
  });
}

void RangeFetcher::release_range(const Range& range) {
  --port_.connection_sets[range.set_index].open_range_count;
  --range.source.open_range_count;
  --range.source.load.open_range_counts[range.set_index];
}

void RangeFetcher::cancel_range(const std::shared_ptr<Range>& range) {
  const ConnectionSet& set = port_.connection_sets[range->set_index];
  asio::post(set.io_context, [self = shared_from_this(), &set, range] {
    set.peers->cancel_stream(range->stream);
    self->end_range(*range, absl::CancelledError());
  });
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
  const auto position = open_ranges_.find(range.end_offset);
  if (position == open_ranges_.end() || position->second.get() != &range) return;
  open_ranges_.erase(position);
  release_range(range);
  if (!status.ok() && &range.source != &primary_source_) {
    range.source.usable_until_us = 0;
    range.source.has_failed |= !absl::IsNotFound(status);
    request_range(primary_source_, range.offset, range.end_offset);
  } else if (!status.ok() || (has_requested_all_ && open_ranges_.empty())) {
    on_end_(status);
  }
}

void RangeFetcher::abandon_stalled_source() {
  if (open_ranges_.empty()) return;
  Source& source = open_ranges_.begin()->second->source;
  if (&source == &primary_source_) return;
  source.has_failed = true;
  for (const auto& [end_offset, range] : open_ranges_) {
    if (&range->source == &source) cancel_range(range);
  }
}

void RangeFetcher::stop_requests() {
  --port_.fetcher_count;
  for (const auto& [end_offset, range] : std::exchange(open_ranges_, {})) {
    release_range(*range);
    cancel_range(range);
  }
  for (const auto& [address, source] : sources_) {
    if (--source.load.fetcher_count == 0) port_.peer_loads.erase(address);
  }
}

}  // namespace handoff
