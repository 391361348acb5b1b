#include "cli/progress.h"

#include <fmt/format.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <condition_variable>
#include <future>

#include "base/file.h"
#include "base/units.h"
#include "cli/printer.h"

namespace handoff {
namespace {

constexpr TimeUs kRedrawIntervalUs = 100 * kMillisecond;
// Notes of the first moments, such as that no collector has connected, are usually obsolete at once.
constexpr TimeUs kNoteIntervalUs = kSecond;
constexpr TimeUs kLogLineIntervalUs = 5 * kSecond;
constexpr size_t kBarWidth = 20;

uint64_t count_tasks(const pb::TaskCounts& counts) {
  return counts.waiting() + counts.ready() + counts.running() + counts.finished() + counts.failed() +
         counts.cancelled() + counts.skipped();
}

std::string format_counts(const pb::JobStatus& status) {
  const pb::TaskCounts& counts = status.task_counts();
  std::string text = fmt::format("{}/{} tasks", counts.finished(), count_tasks(counts) - counts.skipped());
  if (counts.skipped() > 0) text += fmt::format(", {} skipped", counts.skipped());
  if (counts.running() > 0) text += fmt::format(", {} running", counts.running());
  if (counts.failed() > 0) text += fmt::format(", {} failed", counts.failed());
  if (status.rerun_count() > 0) text += fmt::format(", {} reruns", status.rerun_count());
  if (status.result_count() > 0) {
    const uint64_t absent_count = status.absent_result_count();
    text += fmt::format(", {}/{} results", status.delivered_result_count() - absent_count,
                        status.result_count() - absent_count);
    if (absent_count > 0) text += fmt::format(", {} absent", absent_count);
  }
  return text;
}

std::string format_elapsed_time(const pb::JobStatus& status) {
  return format_duration(std::llround(status.elapsed_seconds() * kSecond));
}

size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 1 ? size.ws_col : 80;
}

}  // namespace

ProgressDisplay::ProgressDisplay() : is_terminal_(isatty(STDERR_FILENO) == 1) {
  if (!is_terminal_) next_update_us_ = get_time_us() + kNoteIntervalUs;
}

ProgressDisplay::~ProgressDisplay() { replace_drawn_lines(""); }

ProgressObserver ProgressDisplay::make_observer() {
  return {[this](const pb::JobStatus& status) { show_status(status); },
          [this](std::string_view message) { show_notice(message); }};
}

void ProgressDisplay::replace_drawn_lines(const std::string& text) {
  const std::string erase = drawn_line_count_ == 0 ? "" : fmt::format("\r\x1b[{}A\x1b[J", drawn_line_count_);
  write_all(STDERR_FILENO, erase + text).IgnoreError();
  drawn_line_count_ = std::ranges::count(text, '\n');
}

void ProgressDisplay::erase_status() {
  const std::lock_guard lock(mutex_);
  replace_drawn_lines("");
}

void ProgressDisplay::show_notice(std::string_view message) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return;
  replace_drawn_lines("");
  print_notice(message);
}

void ProgressDisplay::show_last_notice(std::string_view message) {
  show_notice(message);
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

void ProgressDisplay::show_summary(const pb::JobStatus& status) {
  for (const std::string& error : status.errors()) show_notice(error);
  std::string storage_sizes;
  for (const auto& [bytes, verb] :
       {std::pair(status.bytes_imported(), "imported"), std::pair(status.bytes_exported(), "exported"),
        std::pair(status.bytes_spilled(), "spilled")}) {
    if (bytes > 0) storage_sizes += fmt::format(", {} {}", format_size(bytes), verb);
  }
  show_notice(fmt::format("job {} {} after {}: {}; {} written, {} transferred{}", status.id(), status.state(),
                          format_elapsed_time(status), format_counts(status), format_size(status.bytes_written()),
                          format_size(status.bytes_transferred()), storage_sizes));
  for (const std::string& note : status.notes()) show_notice(fmt::format("job {}: {}", status.id(), note));
}

void ProgressDisplay::show_status(const pb::JobStatus& status) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || has_job_ended(status) || get_time_us() < next_update_us_) return;
  next_update_us_ = get_time_us() + (is_terminal_ ? kRedrawIntervalUs : kNoteIntervalUs);
  is_terminal_ ? draw_status(status) : log_status(status);
}

void ProgressDisplay::draw_status(const pb::JobStatus& status) {
  const uint64_t task_count = std::max<uint64_t>(1, count_tasks(status.task_counts()));
  const std::string bar(kBarWidth * (status.task_counts().finished() + status.task_counts().skipped()) / task_count,
                        '#');
  std::string text =
      fmt::format("[{:.<{}}] {}, {}\n", bar, kBarWidth, format_counts(status), format_elapsed_time(status));
  for (const std::string& note : status.notes()) text += fmt::format("  {}\n", note);
  // Long lines are wrapped here, because erasing them needs their count.
  std::string wrapped;
  const size_t width = get_terminal_width() - 1;
  size_t column = 0;
  for (const char character : text) {
    const bool starts_character = (character & 0xC0) != 0x80;
    if (column == width && character != '\n' && starts_character) {
      wrapped += '\n';
      column = 0;
    }
    wrapped += character;
    column = character == '\n' ? 0 : column + (starts_character ? 1 : 0);
  }
  replace_drawn_lines(wrapped);
}

void ProgressDisplay::log_status(const pb::JobStatus& status) {
  std::set<std::string> notes;
  for (const std::string& note : status.notes()) {
    // A note whose numbers change is still the same note.
    std::string key = note;
    std::erase_if(key, [](unsigned char character) { return std::isdigit(character) != 0; });
    if (!logged_notes_.contains(key)) print_notice(fmt::format("job {}: {}", status.id(), note));
    notes.insert(key);
  }
  logged_notes_ = std::move(notes);
  const std::string counts = format_counts(status);
  if (counts == logged_counts_ || get_time_us() < next_log_line_us_) return;
  print_notice(fmt::format("job {} {} for {}: {}", status.id(), status.state(), format_elapsed_time(status), counts));
  logged_counts_ = counts;
  next_log_line_us_ = get_time_us() + kLogLineIntervalUs;
}

std::jthread schedule_notice(std::string message) {
  // The caller may fork. A thread that still starts or allocates can hold a lock that the child would then wait for.
  std::promise<void> is_waiting;
  const std::future<void> has_started = is_waiting.get_future();
  std::jthread thread(
      [message = std::move(message), is_waiting = std::move(is_waiting)](const std::stop_token& stop) mutable {
        std::mutex mutex;
        std::condition_variable_any condition;
        std::unique_lock lock(mutex);
        is_waiting.set_value();
        condition.wait_for(lock, stop, std::chrono::seconds(2), [] { return false; });
        if (!stop.stop_requested()) print_notice(message);
      });
  has_started.wait();
  return thread;
}

}  // namespace handoff
