#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "group/journal_copy.h"

namespace handoff {

// Drives a JournalCopy on a thread of its own, with group commit. Destruction completes the queued commands, so that
// the journal of a leader that stops has every record that it has acknowledged.
class CopyWriter {
 public:
  // Called on that thread after each batch. An error is final.
  using ProgressCallback = std::function<void(absl::StatusOr<CopyState> state, size_t command_count)>;

  // `fsync_delay_us` is for benchmarks; see ServerOptions. `on_step` runs on that thread after each step of a batch.
  CopyWriter(std::unique_ptr<JournalCopy> copy, TimeUs fsync_delay_us, std::function<void()> on_step,
             ProgressCallback on_progress);

  void queue_command(CopyCommand command);

 private:
  void run(const std::stop_token& stop);

  const std::unique_ptr<JournalCopy> copy_;
  const TimeUs fsync_delay_us_;
  const std::function<void()> on_step_;
  const ProgressCallback on_progress_;
  std::mutex mutex_;
  std::vector<CopyCommand> queue_;  // Guarded by mutex_.
  std::condition_variable_any queue_changed_;
  std::jthread thread_;
};

}  // namespace handoff
