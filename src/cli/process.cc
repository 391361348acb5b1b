#include "cli/process.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/signal_filter.h"

namespace handoff {
namespace {

// Ends the thread of an InterruptHandler. Its default action is to be ignored.
constexpr int kWakeSignal = SIGURG;

// Returns the next of the blocked `signals` that `filter` accepts.
int wait_for_signal(const sigset_t& signals, SignalFilter& filter) {
  siginfo_t signal{};
  while (sigwaitinfo(&signals, &signal) < 0 || !filter.accept_signal(get_time_us(), signal.si_signo, signal.si_code)) {
  }
  return signal.si_signo;
}

}  // namespace

absl::StatusOr<pid_t> spawn_handoff(std::vector<std::string> arguments, const std::filesystem::path& log_path,
                                    ChildLifetime lifetime, bool passes_credentials) {
  std::error_code error;
  std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_errno_status(error.value(), "/proc/self/exe");
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (passes_credentials || !std::string_view(*variable).starts_with("AWS_")) variables.emplace_back(*variable);
  }
  return spawn_program(std::move(program), std::move(arguments),
                       {.log_path = log_path, .lifetime = lifetime, .environment = std::move(variables)});
}

void close_other_descriptors(std::vector<int> kept_descriptors) {
  std::ranges::sort(kept_descriptors);
  for (int descriptor = STDERR_FILENO + 1; descriptor < kept_descriptors.back(); ++descriptor) {
    if (!std::ranges::binary_search(kept_descriptors, descriptor)) close(descriptor);
  }
  closefrom(kept_descriptors.back() + 1);
}

InterruptHandler::InterruptHandler(std::function<int(int signal_number)> handler) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, kWakeSignal}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  thread_ = std::thread([signals, handler = std::move(handler)]() mutable {
    SignalFilter filter;
    const int signal_number = wait_for_signal(signals, filter);
    if (signal_number == kWakeSignal) return;
    // A second signal ends the process even if the handler blocks.
    std::thread([signals, filter]() mutable {
      sigdelset(&signals, kWakeSignal);
      raise(wait_for_signal(signals, filter));
      pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    }).detach();
    _exit(handler(signal_number));
  });
}

InterruptHandler::~InterruptHandler() {
  pthread_kill(thread_.native_handle(), kWakeSignal);
  thread_.join();
}

}  // namespace handoff
