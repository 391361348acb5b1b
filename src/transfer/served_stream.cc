#include "transfer/served_stream.h"

#include "base/log.h"
#include "base/timeout.h"
#include "base/units.h"
#include "transfer/file_sender.h"

namespace handoff {
namespace {

// A client sends no keep-alives, and may read its file from a slow file system.
constexpr int kPushSilenceFactor = 4;
// A follower that stops reading must not keep a deleted log on the disk.
constexpr TimeUs kLogDrainTimeoutUs = 10 * kSecond;

class PortStream : public ServedStream {
 public:
  explicit PortStream(StreamContext context) : context_(std::move(context)) {}

 protected:
  // Waits, or ends the stream with `error` once it has been blocked for `timeout_us`.
  StreamStep wait_or_fail(TimeUs timeout_us, absl::Status error) {
    if (!blocked_timeout_) blocked_timeout_.emplace(timeout_us);
    if (!blocked_timeout_->has_expired()) return {};
    return {.end = std::move(error)};
  }

  FileSender make_sender(uint64_t offset) const {
    return {port_, context_.connection, context_.id, offset, context_.wake};
  }

  const StreamContext context_;
  PortState& port_ = context_.port;
  std::optional<SlicedTimeout> blocked_timeout_;
};

// Looks its replica up, and opens its file, in every step. It therefore never keeps a deleted replica open.
class ReplicaStream final : public PortStream {
 public:
  ReplicaStream(StreamContext context, const pb::ReadReplica& request)
      : PortStream(std::move(context)),
        replica_id_{request.job(), request.object()},
        content_(from_proto(request.content())),
        end_offset_(request.has_end_offset() ? request.end_offset() : content_.size_bytes),
        never_waits_(request.never_waits()),
        sender_(make_sender(request.offset())) {}

  StreamStep advance(size_t max_bytes) override {
    std::unique_lock lock(port_.mutex);
    if (const std::optional<StreamStep> step = check_replica()) {
      if (!step->end) port_.replicas.add_waiter(replica_id_, context_.wake);
      return *step;
    }
    const ServedReplica replica = *port_.replicas.find_replica(replica_id_);
    std::shared_ptr<BlockAssembler> assembler;
    if (!replica.is_complete && replica.readable_bytes <= sender_.get_offset()) {
      port_.replicas.add_waiter(replica_id_, context_.wake);
      assembler = context_.downloads.mark_relayed(replica_id_);
    }
    lock.unlock();

    absl::StatusOr<size_t> sent_bytes = 0;
    if (const uint64_t end_offset = std::min(replica.readable_bytes, end_offset_); sender_.get_offset() < end_offset) {
      sent_bytes = sender_.send_bytes(replica.location, end_offset, max_bytes);
    } else if (assembler) {
      // A range that this port has claimed arrives before the earlier ones, and the swarm needs it at once.
      assembler->read_bytes(sender_.get_offset(), [&](std::string_view bytes) {
        bytes = bytes.substr(0, std::min<uint64_t>(max_bytes, end_offset_ - sender_.get_offset()));
        sender_.send_bytes(bytes);
        sent_bytes = bytes.size();
      });
    }
    if (!sent_bytes.ok()) return {.end = report_read_error(replica, sent_bytes.status())};
    port_.bytes_sent += *sent_bytes;
    if (sender_.get_offset() < end_offset_) return {.sent_bytes = *sent_bytes};
    if (end_offset_ < content_.size_bytes) return {*sent_bytes, absl::OkStatus()};
    if (!replica.is_complete) return {.sent_bytes = *sent_bytes};
    lock.lock();
    if (port_.callbacks.on_replica_served) port_.callbacks.on_replica_served(replica_id_);
    return {*sent_bytes, absl::OkStatus()};
  }

  absl::Status check_timeout(TimeUs) override {
    sender_.forget_cached_range();
    // Keep-alives hide a blocked disk from the peer, which should turn to another holder.
    const bool is_read_blocked = sender_.is_blocked();
    if (!is_read_blocked && !waits_for_blocked_write()) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("a disk {} of {} has not returned after {}",
                                              is_read_blocked ? "read" : "write", describe_object(replica_id_),
                                              format_duration(port_.options.silence_timeout_us)));
  }

 private:
  bool waits_for_blocked_write() const {
    const std::lock_guard lock(port_.mutex);
    const ServedReplica* const replica = port_.replicas.find_replica(replica_id_);
    return replica != nullptr && !replica->is_complete && replica->readable_bytes <= sender_.get_offset() &&
           context_.downloads.is_write_overdue(replica_id_);
  }

  // Returns nullopt if the replica is complete, has further bytes or is getting them. Requires the port's mutex.
  std::optional<StreamStep> check_replica() {
    const TimeUs wait_us = never_waits_ ? 0 : port_.options.replica_wait_us;
    if (sender_.get_offset() > end_offset_ || end_offset_ > content_.size_bytes) {
      return StreamStep{.end = make_not_found_error()};
    }
    if (get_time_us() >= port_.serving_deadline_us) {
      return wait_or_fail(wait_us, absl::UnavailableError("the worker holds no lease and serves no data"));
    }
    if (!corruption_count_ && !select_replica()) return wait_or_fail(wait_us, make_not_found_error());
    const ServedReplica* const replica = port_.replicas.find_replica(replica_id_);
    if (replica == nullptr || !has_same_bytes(replica->content, content_)) {
      return StreamStep{.end = make_not_found_error()};
    }
    if (replica->corruption_count != *corruption_count_) {
      return StreamStep{.end =
                            absl::DataLossError("the relay received corrupt bytes of " + describe_object(replica_id_))};
    }
    if (never_waits_ && replica->readable_bytes < end_offset_) return StreamStep{.end = make_not_found_error()};
    const bool can_send = replica->is_complete || replica->readable_bytes > sender_.get_offset();
    if (!can_send && !replica->is_available()) return wait_or_fail(wait_us, make_not_found_error());
    blocked_timeout_.reset();
    return std::nullopt;
  }

  bool select_replica() {
    const std::optional<ObjectId> id = port_.replicas.select_replica(replica_id_, content_);
    if (!id) return false;
    replica_id_ = *id;
    corruption_count_ = port_.replicas.find_replica(*id)->corruption_count;
    return true;
  }

  absl::Status report_read_error(const ServedReplica& replica, const absl::Status& error) {
    const std::string message = fmt::format("cannot read {}: {}", describe_object(replica_id_), get_message(error));
    log_warning("{}", message);
    // A lack of descriptors or memory says nothing about the replica.
    if (absl::IsResourceExhausted(error)) return absl::UnavailableError(message);
    const std::lock_guard lock(port_.mutex);
    const ServedReplica* const current = port_.replicas.find_replica(replica_id_);
    if (replica.is_complete && current != nullptr && current->location == replica.location &&
        port_.callbacks.on_replica_unreadable) {
      port_.callbacks.on_replica_unreadable(replica_id_);
    }
    return absl::NotFoundError(message);
  }

  absl::Status make_not_found_error() const {
    return absl::NotFoundError(fmt::format("no replica of {} with checksum {}", describe_object(replica_id_),
                                           format_checksum(content_.checksum)));
  }

  ObjectId replica_id_;
  const ObjectContent content_;
  const uint64_t end_offset_;
  const bool never_waits_;
  FileSender sender_;
  std::optional<uint32_t> corruption_count_;  // The replica's, from when it was selected.
};

class ClaimStream final : public PortStream {
 public:
  ClaimStream(StreamContext context, pb::ClaimRanges request)
      : PortStream(std::move(context)), request_(std::move(request)) {}

  StreamStep advance(size_t) override {
    std::unique_lock lock(port_.mutex);
    const std::string lines = port_.swarms.claim_ranges(request_, get_time_us());
    lock.unlock();
    queue_chunks(context_.connection, context_.id, lines);
    return {.end = absl::OkStatus()};
  }

  absl::Status check_timeout(TimeUs) override { return absl::OkStatus(); }

 private:
  const pb::ClaimRanges request_;
};

class LogFileStream final : public PortStream {
 public:
  LogFileStream(StreamContext context, const pb::ReadLog& request)
      : PortStream(std::move(context)), attempt_id_(from_proto(request.id())), follow_(request.follow()) {
    std::unique_lock lock(port_.mutex);
    if (const auto paths = port_.log_paths.find(attempt_id_); paths != port_.log_paths.end()) {
      const std::filesystem::path path = paths->second[request.is_stderr()];
      lock.unlock();
      // The command has the file open, so that its inode is in memory.
      absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
      file.ok() ? location_ = make_open_location(*std::move(file)) : location_ = file.status();
    }
  }

  StreamStep advance(size_t max_bytes) override {
    const absl::StatusOr<StreamStep> step = send_bytes(max_bytes);
    return step.ok() ? *step : StreamStep{.end = absl::NotFoundError(step.status().message())};
  }

  absl::Status check_timeout(TimeUs) override {
    if (is_running()) return absl::OkStatus();
    return wait_or_fail(kLogDrainTimeoutUs, absl::NotFoundError("the log was deleted before it was read to its end"))
        .end.value_or(absl::OkStatus());
  }

 private:
  bool is_running() const {
    const std::lock_guard lock(port_.mutex);
    return port_.log_paths.contains(attempt_id_);
  }

  absl::StatusOr<StreamStep> send_bytes(size_t max_bytes) {
    HANDOFF_RETURN_IF_ERROR(location_.status());
    const bool is_final = !(follow_ && is_running());
    HANDOFF_ASSIGN_OR_RETURN(const uint64_t file_bytes, get_file_size((*location_)->file.get()));
    if (!final_size_bytes_ && is_final) final_size_bytes_ = file_bytes;
    const uint64_t end_offset = std::min(file_bytes, final_size_bytes_.value_or(file_bytes));
    if (sender_.get_offset() >= end_offset)
      return final_size_bytes_ ? StreamStep{.end = absl::OkStatus()} : StreamStep{};
    HANDOFF_ASSIGN_OR_RETURN(const size_t sent_bytes, sender_.send_bytes(*location_, end_offset, max_bytes));
    return StreamStep{.sent_bytes = sent_bytes};
  }

  const AttemptId attempt_id_;
  const bool follow_;
  absl::StatusOr<std::shared_ptr<const FileLocation>> location_ = absl::NotFoundError("the attempt is not running");
  FileSender sender_ = make_sender(0);
  std::optional<uint64_t> final_size_bytes_;
};

class PushStream final : public PortStream {
 public:
  PushStream(StreamContext context, const pb::PushReplica& request)
      : PortStream(std::move(context)),
        replica_id_(from_proto(request.id())),
        content_(from_proto(request.content())) {}

  StreamStep advance(size_t) override {
    const std::lock_guard lock(port_.mutex);
    if (push_ && push_->outcome) return {.end = clone_status(*push_->outcome)};
    const StreamStep step = push_ ? StreamStep{} : begin_push();
    if (step.end) return step;
    port_.replicas.add_waiter(replica_id_, context_.wake);
    if (push_) raise_send_limit();
    return step;
  }

  std::optional<absl::Status> handle_input(const DataFrame& frame) override {
    if (!push_) return ServedStream::handle_input(frame);
    port_.bytes_received += frame.chunk.size();
    if (const uint64_t end_offset = std::min(send_limit_, content_.size_bytes);
        frame.chunk.size() > end_offset - offset_) {
      end_push(absl::DataLossError(fmt::format("received bytes past end_offset={}", end_offset)));
    } else if (frame.is_chunk) {
      push_->assembler->add_chunk(offset_, frame.chunk);
      offset_ += frame.chunk.size();
    } else {
      end_push(absl::OkStatus());
    }
    return std::nullopt;
  }

  absl::Status check_timeout(TimeUs silence_us) override {
    if (!push_ || silence_us < kPushSilenceFactor * port_.options.silence_timeout_us) return absl::OkStatus();
    return absl::UnavailableError("no data from the client for " + format_duration(silence_us));
  }

  void abort(const absl::Status& cause) override {
    if (push_) end_push(absl::UnavailableError(cause.message()));
  }

 private:
  // Requires the port's mutex.
  StreamStep begin_push() {
    const ServedReplica* const replica = port_.replicas.find_replica(replica_id_);
    DownloadManager::Push push;
    if (replica != nullptr && has_same_bytes(replica->content, content_)) {
      if (replica->is_complete) return {.end = absl::OkStatus()};
      push = context_.downloads.begin_push(replica_id_);
    }
    if (!push.stream) {
      return wait_or_fail(port_.options.replica_wait_us,
                          absl::NotFoundError("the worker expects no push of " + describe_object(replica_id_)));
    }
    push_ = push.stream;
    offset_ = push.offset;
    pb::DataMessage message;
    message.set_push_offset(push.offset);
    queue_data_message(context_.connection, context_.id, std::move(message));
    return {};
  }

  // Requires the port's mutex.
  void raise_send_limit() {
    const uint64_t limit = port_.replicas.find_replica(replica_id_)->readable_bytes + kReceiveWindowBytes;
    if (limit < send_limit_ + kMaxBlockBytes) return;
    pb::DataMessage message;
    message.set_send_limit(send_limit_ = limit);
    queue_data_message(context_.connection, context_.id, std::move(message));
  }

  void end_push(const absl::Status& status) {
    const std::lock_guard lock(port_.mutex);
    context_.downloads.end_stream(*push_, status);
  }

  const ObjectId replica_id_;
  const ObjectContent content_;
  std::shared_ptr<IncomingStream> push_;
  uint64_t offset_ = 0;
  uint64_t send_limit_ = 0;
};

class ZeroStream final : public PortStream {
 public:
  ZeroStream(StreamContext context, uint64_t size_bytes)
      : PortStream(std::move(context)), remaining_bytes_(size_bytes) {}

  StreamStep advance(size_t max_bytes) override {
    const size_t size_bytes = std::min(max_bytes, remaining_bytes_);
    queue_chunks(context_.connection, context_.id, std::string(size_bytes, '\0'));
    remaining_bytes_ -= size_bytes;
    return {size_bytes, remaining_bytes_ == 0 ? std::optional(absl::OkStatus()) : std::nullopt};
  }

  absl::Status check_timeout(TimeUs) override { return absl::OkStatus(); }

 private:
  uint64_t remaining_bytes_;
};

}  // namespace

std::unique_ptr<ServedStream> ServedStream::create(StreamContext context, const pb::DataMessage& request) {
  switch (request.kind_case()) {
    case pb::DataMessage::kReadReplica:
      return std::make_unique<ReplicaStream>(std::move(context), request.read_replica());
    case pb::DataMessage::kClaimRanges:
      return std::make_unique<ClaimStream>(std::move(context), request.claim_ranges());
    case pb::DataMessage::kReadLog:
      return std::make_unique<LogFileStream>(std::move(context), request.read_log());
    case pb::DataMessage::kPushReplica:
      return std::make_unique<PushStream>(std::move(context), request.push_replica());
    case pb::DataMessage::kReadZeros:
      return std::make_unique<ZeroStream>(std::move(context), request.read_zeros());
    default:
      return nullptr;
  }
}

std::optional<absl::Status> ServedStream::handle_input(const DataFrame&) {
  return absl::UnavailableError("the stream accepts no data");
}

}  // namespace handoff
