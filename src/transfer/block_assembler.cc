#include "transfer/block_assembler.h"

namespace handoff {

void BlockAssembler::add_chunk(uint64_t offset, std::string_view bytes) {
  received_bytes_ += bytes.size();
  std::unique_lock lock(mutex_);
  while (!bytes.empty() && on_block_) {
    // The copy happens outside the lock, so that other threads can fill other blocks.
    const uint64_t index = offset / kMaxBlockBytes;
    auto node = blocks_.extract(blocks_.try_emplace(index, offset, size_bytes_).first);
    lock.unlock();
    const size_t count = node.mapped().append_bytes(bytes);
    bytes.remove_prefix(count);
    offset += count;
    lock.lock();
    blocks_.insert(std::move(node));
  }
  // The last block waits for close(), so that a small object wakes a disk thread once.
  if (offset < size_bytes_) emit_blocks(flush_threshold_bytes_);
}

void BlockAssembler::read_bytes(uint64_t offset, const std::function<void(std::string_view)>& read) {
  const std::lock_guard lock(mutex_);
  const auto entry = blocks_.find(offset / kMaxBlockBytes);
  if (entry == blocks_.end() || offset < entry->second.get_offset()) return;
  const DiskBlock& block = entry->second;
  if (offset - block.get_offset() < block.get_bytes().size())
    read(block.get_bytes().substr(offset - block.get_offset()));
}

void BlockAssembler::flush_block() {
  const std::lock_guard lock(mutex_);
  emit_blocks(1);
}

void BlockAssembler::set_flush_threshold(size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  flush_threshold_bytes_ = size_bytes;
}

uint64_t BlockAssembler::close() {
  const std::lock_guard lock(mutex_);
  emit_blocks(1);
  on_block_ = nullptr;
  blocks_.clear();
  return emitted_offset_;
}

void BlockAssembler::emit_blocks(size_t min_size_bytes) {
  while (on_block_ && !blocks_.empty()) {
    DiskBlock& block = blocks_.begin()->second;
    if (block.get_offset() != emitted_offset_ || !(block.is_full() || block.get_bytes().size() >= min_size_bytes))
      return;
    emitted_offset_ += block.get_bytes().size();
    on_block_(std::move(block));
    blocks_.erase(blocks_.begin());
  }
}

}  // namespace handoff
