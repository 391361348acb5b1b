// Turns the receipts of exports into the manifest lines that a collector would have written.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "client/manifest.h"
#include "protocol/client.pb.h"
#include "storage/receipt.pb.h"

namespace handoff {

// The key of a job that exports its results. The job's number is not known when its epoch is created.
inline JobKey make_export_key(uint64_t epoch, uint64_t token) { return {0, static_cast<JobId>(epoch), token}; }

// Returns the ResultStamp::stamp of a version that a receipt or a listing has.
uint64_t hash_stored_version(std::string_view version);

// `receipts` are those of `job` in the order of its journal. `status` is empty if no scheduler knows the job.
// `append_lines` must apply its argument to `manifest`.
void replay_receipts(JobKey job, std::span<const pb::ExportReceipt> receipts, const pb::JobStatus& status,
                     const Manifest& manifest, absl::FunctionRef<void(const std::string&)> append_lines);

}  // namespace handoff
