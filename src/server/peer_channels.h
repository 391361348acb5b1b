#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "server/backlog.h"
#include "server/io_threads.h"

namespace handoff {

// The way from the connections of workers and clients to the thread that runs `io_context`, and back.
struct PeerChannels {
  PeerChannels(asio::io_context& io_context, uint64_t cluster_id, TimeUs lease_us)
      : work_guard(io_context.get_executor()),
        inbox([&io_context] { asio::post(io_context, [] {}); }),
        io_threads(inbox, cluster_id, lease_us / 20) {}

  // Without it, the io_context would stop instead of waiting for input.
  asio::executor_work_guard<asio::io_context::executor_type> work_guard;
  Inbox inbox;
  Backlog backlog{inbox};
  IoThreads io_threads;
};

}  // namespace handoff
