#pragma once

#include <pthread.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <functional>
#include <thread>

namespace handoff {

// An io_context and the thread that runs it.
class ContextThread {
 public:
  ~ContextThread() { stop(); }

  asio::io_context& get_io_context() { return io_context_; }

  // `run_handlers` is called repeatedly until the io_context has stopped. `name` has at most 15 characters.
  void start(
      const char* name,
      std::function<void(asio::io_context&)> run_handlers = [](asio::io_context& context) { context.run(); }) {
    thread_ = std::thread([this, name, run_handlers = std::move(run_handlers)] {
      pthread_setname_np(pthread_self(), name);
      const auto work_guard = asio::make_work_guard(io_context_);
      while (!io_context_.stopped()) run_handlers(io_context_);
    });
  }

  // Runs the handlers that were posted before this call, and joins the thread.
  void stop() {
    if (!thread_.joinable()) return;
    asio::post(io_context_, [this] { io_context_.stop(); });
    thread_.join();
  }

 private:
  asio::io_context io_context_{1};
  std::thread thread_;
};

}  // namespace handoff
