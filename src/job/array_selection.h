// Reduces a job to some of its arrays, for --only.
#pragma once

#include <string>
#include <vector>

#include "job/job_file.h"

namespace handoff {

// Returns `job` with only the results and checks of the arrays `names`, and with every task kept that they do not
// need. Fails for a name that is no array, or whose array has neither results nor checks.
absl::StatusOr<CompiledJob> select_arrays(CompiledJob job, const std::vector<std::string>& names);

}  // namespace handoff
