// Client requests that change nothing.
#pragma once

#include "scheduler/core/core.h"

namespace handoff {

void answer_query(const Core& core, const pb::ClientRequest& request, pb::ClientReply* reply);
// Returns the job, live or ended, or null after setting the error of `reply`.
const Job* find_requested_job(const CoreView& core, JobId id, pb::ClientReply* reply);

}  // namespace handoff
