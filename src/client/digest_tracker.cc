#include "client/digest_tracker.h"

#include <algorithm>

namespace handoff {

uint64_t DigestTracker::add_digests(absl::Span<const uint64_t> fingerprints, absl::Span<const uint64_t> digests) {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < std::min(fingerprints.size(), digests.size()); ++index) {
    const auto [entry, is_new] = digests_.try_emplace(fingerprints[index], digests[index]);
    if (!is_new && std::exchange(entry->second, digests[index]) == digests[index]) continue;
    if (!is_new) ++change_count_;
    queued_entries_.emplace_back(*entry);
  }
  return change_count_;
}

DigestTracker::Update DigestTracker::apply_digests(Manifest* manifest) {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries = std::exchange(queued_entries_, {});
  if (manifest->revision != applied_revision_) entries.insert(entries.end(), digests_.begin(), digests_.end());
  Update update{.change_count = change_count_};
  for (const auto& [fingerprint, digest] : entries) {
    const auto [record, is_new] = manifest->digests.try_emplace(fingerprint, DigestRecord{digest});
    if (!is_new && record->second.digest == digest) continue;
    if (!is_new) record->second = {digest, ++manifest->revision};
    update.lines += format_digest_line(fingerprint, record->second);
  }
  applied_revision_ = manifest->revision;
  return update;
}

}  // namespace handoff
