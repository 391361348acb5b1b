#include "transfer/data_client.h"

#include <fmt/format.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <deque>
#include <thread>

#include "base/file_close.h"
#include "transfer/incoming_file.h"
#include "transfer/peer_pool.h"

namespace handoff {
namespace {

constexpr size_t kMaxConcurrentDownloads = 64;
// Concurrent syncs share the flushes of the disk's cache.
constexpr size_t kSyncThreadCount = 8;

size_t get_idle_connection_limit() {
  constexpr long kDescriptorsPerIdleConnection = 128;
  return std::clamp<size_t>(::sysconf(_SC_OPEN_MAX) / kDescriptorsPerIdleConnection, 1,
                            DataPortOptions().max_idle_connection_count);
}

constexpr auto kReconnectDelay = std::chrono::milliseconds(100);

// Returns until when a transfer that has just been interrupted tries to reconnect. Giving up counts against the worker,
// and discards the bytes of a push, so it waits for about as long as those have taken.
TimeUs compute_reconnect_deadline_us(TimeUs started_at_us) {
  const TimeUs now_us = get_time_us();
  return now_us + std::clamp(now_us - started_at_us, 2 * kSecond, 30 * kSecond);
}

// Downloads one object from the first holder that can deliver it, resuming at each change of holder.
class FailoverDownload {
 public:
  FailoverDownload(asio::io_context& io_context, PeerPool& pool, const ObjectDownload& download,
                   std::function<void(const absl::Status&)> on_finished)
      : pool_(pool),
        reconnect_timer_(io_context),
        download_(download),
        file_(download.resumable_file ? download.resumable_file
                                      : std::make_shared<IncomingFile>(download.path, download.content)),
        on_finished_(std::move(on_finished)) {}

  void try_next_holder() {
    if (holder_index_ == download_.addresses.size()) return retry_or_finish();
    start_offset_ = file_->get_size();
    const absl::StatusOr<StreamId> stream =
        pool_.open_stream(download_.addresses[holder_index_++], file_->make_request(download_.id),
                          {.on_bytes = [this](std::string_view bytes) { return file_->append_bytes(bytes); },
                           .on_end = [this](const absl::Status& status) { handle_end(status); }});
    if (!stream.ok()) handle_end(stream.status());
  }

  // Requires a successful download. Callable on any thread.
  absl::Status sync_download() {
    const absl::Status status = add_context(sync_and_close_file(file_->take_file()), download_.path.native());
    if (status.ok()) return status;
    ::unlink(download_.path.c_str());
    return absl::InternalError(status.message());
  }

 private:
  void handle_end(absl::Status status) {
    if (status.ok()) status = add_context(file_->verify_content(), download_.addresses[holder_index_ - 1]);
    if (status.ok() || absl::IsInternal(status)) return finish(status);
    if (absl::IsDataLoss(status)) file_->discard_bytes();
    has_unreachable_holder_ |= absl::IsUnavailable(status);
    if (absl::IsUnavailable(status) && file_->get_size() > start_offset_) {
      --holder_index_;
      reconnect_deadline_us_ = compute_reconnect_deadline_us(started_at_us_);
    }
    // A mismatch takes precedence, because the caller reports it so that the holders verify their replicas.
    if (!absl::IsDataLoss(error_)) error_ = status;
    try_next_holder();
  }

  // Requires that every holder has failed.
  void retry_or_finish() {
    if (!std::exchange(has_unreachable_holder_, false) || file_->get_size() == 0 || absl::IsDataLoss(error_) ||
        get_time_us() >= reconnect_deadline_us_) {
      return finish(error_);
    }
    holder_index_ = 0;
    reconnect_timer_.expires_after(kReconnectDelay);
    reconnect_timer_.async_wait([this](std::error_code error) {
      if (!error) try_next_holder();
    });
  }

  void finish(const absl::Status& status) {
    const bool keeps_bytes = download_.resumable_file && (absl::IsUnavailable(status) || absl::IsNotFound(status));
    if (!status.ok() && !keeps_bytes) {
      file_->discard_bytes();
      ::unlink(download_.path.c_str());
    }
    on_finished_(status);
  }

  PeerPool& pool_;
  asio::steady_timer reconnect_timer_;
  const ObjectDownload& download_;
  const std::shared_ptr<IncomingFile> file_;
  const std::function<void(const absl::Status&)> on_finished_;
  size_t holder_index_ = 0;
  uint64_t start_offset_ = 0;  // Of the current stream.
  const TimeUs started_at_us_ = get_time_us();
  TimeUs reconnect_deadline_us_ = 0;
  bool has_unreachable_holder_ = false;  // In the present pass over the holders.
  absl::Status error_ = absl::NotFoundError("the object has no holder");
};

}  // namespace

struct DataClient::State {
  State(const TlsContext& tls, TimeUs silence_timeout_us)
      : pool(io_context, tls,
             {.silence_timeout_us = silence_timeout_us, .max_idle_connection_count = get_idle_connection_limit()}) {}

  asio::io_context io_context{1};
  PeerPool pool;
};

DataClient::DataClient(const TlsContext& tls, TimeUs silence_timeout_us)
    : state_(std::make_unique<State>(tls, silence_timeout_us)) {}

DataClient::~DataClient() = default;

std::vector<absl::Status> DataClient::download_objects(
    std::span<const ObjectDownload> downloads, const std::function<void(size_t, const absl::Status&)>& on_finished) {
  std::vector<absl::Status> statuses(downloads.size());
  std::map<size_t, FailoverDownload> active_downloads;
  std::deque<size_t> finished_indexes;
  const auto record_status = [&](size_t index, const absl::Status& status) {
    statuses[index] = status;
    finished_indexes.push_back(index);
  };
  // A sync on this thread would stall the other downloads.
  asio::thread_pool sync_threads(std::clamp<size_t>(downloads.size(), 1, kSyncThreadCount));
  const auto start_sync = [&](size_t index) {
    asio::post(sync_threads, [&, index, download = &active_downloads.at(index)] {
      asio::post(state_->io_context, [&, index, status = download->sync_download()] { record_status(index, status); });
    });
  };
  state_->pool.close_idle_peers();
  for (size_t next_index = 0; next_index < downloads.size() || !active_downloads.empty();) {
    if (!finished_indexes.empty()) {
      const size_t index = finished_indexes.front();
      finished_indexes.pop_front();
      active_downloads.erase(index);
      if (on_finished) on_finished(index, statuses[index]);
    } else if (next_index < downloads.size() && active_downloads.size() < kMaxConcurrentDownloads) {
      const size_t index = next_index++;
      const auto handle_end = [&, index](const absl::Status& status) {
        status.ok() ? start_sync(index) : record_status(index, status);
      };
      active_downloads.try_emplace(index, state_->io_context, state_->pool, downloads[index], handle_end)
          .first->second.try_next_holder();
    } else {
      state_->io_context.run_one();
    }
  }
  return statuses;
}

absl::Status DataClient::push_file(const std::string& address, const ObjectId& id, const ObjectContent& content,
                                   const std::filesystem::path& path) {
  const TimeUs started_at_us = get_time_us();
  TimeUs reconnect_deadline_us = 0;
  for (std::optional<uint64_t> previous_offset;;) {
    std::optional<uint64_t> offset;
    absl::Status status = push_remaining_bytes(address, id, content, path, &offset);
    if (!absl::IsUnavailable(status)) return status;
    if (offset > previous_offset) {
      previous_offset = offset;
      reconnect_deadline_us = compute_reconnect_deadline_us(started_at_us);
    } else if (offset || get_time_us() >= reconnect_deadline_us) {
      return status;
    } else {
      std::this_thread::sleep_for(kReconnectDelay);
    }
  }
}

absl::Status DataClient::push_remaining_bytes(const std::string& address, const ObjectId& id,
                                              const ObjectContent& content, const std::filesystem::path& path,
                                              std::optional<uint64_t>* start_offset) {
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  if (!file.ok()) return absl::InternalError(file.status().message());
  state_->pool.close_idle_peers();
  pb::DataMessage request;
  to_proto(id, request.mutable_push_replica()->mutable_id());
  to_proto(content, request.mutable_push_replica()->mutable_content());
  std::optional<uint64_t> offset;  // Set while there are bytes or an end to send.
  uint64_t send_limit = 0;
  std::optional<absl::Status> outcome;
  HANDOFF_ASSIGN_OR_RETURN(
      const StreamId stream,
      state_->pool.open_stream(
          address, std::move(request),
          {.on_end = [&](const absl::Status& status) { outcome = status; },
           .on_push_offset = [&](uint64_t value) { *start_offset = offset = std::min(value, content.size_bytes); },
           .on_send_limit = [&](uint64_t value) { send_limit = value; }}));
  while (!outcome) {
    Connection& connection = state_->pool.get_connection(stream);
    if (!offset || *offset >= send_limit || connection.get_queued_bytes() > 0 || !connection.is_open()) {
      state_->io_context.run_one();
      continue;
    }
    const size_t size_bytes = std::min<uint64_t>(kSendBatchBytes, std::min(send_limit, content.size_bytes) - *offset);
    if (const absl::Status status = queue_chunks(connection, stream, file->get(), &*offset, size_bytes); !status.ok()) {
      state_->pool.cancel_stream(stream);
      connection.flush();
      return add_context(absl::IsDataLoss(status) ? status : absl::InternalError(status.message()), path.native());
    }
    if (*offset == content.size_bytes) {
      queue_end(connection, stream, absl::OkStatus());
      offset.reset();
    }
    connection.flush();
    state_->io_context.poll();
  }
  return *outcome;
}

absl::Status DataClient::read_logs(const std::string& address, const AttemptId& id, bool follow,
                                   const std::function<void(LogStream, std::string_view)>& on_bytes) {
  absl::Status outcome;
  int open_stream_count = 0;
  for (const LogStream log_stream : {LogStream::kStdout, LogStream::kStderr}) {
    pb::DataMessage request;
    to_proto(id, request.mutable_read_log()->mutable_id());
    request.mutable_read_log()->set_is_stderr(log_stream == LogStream::kStderr);
    request.mutable_read_log()->set_follow(follow);
    StreamCallbacks callbacks;
    callbacks.on_bytes = [&, log_stream](std::string_view bytes) {
      on_bytes(log_stream, bytes);
      return absl::OkStatus();
    };
    callbacks.on_end = [&](const absl::Status& status) {
      outcome.Update(status);
      --open_stream_count;
    };
    const absl::Status status = state_->pool.open_stream(address, std::move(request), std::move(callbacks)).status();
    outcome.Update(status);
    open_stream_count += status.ok();
  }
  while (open_stream_count > 0) state_->io_context.run_one();
  return outcome;
}

}  // namespace handoff
