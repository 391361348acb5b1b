// The worker's state machine.
#pragma once

#include <vector>

#include "worker/config.h"
#include "worker/effects.h"
#include "worker/events.h"

namespace handoff::worker {

// Deterministic, without I/O, and not thread-safe. The host calls take_effects after construction, after each batch of
// events, and when the time reaches get_next_deadline(). `now_us` never decreases.
class Worker {
 public:
  Worker(Config config, const DirectoryState& directory, TimeUs now_us);

  void handle_event(TimeUs now_us, Event event);

  // Runs the timers that are due, starts what can start, and returns the effects since the last call. The messages for
  // the scheduler form one frame.
  std::vector<Effect> take_effects(TimeUs now_us);

  // When take_effects is due if no event arrives. Valid after take_effects.
  TimeUs get_next_deadline() const;

  // The part of the disk limit that replicas, downloads and sandboxes do not occupy.
  uint64_t get_free_disk_bytes() const;
};

}  // namespace handoff::worker
