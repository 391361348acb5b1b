// Sequential writes that leave holes in a file.
#pragma once

#include <string_view>

#include "base/status.h"

namespace handoff {

// Whether the file at `descriptor` is a regular file with a hole before its end. Keeps the descriptor's offset.
bool has_holes(int descriptor);

// Extends a file of `offset` bytes. Aligned blocks of zero bytes become holes.
absl::Status append_with_holes(int descriptor, std::string_view bytes, uint64_t offset);

// Appends to an empty file. Not thread-safe.
class SparseWriter {
 public:
  // With `skips_zeros`, aligned blocks of zero bytes become holes. Without it, the descriptor may be a pipe.
  SparseWriter(int descriptor, bool skips_zeros) : descriptor_(descriptor), skips_zeros_(skips_zeros) {}

  absl::Status write_bytes(std::string_view bytes);

 private:
  int descriptor_;
  bool skips_zeros_;
  uint64_t size_bytes_ = 0;
};

}  // namespace handoff
