#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/clock.h"

namespace handoff {

// Orders the reads of a data port's disk threads, and tells a blocked disk call from one that waits for a slow disk.
// A file is identified by the address of any object that outlives its calls. Thread-safe.
class DiskScheduler {
 private:
  struct RunningCall {
    const void* file;
    TimeUs started_at_us;
    TimeUs timed_from_us;
  };

 public:
  struct Limits {
    size_t thread_count = 0;
    size_t max_extra_thread_count = 0;  // In place of blocked ones.
    size_t max_reads_per_file = 0;      // So that one file cannot block every thread.
    TimeUs timeout_us = 0;
    TimeUs interval_us = 0;
  };
  struct Read {
    const void* file = nullptr;
    std::function<void()> run;
  };

  // Registers a disk call other than a Read for as long as it exists.
  class CallScope {
   public:
    CallScope(DiskScheduler& queue, const void* file);
    ~CallScope() { queue_.finish_call(call_); }
    CallScope(const CallScope&) = delete;
    CallScope& operator=(const CallScope&) = delete;

   private:
    DiskScheduler& queue_;
    std::list<RunningCall>::iterator call_;
  };

  // `limits.thread_count` threads run `disk_context`.
  DiskScheduler(asio::io_context& disk_context, const Limits& limits) : disk_context_(disk_context), limits_(limits) {}

  const Limits& get_limits() const { return limits_; }

  // Runs `read` on a disk thread, unless it has expired by then. It waits while a call of its file is overdue.
  void add_read(std::weak_ptr<const Read> read);

  // Call once per `interval_us`. A pause of this process therefore does not count against a call.
  void add_interval();

  // Returns whether a further thread should run `disk_context`, because others are blocked.
  bool needs_extra_thread() const;
  void add_extra_thread();

  // Whether a call of `file` has run for `timeout_us`, or every thread has been blocked for that long.
  bool is_overdue(const void* file) const;

 private:
  void post_read();
  void run_next_read();
  void finish_call(std::list<RunningCall>::iterator call);

  // These require `mutex_`.
  std::list<RunningCall>::iterator start_call(const void* file);
  bool is_overdue(const RunningCall& call) const { return now_us_ - call.timed_from_us >= limits_.timeout_us; }
  bool can_start_read(const void* file) const;

  asio::io_context& disk_context_;
  const Limits limits_;
  mutable std::mutex mutex_;
  TimeUs now_us_ = 0;  // The sum of the intervals.
  size_t extra_thread_count_ = 0;
  std::list<RunningCall> running_calls_;
  std::list<std::weak_ptr<const Read>> reads_;
  size_t deferred_count_ = 0;  // Of the reads for which no call of run_next_read is posted.
};

}  // namespace handoff
