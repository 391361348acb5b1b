#pragma once

#include "job/job_file.h"
#include "job/line_reader.h"

namespace handoff {

// Like compile_json_lines. Throws JobError.
CompiledJob compile_lines(LineReader reader, const CompileOptions& options);

}  // namespace handoff
