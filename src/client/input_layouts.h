// Notices that a row of one task has moved the input paths of the other tasks of its step.
#pragma once

#include <string>

#include "base/status.h"
#include "client/manifest.h"
#include "job/job_file.h"

namespace handoff {

// Returns the lines for the CompiledJob::input_layouts that differ from the last ones in `manifest`.
std::string format_layout_lines(const CompiledJob& job, const Manifest& manifest);

// Fails if a step that leads to a recorded result has the command of the last submit, but other input paths.
absl::Status check_input_layouts(const CompiledJob& job, const Manifest& manifest);

}  // namespace handoff
