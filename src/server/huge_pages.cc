#include "server/huge_pages.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

// The builds with sanitizers have no jemalloc.
#pragma weak mallctl
#pragma weak mallocx
#pragma weak dallocx

namespace handoff {
namespace {

// An arena maps its memory in steps that grow with its size, so that of a thread with few allocations stays below this.
constexpr size_t kMinHugeExtentBytes = 8 << 20;

extent_hooks_t* default_hooks = nullptr;

void* allocate_extent(extent_hooks_t*, void* address, size_t size, size_t alignment, bool* is_zeroed,
                      bool* is_committed, unsigned arena) {
  void* extent = default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed, arena);
  if (extent != nullptr && size >= kMinHugeExtentBytes) madvise(extent, size, MADV_HUGEPAGE);
  return extent;
}

}  // namespace

// jemalloc's option `thp` would apply to workers and clients too, because it is read before the arguments are.
void enable_huge_pages() {
  if (mallctl == nullptr || default_hooks != nullptr) return;
  // The arena for large blocks exists only after its first allocation.
  dallocx(mallocx(kMinHugeExtentBytes, 0), 0);
  unsigned arena_count = 0;
  size_t size = sizeof(arena_count);
  if (mallctl("arenas.narenas", &arena_count, &size, nullptr, 0) != 0) return;
  size = sizeof(void*);
  if (mallctl("arena.0.extent_hooks", static_cast<void*>(&default_hooks), &size, nullptr, 0) != 0) return;
  static extent_hooks_t hooks = *default_hooks;
  hooks.alloc = allocate_extent;
  extent_hooks_t* new_hooks = &hooks;
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    mallctl(fmt::format("arena.{}.extent_hooks", arena).c_str(), nullptr, nullptr, static_cast<void*>(&new_hooks),
            sizeof(void*));
  }
}

}  // namespace handoff
