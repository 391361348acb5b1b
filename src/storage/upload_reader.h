#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "base/checksum.h"

namespace handoff {

// Reads the local bytes of an upload in order and verifies them. Its errors are kDataLoss or kCancelled. Not
// thread-safe.
class UploadReader {
 public:
  // `url` is for messages. The bytes start at `offset` in `descriptor`.
  UploadReader(std::string_view url, int descriptor, const FileDigest& expected_digest, uint64_t offset = 0)
      : url_(url), descriptor_(descriptor), expected_digest_(expected_digest), start_offset_(offset) {}

  uint64_t get_remaining_bytes() const { return expected_digest_.size_bytes - read_bytes_; }

  // Fills `buffer` as far as bytes remain, and returns them. The call that reads the last byte verifies the checksum.
  absl::StatusOr<std::string_view> read_block(std::span<char> buffer);
  // Calls `sink` for each remaining block, and at least once.
  absl::Status read_remaining_blocks(absl::FunctionRef<absl::Status(std::string_view bytes)> sink);

 private:
  const std::string url_;
  const int descriptor_;
  const FileDigest expected_digest_;
  const uint64_t start_offset_;
  uint64_t read_bytes_ = 0;
  Hasher hasher_;
};

}  // namespace handoff
