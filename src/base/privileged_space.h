#pragma once

#include <sys/vfs.h>

#include <cstdint>

namespace handoff {

// Returns the free bytes including those that are reserved for this process, or 0 if there is no such reserve.
uint64_t count_privileged_bytes(const struct statfs& status);

}  // namespace handoff
