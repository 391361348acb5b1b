#include "base/zero_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace handoff {
namespace {

constexpr size_t kMaxExaminedBlockCount = 32;

bool is_zero(std::span<const std::byte> bytes) {
  return bytes[0] == std::byte{0} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

// Returns the number of released bytes, which is 0 if more than an eighth of the pages are in use.
size_t release_block(std::span<std::byte> block) {
  const size_t page_bytes = ::getpagesize();
  std::vector<size_t> used_offsets;
  for (size_t offset = 0; offset < block.size(); offset += page_bytes) {
    if (is_zero(block.subspan(offset, page_bytes))) continue;
    used_offsets.push_back(offset);
    if (used_offsets.size() * page_bytes > block.size() / 8) return 0;
  }
  // The kernel would otherwise fill the gaps to make a huge page again.
  ::madvise(block.data(), block.size(), MADV_NOHUGEPAGE);
  used_offsets.push_back(block.size());
  size_t released_bytes = 0;
  size_t start = 0;
  for (const size_t end : used_offsets) {
    if (end > start && ::madvise(&block[start], end - start, MADV_DONTNEED) == 0) released_bytes += end - start;
    start = end + page_bytes;
  }
  return released_bytes;
}

}  // namespace

size_t ZeroPageReleaser::release_next_blocks(std::span<std::byte> table) {
  table = table.subspan(std::min(table.size(), -reinterpret_cast<uintptr_t>(table.data()) % kBlockBytes));
  const size_t block_count = table.size() / kBlockBytes;
  is_block_released_.resize(block_count);
  size_t released_bytes = 0;
  for (size_t count = std::min(block_count, kMaxExaminedBlockCount); count > 0 && released_bytes < 2 * kBlockBytes;
       --count) {
    const size_t block = next_block_++ % block_count;
    if (is_block_released_[block]) continue;
    const size_t size_bytes = release_block(table.subspan(block * kBlockBytes, kBlockBytes));
    is_block_released_[block] = size_bytes > 0;
    released_bytes += size_bytes;
  }
  return released_bytes;
}

}  // namespace handoff
