// Directs the submitter's pushes of a job's input files.
#pragma once

#include <optional>

#include "scheduler/state.h"

namespace handoff {

// Adds to `reply` the targets of the next pushes, and the number of uploads for which the submitter must stay.
void handle_upload(State& state, Job& job, ConnectionId connection, const pb::UploadRequest& request,
                   pb::ClientReply* reply);
// Returns the first upload that waits for the submitter to request a target.
std::optional<ObjectIndex> find_unplaced_upload(const Job& job);
// Cancels the push of `object`, if one is in flight. Call when a holder returns with the object, because the submitter
// may then leave without completing the push.
void cancel_push(State& state, Job& job, ObjectIndex object);
// Fails the jobs whose submitter stopped uploading.
void expire_uploads(State& state);

}  // namespace handoff
