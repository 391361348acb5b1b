#include "transfer/range_fetcher.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <asio/post.hpp>

#include "base/shortage.h"

namespace handoff {
namespace {

constexpr size_t kMaxWindowCount = 4;
// Covers a claim and two hops for each range. A port's downloads share it, so that it bounds their memory.
constexpr uint64_t kSwarmWindowBytes = 64 << 20;
// A member that has this many ranges in transit from the origin leaves the next ones to the others.
constexpr size_t kMaxClaimCount = 2;
constexpr int kProgressIntervalsPerOffer = 3;

}  // namespace

RangeFetcher::RangeFetcher(PortState& port, Download request, uint64_t offset,
                           std::shared_ptr<BlockAssembler> assembler, std::function<void(const absl::Status&)> on_end)
    : port_(port),
      request_(std::move(request)),
      assembler_(std::move(assembler)),
      on_end_(std::move(on_end)),
      primary_source_(&find_or_add_source(request_.source_address)),
      next_offset_(offset) {
  ++port_.fetcher_count;
}

RangeFetcher::Source& RangeFetcher::find_or_add_source(const std::string& address) {
  PeerLoad& load = port_.peer_loads[address];
  load.open_range_counts.resize(port_.connection_sets.size());
  const auto [position, is_new] = sources_.try_emplace(address, address, load);
  load.fetcher_count += is_new;
  return position->second;
}

void RangeFetcher::add_sources(const std::vector<std::string>& addresses) {
  const TimeUs until_us = get_time_us() + kProgressIntervalsPerOffer * port_.options.progress_interval_us;
  for (const std::string& address : addresses) find_or_add_source(address).usable_until_us = until_us;
}

void RangeFetcher::join_swarm(const std::string& origin_address, const std::string& own_address) {
  if (!is_claiming_) origin_ = &find_or_add_source(origin_address);
  own_address_ = own_address;
}

bool RangeFetcher::replace_primary_source(const std::string& address) {
  if (!is_in_swarm()) return false;
  const Source* const previous = std::exchange(primary_source_, &find_or_add_source(address));
  if (previous != primary_source_ && previous != origin_) cancel_ranges(*previous);
  return true;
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
  written_bytes_ = written_bytes;
  if (is_claiming_ || is_in_swarm()) return claim_ranges();
  std::vector<Source*> sources = {primary_source_};
  for (auto& [address, source] : sources_) {
    if (&source != primary_source_ && !source.has_failed && get_time_us() < source.usable_until_us) {
      sources.push_back(&source);
    }
  }
  const uint64_t size_bytes = request_.content.size_bytes;
  const size_t thread_share = port_.options.network_thread_count / port_.fetcher_count;
  const uint64_t window_bytes =
      std::max(std::min(sources.size(), kMaxWindowCount) * kReceiveWindowBytes, 2 * thread_share * kRangeBytes);
  const uint64_t range_bytes = size_bytes <= kReceiveWindowBytes ? kReceiveWindowBytes : kRangeBytes;
  while (!has_requested_all_ && get_range_end(range_bytes) <= written_bytes + window_bytes) {
    request_next_range(*std::ranges::min(sources, {}, &Source::open_range_count), range_bytes);
  }
}

void RangeFetcher::claim_ranges() {
  const uint64_t window_bytes =
      std::max(kMaxWindowCount * kReceiveWindowBytes, kSwarmWindowBytes / port_.fetcher_count);
  const uint64_t end_offset = std::min(written_bytes_ + window_bytes, request_.content.size_bytes);
  if (has_requested_all_ || next_offset_ >= end_offset || std::exchange(is_claiming_, true)) return;
  pb::DataMessage message;
  pb::ClaimRanges& claim = *message.mutable_claim_ranges();
  claim.set_job(request_.id.job);
  claim.set_object(request_.id.object);
  claim.set_address(own_address_);
  claim.set_offset(next_offset_);
  claim.set_end_offset(end_offset);
  claim.set_max_count(kMaxClaimCount - std::min(kMaxClaimCount, origin_->open_range_count));
  const ConnectionSet& set = port_.connection_sets[select_connection_set(*origin_)];
  asio::post(set.io_context, [self = shared_from_this(), &set, address = origin_->address, message] {
    const auto lines = std::make_shared<std::string>();
    const absl::StatusOr<StreamId> stream = set.peers->open_stream(
        address, message,
        {.on_bytes =
             [lines](std::string_view bytes) {
               lines->append(bytes);
               return absl::OkStatus();
             },
         .on_end = [self, lines](const absl::Status& status) { self->finish_claim(*lines, status); }});
    if (!stream.ok()) self->finish_claim("", stream.status());
  });
}

void RangeFetcher::finish_claim(const std::string& owner_lines, const absl::Status& status) {
  const std::lock_guard lock(port_.mutex);
  if (!std::exchange(is_claiming_, false)) return;
  origin_->has_failed |= !status.ok();
  for (const auto line : absl::StrSplit(owner_lines, '\n', absl::SkipEmpty())) {
    Source& owner = line == own_address_ ? *origin_ : find_or_add_source(std::string(line));
    if (!has_requested_all_) request_next_range(owner.has_failed ? *primary_source_ : owner, kRangeBytes);
  }
  // Otherwise the end of one of its own ranges prompts the next claim.
  if (!owner_lines.empty() || origin_->open_range_count < kMaxClaimCount || !is_in_swarm())
    request_ranges(written_bytes_);
}

uint64_t RangeFetcher::get_range_end(uint64_t range_bytes) const {
  return std::min(next_offset_ - next_offset_ % range_bytes + range_bytes, request_.content.size_bytes);
}

void RangeFetcher::request_next_range(Source& source, uint64_t range_bytes) {
  const uint64_t end_offset = get_range_end(range_bytes);
  request_range(source, std::exchange(next_offset_, end_offset), end_offset);
  has_requested_all_ = end_offset == request_.content.size_bytes;
}

void RangeFetcher::request_range(Source& source, uint64_t offset, uint64_t end_offset) {
  const auto range = std::make_shared<Range>(source, select_connection_set(source), end_offset, offset);
  open_ranges_[end_offset] = range;
  ConnectionSet& set = port_.connection_sets[range->set_index];
  ++set.open_range_count;
  ++source.open_range_count;
  ++source.load.open_range_counts[range->set_index];
  asio::post(set.io_context, [this, self = shared_from_this(), range, &set,
                              never_waits = &source != primary_source_ && !is_in_swarm()] {
    pb::DataMessage message = make_read_request(request_.id, request_.content, range->offset);
    message.mutable_read_replica()->set_end_offset(range->end_offset);
    message.mutable_read_replica()->set_never_waits(never_waits);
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
  range.source.has_delivered = true;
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
  // This process could not open a socket, which is no fault of the source.
  if (is_shortage(status)) status = absl::InternalError(status.message());
  const std::lock_guard lock(port_.mutex);
  const auto position = open_ranges_.find(range.end_offset);
  if (position == open_ranges_.end() || position->second.get() != &range) return;
  open_ranges_.erase(position);
  release_range(range);
  // The end of the download would discard what the other members have sent. A source that has never delivered a byte
  // must be reported, because the scheduler takes a finished download as proof that its source is reachable.
  if (absl::IsUnavailable(status) && &range.source == primary_source_ && range.source.has_delivered && is_in_swarm())
    primary_source_ = origin_;
  if (!status.ok() && &range.source != primary_source_) {
    range.source.usable_until_us = 0;
    range.source.has_failed |= !absl::IsNotFound(status) || is_in_swarm();
    request_range(*primary_source_, range.offset, range.end_offset);
  } else if (!status.ok() || (has_requested_all_ && open_ranges_.empty())) {
    on_end_(status);
  } else if (&range.source == origin_) {
    port_.replicas.wake_waiters(request_.id);
    request_ranges(written_bytes_);
  }
}

void RangeFetcher::abandon_stalled_source() {
  if (open_ranges_.empty()) {
    if (!std::exchange(is_claiming_, false)) return;
    origin_->has_failed = true;
    return request_ranges(written_bytes_);
  }
  Source& source = open_ranges_.begin()->second->source;
  if (&source == primary_source_) return;
  source.has_failed = true;
  cancel_ranges(source);
}

void RangeFetcher::cancel_ranges(const Source& source) {
  for (const auto& [end_offset, range] : open_ranges_) {
    if (&range->source == &source) cancel_range(range);
  }
}

void RangeFetcher::stop_requests() {
  --port_.fetcher_count;
  is_claiming_ = false;
  for (const auto& [end_offset, range] : std::exchange(open_ranges_, {})) {
    release_range(*range);
    cancel_range(range);
  }
  for (const auto& [address, source] : sources_) {
    if (--source.load.fetcher_count == 0) port_.peer_loads.erase(address);
  }
}

}  // namespace handoff
