// Transfers the parts of a large object over several connections, in bounded memory.
#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "base/status.h"

namespace handoff {

inline constexpr size_t kPartBytes = 8 << 20;
// Of one object.
inline constexpr size_t kMaxConcurrentPartCount = 8;
// Each object gets one buffer. Its others come from this budget of the whole process.
inline constexpr size_t kMaxSharedPartBytes = 256 << 20;

inline uint64_t count_parts(uint64_t size_bytes, uint64_t part_bytes) {
  return std::max<uint64_t>((size_bytes + part_bytes - 1) / part_bytes, 1);
}

// `buffer` has the size of the part, and is the same in all steps of that part.
using PartStep = std::function<absl::Status(uint64_t index, std::span<char> buffer)>;

struct PartSteps {
  PartStep prepare;   // Optional. Runs in order, on the calling thread.
  PartStep transfer;  // Runs concurrently, within the caller's CancellationScope.
  PartStep finish;    // Like `prepare`.
};

// Splits `size_bytes` into at least one part. The first error cancels the other parts and is returned.
absl::Status run_part_pipeline(uint64_t size_bytes, size_t part_bytes, const PartSteps& steps);

}  // namespace handoff
