// Notices that a row of one task has moved the input paths of the other tasks of its step.
#pragma once

#include <string>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_file.h"

namespace handoff {

// Returns the lines for the CompiledJob::input_layouts that `manifest` lacks.
std::string format_layout_lines(const CompiledJob& job, const Manifest& manifest);

// Fails if a task that leads to a recorded result has not run with its present input paths, and either has run with
// another layout, or belongs to a step whose command was submitted only with another one. `entry_choices` is as for
// resolve_fingerprints.
absl::Status check_input_layouts(const CompiledJob& job, const Manifest& manifest,
                                 const VariableChoices& entry_choices);

}  // namespace handoff
