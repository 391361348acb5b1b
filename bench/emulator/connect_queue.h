#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <functional>
#include <vector>

namespace handoff {

// Starts the connections of the emulated workers of one thread, the newest first, and only one per round of the
// thread's handlers. A real worker has a CPU for its handshake. Emulated ones share theirs, so if all started at once,
// each could exceed its timeout while it waits for the others, and again at every retry. Not thread-safe: belongs to
// the thread that runs `io_context`.
class ConnectQueue {
 public:
  explicit ConnectQueue(asio::io_context& io_context) : io_context_(io_context) {}

  void add_connection(std::function<void()> start_connection) {
    starts_.push_back(std::move(start_connection));
    if (starts_.size() == 1) post_next_start();
  }

 private:
  void post_next_start() {
    asio::post(io_context_, [this] {
      const std::function<void()> start_connection = std::move(starts_.back());
      starts_.pop_back();
      if (!starts_.empty()) post_next_start();
      start_connection();
    });
  }

  asio::io_context& io_context_;
  std::vector<std::function<void()>> starts_;  // A handler is posted exactly if this is not empty.
};

}  // namespace handoff
