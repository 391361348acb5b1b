#include "net/byte_queue.h"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

namespace handoff {
namespace {

constexpr size_t kMinBlockBytes = 1024;
constexpr size_t kMaxCachedBlockBytes = 1 << 20;
constexpr size_t kMaxCachedBlockCount = 8;

thread_local std::vector<ByteQueue::Block> cached_blocks;

}  // namespace

char* ByteQueue::reserve_bytes(size_t size_bytes) {
  if (block_.capacity == 0 && !cached_blocks.empty()) {
    block_ = std::move(cached_blocks.back());
    cached_blocks.pop_back();
  }
  if (empty()) begin_ = end_ = 0;
  if (end_ + size_bytes > block_.capacity) {
    const std::string_view queued = get_bytes();
    const size_t required_bytes = queued.size() + size_bytes;
    // Compaction moves no more bytes than were consumed, which keeps its cost amortized constant.
    if (required_bytes <= block_.capacity && queued.size() <= begin_) {
      queued.copy(block_.bytes.get(), queued.size());
    } else {
      const size_t capacity = std::bit_ceil(std::max({kMinBlockBytes, required_bytes, 2 * queued.size()}));
      Block block{std::make_unique_for_overwrite<char[]>(capacity), capacity};
      queued.copy(block.bytes.get(), queued.size());
      block_ = std::move(block);
    }
    begin_ = 0;
    end_ = queued.size();
  }
  return block_.bytes.get() + end_;
}

void ByteQueue::append_bytes(std::string_view bytes) {
  // With GCC 12, std::ranges::copy from const char* is a byte loop instead of memcpy.
  bytes.copy(reserve_bytes(bytes.size()), bytes.size());
  commit_bytes(bytes.size());
}

void ByteQueue::release_if_empty() {
  if (!empty() || block_.capacity == 0) return;
  Block block = std::exchange(block_, {});
  begin_ = end_ = 0;
  if (block.capacity <= kMaxCachedBlockBytes && cached_blocks.size() < kMaxCachedBlockCount) {
    cached_blocks.push_back(std::move(block));
  }
}

}  // namespace handoff
