#include "server/free_memory.h"

#include <cstddef>

// jemalloc's control function. It is null in programs with another allocator: unit tests and sanitizer builds.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* value, size_t* size, void* new_value, size_t new_size);

namespace handoff {

void release_free_memory() {
  if (mallctl == nullptr) return;
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // The index is MALLCTL_ARENAS_ALL.
}

void release_memory_after_work(TimeUs start_us) {
  if (get_time_us() - start_us >= kSecond) release_free_memory();
}

}  // namespace handoff
