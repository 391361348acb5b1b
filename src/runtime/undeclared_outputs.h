// Finds the files that a command has written in addition to the values of a placeholder, such as a surplus chunk.
#pragma once

#include <optional>

#include "runtime/sandbox.h"
#include "runtime/task_error.h"

namespace handoff::worker {

// Returns an error that names the entries of out/ that match TaskSpec.output_patterns, and are neither a declared
// output, nor inside one, nor a directory that holds one.
std::optional<TaskError> find_undeclared_outputs(const Sandbox& sandbox);

}  // namespace handoff::worker
