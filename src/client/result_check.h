// Checks that a directory has every result of a finished job.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>

#include "client/manifest.h"
#include "protocol/client.pb.h"

namespace handoff {

// Results whose bytes this process has already verified, with the file system's time then. They are hashed again only
// if they have changed since.
struct VerifiedResults {
  absl::flat_hash_map<std::string, int64_t> installed_at_ns;  // By TASK/OUTPUT.
  int64_t kept_results_verified_at_ns = 0;
};

// Returns an error unless every result that the job of `status` has delivered or kept is in `directory` and matches
// `manifest`. `job` is that job's key.
absl::Status check_results_complete(const std::filesystem::path& directory, const Manifest& manifest, JobKey job,
                                    const pb::JobStatus& status, const VerifiedResults& verified);

}  // namespace handoff
