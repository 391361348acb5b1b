// The serving side of the three kinds of stream: replica reads, log reads and pushes.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>

#include "transfer/download_manager.h"

namespace handoff {

// What the streams of one data port share. Only the atomics are used by other threads.
struct PortState {
  PortState(asio::io_context& io_context, const TlsContext& tls, const DataPortOptions& port_options,
            DataPortCallbacks port_callbacks)
      : options(port_options),
        callbacks(std::move(port_callbacks)),
        downloads(io_context, tls, options, callbacks, replicas) {}

  const DataPortOptions options;
  const DataPortCallbacks callbacks;
  ReplicaTable replicas;
  DownloadManager downloads;
  std::map<AttemptId, std::array<std::filesystem::path, 2>> log_paths;  // stdout and stderr.
  std::atomic<TimeUs> serving_deadline_us = 0;
  std::atomic<uint64_t> bytes_sent = 0;
};

// What a stream did in one call. If it neither ended nor sent bytes, it waits.
struct StreamStep {
  size_t sent_bytes = 0;
  std::optional<absl::Status> end;
};

class ServedStream {
 public:
  // Returns null if `request` does not open a stream.
  static std::unique_ptr<ServedStream> create(PortState& port, Connection& connection, const pb::DataMessage& request);
  virtual ~ServedStream() = default;

  // Queues up to `max_bytes` of data on the connection.
  virtual StreamStep advance(size_t max_bytes) = 0;
  // The object whose changes let a waiting stream advance. Every stream is also advanced periodically.
  virtual ObjectId get_awaited_object() const { return {}; }

  // Handles a chunk or an end from the peer. Returns the status with which the stream ends, if it does.
  virtual std::optional<absl::Status> handle_input(const DataFrame& frame);
  // Called periodically, also while the socket is full. `silence_us` is how long the peer has sent nothing.
  virtual absl::Status check_timeout([[maybe_unused]] TimeUs silence_us) { return absl::OkStatus(); }
  // Called before the stream is destroyed because of a cancel, a timeout or a closed connection.
  virtual void abort([[maybe_unused]] const absl::Status& cause) {}
};

}  // namespace handoff
