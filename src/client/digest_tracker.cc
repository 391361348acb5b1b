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

void DigestTracker::invalidate_digests(absl::Span<const uint64_t> fingerprints) {
  add_digests(fingerprints, std::vector<uint64_t>(fingerprints.size()));
  const std::lock_guard lock(mutex_);
  invalidated_fingerprints_.insert(fingerprints.begin(), fingerprints.end());
}

void DigestTracker::set_environment_line(const std::string& line) {
  const std::lock_guard lock(mutex_);
  if (!line.empty()) is_environment_queued_ |= std::exchange(environment_line_, line) != line;
}

std::string DigestTracker::apply_digests(const Manifest& manifest) {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries = std::exchange(queued_entries_, {});
  if (manifest.revision != applied_revision_) {
    for (const auto& [fingerprint, digest] : digests_) entries.push_back({fingerprint, digest});
  }
  applied_revision_ = manifest.revision;
  std::string lines = std::exchange(is_environment_queued_, false) ? environment_line_ : "";
  absl::flat_hash_map<uint64_t, uint64_t> written_digests;
  for (const auto& [fingerprint, digest, is_change] : entries) {
    // A change outdates the results that were listed before it, even if another job has written the same digest.
    if (is_change) revisions_before_changes_.push_back(applied_revision_);
    // So does a first digest: whatever descends from the task already was made from unknown bytes.
    DigestRecord record{.digest = digest, .revision = applied_revision_ + 1, .is_only_checked = is_for_checks_};
    const auto written = written_digests.find(fingerprint);
    const auto recorded = manifest.digests.find(fingerprint);
    if (written != written_digests.end()) {
      if (!is_change && written->second == digest) continue;
    } else if (!is_change && recorded != manifest.digests.end() && recorded->second.digest == digest) {
      if (is_for_checks_ || !recorded->second.is_only_checked) continue;
      record.revision = recorded->second.revision;
    } else if (!is_change && recorded != manifest.digests.end() && invalidated_fingerprints_.contains(fingerprint)) {
      record.revision = recorded->second.revision;
    }
    applied_revision_ = std::max(applied_revision_, record.revision);
    written_digests[fingerprint] = digest;
    lines += format_digest_line(fingerprint, record);
  }
  return lines;
}

uint64_t DigestTracker::get_revision(uint64_t change_count) {
  const std::lock_guard lock(mutex_);
  return change_count < revisions_before_changes_.size() ? revisions_before_changes_[change_count] : applied_revision_;
}

}  // namespace handoff
