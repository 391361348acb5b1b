#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "scheduler/core/journaled_job.h"

namespace handoff {

// A vector of worker indexes in 12 bytes, half of absl::InlinedVector's minimum, because a job has one for each of its
// objects. It holds two without an allocation. All bytes of an empty list are zero.
class HolderList {
 public:
  HolderList() = default;
  HolderList(const HolderList& other) {
    for (const WorkerIndex worker : other) push_back(worker);
  }
  HolderList(HolderList&& other) noexcept
      : words_(std::exchange(other.words_, {})), size_and_capacity_(std::exchange(other.size_and_capacity_, 0)) {}
  HolderList& operator=(HolderList other) noexcept {
    std::swap(words_, other.words_);
    std::swap(size_and_capacity_, other.size_and_capacity_);
    return *this;
  }
  ~HolderList() {
    if (is_allocated()) delete[] data();
  }

  size_t size() const { return size_and_capacity_ & kSizeMask; }
  bool empty() const { return size() == 0; }
  WorkerIndex* data() { return is_allocated() ? std::bit_cast<WorkerIndex*>(words_) : words_.data(); }
  const WorkerIndex* data() const { return is_allocated() ? std::bit_cast<WorkerIndex*>(words_) : words_.data(); }
  WorkerIndex* begin() { return data(); }
  WorkerIndex* end() { return data() + size(); }
  const WorkerIndex* begin() const { return data(); }
  const WorkerIndex* end() const { return data() + size(); }
  auto rbegin() { return std::reverse_iterator(end()); }
  auto rend() { return std::reverse_iterator(begin()); }
  auto rbegin() const { return std::reverse_iterator(end()); }
  auto rend() const { return std::reverse_iterator(begin()); }
  WorkerIndex operator[](size_t index) const { return data()[index]; }
  WorkerIndex front() const { return *begin(); }
  WorkerIndex back() const { return *(end() - 1); }

  void push_back(WorkerIndex worker) {
    if (size() == size_t{2} << (size_and_capacity_ >> kSizeBits)) double_capacity();
    *end() = worker;
    ++size_and_capacity_;
  }

  void erase(WorkerIndex* position) {
    std::copy(position + 1, end(), position);
    --size_and_capacity_;
    if (empty()) *this = {};
  }

 private:
  using Words = std::array<WorkerIndex, 2>;

  static constexpr int kSizeBits = 27;
  static constexpr uint32_t kSizeMask = (1U << kSizeBits) - 1;

  bool is_allocated() const { return size_and_capacity_ > kSizeMask; }

  void double_capacity() {
    auto* const elements = new WorkerIndex[2 * size()];
    std::copy(begin(), end(), elements);
    if (is_allocated()) delete[] data();
    words_ = std::bit_cast<Words>(elements);
    size_and_capacity_ += 1U << kSizeBits;
  }

  Words words_ = {};                // The elements, or the pointer to them.
  uint32_t size_and_capacity_ = 0;  // Above the size, the number of times that the capacity has doubled.
};

}  // namespace handoff
