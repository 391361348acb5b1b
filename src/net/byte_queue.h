#pragma once

#include <memory>
#include <string_view>

namespace handoff {

// A contiguous FIFO of bytes. Empty queues can return their memory to a small per-thread cache, so that thousands of
// idle connections hold none and the active one reuses memory that is in the CPU cache.
class ByteQueue {
 public:
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  std::string_view get_bytes() const { return {block_.bytes.get() + begin_, size()}; }

  // Returns a buffer for `size_bytes` after the queued bytes, and invalidates earlier pointers and views.
  char* reserve_bytes(size_t size_bytes);
  // Adds the first `size_bytes` of the reserved buffer to the queue.
  void commit_bytes(size_t size_bytes) { end_ += size_bytes; }
  void append_bytes(std::string_view bytes);
  // Removes bytes from the front. Views of them stay valid.
  void consume_bytes(size_t size_bytes) { begin_ += size_bytes; }
  // Removes bytes from the back.
  void discard_last_bytes(size_t size_bytes) { end_ -= size_bytes; }
  void release_if_empty();

  struct Block {
    std::unique_ptr<char[]> bytes;
    size_t capacity = 0;
  };

 private:
  Block block_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace handoff
