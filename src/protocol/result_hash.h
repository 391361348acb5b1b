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

// Returns the digest of a range of outputs. `get_content` takes an index among the outputs of a task. The digest is
// never 0.
template <typename Function>
uint64_t hash_outputs(uint32_t first_index, uint32_t end_index, const Function& get_content) {
  uint64_t digest = 0;
  for (uint32_t index = first_index; index < end_index; ++index) {
    const ObjectContent content = get_content(index);
    digest = mix_bits(digest + content.checksum.low) + content.checksum.high;
  }
  return digest | 1;
}

// The key of the digest of the task's logs.
inline uint64_t make_log_fingerprint(uint64_t fingerprint) { return mix_bits(fingerprint + 1); }

}  // namespace handoff
