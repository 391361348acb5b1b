// Input files, which the submitter pushes to workers.
#pragma once

#include "protocol/client.pb.h"
#include "scheduler/core/state.h"

namespace handoff {

// Lists where to push the next files.
void handle_upload(State& state, Job& job, ConnectionId connection, const pb::UploadRequest& request,
                   pb::ClientReply* reply);
// Makes the submitter push `object` again if it is a saved upload that is needed and has lost every replica.
void reopen_lost_upload(State& state, Job& job, ObjectIndex object);
// Whether the upload `object` was saved before it was reopened. If the client does not push it again, it is awaited
// like any lost object that cannot be recomputed, because a holder may return.
inline bool was_upload_reopened(const Job& job, ObjectIndex object) {
  return job.get_row(job.graph->get_producer(object)).loss_count > 0;
}
// For an object that a connecting worker has reported.
void cancel_push(State& state, Job& job, ObjectIndex object);
// Stops the job if a first upload needs a submitter that has long been silent. Kept results wait without a limit.
void check_submitter(State& state, Job& job);
// Sets `unsaved_file_count` and `upload_error`. With `is_ending`, the unsaved files will never be uploaded.
void summarize_uploads(const Job& job, bool is_ending, pb::JobStatus* status);
// Gives the job's attached client its whole timeout from now on, before a lost input file fails its readers.
void await_attached_client(const State& state, Job& job);

}  // namespace handoff
