#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <string_view>

#include "cli/command_line.h"
#include "runtime/worker_main.h"

namespace {

// A closed standard descriptor would be reused for a socket, the journal or a result, which would then receive the
// program's output. The opposite access mode keeps every use of the descriptor an error.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace

// jemalloc's options. By default each thread caches freed blocks of up to 32 KiB, which over minutes adds tens of
// megabytes to a worker. See journal/fault-runs.md.
extern "C" {
const char* malloc_conf = "tcache_max:1024";
}

int main(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  // A closed socket or pipe is reported by the write that fails.
  std::signal(SIGPIPE, SIG_IGN);
  // Tasks call `handoff put` once per output, so its plain form does not wait for the parser to be built.
  if (argument_count == 4 && std::string_view(arguments[1]) == "put" && arguments[2][0] != '-' &&
      (arguments[3][0] != '-' || arguments[3][1] == '\0')) {
    return handoff::run_put(arguments[2], arguments[3]);
  }
  return handoff::run_command_line(argument_count, arguments);
}
