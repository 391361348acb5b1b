// Keeps the digests in a manifest equal to those of the job that is being collected.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/types/span.h>

#include <mutex>
#include <string>
#include <vector>

#include "client/manifest.h"

namespace handoff {

// Thread-safe.
class DigestTracker {
 public:
  struct Update {
    std::string lines;
    uint64_t change_count = 0;  // Of add_digests, up to the last digest that `lines` covers.
  };

  // Queues the parallel `fingerprints` and `digests`. Returns how often reruns have changed a digest so far.
  uint64_t add_digests(absl::Span<const uint64_t> fingerprints, absl::Span<const uint64_t> digests);

  // Sets the digests of `manifest` to the job's, also where another job has changed them since the last call.
  // The caller appends the returned lines, and excludes other writers from its read of `manifest` until then.
  Update apply_digests(Manifest* manifest);

 private:
  using Entry = std::pair<uint64_t, uint64_t>;  // A fingerprint and its digest.

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, uint64_t> digests_;  // By fingerprint.
  std::vector<Entry> queued_entries_;
  uint64_t change_count_ = 0;
  uint64_t applied_revision_ = 0;
};

}  // namespace handoff
