#include "protocol/attempt_exit.h"

#include <fmt/format.h>

#include <csignal>
#include <cstring>

#include "base/utf8.h"

namespace handoff {
namespace {

const char* get_signal_hint(int signal_number) {
  switch (signal_number) {
    case SIGPIPE:
      return ". A reader such as `head` closed its pipe early, which fails a pipeline under pipefail; if that is "
             "intended, write `{ WRITER || [ $? = 141 ]; } | head`";
    case SIGKILL:
      return ". The usual sender is the kernel or a batch system, for lack of memory";
    case SIGILL:
      return ". The program may be compiled for another CPU than this worker's";
    default:
      return "";
  }
}

}  // namespace

int get_fatal_signal(int exit_code, int signal_number) {
  constexpr int kShellSignalOffset = 128;
  return signal_number == 0 && exit_code > kShellSignalOffset ? exit_code - kShellSignalOffset : signal_number;
}

std::string describe_fatal_signal(const pb::AttemptExit& exit) {
  const int signal_number = get_fatal_signal(exit.exit_code(), exit.signal());
  const char* name = signal_number > 0 ? sigabbrev_np(signal_number) : nullptr;
  if (name == nullptr) return "";
  return fmt::format("{}killed by signal {} (SIG{}, {}){}",
                     exit.signal() != 0 ? "" : fmt::format("exit code {}, as from a process ", exit.exit_code()),
                     signal_number, name, sigdescr_np(signal_number), get_signal_hint(signal_number));
}

std::string describe_exit(const pb::AttemptExit& exit) {
  if (!exit.message().empty()) return replace_invalid_utf8(exit.message());
  if (exit.outcome() == pb::OUTCOME_TIMEOUT) return "timeout";
  if (exit.outcome() == pb::OUTCOME_OUT_OF_MEMORY) return "out of memory";
  if (exit.signal() != 0) return fmt::format("killed by signal {}", exit.signal());
  return fmt::format("exit code {}", exit.exit_code());
}

size_t count_long_log_bytes(const pb::AttemptExit& exit) {
  const size_t stdout_bytes = exit.stdout_tail().size();
  const size_t stderr_bytes = exit.stderr_tail().size();
  return std::max(stdout_bytes, stderr_bytes) > kLogTailBytes ? stdout_bytes + stderr_bytes : 0;
}

void truncate_logs(pb::AttemptExit* exit) {
  if (count_long_log_bytes(*exit) == 0) return;
  for (std::string* log : {exit->mutable_stdout_tail(), exit->mutable_stderr_tail()}) {
    // Unlike erase, this frees the memory.
    if (log->size() > kLogTailBytes) log->substr(log->size() - kLogTailBytes).swap(*log);
  }
}

}  // namespace handoff
