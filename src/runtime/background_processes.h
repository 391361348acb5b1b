// Applies the rule of reaper/verdict.h in the worker, and explains its verdicts.
#pragma once

#include <optional>
#include <string>

#include "runtime/process_launcher.h"
#include "runtime/reaper/verdict.h"
#include "runtime/sandbox.h"
#include "runtime/task_error.h"

namespace handoff::worker {

reaper::BackgroundPolicy get_background_policy(const pb::TaskSpec& spec);

// Waits for the processes that the worker has adopted from the attempt. Only as the `wait_for_background` of
// ProcessLauncher::run_command.
reaper::Verdict wait_for_background_processes(ProcessLauncher& launcher, Sandbox& sandbox);

// Returns nothing for a success.
std::optional<TaskError> make_verdict_error(const Sandbox& sandbox, const reaper::Verdict& verdict);

// Returns the ProcessNames once the attempt has waited for them for about a second, and "" before.
std::string read_background_processes(const Sandbox& sandbox);

}  // namespace handoff::worker
