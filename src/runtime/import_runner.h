// Runs an import: an attempt without a command, whose one output is a copy of a source outside the cluster.
#pragma once

#include "runtime/sandbox.h"
#include "storage/storage.h"

namespace handoff::worker {

// Writes the output into the prepared sandbox. Blocking; a CancellationScope cancels it.
absl::Status download_import(Storage& storage, Sandbox& sandbox);

// Returns the exit of an import for the result of download_import.
pb::AttemptExit classify_import(const absl::Status& status);

}  // namespace handoff::worker
