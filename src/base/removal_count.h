#pragma once

#include <atomic>
#include <cstdint>

namespace handoff {

// The directory entries that this process has removed in bulk. It shows that a long removal advances.
inline std::atomic<uint64_t> removed_entry_count = 0;

}  // namespace handoff
