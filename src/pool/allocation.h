#pragma once

#include <string>

#include "base/clock.h"

namespace handoff {

// A Slurm job, or a run of a command, that has not ended. It is expected to run one worker.
struct Allocation {
  enum class State { kQueued, kRunning, kSuspended };

  std::string id;
  State state = State::kRunning;
  TimeUs queued_us = 0;             // For how long it has waited for its start.
  TimeUs run_us = 0;                // Since its start.
  std::string pending_reason = {};  // Why Slurm does not start it. Empty if it only waits for its turn.
};

}  // namespace handoff
