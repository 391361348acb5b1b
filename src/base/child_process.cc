#include "base/child_process.h"

#include <sys/prctl.h>

#include <algorithm>
#include <csignal>

#include "base/file.h"

namespace handoff {

absl::StatusOr<pid_t> spawn_program(std::string program, std::vector<std::string> arguments,
                                    const ChildOptions& options) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor input, open_file("/dev/null", O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor log, open_file(options.log_path, O_WRONLY | O_CREAT | O_APPEND));
  std::vector<char*> argument_pointers = {program.data()};
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  std::vector<std::string> variables = options.environment.value_or(std::vector<std::string>());
  std::vector<char*> variable_pointers(variables.size() + 1);
  std::ranges::transform(variables, variable_pointers.begin(), [](std::string& variable) { return variable.data(); });

  const pid_t parent_id = getpid();
  const pid_t child_id = fork();
  if (child_id < 0) return make_errno_status(errno, "fork");
  if (child_id > 0) return child_id;
  if (options.lifetime == ChildLifetime::kDetached) {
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
  if (options.working_directory.empty() || chdir(options.working_directory.c_str()) == 0) {
    execve(program.c_str(), argument_pointers.data(), options.environment ? variable_pointers.data() : environ);
  }
  _exit(127);
}

}  // namespace handoff
