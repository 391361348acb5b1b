// The environment of a worker, which can change while the worker runs.
#pragma once

#include <string>

#include "scheduler/core/state.h"

namespace handoff {

// Sets the environment of `worker`. The jobs of its attempts get the earlier one too, because those may have used it.
void change_environment(State& state, WorkerEntry& worker, const std::string& environment);

}  // namespace handoff
