// What the scheduler and the collector derive from a task's fingerprint.
#pragma once

#include <cstdint>

#include "base/checksum.h"
#include "protocol/ids.h"

namespace handoff {

// Set in an element of JobTotals.result_hashes if the producer or one of its ancestors has been rerun, or if the
// results directory had the result before a takeover.
inline constexpr uint64_t kRerunResultBit = 1;

// Identifies a result with these bytes of the task with `fingerprint`. kRerunResultBit is clear.
inline uint64_t hash_result(uint64_t fingerprint, const Checksum& checksum) {
  return (mix_bits(fingerprint + checksum.low) + checksum.high) & ~kRerunResultBit;
}

// The key of the digest of the task's logs.
inline uint64_t make_log_fingerprint(uint64_t fingerprint) { return mix_bits(fingerprint + 1); }

}  // namespace handoff
