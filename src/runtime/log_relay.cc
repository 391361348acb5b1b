#include "runtime/log_relay.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <climits>

#include "base/file.h"
#include "base/shortage.h"
#include "base/sleep.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kFrozenPollIntervalUs = 10 * kMillisecond;
// Numbers such as durations make the sizes of two complete logs differ slightly.
constexpr uint64_t kLogSizeToleranceDivisor = 64;

// The file is closed after each call, because that is the event on which a DiskMeter measures it in a large sandbox.
absl::Status append_to_log(const std::string& path, std::string_view bytes) {
  const ShortageScope shortage;
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file,
                           open_file(path, O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK, 0644));
  return add_context(write_all(file.get(), bytes), path);
}

}  // namespace

absl::StatusOr<std::unique_ptr<LogRelay>> LogRelay::start(const Supervisor& supervisor, Command& command,
                                                          uint32_t file_log_mask) {
  std::unique_ptr<LogRelay> relay(new LogRelay(supervisor));
  std::array<int, 2> descriptors = command.log_descriptors.value_or(std::array{-1, -1});
  for (size_t index = 0; index < descriptors.size(); ++index) {
    if ((file_log_mask >> index & 1) != 0) continue;
    Stream& stream = relay->streams_.emplace_back(
        Stream{.log_index = index, .path = index == 0 ? command.stdout_path : command.stderr_path});
    HANDOFF_RETURN_IF_ERROR(append_to_log(stream.path, ""));
    int ends[2];
    if (::pipe2(ends, O_CLOEXEC) != 0) return make_errno_status(errno, "cannot create a pipe for keep_logs");
    stream.reader.reset(ends[0]);
    stream.writer.reset(ends[1]);
    ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
    descriptors[index] = ends[1];
  }
  relay->stop_event_.reset(::eventfd(0, EFD_CLOEXEC));
  if (!relay->stop_event_.is_open()) return make_errno_status(errno, "cannot create an eventfd for keep_logs");
  try {
    relay->thread_ = std::jthread([self = relay.get()](const std::stop_token& token) { self->relay_streams(token); });
  } catch (const std::system_error& error) {
    return make_errno_status(error.code().value(), "cannot start a thread for keep_logs");
  }
  command.log_descriptors = descriptors;
  return relay;
}

std::set<std::string> LogRelay::list_pipe_targets() const {
  std::set<std::string> targets;
  for (const Stream& stream : streams_) targets.insert(read_descriptor_target(::getpid(), stream.reader.get()));
  return targets;
}

void LogRelay::relay_streams(const std::stop_token& stop_token) {
  std::vector<pollfd> descriptors = {{stop_event_.get(), POLLIN, 0}};
  for (const Stream& stream : streams_) descriptors.push_back({stream.reader.get(), POLLIN, 0});
  while (!stop_token.stop_requested()) {
    ::poll(descriptors.data(), descriptors.size(), -1);
    // The TaskPauser sends no signal to a blocked writer, and relies on its reader to stop.
    if (supervisor_.are_tasks_frozen()) {
      sleep_unless_stopped(stop_token, kFrozenPollIntervalUs);
    } else {
      for (Stream& stream : streams_) copy_pending_bytes(stream);
    }
  }
}

void LogRelay::copy_pending_bytes(Stream& stream) {
  // The command shares the open file description of `writer`.
  const auto is_nonblocking = [&] { return (::fcntl(stream.writer.get(), F_GETFL) & O_NONBLOCK) != 0; };
  const bool was_nonblocking = is_nonblocking();
  pollfd request{stream.writer.get(), POLLOUT, 0};
  const bool has_free_page = ::poll(&request, 1, 0) != 0;
  const size_t capacity_bytes = std::max(::fcntl(stream.reader.get(), F_GETPIPE_SZ), PIPE_BUF);
  const auto buffer = std::make_unique_for_overwrite<char[]>(capacity_bytes);
  const size_t size_bytes = std::max<ssize_t>(::read(stream.reader.get(), buffer.get(), capacity_bytes), 0);
  // The size covers a pipe that has become full after the poll.
  const bool is_full = !has_free_page || size_bytes > capacity_bytes - capacity_bytes / 8;
  stream.was_full |= is_full;
  // With one sample, the flag could be that of a program before or after the one that has filled the pipe.
  stream.was_full_and_nonblocking |= is_full && was_nonblocking && is_nonblocking();
  stream.copied_bytes += size_bytes;
  if (size_bytes > 0 && status_.ok()) status_ = append_to_log(stream.path, {buffer.get(), size_bytes});
}

void LogRelay::stop_thread() {
  if (!thread_.joinable()) return;
  thread_.request_stop();
  ::eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

absl::Status LogRelay::finish_logs() {
  stop_thread();
  for (Stream& stream : streams_) copy_pending_bytes(stream);
  return status_;
}

bool LogRelay::may_have_rejected_write(absl::Span<const uint64_t> earlier_log_bytes) const {
  return std::ranges::any_of(streams_, [&](const Stream& stream) {
    const uint64_t earlier_bytes =
        stream.log_index < earlier_log_bytes.size() ? earlier_log_bytes[stream.log_index] : 0;
    const bool is_shorter = stream.copied_bytes < earlier_bytes - earlier_bytes / kLogSizeToleranceDivisor;
    return stream.was_full_and_nonblocking || (stream.was_full && is_shorter);
  });
}

}  // namespace handoff::worker
