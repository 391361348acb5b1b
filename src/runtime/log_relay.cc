#include "runtime/log_relay.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include "base/file.h"
#include "base/shortage.h"
#include "base/sleep.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kFrozenPollIntervalUs = 10 * kMillisecond;

// The file is closed after each call, because that is the event on which a DiskMeter measures it in a large sandbox.
absl::Status append_to_log(const std::string& path, std::string_view bytes) {
  const ShortageScope shortage;
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file,
                           open_file(path, O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK, 0644));
  return add_context(write_all(file.get(), bytes), path);
}

}  // namespace

absl::StatusOr<std::unique_ptr<LogRelay>> LogRelay::start(const Supervisor& supervisor, Command& command) {
  std::unique_ptr<LogRelay> relay(new LogRelay(supervisor));
  relay->streams_[0].path = command.stdout_path;
  relay->streams_[1].path = command.stderr_path;
  for (Stream& stream : relay->streams_) {
    HANDOFF_RETURN_IF_ERROR(append_to_log(stream.path, ""));
    int ends[2];
    if (::pipe2(ends, O_CLOEXEC) != 0) return make_errno_status(errno, "cannot create a pipe for keep_logs");
    stream.reader.reset(ends[0]);
    stream.writer.reset(ends[1]);
    ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
  }
  relay->stop_event_.reset(::eventfd(0, EFD_CLOEXEC));
  if (!relay->stop_event_.is_open()) return make_errno_status(errno, "cannot create an eventfd for keep_logs");
  try {
    relay->thread_ = std::jthread([self = relay.get()](const std::stop_token& token) { self->relay_streams(token); });
  } catch (const std::system_error& error) {
    return make_errno_status(error.code().value(), "cannot start a thread for keep_logs");
  }
  command.log_descriptors = {relay->streams_[0].writer.get(), relay->streams_[1].writer.get()};
  return relay;
}

std::set<std::string> LogRelay::list_pipe_targets() const {
  std::set<std::string> targets;
  for (const Stream& stream : streams_) targets.insert(read_descriptor_target(::getpid(), stream.reader.get()));
  return targets;
}

void LogRelay::relay_streams(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    pollfd descriptors[] = {
        {streams_[0].reader.get(), POLLIN, 0}, {streams_[1].reader.get(), POLLIN, 0}, {stop_event_.get(), POLLIN, 0}};
    ::poll(descriptors, std::size(descriptors), -1);
    // The TaskPauser sends no signal to a blocked writer, and relies on its reader to stop.
    if (supervisor_.are_tasks_frozen()) {
      sleep_unless_stopped(stop_token, kFrozenPollIntervalUs);
    } else {
      for (const Stream& stream : streams_) copy_pending_bytes(stream);
    }
  }
}

void LogRelay::copy_pending_bytes(const Stream& stream) {
  int size_bytes = 0;
  if (::ioctl(stream.reader.get(), FIONREAD, &size_bytes) != 0 || size_bytes == 0) return;
  std::string bytes(size_bytes, '\0');
  bytes.resize(std::max<ssize_t>(::read(stream.reader.get(), bytes.data(), bytes.size()), 0));
  if (status_.ok()) status_ = append_to_log(stream.path, bytes);
}

void LogRelay::stop_thread() {
  if (!thread_.joinable()) return;
  thread_.request_stop();
  ::eventfd_write(stop_event_.get(), 1);
  thread_.join();
}

absl::Status LogRelay::finish_logs() {
  stop_thread();
  for (const Stream& stream : streams_) copy_pending_bytes(stream);
  return status_;
}

}  // namespace handoff::worker
