#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "transfer/disk_block.h"

namespace handoff {

// Gathers chunks into blocks for a disk thread, and puts the blocks in order. Thread-safe.
class BlockAssembler {
 public:
  // `on_block` must neither block nor call the assembler.
  BlockAssembler(uint64_t offset, uint64_t size_bytes, std::function<void(DiskBlock)> on_block)
      : size_bytes_(size_bytes), on_block_(std::move(on_block)), emitted_offset_(offset), received_bytes_(offset) {}

  // Chunks must arrive once, and in order within each aligned range of kMaxBlockBytes. No effect after close().
  void add_chunk(uint64_t offset, std::string_view bytes);
  // Calls `read` with some of the bytes from `offset` on, if they have arrived and were not passed on. `read` must
  // neither block nor call the assembler.
  void read_bytes(uint64_t offset, const std::function<void(std::string_view)>& read);
  // Passes on the next block even if it is not full.
  void flush_block();
  // From now on passes on the next block as soon as it has `size_bytes`.
  void set_flush_threshold(size_t size_bytes);
  // Flushes, discards the bytes after the first gap, and returns the offset of that gap.
  uint64_t close();

  // Includes the bytes before the initial offset.
  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  void emit_blocks(size_t min_size_bytes);

  const uint64_t size_bytes_;
  std::mutex mutex_;
  std::function<void(DiskBlock)> on_block_;  // Empty after close().
  uint64_t emitted_offset_;
  std::atomic<uint64_t> received_bytes_;
  size_t flush_threshold_bytes_ = kMaxBlockBytes;
  std::map<uint64_t, DiskBlock> blocks_;  // By offset / kMaxBlockBytes.
};

}  // namespace handoff
