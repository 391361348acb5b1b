#include "transfer/download_manager.h"

#include <asio/post.hpp>

#include "base/log.h"
#include "base/shortage.h"

namespace handoff {
namespace {

// Each hop of a chain delays an object by one block.
constexpr uint64_t kMaxRelayedBlockCount = 2048;

pb::FetchFailed::Cause get_cause(const absl::Status& status) {
  if (absl::IsNotFound(status)) return pb::FetchFailed::CAUSE_NOT_FOUND;
  if (absl::IsDataLoss(status)) return pb::FetchFailed::CAUSE_CORRUPT;
  if (absl::IsInternal(status)) return pb::FetchFailed::CAUSE_LOCAL_DISK;
  return pb::FetchFailed::CAUSE_UNREACHABLE;
}

pb::FetchFailed make_failure(const Download& request, const absl::Status& status) {
  pb::FetchFailed failure;
  to_proto(request.id, failure.mutable_id());
  failure.set_fetch_id(request.fetch_id);
  failure.set_cause(get_cause(status));
  failure.set_source_worker_id(request.source_worker_id);
  return failure;
}

}  // namespace

auto DownloadManager::make_poster(const ObjectId& id) {
  const DiskQueue& queue = disk_queues_.at(id);
  return [this, file = &queue, strand = queue.strand](auto work) {
    asio::post(strand, [this, file, work = std::move(work)] {
      const DiskScheduler::CallScope call(port_.disk_scheduler, file);
      work();
    });
  };
}

bool DownloadManager::is_write_overdue(const ObjectId& id) const {
  const auto queue = disk_queues_.find(id);
  return queue != disk_queues_.end() && port_.disk_scheduler.is_overdue(&queue->second);
}

void DownloadManager::start_download(Download request) {
  const ObjectId id = request.id;
  ServedReplica* replica = port_.replicas.find_replica(id);
  if (replica != nullptr && replica->is_complete) return;
  if (replica == nullptr || !has_same_bytes(replica->content, request.content)) {
    remove_download(id);
    replica = &port_.replicas.put_replica(id, {request.content, std::make_shared<FileLocation>(request.path)});
    partials_[id].disk = std::make_shared<DiskState>(IncomingFile(request.path, request.content));
    ++disk_queues_.try_emplace(id, asio::make_strand(port_.disk_context)).first->second.reference_count;
  }
  request.path = replica->location->path;
  PartialReplica& partial = partials_.at(id);
  if (partial.is_ending) {
    partial.deferred_request = std::move(request);
    return;
  }
  const bool is_new = !std::exchange(replica->is_downloading, true);
  if (is_new) partial.started_at_us = get_time_us();
  port_.replicas.wake_waiters(id);
  const bool has_new_source = is_new || partial.request.source_address != request.source_address;
  partial.request = std::move(request);
  if (!has_new_source) return;
  const std::string& address = partial.request.source_address;
  if (!address.empty() && partial.fetcher && partial.fetcher->replace_primary_source(address)) return;
  detach_stream(partial);
  if (!address.empty()) request_bytes(partial);
}

void DownloadManager::offer_sources(const ObjectId& id, const std::function<void(RangeFetcher&)>& add_sources) {
  const auto position = partials_.find(id);
  if (position == partials_.end() || !position->second.fetcher || position->second.refuses_offers) return;
  PartialReplica& partial = position->second;
  partial.has_accepted_offer = true;
  add_sources(*partial.fetcher);
  partial.fetcher->request_ranges(port_.replicas.find_replica(id)->readable_bytes);
}

void DownloadManager::attach_stream(PartialReplica& partial) {
  const ObjectId id = partial.request.id;
  const auto post_block = [this, id, disk = partial.disk, post = make_poster(id)](DiskBlock block) {
    post([this, id, disk, block = std::move(block)] { write_block(id, *disk, block); });
  };
  partial.stream = std::make_shared<IncomingStream>(
      id, std::make_shared<BlockAssembler>(partial.next_offset, partial.request.content.size_bytes, post_block));
}

void DownloadManager::request_bytes(PartialReplica& partial) {
  attach_stream(partial);
  partial.fetcher = std::make_shared<RangeFetcher>(
      port_, partial.request, partial.next_offset, partial.stream->assembler,
      [this, stream = partial.stream](const absl::Status& status) { end_stream(*stream, status); });
  partial.fetcher->request_ranges(port_.replicas.find_replica(partial.request.id)->readable_bytes);
}

DownloadManager::Push DownloadManager::begin_push(const ObjectId& id) {
  const auto position = partials_.find(id);
  if (position == partials_.end() || !port_.replicas.find_replica(id)->is_downloading) return {};
  PartialReplica& partial = position->second;
  if (partial.is_ending || !partial.request.source_address.empty()) return {};
  detach_stream(partial);
  attach_stream(partial);
  return {partial.stream, partial.next_offset};
}

void DownloadManager::close_stream(PartialReplica& partial) {
  partial.next_offset = partial.stream->assembler->close();
  if (partial.fetcher) std::exchange(partial.fetcher, nullptr)->stop_requests();
}

void DownloadManager::detach_stream(PartialReplica& partial) {
  if (partial.stream == nullptr) return;
  if (!partial.is_ending) close_stream(partial);
  const ObjectId& id = partial.request.id;
  std::exchange(partial.stream, nullptr)->outcome =
      absl::NotFoundError("the worker no longer expects this push of " + describe_object(id));
  port_.replicas.wake_waiters(id);
}

void DownloadManager::remove_download(const ObjectId& id, std::shared_ptr<void> token) {
  const auto queue = disk_queues_.find(id);
  if (queue == disk_queues_.end()) return;
  std::shared_ptr<DiskState> disk;
  if (auto partial = partials_.extract(id)) {
    detach_stream(partial.mapped());
    disk = partial.mapped().disk;
    disk->is_removed = true;
  } else {
    ++queue->second.reference_count;
  }
  make_poster(id)([this, id, disk, token = std::move(token)] {
    if (disk) disk->file.discard_bytes();
    const std::lock_guard lock(port_.mutex);
    release_disk_queue(id);
  });
}

void DownloadManager::release_disk_queue(const ObjectId& id) {
  if (--disk_queues_.at(id).reference_count == 0) disk_queues_.erase(id);
}

DownloadManager::PartialReplica* DownloadManager::find_partial(const ObjectId& id, const DiskState& disk) {
  const auto position = partials_.find(id);
  return position != partials_.end() && position->second.disk.get() == &disk ? &position->second : nullptr;
}

std::shared_ptr<BlockAssembler> DownloadManager::mark_relayed(const ObjectId& id) {
  const PartialReplica& partial = partials_.at(id);
  partial.disk->is_relayed = true;
  if (partial.stream == nullptr) return nullptr;
  partial.stream->assembler->set_flush_threshold(
      std::max(kMaxChunkBytes, partial.request.content.size_bytes / kMaxRelayedBlockCount));
  return partial.stream->assembler;
}

void DownloadManager::write_block(const ObjectId& id, DiskState& disk, const DiskBlock& block) {
  if (disk.is_removed || !disk.write_error.ok()) return;
  const ShortageScope shortage;
  const bool is_large = block.get_offset() + block.get_bytes().size() >= kMaxBlockBytes;
  disk.write_error = disk.file.append_bytes(block.get_bytes(), port_.bypasses_cache && is_large && !disk.is_relayed);
  const std::lock_guard lock(port_.mutex);
  PartialReplica* const partial = find_partial(id, disk);
  if (partial == nullptr) return;
  port_.replicas.find_replica(id)->readable_bytes = disk.file.get_size();
  port_.replicas.wake_waiters(id);
  if (disk.write_error.ok()) {
    if (partial->fetcher) partial->fetcher->request_ranges(disk.file.get_size());
    return;
  }
  // The download may have begun to wait for a push since it received this block.
  if (partial->stream == nullptr) attach_stream(*partial);
  end_stream(*partial->stream, disk.write_error);
}

void DownloadManager::end_stream(const IncomingStream& stream, const absl::Status& status) {
  if (stream.outcome) return;
  PartialReplica& partial = partials_.at(stream.id);
  if (std::exchange(partial.is_ending, true)) return;
  close_stream(partial);
  make_poster(stream.id)([this, request = partial.request, disk = partial.disk, status = clone_status(status)] {
    finish_file(request, *disk, status);
  });
}

void DownloadManager::finish_file(const Download& request, DiskState& disk, absl::Status status) {
  if (disk.is_removed) return;
  const ShortageScope shortage;
  if (!disk.write_error.ok() && !absl::IsDataLoss(status)) status = disk.write_error;
  disk.write_error = absl::OkStatus();
  if (status.ok()) status = disk.file.verify_content();
  absl::StatusOr<FileDescriptor> verified_file = status.ok() ? open_file(request.path, O_RDONLY) : FileDescriptor();
  // A writable descriptor would prevent a lease on a verified file, and its execution.
  if (status.ok() || absl::IsDataLoss(status)) disk.file.discard_bytes();
  if (!verified_file.ok()) status = absl::InternalError(verified_file.status().message());
  const std::lock_guard lock(port_.mutex);
  if (PartialReplica* const partial = find_partial(request.id, disk)) {
    partial->next_offset = disk.file.get_size();
    report_outcome(*partial, status, std::move(verified_file).value_or(FileDescriptor()));
  }
}

void DownloadManager::report_outcome(PartialReplica& partial, const absl::Status& status,
                                     FileDescriptor verified_file) {
  const Download request = partial.request;
  const ObjectId& id = request.id;
  partial.is_ending = false;
  std::exchange(partial.stream, nullptr)->outcome = clone_status(status);
  port_.replicas.wake_waiters(id);
  ServedReplica& replica = *port_.replicas.find_replica(id);
  replica.is_downloading = false;
  if (status.ok()) {
    log_debug("downloaded job={} object={} size_bytes={} source={} seconds={:.3f}", id.job, id.object,
              request.content.size_bytes, request.source_address, to_seconds(get_time_us() - partial.started_at_us));
    replica.is_complete = true;
    replica.location = make_open_location(std::move(verified_file));
    partials_.erase(id);
    release_disk_queue(id);
    return port_.callbacks.on_download_finished(id, request.fetch_id);
  }
  replica.readable_bytes = partial.next_offset;
  replica.corruption_count += absl::IsDataLoss(status);
  log_info("download of {} failed: {}", describe_object(id), get_message(status));
  if (absl::IsDataLoss(status) && std::exchange(partial.has_accepted_offer, false)) {
    // The report would blame the source for bytes that may have come from another peer.
    partial.refuses_offers = true;
    start_download(request);
  } else {
    if (port_.callbacks.on_download_progress)
      port_.callbacks.on_download_progress(id, request.fetch_id, partial.next_offset);
    port_.callbacks.on_download_failed(make_failure(request, status));
  }
  if (partial.deferred_request) start_download(*std::exchange(partial.deferred_request, std::nullopt));
}

void DownloadManager::report_progress() {
  const TimeUs now_us = get_time_us();
  for (auto& [id, partial] : partials_) {
    const ServedReplica& replica = *port_.replicas.find_replica(id);
    if (!replica.is_downloading || now_us - partial.started_at_us < port_.options.progress_interval_us) continue;
    // A partial block is unaligned, which is worth it only if no block has filled for a whole interval.
    const bool has_stalled = std::exchange(partial.reported_bytes, replica.readable_bytes) == replica.readable_bytes;
    if (has_stalled && partial.stream) partial.stream->assembler->flush_block();
    if (has_stalled && partial.fetcher) partial.fetcher->abandon_stalled_source();
    if (port_.callbacks.on_download_progress) {
      port_.callbacks.on_download_progress(
          id, partial.request.fetch_id,
          partial.stream ? partial.stream->assembler->get_received_bytes() : replica.readable_bytes);
    }
  }
}

}  // namespace handoff
