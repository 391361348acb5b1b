// The threads of the worker process, and the way from each of them to the state machine.
#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <functional>

#include "base/clock.h"
#include "base/status.h"
#include "worker/events.h"

namespace handoff::worker {

// The thread that runs `io_context` owns the state machine and never blocks on the disk.
struct EventLoop {
  EventLoop(uint32_t cpus, std::function<void(Event)> event_handler);

  // Passes the event to the state machine. Events arrive in the order of the calls. Thread-safe.
  void post_event(Event event);

  // Runs `operation` on `cleanup_pool` until it succeeds, with a growing delay during which it occupies no thread.
  // Thread-safe.
  void retry_until_success(std::function<absl::Status()> operation, TimeUs delay_us = 0);

  // Drops the waiting work and waits for the running work.
  void stop_pools();

  const std::function<void(Event)> handle_event;  // Only for the thread that runs `io_context`.
  asio::io_context io_context{1};
  asio::thread_pool task_pool;        // Each thread waits for one command.
  asio::thread_pool file_pool;        // Work that an attempt waits for.
  asio::thread_pool cleanup_pool;     // Deletes and the identity file.
  asio::thread_pool download_pool;    // One thread: the disk calls that follow events of the data port, in their order.
  asio::thread_pool background_pool;  // Scans and verifications.
  asio::thread_pool sync_pool;        // One thread: syncs of the whole file system.
};

}  // namespace handoff::worker
