// XXH3-128 checksums. The AVX2 implementation is selected at run time.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace handoff {

struct Checksum {
  uint64_t low = 0;
  uint64_t high = 0;

  auto operator<=>(const Checksum&) const = default;
};

// Computes the checksum of a byte stream. Not thread-safe.
class Hasher {
 public:
  Hasher();
  Hasher(Hasher&&) noexcept;
  Hasher& operator=(Hasher&&) noexcept;
  ~Hasher();

  void add_bytes(std::string_view bytes);
  // Returns the checksum of the bytes added so far. More may be added afterwards.
  Checksum get_checksum() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

Checksum hash_bytes(std::string_view bytes);

// Returns 32 hexadecimal digits, as `xxh128sum` prints them.
std::string format_checksum(const Checksum& checksum);

struct FileDigest {
  uint64_t size_bytes = 0;
  Checksum checksum;

  bool operator==(const FileDigest&) const = default;
};

// These read from the descriptor's current offset to the end of the file, so pipes work too.
absl::StatusOr<FileDigest> hash_file(int descriptor);
// The target must be an empty file. It gets holes if the source has some.
absl::StatusOr<FileDigest> copy_and_hash_file(int source_descriptor, int target_descriptor);

absl::StatusOr<FileDigest> hash_file(const std::filesystem::path& path);

}  // namespace handoff
