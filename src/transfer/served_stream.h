// The serving side of each kind of stream: replica reads, claims of ranges, log reads, pushes and probes.
#pragma once

#include <memory>

#include "transfer/download_manager.h"

namespace handoff {

struct StreamContext {
  PortState& port;
  DownloadManager& downloads;
  Connection& connection;
  StreamId id;
  std::function<void()> wake;  // Schedules a call of advance. Thread-safe, and harmless after the stream has ended.
};

// What a stream did in one call. If it neither ended nor sent bytes, it waits for its `wake`.
struct StreamStep {
  size_t sent_bytes = 0;
  std::optional<absl::Status> end;
};

// Belongs to the network thread of its connection.
class ServedStream {
 public:
  // Returns null if `request` does not open a stream.
  static std::unique_ptr<ServedStream> create(StreamContext context, const pb::DataMessage& request);
  virtual ~ServedStream() = default;

  // Queues up to `max_bytes` of data on the connection. A waiting stream is also advanced periodically.
  virtual StreamStep advance(size_t max_bytes) = 0;

  // Handles a chunk, a send limit or an end from the peer. Returns the status with which the stream ends, if it does.
  virtual std::optional<absl::Status> handle_input(const DataFrame& frame);
  // Called once per progress interval, also while the socket is full. `silence_us` is how long the peer has sent
  // nothing.
  virtual absl::Status check_timeout(TimeUs silence_us) = 0;
  // Called before the stream is destroyed because of a cancel, a timeout or a closed connection.
  virtual void abort([[maybe_unused]] const absl::Status& cause) {}
};

}  // namespace handoff
