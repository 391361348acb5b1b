#include "journal/encoding.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/file_writer.h"
#include "base/parallel.h"
#include "base/populate.h"

namespace handoff {
namespace {

constexpr uint32_t kFormatVersion = 1;

// Equals compute_crc, and uses several threads for a large payload.
uint32_t compute_payload_crc(std::string_view payload) {
  constexpr size_t kChunkBytes = size_t{16} << 20;
  const auto get_chunk = [&](size_t index) { return payload.substr(index * kChunkBytes, kChunkBytes); };
  std::vector<uint32_t> chunk_crcs(payload.size() / kChunkBytes + 1);
  run_in_parallel(chunk_crcs.size(), std::min(count_usable_cpus(), 4U),
                  [&](size_t index) { chunk_crcs[index] = compute_crc(get_chunk(index)); });
  uint32_t crc = 0;
  for (size_t index = 0; index < chunk_crcs.size(); ++index) {
    crc = crc32_combine(crc, chunk_crcs[index], static_cast<z_off_t>(get_chunk(index).size()));
  }
  return crc;
}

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
  return write_checksummed_file(path, magic, [&](PartHandler handle_part) { handle_part(payload); });
}

absl::Status write_checksummed_file(const std::filesystem::path& path, const FileMagic& magic,
                                    absl::FunctionRef<void(PartHandler)> produce_parts) {
  return replace_file_with_writer(path, [&](int descriptor) {
    absl::Status status;
    uint64_t size_bytes = 0;
    uint32_t crc = 0;
    produce_parts([&](std::string_view part) {
      if (status.ok()) status = write_all_at(descriptor, part, sizeof(FileHeader) + size_bytes);
      crc = crc32_combine(crc, compute_payload_crc(part), static_cast<z_off_t>(part.size()));
      size_bytes += part.size();
    });
    return status.ok() ? write_all_at(descriptor, view_bytes(make_file_header(magic, {size_bytes, crc})), 0) : status;
  });
}

absl::StatusOr<std::string> read_checksummed_file(const std::filesystem::path& path, const FileMagic& magic) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t file_bytes, get_file_size(file.get()));
  const auto read_bytes = [&](std::string& bytes) -> absl::Status {
    const absl::StatusOr<size_t> count = read_all(file.get(), bytes);
    if (count.ok()) bytes.resize(*count);
    return add_context(count.status(), path.native());
  };
  std::string header_bytes(sizeof(FileHeader), '\0');
  HANDOFF_RETURN_IF_ERROR(read_bytes(header_bytes));
  HANDOFF_ASSIGN_OR_RETURN(const FileHeader header, parse_file_header(path, header_bytes, magic));
  const auto [size_bytes, crc] = header.values;
  std::string bytes;
  resize_and_populate(bytes, std::max<uint64_t>(file_bytes, sizeof(header)) - sizeof(header));
  HANDOFF_RETURN_IF_ERROR(read_bytes(bytes));
  if (bytes.size() != size_bytes) {
    return make_corruption_error(path, sizeof(header) + std::min<uint64_t>(bytes.size(), size_bytes),
                                 fmt::format("the payload has size={}, expected size={}", bytes.size(), size_bytes));
  }
  if (compute_payload_crc(bytes) != crc)
    return make_corruption_error(path, sizeof(header), "the payload fails its CRC");
  return bytes;
}

}  // namespace handoff
