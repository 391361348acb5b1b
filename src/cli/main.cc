#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <exception>
#include <string_view>
#include <system_error>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "runtime/worker_main.h"

namespace {

// A closed standard descriptor would be reused for a socket, the journal or a result, which would then receive the
// program's output. The opposite access mode keeps every use of the descriptor an error.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

std::terminate_handler default_terminate_handler = nullptr;

// std::thread, std::async and asio::thread_pool throw if the kernel refuses a thread. The process then ends as after
// SIGKILL, from which every program recovers, because a destructor could wait for work that no thread performs.
[[noreturn]] void handle_termination() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::system_error& error) {
    if (error.code().value() == EAGAIN) {
      constexpr unsigned kWriteTimeoutSeconds = 2;
      ::alarm(kWriteTimeoutSeconds);  // SIGALRM ends the process if stderr is blocked.
      ::dprintf(STDERR_FILENO,
                "handoff: cannot start a thread: %s. Check the limits on processes (ulimit -u, the cgroup's pids.max), "
                "on the address space (ulimit -v) and on the stack size (ulimit -s)\n",
                error.what());
      ::_exit(handoff::kExitFailure);
    }
  } catch (...) {  // NOLINT(bugprone-empty-catch): the default handler prints the exception.
  }
  default_terminate_handler();
  std::abort();
}

}  // namespace

// jemalloc's options. By default each thread caches freed blocks of up to 32 KiB, which over minutes adds tens of
// megabytes to a worker. See journal/fault-runs.md.
extern "C" {
const char* malloc_conf = "tcache_max:1024";
}

int main(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  default_terminate_handler = std::set_terminate(handle_termination);
  // A closed socket or pipe is reported by the write that fails.
  std::signal(SIGPIPE, SIG_IGN);
  // Tasks call `handoff put` once per output, so its plain form does not wait for the parser to be built.
  if (argument_count == 4 && std::string_view(arguments[1]) == "put" && arguments[2][0] != '-' &&
      (arguments[3][0] != '-' || arguments[3][1] == '\0')) {
    return handoff::run_put(arguments[2], arguments[3]);
  }
  return handoff::run_command_line(argument_count, arguments);
}
