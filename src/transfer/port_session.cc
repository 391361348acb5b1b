#include "transfer/port_session.h"

#include <asio/post.hpp>

#include "base/log.h"

namespace handoff {
namespace {

// Objects up to this size leave one after another, so each is usable early. A larger one delays the others by no more.
constexpr size_t kMaxTurnBytes = 1 << 20;
constexpr int kKeepAlivesPerSilenceTimeout = 8;

}  // namespace

PortSession::PortSession(asio::io_context& io_context, PortState& port, DownloadManager& downloads,
                         std::shared_ptr<Connection> connection, std::function<void(PortSession*)> on_closed)
    : io_context_(io_context),
      port_(port),
      downloads_(downloads),
      connection_(std::move(connection)),
      on_closed_(std::move(on_closed)),
      idle_start_us_(get_time_us() + port.options.silence_timeout_us) {
  connection_->set_callbacks({.on_frame = [this](std::string_view frame) { handle_frame(frame); },
                              .on_drained = [this] { send_batch(); },
                              .on_closed = [this](const absl::Status& cause) { close_session(cause); }});
}

void PortSession::handle_frame(std::string_view bytes) {
  const absl::StatusOr<DataFrame> frame = parse_data_frame(bytes);
  if (!frame.ok()) return close_session(frame.status());
  const StreamId id = frame->stream;
  idle_start_us_ = get_time_us();
  const auto position = streams_.find(id);
  if (frame->is_chunk || frame->message.has_end()) {
    if (position == streams_.end()) return;
    if (const std::optional<absl::Status> end = position->second.stream->handle_input(*frame)) {
      end_stream(id, *end);
      schedule_send();
    }
  } else if (frame->message.has_cancel()) {
    if (position == streams_.end()) return;
    position->second.stream->abort(absl::CancelledError("cancelled by the peer"));
    streams_.erase(position);
  } else if (id != 0) {
    std::unique_ptr<ServedStream> stream =
        ServedStream::create({port_, downloads_, *connection_, id, make_wake_function(id)}, frame->message);
    if (!stream || position != streams_.end()) {
      return close_session(absl::UnavailableError(fmt::format("invalid request for stream={}", id)));
    }
    streams_.emplace(id, std::move(stream));
    mark_ready(id);
  }
}

void PortSession::close_session(const absl::Status& cause) {
  const auto self = shared_from_this();
  log_debug("data connection from {}: {}", format_address(connection_->get_peer_address()), get_message(cause));
  connection_->close();
  for (const auto& [id, entry] : std::exchange(streams_, {})) entry.stream->abort(cause);
  on_closed_(this);
}

TimeUs PortSession::get_idle_start() const {
  return streams_.empty() && connection_->get_queued_bytes() == 0 ? idle_start_us_ : INT64_MAX;
}

void PortSession::close_idle_session() {
  const auto self = shared_from_this();
  connection_->close_after_flush();
  on_closed_(this);
}

void PortSession::end_stream(StreamId id, const absl::Status& status) {
  idle_start_us_ = get_time_us();
  queue_end(*connection_, id, status);
  streams_.erase(id);
}

void PortSession::check_streams(TimeUs interval_us) {
  if (streams_.empty()) return;
  const TimeUs silence_us = silence_.add_interval(*connection_, interval_us);
  for (auto position = streams_.begin(); position != streams_.end();) {
    const auto& [id, entry] = *position++;
    if (const absl::Status status = entry.stream->check_timeout(silence_us); status.ok()) {
      mark_ready(id);
    } else {
      entry.stream->abort(status);
      end_stream(id, status);
    }
  }
  if (const TimeUs now_us = get_time_us(); now_us >= keep_alive_at_us_ && connection_->get_queued_bytes() == 0) {
    keep_alive_at_us_ = now_us + port_.options.silence_timeout_us / kKeepAlivesPerSilenceTimeout;
    queue_data_message(*connection_, 0, {});
  }
  schedule_send();
}

std::function<void()> PortSession::make_wake_function(StreamId id) {
  return [&io_context = io_context_, weak_self = weak_from_this(), id] {
    asio::post(io_context, [weak_self, id] {
      if (const auto self = weak_self.lock()) self->mark_ready(id);
    });
  };
}

void PortSession::mark_ready(StreamId id) {
  const auto position = streams_.find(id);
  if (position == streams_.end() || std::exchange(position->second.is_ready, true)) return;
  ready_streams_.push_back(id);
  schedule_send();
}

void PortSession::schedule_send() {
  if (std::exchange(is_send_scheduled_, true)) return;
  asio::post(io_context_, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->is_send_scheduled_ = false;
      self->send_batch();
    }
  });
}

void PortSession::send_batch() {
  size_t batch_bytes = connection_->get_queued_bytes();
  while (!ready_streams_.empty() && batch_bytes < kSendBatchBytes && connection_->is_open()) {
    const StreamId id = ready_streams_.front();
    if (const auto position = streams_.find(id); position != streams_.end()) {
      // Whole chunks keep the receiver's writes aligned to pages.
      const size_t chunk_count = (kSendBatchBytes - batch_bytes + kMaxChunkBytes - 1) / kMaxChunkBytes;
      const StreamStep step = position->second.stream->advance(chunk_count * kMaxChunkBytes);
      batch_bytes += step.sent_bytes;
      turn_bytes_ += step.sent_bytes;
      if (step.end) {
        end_stream(id, *step.end);
      } else if (step.sent_bytes == 0) {
        position->second.is_ready = false;
      } else if (turn_bytes_ < kMaxTurnBytes) {
        continue;
      } else {
        ready_streams_.push_back(id);
      }
    }
    ready_streams_.pop_front();
    turn_bytes_ = 0;
  }
  connection_->flush();
  // If bytes remain queued, on_drained continues.
  if (!ready_streams_.empty() && connection_->is_open() && connection_->get_queued_bytes() == 0) schedule_send();
}

}  // namespace handoff
