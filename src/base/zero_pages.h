// Returns the memory of a large table to the kernel as its entries become zero.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace handoff {

// Each instance serves one table on the heap. The table's contents never change: a released page reads as zero, and a
// write allocates it again.
class ZeroPageReleaser {
 public:
  // A huge page on the usual platforms. A block keeps all its pages until nearly all are zero, because only a whole
  // block can be a huge page.
  static constexpr size_t kBlockBytes = size_t{2} << 20;

  // Examines the next few blocks of `table`, in about a millisecond. Returns the number of released bytes.
  size_t release_next_blocks(std::span<std::byte> table);

 private:
  std::vector<bool> is_block_released_;
  size_t next_block_ = 0;
};

}  // namespace handoff
