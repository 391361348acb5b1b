#include "client/digest_tracker.h"

#include <algorithm>

namespace handoff {

uint64_t DigestTracker::add_digests(absl::Span<const uint64_t> fingerprints, absl::Span<const uint64_t> digests) {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < std::min(fingerprints.size(), digests.size()); ++index) {
    const auto [entry, is_new] = digests_.try_emplace(fingerprints[index], digests[index]);
    if (!is_new && std::exchange(entry->second, digests[index]) == digests[index]) continue;
    if (!is_new) ++change_count_;
    queued_entries_.push_back({entry->first, entry->second, !is_new});
  }
  return change_count_;
}

void DigestTracker::set_environment_line(const std::string& line) {
  const std::lock_guard lock(mutex_);
  if (!line.empty()) is_environment_queued_ |= std::exchange(environment_line_, line) != line;
}

std::string DigestTracker::apply_digests(Manifest* manifest) {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries = std::exchange(queued_entries_, {});
  if (manifest->revision != applied_revision_) {
    for (const auto& [fingerprint, digest] : digests_) entries.push_back({fingerprint, digest});
  }
  std::string lines = std::exchange(is_environment_queued_, false) ? environment_line_ : "";
  for (const auto& [fingerprint, digest, is_change] : entries) {
    // A change outdates the results that were listed before it, even if another job has written the same digest.
    if (is_change) revisions_before_changes_.push_back(manifest->revision);
    const auto [record, is_new] = manifest->digests.try_emplace(fingerprint, DigestRecord{digest});
    if (!is_new && !is_change && record->second.digest == digest) continue;
    if (!is_new) record->second = {digest, ++manifest->revision};
    lines += format_digest_line(fingerprint, record->second);
  }
  applied_revision_ = manifest->revision;
  return lines;
}

uint64_t DigestTracker::get_revision(const Manifest& manifest, uint64_t change_count) {
  const std::lock_guard lock(mutex_);
  return change_count < revisions_before_changes_.size() ? revisions_before_changes_[change_count] : manifest.revision;
}

}  // namespace handoff
