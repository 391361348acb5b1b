// What the scheduler and the workers assume about imports.
#pragma once

#include <cstdint>

namespace handoff {

// An import takes no CPU slot. A worker runs this many at once, which hides the round trips of small objects.
inline constexpr uint32_t kMaxRunningImportCount = 8;

}  // namespace handoff
