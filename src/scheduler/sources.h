// Chooses the source of each download. For an object that many workers need, this builds a chain or a tree of relays.
#pragma once

#include "scheduler/state.h"

namespace handoff {

struct SourceChoice {
  WorkerIndex source = kNone;  // kNone: no holder can serve the object now.
  bool is_saturated = false;   // The source already sends this object to as many workers as it should.
};

SourceChoice choose_source(const State& state, const WorkerEntry& destination, Key key);

// Tracks the rate of a download, and routes around its source or its worker if that rate is low.
void handle_fetch_progress(State& state, WorkerEntry& worker, const pb::FetchProgress& message);

}  // namespace handoff
