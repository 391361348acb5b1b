#include "transfer/served_stream.h"

#include "base/log.h"
#include "base/units.h"

namespace handoff {
namespace {

// A client sends no keep-alives, and may read its file from a slow file system.
constexpr int kPushSilenceFactor = 4;
// A follower that stops reading must not keep a deleted log on the disk.
constexpr TimeUs kLogDrainTimeoutUs = 10 * kSecond;

class PortStream : public ServedStream {
 public:
  PortStream(PortState& port, Connection& connection, StreamId id) : port_(port), connection_(connection), id_(id) {}

 protected:
  // Waits, or ends the stream with `error` once it has been blocked for `timeout_us`.
  StreamStep wait_or_fail(TimeUs timeout_us, absl::Status error) {
    if (!blocked_since_us_) blocked_since_us_ = get_time_us();
    if (get_time_us() - *blocked_since_us_ < timeout_us) return {};
    return {.end = std::move(error)};
  }

  PortState& port_;
  Connection& connection_;
  const StreamId id_;
  std::optional<TimeUs> blocked_since_us_;
};

// Looks its replica up, and opens its file, in every step. It therefore never keeps a deleted replica open.
class ReplicaStream final : public PortStream {
 public:
  ReplicaStream(PortState& port, Connection& connection, StreamId id, const pb::ReadReplica& request)
      : PortStream(port, connection, id),
        replica_id_{request.job(), request.object()},
        content_(from_proto(request.content())),
        offset_(request.offset()) {}

  ObjectId get_awaited_object() const override { return replica_id_; }

  StreamStep advance(size_t max_bytes) override {
    const TimeUs wait_us = port_.options.replica_wait_us;
    if (offset_ > content_.size_bytes) return {.end = make_not_found_error()};
    if (get_time_us() >= port_.serving_deadline_us) {
      return wait_or_fail(wait_us, absl::UnavailableError("the worker holds no lease and serves no data"));
    }
    if (!corruption_count_ && !select_replica()) return wait_or_fail(wait_us, make_not_found_error());
    const ServedReplica* const replica = port_.replicas.find_replica(replica_id_);
    if (replica == nullptr || !has_same_bytes(replica->content, content_)) return {.end = make_not_found_error()};
    if (replica->corruption_count != *corruption_count_) {
      return {.end = absl::DataLossError(
                  fmt::format("the relay received corrupt bytes of {}", describe_object(replica_id_)))};
    }
    const uint64_t readable_bytes = replica->get_readable_bytes();
    if (readable_bytes <= offset_ && !replica->is_available()) return wait_or_fail(wait_us, make_not_found_error());
    blocked_since_us_.reset();

    StreamStep step;
    if (readable_bytes > offset_) step.sent_bytes = std::min<uint64_t>(max_bytes, readable_bytes - offset_);
    if (const absl::Status status = send_bytes(*replica, step.sent_bytes); !status.ok()) {
      step.end = report_read_error(*replica, status);
    } else if (replica->is_complete && offset_ == content_.size_bytes) {
      step.end = absl::OkStatus();
      if (port_.callbacks.on_replica_served) port_.callbacks.on_replica_served(replica_id_);
    }
    return step;
  }

 private:
  bool select_replica() {
    const std::optional<ObjectId> id = port_.replicas.select_replica(replica_id_, content_);
    if (!id) return false;
    replica_id_ = *id;
    corruption_count_ = port_.replicas.find_replica(*id)->corruption_count;
    return true;
  }

  absl::Status send_bytes(const ServedReplica& replica, size_t size_bytes) {
    if (size_bytes == 0) return absl::OkStatus();
    FileDescriptor file;
    if (!replica.incoming) {
      HANDOFF_ASSIGN_OR_RETURN(file, open_file(replica.path, O_RDONLY | O_NONBLOCK));
    }
    const int descriptor = replica.incoming ? replica.incoming->get_descriptor() : file.get();
    HANDOFF_RETURN_IF_ERROR(queue_chunks(connection_, id_, descriptor, &offset_, size_bytes));
    port_.bytes_sent += size_bytes;
    return absl::OkStatus();
  }

  absl::Status report_read_error(const ServedReplica& replica, const absl::Status& error) {
    const std::string message = fmt::format("cannot read {}: {}", describe_object(replica_id_), get_message(error));
    log_warning("{}", message);
    // A lack of descriptors or memory says nothing about the replica.
    if (absl::IsResourceExhausted(error)) return absl::UnavailableError(message);
    if (replica.is_complete && port_.callbacks.on_replica_unreadable)
      port_.callbacks.on_replica_unreadable(replica_id_);
    return absl::NotFoundError(message);
  }

  absl::Status make_not_found_error() const {
    return absl::NotFoundError(fmt::format("no replica of {} with checksum {}", describe_object(replica_id_),
                                           format_checksum(content_.checksum)));
  }

  ObjectId replica_id_;
  const ObjectContent content_;
  uint64_t offset_;
  std::optional<uint32_t> corruption_count_;  // The replica's, from when it was selected.
};

class LogFileStream final : public PortStream {
 public:
  LogFileStream(PortState& port, Connection& connection, StreamId id, const pb::ReadLog& request)
      : PortStream(port, connection, id), attempt_id_(from_proto(request.id())), follow_(request.follow()) {
    if (const auto paths = port.log_paths.find(attempt_id_); paths != port.log_paths.end()) {
      file_ = open_file(paths->second[request.is_stderr()], O_RDONLY | O_NONBLOCK);
    }
  }

  StreamStep advance(size_t max_bytes) override {
    const absl::StatusOr<size_t> sent_bytes = send_bytes(max_bytes);
    if (!sent_bytes.ok()) return {.end = absl::NotFoundError(sent_bytes.status().message())};
    if (*sent_bytes == 0 && final_size_bytes_) return {.end = absl::OkStatus()};
    return {.sent_bytes = *sent_bytes};
  }

  absl::Status check_timeout(TimeUs) override {
    if (is_running()) return absl::OkStatus();
    return wait_or_fail(kLogDrainTimeoutUs, absl::NotFoundError("the log was deleted before it was read to its end"))
        .end.value_or(absl::OkStatus());
  }

 private:
  bool is_running() const { return port_.log_paths.contains(attempt_id_); }

  absl::StatusOr<size_t> send_bytes(size_t max_bytes) {
    HANDOFF_RETURN_IF_ERROR(file_.status());
    HANDOFF_ASSIGN_OR_RETURN(const uint64_t file_bytes, get_file_size(file_->get()));
    if (!final_size_bytes_ && !(follow_ && is_running())) final_size_bytes_ = file_bytes;
    const uint64_t end_offset = std::max(offset_, std::min(file_bytes, final_size_bytes_.value_or(file_bytes)));
    const size_t size_bytes = std::min<uint64_t>(max_bytes, end_offset - offset_);
    HANDOFF_RETURN_IF_ERROR(queue_chunks(connection_, id_, file_->get(), &offset_, size_bytes));
    return size_bytes;
  }

  const AttemptId attempt_id_;
  const bool follow_;
  absl::StatusOr<FileDescriptor> file_ = absl::NotFoundError("the attempt is not running");
  uint64_t offset_ = 0;
  std::optional<uint64_t> final_size_bytes_;
};

class PushStream final : public PortStream {
 public:
  PushStream(PortState& port, Connection& connection, StreamId id, const pb::PushReplica& request)
      : PortStream(port, connection, id),
        replica_id_(from_proto(request.id())),
        content_(from_proto(request.content())) {}

  ObjectId get_awaited_object() const override { return push_ ? ObjectId() : replica_id_; }

  StreamStep advance(size_t) override {
    if (push_) return {};
    const ServedReplica* const replica = port_.replicas.find_replica(replica_id_);
    if (replica != nullptr && has_same_bytes(replica->content, content_)) {
      if (replica->is_complete) return {.end = absl::OkStatus()};
      push_ = port_.downloads.begin_push(replica_id_);
    }
    if (!push_) {
      return wait_or_fail(port_.options.replica_wait_us,
                          absl::NotFoundError("the worker expects no push of " + describe_object(replica_id_)));
    }
    pb::DataMessage message;
    message.set_push_offset(replica->get_readable_bytes());
    queue_data_message(connection_, id_, std::move(message));
    return {};
  }

  std::optional<absl::Status> handle_input(const DataFrame& frame) override {
    if (!push_) return ServedStream::handle_input(frame);
    if (!frame.is_chunk) return port_.downloads.end_push(*push_, absl::OkStatus());
    const absl::Status status = port_.downloads.append_push(*push_, frame.chunk);
    return status.ok() ? std::nullopt : std::optional(status);
  }

  absl::Status check_timeout(TimeUs silence_us) override {
    if (!push_ || silence_us < kPushSilenceFactor * port_.options.silence_timeout_us) return absl::OkStatus();
    return absl::UnavailableError("no data from the client for " + format_duration(silence_us));
  }

  void abort(const absl::Status& cause) override {
    if (push_) port_.downloads.end_push(*push_, absl::UnavailableError(cause.message())).IgnoreError();
  }

 private:
  const ObjectId replica_id_;
  const ObjectContent content_;
  std::optional<DownloadManager::PushHandle> push_;
};

}  // namespace

std::unique_ptr<ServedStream> ServedStream::create(PortState& port, Connection& connection,
                                                   const pb::DataMessage& request) {
  switch (request.kind_case()) {
    case pb::DataMessage::kReadReplica:
      return std::make_unique<ReplicaStream>(port, connection, request.stream(), request.read_replica());
    case pb::DataMessage::kReadLog:
      return std::make_unique<LogFileStream>(port, connection, request.stream(), request.read_log());
    case pb::DataMessage::kPushReplica:
      return std::make_unique<PushStream>(port, connection, request.stream(), request.push_replica());
    default:
      return nullptr;
  }
}

std::optional<absl::Status> ServedStream::handle_input(const DataFrame&) {
  return absl::UnavailableError("the stream accepts no data");
}

}  // namespace handoff
