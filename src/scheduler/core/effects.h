// What the scheduler's state machine asks its host to do.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace handoff {

// Chosen by the host: non-zero and never reused.
using ConnectionId = uint64_t;

struct OutgoingFrame {
  ConnectionId connection = 0;
  std::string payload;  // A SchedulerFrame or a ClientReply. Empty: nothing to send.
  bool close = false;   // Close the connection afterwards; the scheduler has already forgotten it.
};

// A computation that is too long for the event loop. `run` may be called on any thread and touches no scheduler
// state. Afterwards `complete`, if set, is called like an event handler.
struct BackgroundWork {
  std::function<void()> run;
  std::function<void()> complete;
};

struct Effects {
  // If not empty: one atomic journal record, whose position is `journal_position`. Positions are 1, 2, ...
  std::string journal_batch;
  // `frames` and `released_graphs` take effect in order, once this position is durable.
  uint64_t journal_position = 0;
  std::vector<OutgoingFrame> frames;
  // Submit tokens. Every submit holds one reference to its stored graph, and each element drops one.
  std::vector<std::string> released_graphs;

  // These depend on no record, so they leave at once and may overtake earlier frames.
  std::vector<OutgoingFrame> heartbeat_acks;
  std::vector<BackgroundWork> background_work;
  std::vector<std::string> log_lines;  // For the operator.
  bool has_starving_workers = false;   // If not, a delay of the next turn leaves no worker idle.
  bool has_deferred_work = false;      // Another take_effects should follow without waiting for an event.
  std::string fatal_error;  // If not empty: sync `journal_batch`, apply nothing else, and exit with this error.
};

}  // namespace handoff
