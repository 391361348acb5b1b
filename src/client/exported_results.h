// The client's checks before and after a job whose workers export the results to a URL.
#pragma once

#include <span>

#include "client/url_store.h"
#include "job/job_graph.h"

namespace handoff {

// Returns the one of `jobs` that has not ended and may write to the location of `store`, or null. Fails unless it is
// the last job of `store`, with that URL and `definition_digest`, and the caller `attaches` to such a job.
absl::StatusOr<const pb::JobStatus*> find_live_job(std::span<const pb::JobStatus> jobs, const UrlStore& store,
                                                   const Manifest& manifest, uint64_t definition_digest, bool attaches);

// Moves the receipts of the ended job of `status` to the manifest of `store`, which must be freshly opened. Fails if
// the job has finished and a result is missing or modified.
absl::Status record_exported_job(UrlStore& store, const pb::JobStatus& status);

}  // namespace handoff
