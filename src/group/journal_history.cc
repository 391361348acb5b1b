#include "group/journal_history.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace handoff {
namespace {

// Calls `visit` with the id and the end of each epoch. A journal that was cut ends before some of its stored epochs.
void visit_epochs(const pb::JournalVersion& version, const auto& visit) {
  for (const pb::JournalEpoch& epoch : version.earlier_epochs()) {
    if (epoch.id() != 0) visit(epoch.id(), std::min(epoch.end_position(), version.position()));
  }
  if (version.epoch_id() != 0) visit(version.epoch_id(), version.position());
}

// Returns the end of each epoch by its id. A record's digest counts as an epoch that ends with that record.
absl::flat_hash_map<uint64_t, uint64_t> index_epoch_ends(const pb::JournalVersion& version) {
  absl::flat_hash_map<uint64_t, uint64_t> ends;
  visit_epochs(version, [&](uint64_t id, uint64_t end) { ends[id] = std::max(ends[id], end); });
  uint64_t position = version.position() - version.record_digests_size();
  for (const uint64_t digest : version.record_digests()) ends[digest] = ++position;
  return ends;
}

void add_epoch(uint64_t id, uint64_t end_position, pb::JournalVersion& version) {
  pb::JournalEpoch& epoch = *version.add_earlier_epochs();
  epoch.set_id(id);
  epoch.set_end_position(end_position);
}

}  // namespace

uint64_t count_shared_records(const pb::JournalVersion& version, const pb::JournalVersion& other) {
  const auto other_ends = index_epoch_ends(other);
  uint64_t count = 0;
  for (const auto& [id, end] : index_epoch_ends(version)) {
    if (const auto found = other_ends.find(id); found != other_ends.end()) {
      count = std::max(count, std::min(end, found->second));
    }
  }
  return count;
}

bool contains_journal(const pb::JournalVersion& version, const pb::JournalVersion& other) {
  return count_shared_records(version, other) == other.position();
}

void merge_epochs(const pb::JournalVersion& prefix, pb::JournalVersion& version) {
  absl::flat_hash_map<uint64_t, uint64_t> ends;
  visit_epochs(version, [&](uint64_t id, uint64_t end) { ends[id] = std::max(ends[id], end); });
  visit_epochs(prefix, [&](uint64_t id, uint64_t end) {
    if (ends[id] < end) add_epoch(id, end, version);
  });
}

pb::JournalVersion start_epoch(pb::JournalVersion version, uint64_t id) {
  pb::JournalVersion next;
  visit_epochs(version, [&](uint64_t earlier_id, uint64_t end) { add_epoch(earlier_id, end, next); });
  next.mutable_abandoned_journals()->Swap(version.mutable_abandoned_journals());
  next.set_epoch_id(id);
  next.set_position(version.position());
  return next;
}

void clear_history(pb::JournalVersion& version) {
  version.clear_earlier_epochs();
  version.clear_record_digests();
}

}  // namespace handoff
