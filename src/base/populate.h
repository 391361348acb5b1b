#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace handoff {

// Passes `advice` to the kernel for the first `count` elements of a large vector or string, within its capacity.
template <typename Array>
void advise_pages(Array& array, size_t count, int advice) {
  constexpr size_t kMinBytes = size_t{1} << 20;
  const size_t size_bytes = count * sizeof(typename Array::value_type);
  if (size_bytes < kMinBytes) return;
  char* const bytes = reinterpret_cast<char*>(array.data());
  ::madvise(bytes - reinterpret_cast<uintptr_t>(bytes) % ::getpagesize(), size_bytes, advice);
}

// Like `array.reserve(count)`. A large array gets huge pages where possible, which take fewer faults to fill. A random
// read of a large table would also miss the TLB.
template <typename Array>
void reserve_huge_pages(Array& array, size_t count) {
  array.reserve(count);
  advise_pages(array, count, MADV_HUGEPAGE);
}

// Like `array.resize(count)`. The pages of a large array are allocated by one system call, which on a virtual machine
// takes less than half the time of their page faults.
template <typename Array>
void resize_and_populate(Array& array, size_t count) {
  if (array.size() == count) return;
  reserve_huge_pages(array, count);
  advise_pages(array, count, MADV_POPULATE_WRITE);  // Linux before 5.14 refuses this hint.
  array.resize(count);
}

}  // namespace handoff
