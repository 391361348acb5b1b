#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/worker.pb.h"

namespace handoff {

// The sessions that a restored journal lists as live. No scheduler of that journal has declared their workers lost.
struct JournaledSessions {
  uint64_t cluster_id = 0;
  uint64_t journal_position = 0;
  absl::flat_hash_map<uint64_t, uint64_t> epochs;  // By worker id.

  // Returns the epoch of the sender's session, or 0 if it has none or has seen another journal.
  uint64_t find_epoch(const pb::Hello& hello) const {
    const auto entry = epochs.find(hello.worker_id());
    const bool knows_journal = hello.cluster_id() == cluster_id && hello.journal_position() <= journal_position;
    return knows_journal && entry != epochs.end() ? entry->second : 0;
  }
};

}  // namespace handoff
