#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace handoff {

// Of the memory, offsets and sizes of O_DIRECT calls.
inline constexpr size_t kDirectAlignmentBytes = 4096;
inline constexpr size_t kMaxBlockBytes = 1 << 20;

// Consecutive bytes of a file, in transit between a network thread and a disk thread. Each byte's address is congruent
// to its file offset modulo kDirectAlignmentBytes. The memory of large blocks is recycled.
class DiskBlock {
 public:
  // An empty block for the bytes from `offset` to `end_offset` or the next multiple of kMaxBlockBytes.
  DiskBlock(uint64_t offset, uint64_t end_offset);

  // Appends the prefix of `bytes` that fits, and returns its size.
  size_t append_bytes(std::string_view bytes);
  // Fills the block from a file. `bypasses_cache` selects O_DIRECT where the file system has it. Blocking.
  absl::Status read_file(const std::string& path, bool bypasses_cache);

  std::string_view get_bytes() const { return {memory_.get() + offset_ % kDirectAlignmentBytes, size_bytes_}; }
  uint64_t get_offset() const { return offset_; }
  bool is_full() const { return size_bytes_ == capacity_bytes_; }

 private:
  struct MemoryDeleter {
    void operator()(char* memory) const;
    bool is_pooled;
  };

  uint64_t offset_;
  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  std::unique_ptr<char, MemoryDeleter> memory_;
};

// Opens `path` for reading only if that does not have to wait for the disk.
FileDescriptor open_without_waiting(const std::string& path);
// Returns how far the file is in the page cache from `offset` on, up to `end_offset`.
uint64_t find_cached_end(int descriptor, uint64_t offset, uint64_t end_offset);

}  // namespace handoff
