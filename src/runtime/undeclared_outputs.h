// Finds the files that a command has written and that would be lost, such as a surplus or a misplaced chunk.
#pragma once

#include <optional>

#include "runtime/sandbox.h"
#include "runtime/task_error.h"

namespace handoff::worker {

// Returns an error that names the entries of out/ that match TaskSpec.output_patterns, and are neither a declared
// output, nor inside one, nor a directory that holds one. If there are none, it returns an error if an optional output
// is absent and its file is one directory too deep, as after `mv work out/chunks`.
std::optional<TaskError> find_undeclared_outputs(const Sandbox& sandbox);

}  // namespace handoff::worker
