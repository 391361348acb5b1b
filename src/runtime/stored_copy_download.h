// Downloads a stored copy or an exported result into the file of a partial replica.
#pragma once

#include <string>

#include "base/status.h"
#include "storage/storage.h"
#include "worker/effects.h"

namespace handoff::worker {

// Writes `path` from offset 0 and verifies it against request.content, without a sync. After an error, `path` does not
// exist. Blocking; a CancellationScope cancels it. `on_progress` is called a few times per second.
absl::Status download_stored_copy(Storage& storage, const StartDownload& request, const std::string& path,
                                  absl::FunctionRef<void(uint64_t received_bytes)> on_progress);

// Returns the event for an error of download_stored_copy.
DownloadFailed describe_failed_download(const StartDownload& request, const absl::Status& status);

}  // namespace handoff::worker
