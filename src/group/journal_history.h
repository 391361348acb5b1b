// What the epochs of a JournalVersion prove about its records. An epoch is a generation of a group, or one run of a
// single scheduler. Two journals that both have an epoch's id have the same records up to the lower of its two ends.
#pragma once

#include "protocol/group.pb.h"

namespace handoff {

// Returns the number of leading records that both journals are proven to have.
uint64_t count_shared_records(const pb::JournalVersion& version, const pb::JournalVersion& other);

// Whether `version` is proven to have every record of `other`.
bool contains_journal(const pb::JournalVersion& version, const pb::JournalVersion& other);

// Adds the epochs of `prefix` that `version` lacks. Requires contains_journal(version, prefix).
void merge_epochs(const pb::JournalVersion& prefix, pb::JournalVersion& version);

// Returns `version` after the start of the epoch `id` at its position.
pb::JournalVersion start_epoch(pb::JournalVersion version, uint64_t id);

// Removes the fields whose size grows with the history.
void clear_history(pb::JournalVersion& version);

}  // namespace handoff
