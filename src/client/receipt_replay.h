// Turns the receipts of exports into the manifest lines that a collector would have written.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "client/manifest.h"
#include "storage/receipt.pb.h"

namespace handoff {

// The key of a job that exports its results. The job's number is not known when its epoch is created.
inline JobKey make_export_key(uint64_t epoch, uint64_t token) { return {0, static_cast<JobId>(epoch), token}; }

// Returns the ResultStamp::stamp of a version that a receipt or a listing has.
uint64_t hash_stored_version(std::string_view version);

// `receipts` are those of `job` in the order of its journal, and `unreproduced_fingerprints` are from its JobStatus.
// `append_lines` must apply its argument to `manifest`.
void replay_receipts(JobKey job, std::span<const pb::ExportReceipt> receipts,
                     std::span<const uint64_t> unreproduced_fingerprints, const Manifest& manifest,
                     absl::FunctionRef<void(const std::string&)> append_lines);

}  // namespace handoff
