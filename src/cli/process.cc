#include "cli/process.h"

#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "base/file.h"

namespace handoff {
namespace {

// Ends the thread of an InterruptHandler. Its default action is to be ignored.
constexpr int kWakeSignal = SIGURG;

}  // namespace

absl::StatusOr<pid_t> spawn_handoff(std::vector<std::string> arguments, const std::filesystem::path& log_path,
                                    ChildLifetime lifetime) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor input, open_file("/dev/null", O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor log, open_file(log_path, O_WRONLY | O_CREAT | O_APPEND));
  std::error_code error;
  std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_errno_status(error.value(), "/proc/self/exe");
  std::vector<char*> argument_pointers = {program.data()};
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);

  const pid_t parent_id = getpid();
  const pid_t child_id = fork();
  if (child_id < 0) return make_errno_status(errno, "fork");
  if (child_id > 0) return child_id;
  if (lifetime == ChildLifetime::kDetached) {
    setsid();
  } else if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_id) {
    _exit(1);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  dup2(input.get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(program.c_str(), argument_pointers.data());
  _exit(127);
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
  thread_ = std::thread([signals, handler = std::move(handler)] {
    int signal_number = kWakeSignal;
    sigwait(&signals, &signal_number);
    if (signal_number == kWakeSignal) return;
    // A second signal ends the process even if the handler blocks.
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    _exit(handler(signal_number));
  });
}

InterruptHandler::~InterruptHandler() {
  pthread_kill(thread_.native_handle(), kWakeSignal);
  thread_.join();
}

}  // namespace handoff
