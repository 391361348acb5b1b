// Shows a job's progress on stderr.
#pragma once

#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "base/clock.h"
#include "client/scheduler_client.h"

namespace handoff {

// On a terminal, redraws a progress bar and the job's notes in place. Otherwise prints a line when the counts have
// changed, at most every few seconds, and each note that lasts. Thread-safe.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ~ProgressDisplay();

  // The display must outlive the observer.
  ProgressObserver make_observer();

  void erase_status();
  void show_notice(std::string_view message);
  // Nothing is shown after this message.
  void show_last_notice(std::string_view message);
  // Erases the progress bar, and prints the job's errors and how it ended.
  void show_summary(const pb::JobStatus& status);

 private:
  void show_status(const pb::JobStatus& status);
  void draw_status(const pb::JobStatus& status);
  void log_status(const pb::JobStatus& status);
  // Replaces the lines that were drawn last by `text`.
  void replace_drawn_lines(const std::string& text);

  const bool is_terminal_;
  std::mutex mutex_;
  bool is_closed_ = false;
  size_t drawn_line_count_ = 0;
  TimeUs next_update_us_ = 0;
  TimeUs next_log_line_us_ = 0;
  std::string logged_counts_;
  std::set<std::string> logged_notes_;
};

// Prints `message` after two seconds, unless the returned thread is destroyed first.
std::jthread schedule_notice(std::string message);

}  // namespace handoff
