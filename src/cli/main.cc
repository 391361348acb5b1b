#include <csignal>
#include <string_view>

#include "cli/command_line.h"
#include "runtime/worker_main.h"

int main(int argument_count, char** arguments) {
  // A closed socket or pipe is reported by the write that fails.
  std::signal(SIGPIPE, SIG_IGN);
  // Tasks call `handoff put` once per output, so its plain form does not wait for the parser to be built.
  if (argument_count == 4 && std::string_view(arguments[1]) == "put" && arguments[2][0] != '-' &&
      (arguments[3][0] != '-' || arguments[3][1] == '\0')) {
    return handoff::run_put(arguments[2], arguments[3]);
  }
  return handoff::run_command_line(argument_count, arguments);
}
