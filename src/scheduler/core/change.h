// What the core tells its policy. A change names what to look at; the state may have changed again since.
#pragma once

#include "scheduler/core/worker_entry.h"

namespace handoff {

struct Change {
  enum Kind : uint8_t {
    kJobStarted,
    kJobEnded,             // With a kJobStarted after it, the job has a new serial order.
    kTaskChanged,          // Its state or its readiness.
    kTaskCommitted,        // On `worker`. Its command ran for `duration_us`, and `delay_us` passed beside that.
    kAttemptOvertaken,     // It ran on `worker` for `duration_us`. That on `source` has succeeded within `delay_us`.
    kObjectAvailable,      // Job::can_prefetch or Object::is_available has become true.
    kDownloadAdvanced,     // `worker` has received `bytes` from `source` in `duration_us`.
    kDownloadFinished,     // Likewise. `source` may be kClientSource or kNone.
    kDownloadInterrupted,  // It has no source, or it is gone.
    kReplicaRemoved,       // `worker` no longer has its complete replica of a referenced object that has others.
    kProbeFinished,        // `worker` has received `bytes` from `source`, which is unchecked, in `duration_us`.
    kWorkerChanged,        // Its session, exclusion or drain.
  };

  Kind kind;
  Key key = 0;  // Of the job, the task or the object.
  WorkerIndex worker = kNone;
  WorkerIndex source = kNone;
  uint64_t bytes = 0;
  TimeUs duration_us = 0;
  TimeUs delay_us = 0;
};

}  // namespace handoff
