#include "journal/encoding.h"

#include <fmt/format.h>

#include "base/file.h"

namespace handoff {
namespace {

constexpr uint32_t kFormatVersion = 1;

}  // namespace

FileHeader make_file_header(const FileMagic& magic, std::array<uint64_t, 2> values) {
  FileHeader header{.magic = magic, .version = kFormatVersion, .values = values};
  header.header_crc = compute_header_crc(header);
  return header;
}

absl::StatusOr<FileHeader> parse_file_header(const std::filesystem::path& path, std::string_view bytes,
                                             const FileMagic& magic) {
  if (bytes.size() < sizeof(FileHeader)) return make_corruption_error(path, 0, "the file header is truncated");
  const auto header = load_header<FileHeader>(bytes);
  if (header.magic != magic || header.header_crc != compute_header_crc(header)) {
    return make_corruption_error(path, 0, "the file header is invalid");
  }
  if (header.version != kFormatVersion) {
    return absl::FailedPreconditionError(fmt::format("{} has format version={}, and this program reads version={}",
                                                     path.string(), header.version, kFormatVersion));
  }
  return header;
}

absl::Status make_corruption_error(const std::filesystem::path& path, uint64_t offset, std::string_view cause) {
  return absl::DataLossError(fmt::format("{} is corrupt at offset={}: {}", path.string(), offset, cause));
}

absl::Status write_checksummed_file(const std::filesystem::path& path, const FileMagic& magic,
                                    std::string_view payload) {
  const FileHeader header = make_file_header(magic, {payload.size(), compute_crc(payload)});
  std::string contents;
  contents.reserve(sizeof(header) + payload.size());
  contents.append(view_bytes(header)).append(payload);
  return replace_file_durably(path, contents);
}

absl::StatusOr<std::string> read_checksummed_file(const std::filesystem::path& path, const FileMagic& magic) {
  HANDOFF_ASSIGN_OR_RETURN(std::string bytes, read_file(path));
  HANDOFF_ASSIGN_OR_RETURN(const FileHeader header, parse_file_header(path, bytes, magic));
  const auto [size_bytes, crc] = header.values;
  bytes.erase(0, sizeof(header));
  if (bytes.size() != size_bytes) {
    return make_corruption_error(path, sizeof(header) + std::min<uint64_t>(bytes.size(), size_bytes),
                                 fmt::format("the payload has size={}, expected size={}", bytes.size(), size_bytes));
  }
  if (compute_crc(bytes) != crc) return make_corruption_error(path, sizeof(header), "the payload fails its CRC");
  return bytes;
}

}  // namespace handoff
