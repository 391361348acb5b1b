// The receiving side of a probe, which measures the rate from a peer's data port.
#pragma once

#include "transfer/port_state.h"

namespace handoff {

// Calls `on_done` once, also after a failure. To be called on the thread of `connections`.
void measure_rate(ConnectionSet& connections, const pb::Probe& request,
                  std::function<void(const pb::ProbeFinished&)> on_done);

}  // namespace handoff
