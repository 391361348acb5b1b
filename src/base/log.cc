#include "base/log.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <cstdlib>
#include <thread>
#include <utility>

#include "base/file.h"

namespace handoff {
namespace {

constexpr size_t kMaxQueuedBytes = 1 << 20;
constexpr std::chrono::seconds kDrainTimeout(1);

// spdlog's own asynchronous logger does not fit: it joins its thread without a timeout, and drops lines silently.
class StderrSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  void start_queueing() {
    const std::lock_guard lock(mutex_);
    is_queueing_ = true;
    if (!thread_.joinable()) thread_ = std::thread(&StderrSink::write_queued_lines, this);
  }

  // After a timeout, lines are still queued, because stderr would block their callers.
  void stop_queueing() {
    std::unique_lock lock(mutex_);
    if (!state_changed_.wait_for(lock, kDrainTimeout, [this] { return queue_.empty() && !is_writing_; })) return;
    is_queueing_ = false;
    state_changed_.notify_all();
    lock.unlock();
    thread_.join();
  }

 private:
  // The base class holds mutex_.
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (!is_queueing_) {
      write_all(STDERR_FILENO, {line.data(), line.size()}).IgnoreError();
    } else if (queue_.size() >= kMaxQueuedBytes) {
      ++dropped_line_count_;
    } else {
      queue_.append(line.data(), line.size());
      state_changed_.notify_all();
    }
  }

  void flush_() override {}

  void write_queued_lines() {
    pthread_setname_np(pthread_self(), "log");
    while (true) {
      std::unique_lock lock(mutex_);
      is_writing_ = false;
      state_changed_.notify_all();
      state_changed_.wait(lock, [this] { return !queue_.empty() || !is_queueing_; });
      if (!is_queueing_) return;
      is_writing_ = true;
      const std::string lines = std::exchange(queue_, {});
      const uint64_t dropped_line_count = std::exchange(dropped_line_count_, 0);
      lock.unlock();
      if (dropped_line_count > 0) log_warning("dropped {} log lines, because stderr was blocked", dropped_line_count);
      write_all(STDERR_FILENO, lines).IgnoreError();
    }
  }

  std::thread thread_;
  bool is_queueing_ = false;
  bool is_writing_ = false;
  std::string queue_;
  uint64_t dropped_line_count_ = 0;
  std::condition_variable state_changed_;
};

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                                   spdlog::level::err};
  return kLevels[static_cast<int>(level)];
}

// The logger is never destroyed, so that threads may log while the process exits.
spdlog::logger& get_logger() {
  static spdlog::logger* const logger = [] {
    auto* created = new spdlog::logger("handoff", std::make_shared<StderrSink>());
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
    if (const char* name = std::getenv("HANDOFF_LOG_LEVEL")) {
      if (const auto level = spdlog::level::from_str(name); level != spdlog::level::off) created->set_level(level);
    }
    return created;
  }();
  return *logger;
}

StderrSink& get_sink() { return static_cast<StderrSink&>(*get_logger().sinks().front()); }

}  // namespace

AsyncLogScope::AsyncLogScope() {
  // By default, libprotobuf writes to stderr on the thread that parses a message.
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel, const char*, int, const std::string& message) {
    log_warning("protobuf: {}", message);
  });
  get_sink().start_queueing();
}

AsyncLogScope::~AsyncLogScope() { get_sink().stop_queueing(); }

void set_log_level(LogLevel level) { get_logger().set_level(to_spdlog_level(level)); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!get_logger().should_log(to_spdlog_level(level))) return;
  get_logger().log(to_spdlog_level(level), spdlog::string_view_t(fmt::vformat(format, arguments)));
}

}  // namespace handoff
