// Results, which one collector downloads into the job's one results directory.
#pragma once

#include "protocol/client.pb.h"
#include "scheduler/core/state.h"

namespace handoff {

// Returns whether `request` is from a collector for the job's results directory, and then notes that it is attached.
bool attach_collector(const State& state, Job& job, const pb::CollectRequest& request);
// Binds the job to the collector's directory if it may, and releases the results that the collector has stored.
void confirm_deliveries(State& state, Job& job, const pb::CollectRequest& request);
// Returns why the collector should give up, or "". Nothing is deleted, so a later collector can continue.
std::string take_delivery_error(State& state, Job& job, const pb::CollectRequest& request);

}  // namespace handoff
