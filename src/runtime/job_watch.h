// Makes the background commands of a task's script report their exit codes, which Bash would discard. See
// journal/background-processes.md.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/path_references.h"
#include "runtime/shell_script.h"

namespace handoff::worker {

// Returns `script` with an EXIT trap in its background commands, or nullopt if there is nothing to change. The traps
// append to `log_path`, which may be relative to the working directory. A subshell that may run text that
// `names_output` accepts has descriptor 197 open.
std::optional<std::string> insert_job_watches(std::string_view script, const std::string& log_path,
                                              const TextMatcher& names_output);

// Removes the definitions that insert_job_watches has put before a script, if there are any.
std::string_view skip_prologue(std::string_view script);

// For a job of a script that insert_job_watches has returned, returns the descriptor that its subshell has open.
std::optional<int> find_job_descriptor(const ShellJob& job);

struct JobFailure {
  pid_t process = 0;  // In the script's own PID namespace.
  size_t job_index = 0;
  int exit_code = 0;
  std::vector<int> pipeline_codes;  // PIPESTATUS.
  std::string last_command;         // BASH_COMMAND. For `>(...)`, that is the enclosing command.
};

std::vector<JobFailure> read_job_failures(const std::string& log_path);

// Whether exit code 1 of the command means "no" after a complete output, as for grep without a match.
bool has_answer_code(std::string_view command);
// Whether only such a command has failed, and without cutting its job short.
bool is_negative_answer(const JobFailure& failure, const ShellScript& script);

// Whether the text has a command that ends other processes.
bool has_kill_command(std::string_view text);

}  // namespace handoff::worker
