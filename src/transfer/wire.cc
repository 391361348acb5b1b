#include "transfer/wire.h"

#include <fmt/format.h>

#include "net/framing.h"

namespace handoff {
namespace {

constexpr size_t kMaxDataFrameBytes = 1 << 20;

}  // namespace

ConnectionOptions make_data_connection_options(bool allow_plaintext) {
  return {.max_frame_bytes = kMaxDataFrameBytes, .allow_plaintext_replies = allow_plaintext};
}

absl::StatusOr<DataFrame> parse_data_frame(std::string_view frame) {
  if (frame.size() >= sizeof(StreamId)) {
    const std::string_view body = frame.substr(sizeof(StreamId));
    DataFrame parsed{.stream = load_uint32(frame.data())};
    if (parsed.stream != 0) {
      parsed.is_chunk = true;
      parsed.chunk = body;
      return parsed;
    }
    if (parsed.message.ParseFromArray(body.data(), body.size())) {
      parsed.stream = parsed.message.stream();
      if (parsed.stream != 0 || parsed.message.kind_case() == pb::DataMessage::KIND_NOT_SET) return parsed;
    }
  }
  return absl::UnavailableError(fmt::format("malformed data port frame of {} bytes", frame.size()));
}

pb::DataMessage make_read_request(const ObjectId& id, const ObjectContent& content, uint64_t offset) {
  pb::DataMessage message;
  pb::ReadReplica* const request = message.mutable_read_replica();
  request->set_job(id.job);
  request->set_object(id.object);
  to_proto(content, request->mutable_content());
  request->set_offset(offset);
  return message;
}

void queue_data_message(Connection& connection, StreamId stream, pb::DataMessage message) {
  message.set_stream(stream);
  char* const frame = connection.allocate_frame(sizeof(StreamId) + message.ByteSizeLong()).data();
  store_uint32(0, frame);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(frame + sizeof(StreamId)));
}

void queue_end(Connection& connection, StreamId stream, const absl::Status& status) {
  pb::DataMessage message;
  message.mutable_end()->set_code(status.raw_code());
  message.mutable_end()->set_message(std::string(status.message()));
  queue_data_message(connection, stream, std::move(message));
}

absl::Status get_end_status(const pb::EndStream& end) {
  using enum absl::StatusCode;
  for (const absl::StatusCode code : {kOk, kNotFound, kInternal, kDataLoss}) {
    if (end.code() == static_cast<uint32_t>(code)) return absl::Status(code, end.message());
  }
  return absl::UnavailableError(end.message());
}

absl::Status queue_chunks(Connection& connection, StreamId stream, int descriptor, uint64_t* offset,
                          size_t size_bytes) {
  char prefix[sizeof(StreamId)];
  store_uint32(stream, prefix);
  while (size_bytes > 0) {
    const size_t chunk_bytes = std::min(size_bytes, kMaxChunkBytes);
    HANDOFF_RETURN_IF_ERROR(connection.queue_file_frame({prefix, sizeof(prefix)}, descriptor, *offset, chunk_bytes));
    *offset += chunk_bytes;
    size_bytes -= chunk_bytes;
  }
  return absl::OkStatus();
}

void queue_chunks(Connection& connection, StreamId stream, std::string_view bytes) {
  char prefix[sizeof(StreamId)];
  store_uint32(stream, prefix);
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxChunkBytes) {
    connection.queue_frame_parts({prefix, sizeof(prefix)}, bytes.substr(offset, kMaxChunkBytes));
  }
}

}  // namespace handoff
