#pragma once

#include "base/clock.h"

namespace handoff {

// Returns the allocator's free pages to the kernel. jemalloc does that for an arena only while its threads allocate, so
// a thread that has become idle or has ended would keep all that it has freed.
void release_free_memory();

// Calls release_free_memory if work on this thread since `start_us` was long enough to have freed much.
void release_memory_after_work(TimeUs start_us);

}  // namespace handoff
