#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

namespace handoff {

// A fixed-size array whose copies share its chunks until one of them writes, so a snapshot copies only pointers.
// Different copies may be used on different threads. Copying counts as a write to the source.
template <typename Value>
class CopyOnWriteArray {
 public:
  CopyOnWriteArray() = default;
  explicit CopyOnWriteArray(size_t size)
      : size_(size),
        chunks_((size + kChunkSize - 1) / kChunkSize, std::make_shared<Chunk>()),
        is_owned_(chunks_.size()) {}

  CopyOnWriteArray(const CopyOnWriteArray& other)
      : size_(other.size_), chunks_(other.chunks_), is_owned_(chunks_.size()) {
    other.is_owned_ = is_owned_;
  }
  CopyOnWriteArray(CopyOnWriteArray&& other) noexcept { swap(other); }
  CopyOnWriteArray& operator=(CopyOnWriteArray other) noexcept {
    swap(other);
    return *this;
  }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // The reference is valid until the next get_mutable.
  const Value& operator[](size_t index) const { return (*chunks_[index / kChunkSize])[index % kChunkSize]; }

  // The reference is valid until the array is copied.
  Value& get_mutable(size_t index) {
    std::shared_ptr<Chunk>& chunk = chunks_[index / kChunkSize];
    if (!is_owned_[index / kChunkSize]) {
      // With its reference counts in the same block, a chunk would need the allocator's next size, a fifth more.
      chunk = std::make_unique<Chunk>(*chunk);
      is_owned_[index / kChunkSize] = true;
    }
    return (*chunk)[index % kChunkSize];
  }

 private:
  static constexpr size_t kChunkSize = 256;
  using Chunk = std::array<Value, kChunkSize>;

  void swap(CopyOnWriteArray& other) noexcept {
    std::swap(size_, other.size_);
    chunks_.swap(other.chunks_);
    is_owned_.swap(other.is_owned_);
  }

  size_t size_ = 0;
  std::vector<std::shared_ptr<Chunk>> chunks_;
  mutable std::vector<bool> is_owned_;  // No other array has ever had this chunk.
};

}  // namespace handoff
