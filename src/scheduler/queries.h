// Answers the requests that change nothing.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Fills `reply`, or its `error`.
void answer_query(const State& state, const pb::ClientRequest& request, pb::ClientReply* reply);

// Returns the job, or null with the error in `reply`.
Job* find_requested_job(const State& state, JobId id, pb::ClientReply* reply);

}  // namespace handoff
