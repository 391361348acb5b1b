#pragma once

namespace handoff {

// Parses the arguments of main, runs the command that they name, and returns the exit code.
int run_command_line(int argument_count, char** arguments);

}  // namespace handoff
