// What a member needs from consensus: one log, a leader, and changes of the membership.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

// The index of a log entry. Revisions are consecutive.
using Revision = uint64_t;
inline constexpr Revision kEmptyLogRevision = 1;

// One participant of one generation. It starts without state, and its state ends with it. Callbacks never run from
// inside a call or after the destruction. Not thread-safe.
class Consensus {
 public:
  using Callback = std::function<void(const absl::Status&)>;

  struct State {
    bool is_voter = false;
    bool is_leader = false;
    // Increases with each election, possibly later than is_leader changes. An election may drop the pending calls.
    uint64_t election_count = 0;
    TimeUs observed_at_us = 0;
    // Increases while the participant downloads entries or a snapshot, but not with mere heartbeats.
    uint64_t downloaded_bytes = 0;
    absl::Status failure;  // Not OK: the participant has stopped.
  };

  struct WatchCallbacks {
    std::function<void(Revision latest)> on_start;
    std::function<void(Revision revision, const std::string& entry)> on_entry;
    std::function<void(bool is_compacted)> on_end;
  };

  virtual ~Consensus() = default;

  virtual State get_state() const = 0;

  // Commits `entry` at `revision`, if the log ends just before it. After an error, it may still be committed.
  virtual void append_entry(Revision revision, std::string entry, Callback on_done) = 0;
  // Delivers the committed entries from `first_revision` on, or with 0 those after `latest`. Replaces an earlier watch.
  virtual void watch_log(Revision first_revision, WatchCallbacks callbacks) = 0;
  // Discards the entries before `revision`.
  virtual void compact_log(Revision revision) = 0;

  // Replaces the participant of that member with a new one that has no vote. Needs a majority without it.
  virtual void admit_member(size_t index, Callback on_done) = 0;
  // These two are attempts that the caller repeats. A participant gets its vote only once it has caught up.
  virtual void promote_member(size_t index) = 0;
  virtual void transfer_leadership(size_t index) = 0;
};

}  // namespace handoff
