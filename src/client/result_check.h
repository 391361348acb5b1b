// Checks that a directory has every result of a finished job.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <string>

#include "client/manifest.h"
#include "protocol/client.pb.h"

namespace handoff {

// Results whose bytes this process has already verified. Only their presence and size are checked again.
struct VerifiedResults {
  absl::flat_hash_set<std::string> paths;
  bool includes_kept_results = false;
};

// Returns an error unless every result that the job of `status` has delivered or kept is in `directory` and matches
// its manifest. `job` is that job's key.
absl::Status check_results_complete(const std::filesystem::path& directory, JobKey job, const pb::JobStatus& status,
                                    const VerifiedResults& verified);

}  // namespace handoff
