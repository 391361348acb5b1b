// A timeout for system calls on a mount that may hang.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

using ProgressCallback = std::function<void()>;

// Calls `function` on another thread and returns its result. Returns kDeadlineExceeded once it has not called
// its argument for `timeout_us`, and kCancelled when the caller's CancellationScope is stopped. In both cases
// `function` is cancelled and may still be running, so it must own everything that it uses.
absl::Status run_with_progress_timeout(TimeUs timeout_us,
                                       std::function<absl::Status(const ProgressCallback&)> function);

}  // namespace handoff
