// Fixed-size headers of the stored formats, which docs/formats.md describes.
#pragma once

#include <zlib.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <string_view>
#include <type_traits>

#include "base/part_handler.h"
#include "base/status.h"

namespace handoff {

static_assert(std::endian::native == std::endian::little, "the stored formats are little-endian");

using FileMagic = std::array<char, 8>;

// Starts every file in the scheduler's state directory that holds data.
struct FileHeader {
  FileMagic magic{};
  uint32_t version = 0;
  uint32_t header_crc = 0;  // Of this header with header_crc=0.
  // Segments: the first position and the salt. Snapshots and graphs: the size and the CRC of the payload.
  std::array<uint64_t, 2> values{};
};

inline uint32_t compute_crc(std::string_view bytes, uint32_t seed = 0) {
  return bytes.empty() ? seed : crc32_z(seed, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

template <typename Header>
std::string_view view_bytes(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>);
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

// Requires bytes.size() >= sizeof(Header).
template <typename Header>
Header load_header(std::string_view bytes) {
  Header header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

template <typename Header>
uint32_t compute_header_crc(Header header, uint32_t seed = 0) {
  header.header_crc = 0;
  return compute_crc(view_bytes(header), seed);
}

FileHeader make_file_header(const FileMagic& magic, std::array<uint64_t, 2> values);

// Checks the header at the start of `bytes`, which are the contents of `path`.
absl::StatusOr<FileHeader> parse_file_header(const std::filesystem::path& path, std::string_view bytes,
                                             const FileMagic& magic);

// Returns kDataLoss.
absl::Status make_corruption_error(const std::filesystem::path& path, uint64_t offset, std::string_view cause);

// Replaces `path` atomically and durably with a header and `payload`.
absl::Status write_checksummed_file(const std::filesystem::path& path, const FileMagic& magic,
                                    std::string_view payload);
// Likewise, for the concatenation of the parts that `produce_parts` passes to its argument.
absl::Status write_checksummed_file(const std::filesystem::path& path, const FileMagic& magic,
                                    absl::FunctionRef<void(PartHandler)> produce_parts);

// Returns the verified payload of a file that write_checksummed_file wrote.
absl::StatusOr<std::string> read_checksummed_file(const std::filesystem::path& path, const FileMagic& magic);

}  // namespace handoff
