#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace handoff {

// Like `array.resize(count)` for a vector or a string. The pages of a large one are allocated by one system call, which
// on a virtual machine takes less than half the time of their page faults. They are huge pages where possible, because
// a random read of a large table otherwise misses the TLB too.
template <typename Array>
void resize_and_populate(Array& array, size_t count) {
  constexpr size_t kMinBytes = size_t{1} << 20;
  array.reserve(count);
  if (const size_t size_bytes = count * sizeof(typename Array::value_type); size_bytes >= kMinBytes) {
    char* const bytes = reinterpret_cast<char*>(array.data());
    const size_t page_offset = reinterpret_cast<uintptr_t>(bytes) % ::getpagesize();
    ::madvise(bytes - page_offset, size_bytes, MADV_HUGEPAGE);
    ::madvise(bytes - page_offset, size_bytes, MADV_POPULATE_WRITE);  // Linux before 5.14 refuses this hint.
  }
  array.resize(count);
}

}  // namespace handoff
