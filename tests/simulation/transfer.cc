#include "simulation/transfer.h"

#include <algorithm>

#include "simulation/worker_machine.h"

namespace handoff::simulation {
namespace {

// The timeouts of src/transfer.
constexpr TimeUs kSilenceTimeoutUs = 5 * kSecond;
constexpr TimeUs kUnknownReplicaTimeoutUs = 3 * kSecond;

constexpr uint32_t kWindowChunkCount = 2;
constexpr uint32_t kProbeWindowChunkCount = 4;
constexpr uint64_t kProbeChunkBytes = 256 << 10;

}  // namespace

std::shared_ptr<Transfer> Transfer::start_transfer(World& world, Request request) {
  const TimeUs request_latency_us = world.network.draw_latency(request.target, request.source);
  auto transfer = std::make_shared<Transfer>(world, std::move(request));
  transfer->schedule_poll(request_latency_us);
  return transfer;
}

Transfer::Transfer(World& world, Request request)
    : world_(world),
      request_(std::move(request)),
      sent_offset_(request_.offset),
      last_progress_time_(world.get_time()),
      last_contact_time_(world.get_time()) {}

void Transfer::schedule_poll(TimeUs delay_us) {
  if (std::exchange(is_poll_scheduled_, true)) return;
  request_.receiver->schedule_action(delay_us, [self = shared_from_this()] {
    self->is_poll_scheduled_ = false;
    self->send_chunks();
  });
}

void Transfer::send_chunks() {
  if (has_ended_) return;
  const TimeUs now = world_.get_time();
  const SourceState source = request_.get_source_state();
  if (source.kind == SourceState::kServing) {
    last_contact_time_ = now;
    if (request_.offset == request_.size_bytes) return finish_transfer(std::nullopt);
    while (chunks_in_transit_ < (request_.probe_end_time ? kProbeWindowChunkCount : kWindowChunkCount) &&
           sent_offset_ < source.available_bytes) {
      const uint64_t size_bytes =
          std::min(request_.probe_end_time ? kProbeChunkBytes : world_.scenario.hardware.chunk_bytes,
                   source.available_bytes - sent_offset_);
      sent_offset_ += size_bytes;
      ++chunks_in_transit_;
      send_chunk(size_bytes, source.is_corrupt);
    }
  }
  if (chunks_in_transit_ > 0) return;
  const TimeUs silence_us = now - last_contact_time_;
  if (source.kind == SourceState::kNotFound && silence_us >= kUnknownReplicaTimeoutUs) {
    return finish_transfer(pb::FetchFailed::CAUSE_NOT_FOUND);
  }
  if (source.kind == SourceState::kRefused || silence_us >= kSilenceTimeoutUs) {
    return finish_transfer(pb::FetchFailed::CAUSE_UNREACHABLE);
  }
  // A real relay wakes its children when bytes arrive, so a long interval would add a false delay to each hop.
  const TimeUs max_interval_us = (source.kind == SourceState::kServing ? 5 : 200) * kMillisecond;
  schedule_poll(std::clamp((now - last_progress_time_) / 4, kMillisecond, max_interval_us));
}

void Transfer::send_chunk(uint64_t size_bytes, bool is_corrupt) {
  spend_cpu_time(request_.source, size_bytes, [=, this, self = shared_from_this()] {
    if (!request_.probe_end_time) world_.network.count_bytes(request_.source, request_.target, size_bytes);
    world_.network.send_chunk(request_.source, request_.target, size_bytes, request_.receiver, [=, this] {
      spend_cpu_time(request_.target, size_bytes, [=] { self->receive_chunk(size_bytes, is_corrupt); });
    });
  });
}

void Transfer::spend_cpu_time(NodeId node, uint64_t size_bytes, Action action) {
  const double cpu_us = world_.network.compute_cpu_us(request_.source, request_.target, size_bytes);
  if (cpu_us == 0 || !world_.network.is_worker(node)) return action();
  world_.workers[node - kFirstWorkerNode]->queue_background_work(
      cpu_us, [receiver = request_.receiver, action = std::move(action)] { receiver->run_action(action); });
}

void Transfer::receive_chunk(uint64_t size_bytes, bool is_corrupt) {
  if (has_ended_) return;
  --chunks_in_transit_;
  request_.offset += size_bytes;
  last_progress_time_ = last_contact_time_ = world_.get_time();
  request_.on_chunk(size_bytes, is_corrupt);
  if (request_.offset == request_.size_bytes || world_.get_time() >= request_.probe_end_time.value_or(INT64_MAX))
    return finish_transfer(std::nullopt);
  send_chunks();
}

void Transfer::finish_transfer(std::optional<pb::FetchFailed::Cause> failure) {
  if (!std::exchange(has_ended_, true)) request_.on_end(failure);
}

}  // namespace handoff::simulation
