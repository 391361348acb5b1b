// Checks that a scheduler which starts now would have the journaled state of the live one.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "scheduler/scheduler.h"

namespace handoff::simulation {

// `batches` are the last snapshot and all later records. `graphs` is by submit token.
void check_restored_state(const std::string& live_snapshot, const std::vector<std::string_view>& batches,
                          const std::map<std::string, std::shared_ptr<const JobGraph>>& graphs);

}  // namespace handoff::simulation
