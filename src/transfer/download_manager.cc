#include "transfer/download_manager.h"

#include "base/log.h"

namespace handoff {
namespace {

pb::FetchFailed::Cause get_cause(const absl::Status& status) {
  if (absl::IsNotFound(status)) return pb::FetchFailed::CAUSE_NOT_FOUND;
  if (absl::IsDataLoss(status)) return pb::FetchFailed::CAUSE_CORRUPT;
  if (absl::IsInternal(status)) return pb::FetchFailed::CAUSE_LOCAL_DISK;
  return pb::FetchFailed::CAUSE_UNREACHABLE;
}

absl::Status make_stale_push_error(const ObjectId& id) {
  return absl::NotFoundError(fmt::format("the worker no longer expects this push of {}", describe_object(id)));
}

}  // namespace

DownloadManager::DownloadManager(asio::io_context& io_context, const TlsContext& tls, const DataPortOptions& options,
                                 const DataPortCallbacks& callbacks, ReplicaTable& table)
    : options_(options), callbacks_(callbacks), table_(table), pool_(io_context, tls, options) {}

void DownloadManager::start_download(Download request) {
  const ObjectId id = request.id;
  ServedReplica* replica = table_.find_replica(id);
  if (replica != nullptr && replica->is_complete) return;
  if (replica == nullptr || !has_same_bytes(replica->content, request.content)) {
    cancel_download(id);
    replica = &table_.put_replica(
        id, {.content = request.content, .incoming = std::make_unique<IncomingFile>(request.path, request.content)});
  }
  replica->is_downloading = true;
  table_.wake_waiters(id);
  const auto [position, is_new] = downloads_.try_emplace(id, ActiveDownload{.started_at_us = get_time_us()});
  ActiveDownload& download = position->second;
  const bool has_new_source = is_new || download.request.source_address != request.source_address;
  download.request = std::move(request);
  if (!has_new_source) return;
  detach_source(download);
  if (!download.request.source_address.empty()) request_bytes(download);
}

void DownloadManager::request_bytes(ActiveDownload& download) {
  const ObjectId id = download.request.id;
  const absl::StatusOr<StreamId> stream =
      pool_.open_stream(download.request.source_address, table_.find_replica(id)->incoming->make_request(id),
                        {.on_bytes = [this, id](std::string_view bytes) { return append_bytes(id, bytes); },
                         .on_end = [this, id](const absl::Status& status) { end_download(id, status).IgnoreError(); }});
  if (!stream.ok()) return end_download(id, stream.status()).IgnoreError();
  download.stream = *stream;
}

void DownloadManager::detach_source(ActiveDownload& download) {
  pool_.cancel_stream(std::exchange(download.stream, 0));
  download.push_serial = 0;
}

void DownloadManager::cancel_download(const ObjectId& id) {
  if (auto node = downloads_.extract(id)) {
    detach_source(node.mapped());
    table_.find_replica(id)->is_downloading = false;
  }
}

absl::Status DownloadManager::append_bytes(const ObjectId& id, std::string_view bytes) {
  bytes_received_ += bytes.size();
  table_.wake_waiters(id);
  return table_.find_replica(id)->incoming->append_bytes(bytes);
}

absl::Status DownloadManager::end_download(ObjectId id, absl::Status status) {
  const Download request = downloads_.at(id).request;
  cancel_download(id);
  table_.wake_waiters(id);
  ServedReplica& replica = *table_.find_replica(id);
  if (status.ok()) status = replica.incoming->verify_content();
  if (status.ok()) {
    replica.is_complete = true;
    replica.incoming->reopen_read_only();
    callbacks_.on_download_finished(id, request.fetch_id);
    return status;
  }
  if (absl::IsDataLoss(status)) {
    replica.incoming->discard_bytes();
    ++replica.corruption_count;
  }
  log_info("download of {} failed: {}", describe_object(id), get_message(status));
  pb::FetchFailed failure;
  to_proto(id, failure.mutable_id());
  failure.set_fetch_id(request.fetch_id);
  failure.set_cause(get_cause(status));
  failure.set_source_worker_id(request.source_worker_id);
  callbacks_.on_download_failed(failure);
  return status;
}

void DownloadManager::report_progress() {
  if (!callbacks_.on_download_progress) return;
  const TimeUs now_us = get_time_us();
  for (const auto& [id, download] : downloads_) {
    if (now_us - download.started_at_us < options_.progress_interval_us) continue;
    callbacks_.on_download_progress(id, download.request.fetch_id, table_.find_replica(id)->get_readable_bytes());
  }
}

std::optional<DownloadManager::PushHandle> DownloadManager::begin_push(const ObjectId& id) {
  const auto position = downloads_.find(id);
  if (position == downloads_.end() || !position->second.request.source_address.empty()) return std::nullopt;
  detach_source(position->second);
  position->second.push_serial = ++last_push_serial_;
  return PushHandle{id, last_push_serial_};
}

absl::Status DownloadManager::append_push(const PushHandle& push, std::string_view bytes) {
  if (!is_current(push)) return make_stale_push_error(push.id);
  const absl::Status status = append_bytes(push.id, bytes);
  return status.ok() ? status : end_download(push.id, status);
}

absl::Status DownloadManager::end_push(const PushHandle& push, const absl::Status& status) {
  return is_current(push) ? end_download(push.id, status) : make_stale_push_error(push.id);
}

bool DownloadManager::is_current(const PushHandle& push) const {
  const auto position = downloads_.find(push.id);
  return position != downloads_.end() && position->second.push_serial == push.serial;
}

}  // namespace handoff
