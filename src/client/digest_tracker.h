// Keeps the digests in a manifest equal to those of the job that is being collected.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/types/span.h>

#include <mutex>
#include <string>
#include <vector>

#include "client/manifest.h"

namespace handoff {

// Thread-safe.
class DigestTracker {
 public:
  // `is_for_checks` is for digests that no result is known to descend from.
  explicit DigestTracker(bool is_for_checks = false) : is_for_checks_(is_for_checks) {}

  // Queues the parallel `fingerprints` and `digests`. Returns how often reruns have changed a digest so far.
  uint64_t add_digests(absl::Span<const uint64_t> fingerprints, absl::Span<const uint64_t> digests);
  // Queues an unknown digest for each task that has failed to reproduce its recorded one. Nothing was made from the
  // rejected outputs, so the results that descend from the recorded ones stay current until the task runs again.
  void invalidate_digests(absl::Span<const uint64_t> fingerprints);
  // Queues a format_environment_line, unless it equals the previous one.
  void set_environment_line(const std::string& line);

  // Returns the lines that set the digests of `manifest` to the job's, also where another job has changed them since
  // the last call. The caller appends them, and excludes other writers from its read of `manifest` until then.
  std::string apply_digests(const Manifest& manifest);
  // Returns the revision of the manifest at which its digests were the job's after `change_count` changes. Requires an
  // apply_digests since add_digests returned that count.
  uint64_t get_revision(uint64_t change_count = UINT64_MAX);

 private:
  struct Entry {
    uint64_t fingerprint = 0;
    uint64_t digest = 0;
    bool is_change = false;  // A rerun has replaced an earlier digest of this job.
  };

  const bool is_for_checks_;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, uint64_t> digests_;  // By fingerprint.
  absl::flat_hash_set<uint64_t> invalidated_fingerprints_;
  std::vector<Entry> queued_entries_;
  std::string environment_line_;
  bool is_environment_queued_ = false;
  uint64_t change_count_ = 0;
  std::vector<uint64_t> revisions_before_changes_;  // One per applied change.
  uint64_t applied_revision_ = 0;
};

}  // namespace handoff
