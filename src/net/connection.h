#pragma once

#include <google/protobuf/message_lite.h>

#include <asio/io_context.hpp>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "net/address.h"
#include "net/tls_context.h"

namespace handoff {

struct ConnectionOptions {
  TimeUs handshake_timeout_us = 10 * kSecond;  // Includes name resolution and the TCP handshake.
  // A larger incoming frame closes the connection. The default is the largest message of Protocol Buffers.
  size_t max_frame_bytes = std::numeric_limits<int32_t>::max();
  // If both sides set this, what the listening side sends after the handshake is not encrypted.
  bool allow_plaintext_replies = false;
};

// Callbacks run from the io_context, never from inside a call to the connection. Any may be empty, and any may close
// or drop the connection.
struct ConnectionCallbacks {
  std::function<void()> on_connected;                    // The handshake is complete.
  std::function<void(std::string_view frame)> on_frame;  // `frame` is valid until the callback returns.
  std::function<void()> on_drained;                      // A flush that had to wait for the socket is complete.
  // The last callback. Not called after close(). kUnauthenticated: the peer rejected the secret.
  std::function<void(const absl::Status& cause)> on_closed;
  // On the listening side, before on_connected: the peer's first message was made with the secret, and is answered.
  std::function<void()> on_answered;
};

// An authenticated, encrypted, ordered stream of frames. Dropping the last reference closes it, which must happen
// before the io_context is destroyed. Not thread-safe: use it on the one thread that runs the io_context.
class Connection {
 public:
  // Starts to connect. Frames may be queued and flushed at once; they leave after the handshake.
  static std::shared_ptr<Connection> connect(asio::io_context& io_context, const TlsContext& tls,
                                             const Address& address, PeerRole role, ConnectionCallbacks callbacks,
                                             const ConnectionOptions& options = {});
  // The same for a server with one or more alternative addresses.
  static std::shared_ptr<Connection> connect_to_any(asio::io_context& io_context, const TlsContext& tls,
                                                    const std::vector<Address>& addresses, PeerRole role,
                                                    ConnectionCallbacks callbacks,
                                                    const ConnectionOptions& options = {});

  // Starts the handshake on an accepted, non-blocking socket. Listener calls this.
  static std::shared_ptr<Connection> accept(asio::io_context& io_context, const TlsContext& tls, FileDescriptor socket,
                                            ConnectionCallbacks callbacks, const ConnectionOptions& options);

  virtual ~Connection() = default;

  // Replaces the callbacks.
  virtual void set_callbacks(ConnectionCallbacks callbacks) = 0;

  // Hands the connection to the thread that runs `io_context`, where `on_moved` receives it before any frame. Only for
  // a Listener's accept callback or an `on_moved`, which must keep no reference. `io_context` must exist until the
  // running handler ends.
  virtual void move_to(asio::io_context& io_context, std::function<void(std::shared_ptr<Connection>)> on_moved) = 0;

  // Queues a frame of `size_bytes` and returns its bytes, for the caller to fill before its next call. No I/O.
  virtual std::span<char> allocate_frame(size_t size_bytes) = 0;
  void queue_frame(std::string_view frame) { Connection::queue_frame_parts({}, frame); }
  void queue_message(const google::protobuf::MessageLite& message);

  // Queues `prefix` and `body` as one frame. A large `body` is encrypted at once instead of being copied.
  virtual void queue_frame_parts(std::string_view prefix, std::string_view body);
  // Queues `prefix` and a range of a file as one frame, with sendfile(2) if replies are plaintext. The caller may
  // close the descriptor afterwards. On a read error no frame is queued, or else the connection fails.
  virtual absl::Status queue_file_frame(std::string_view prefix, int descriptor, uint64_t offset,
                                        size_t size_bytes) = 0;

  // Sends the queued frames, with one system call per 256 KiB. What the socket does not take is sent in the
  // background, together with frames queued meanwhile. Never blocks; an error goes to on_closed.
  virtual void flush() = 0;

  void send_frame(std::string_view frame) {
    queue_frame(frame);
    flush();
  }
  void send_message(const google::protobuf::MessageLite& message) {
    queue_message(message);
    flush();
  }

  // Closes the socket and discards unsent frames. No callback runs afterwards, and later frames are discarded.
  virtual void close() = 0;

  // Like close(), but first delivers the queued frames, for up to 5 s, even if the last reference is dropped.
  virtual void close_after_flush() = 0;

  // False once the connection has failed or was closed.
  virtual bool is_open() const = 0;
  // Bytes that the kernel has not taken yet.
  virtual size_t get_queued_bytes() const = 0;
  // Bytes read from the socket, including those of incomplete frames.
  virtual uint64_t get_received_bytes() const = 0;

  // These are valid once the handshake is complete. The addresses are numeric.
  virtual PeerRole get_role() const = 0;
  virtual const Address& get_peer_address() const = 0;
  // This end's host, followed by those from which this machine reaches the server's other addresses.
  virtual std::vector<std::string> list_local_hosts() const = 0;
};

}  // namespace handoff
