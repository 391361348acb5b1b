// The frames of a data port connection, as data_port.proto describes them.
#pragma once

#include <string_view>

#include "net/connection.h"
#include "protocol/ids.h"
#include "transfer/data_port.pb.h"

namespace handoff {

using StreamId = uint32_t;

// A relay forwards whole chunks, so each hop adds the time of one chunk on the link.
inline constexpr size_t kMaxChunkBytes = 64 * 1024;
// A sender queues this much for each system call.
inline constexpr size_t kSendBatchBytes = 256 * 1024;

ConnectionOptions make_data_connection_options(bool allow_plaintext);

struct DataFrame {
  StreamId stream = 0;
  bool is_chunk = false;
  std::string_view chunk;  // Points into the parsed frame.
  pb::DataMessage message;
};

absl::StatusOr<DataFrame> parse_data_frame(std::string_view frame);

pb::DataMessage make_read_request(const ObjectId& id, const ObjectContent& content, uint64_t offset);

void queue_data_message(Connection& connection, StreamId stream, pb::DataMessage message);
void queue_end(Connection& connection, StreamId stream, const absl::Status& status);
absl::Status get_end_status(const pb::EndStream& end);

// Queues `size_bytes` of the file from `*offset` as chunks, and advances `*offset` past those that it queued.
absl::Status queue_chunks(Connection& connection, StreamId stream, int descriptor, uint64_t* offset, size_t size_bytes);
void queue_chunks(Connection& connection, StreamId stream, std::string_view bytes);

// Measures how long a connection has received nothing. It adds up timer intervals instead of reading a clock, so a
// stall of this process does not count against the peer.
class SilenceMeter {
 public:
  // Call once per `interval_us`. Returns the length of the silence.
  TimeUs add_interval(const Connection& connection, TimeUs interval_us) {
    const uint64_t previous_bytes = std::exchange(received_bytes_, connection.get_received_bytes());
    return silence_us_ = previous_bytes == received_bytes_ ? silence_us_ + interval_us : 0;
  }

 private:
  uint64_t received_bytes_ = 0;
  TimeUs silence_us_ = 0;
};

}  // namespace handoff
