#pragma once

#include "dashboard/sample.h"
#include "server/event_loop.h"

namespace handoff {

// Collects the data of the dashboard and of /metrics. Runs on the event loop's thread.
Sample take_sample(const Scheduler& scheduler, const EventLoop& loop);

}  // namespace handoff
