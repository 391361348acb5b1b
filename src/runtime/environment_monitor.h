// Notices that the directories of PATH or LD_LIBRARY_PATH have other real paths, which --resume compares.
#pragma once

#include <string>
#include <thread>

#include "runtime/event_loop.h"

namespace handoff::worker {

// Posts EnvironmentChanged after each such change from `environment`, which is Config.environment. It has a thread of
// its own, because those directories may be on a slow network file system.
std::jthread start_environment_monitor(EventLoop& loop, std::string environment);

}  // namespace handoff::worker
