#include "journal/segment.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <optional>
#include <vector>

#include "base/file.h"
#include "base/random.h"
#include "journal/encoding.h"
#include "journal/synced_position.h"

namespace handoff {
namespace {

constexpr FileMagic kSegmentMagic = {'H', 'O', 'F', 'F', 'J', 'R', 'N', 'L'};

// The file grows by zero-filled steps of this size, so that most syncs overwrite allocated blocks and need no
// transaction of the file system.
constexpr uint64_t kAllocationStepBytes = 1 << 20;
// The alignment of direct I/O.
constexpr uint64_t kBlockBytes = 4096;

struct RecordHeader {
  uint32_t header_crc = 0;
  uint32_t payload_crc = 0;
  uint64_t payload_bytes = 0;
  uint64_t position = 0;
  uint64_t group_offset = 0;  // Everything before this file offset was synced before this record was written.
};

std::optional<std::string_view> parse_record(std::string_view bytes, uint64_t position, uint32_t salt) {
  if (bytes.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load_header<RecordHeader>(bytes);
  if (header.position != position || header.header_crc != compute_header_crc(header, salt)) return std::nullopt;
  const std::string_view payload = bytes.substr(sizeof(header), header.payload_bytes);
  if (payload.size() != header.payload_bytes || compute_crc(payload, salt) != header.payload_crc) return std::nullopt;
  return payload;
}

// The pages of an unsynced group persist in any order, so a valid record after an invalid one proves nothing unless it
// belongs to a later group.
bool has_later_group(std::string_view bytes, uint64_t invalid_offset, uint32_t salt) {
  for (uint64_t offset = invalid_offset + 1; offset + sizeof(RecordHeader) <= bytes.size(); ++offset) {
    const auto header = load_header<RecordHeader>(bytes.substr(offset));
    if (header.group_offset > invalid_offset && header.group_offset <= offset &&
        header.header_crc == compute_header_crc(header, salt)) {
      return true;
    }
  }
  return false;
}

uint64_t round_up(uint64_t value, uint64_t step) { return (value + step - 1) / step * step; }

// Direct I/O saves the CPU time of the page cache's writeback. Enabling it has no effect on a file system without it.
void set_direct_io(int descriptor, bool is_enabled) { fcntl(descriptor, F_SETFL, is_enabled ? O_DIRECT : 0); }

// Writes `bytes`, padded with zeros to `size_bytes`. Requires multiples of kBlockBytes.
absl::Status write_blocks(int descriptor, std::string_view bytes, uint64_t offset, uint64_t size_bytes) {
  struct alignas(kBlockBytes) Block {
    char bytes[kBlockBytes];
  };
  std::vector<Block> blocks(size_bytes / kBlockBytes);
  std::memcpy(blocks.data(), bytes.data(), bytes.size());
  const std::string_view padded_bytes(reinterpret_cast<const char*>(blocks.data()), size_bytes);
  const absl::Status status = write_all_at(descriptor, padded_bytes, offset);
  if (get_errno(status) != EINVAL) return status;
  set_direct_io(descriptor, false);  // The device needs a larger alignment, or a short write left an unaligned rest.
  return write_all_at(descriptor, padded_bytes, offset);
}

}  // namespace

absl::StatusOr<Segment> Segment::create(const std::filesystem::path& path, uint64_t first_position) {
  Segment segment;
  segment.path_ = path;
  segment.salt_ = static_cast<uint32_t>(generate_random_id());
  segment.first_position_ = segment.next_position_ = first_position;
  segment.end_offset_ = segment.allocated_bytes_ = sizeof(FileHeader);
  const FileHeader header = make_file_header(kSegmentMagic, {first_position, segment.salt_});
  HANDOFF_RETURN_IF_ERROR(replace_file_durably(path, view_bytes(header)));
  HANDOFF_ASSIGN_OR_RETURN(segment.file_, open_file(path, O_RDWR));
  set_direct_io(segment.file_.get(), true);
  segment.last_block_ = view_bytes(header);
  HANDOFF_ASSIGN_OR_RETURN(segment.synced_position_file_, open_synced_position(path.parent_path(), first_position - 1));
  return segment;
}

absl::StatusOr<Segment> Segment::read(const std::filesystem::path& path, uint64_t first_position,
                                      const RecordHandler& handle_record) {
  Segment segment;
  segment.path_ = path;
  HANDOFF_ASSIGN_OR_RETURN(segment.file_, open_file(path, O_RDWR));
  HANDOFF_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  const std::string_view bytes = contents;
  HANDOFF_ASSIGN_OR_RETURN(const FileHeader header, parse_file_header(path, bytes, kSegmentMagic));
  if (header.values[0] != first_position) {
    return make_corruption_error(
        path, 0, fmt::format("first_position={}, expected first_position={}", header.values[0], first_position));
  }
  segment.salt_ = static_cast<uint32_t>(header.values[1]);
  segment.first_position_ = segment.next_position_ = first_position;
  uint64_t offset = sizeof(header);
  while (const auto payload = parse_record(bytes.substr(offset), segment.next_position_, segment.salt_)) {
    if (!payload->empty()) {
      if (absl::Status status = handle_record(*payload); !status.ok()) {
        return add_context(status, fmt::format("cannot replay {} at offset={}", path.string(), offset));
      }
      ++segment.next_position_;
    }
    offset += sizeof(RecordHeader) + payload->size();
  }
  if (has_later_group(bytes, offset, segment.salt_)) {
    return make_corruption_error(
        path, offset, fmt::format("the record with position={} was synced and is invalid", segment.next_position_));
  }
  segment.end_offset_ = offset;
  segment.last_block_ = bytes.substr(offset - offset % kBlockBytes, offset % kBlockBytes);
  const std::string_view tail = bytes.substr(offset);
  segment.tail_ = tail.substr(0, tail.find_last_not_of('\0') + 1);
  return segment;
}

absl::Status Segment::truncate_tail() {
  if (ftruncate(file_.get(), end_offset_) != 0) return make_errno_status(errno, "cannot truncate " + path_.string());
  allocated_bytes_ = end_offset_;
  std::string().swap(tail_);
  HANDOFF_RETURN_IF_ERROR(add_context(sync_file(file_.get()), path_.string()));
  set_direct_io(file_.get(), true);
  HANDOFF_ASSIGN_OR_RETURN(synced_position_file_, open_synced_position(path_.parent_path(), next_position_ - 1));
  return absl::OkStatus();
}

absl::Status Segment::commit_group(std::span<const std::string> payloads) {
  const uint64_t group_offset = end_offset_;
  const uint64_t write_offset = group_offset - last_block_.size();
  std::string bytes = std::move(last_block_);
  for (const std::string& payload : payloads) {
    RecordHeader header{.payload_crc = compute_crc(payload, salt_),
                        .payload_bytes = payload.size(),
                        .position = next_position_,
                        .group_offset = group_offset};
    header.header_crc = compute_header_crc(header, salt_);
    bytes.append(view_bytes(header)).append(payload);
    next_position_ += !payload.empty();
  }
  end_offset_ = write_offset + bytes.size();
  last_block_ = bytes.substr(bytes.size() - end_offset_ % kBlockBytes);

  const uint64_t write_end = round_up(end_offset_, end_offset_ > allocated_bytes_ ? kAllocationStepBytes : kBlockBytes);
  allocated_bytes_ = std::max(allocated_bytes_, write_end);
  absl::Status status = write_blocks(file_.get(), bytes, write_offset, write_end - write_offset);
  if (status.ok()) status = sync_file(file_.get());
  return status.ok() ? status : add_context(status, fmt::format("{} at offset={}", path_.string(), group_offset));
}

absl::Status Segment::commit_marked_group(std::span<const std::string> payloads) {
  HANDOFF_RETURN_IF_ERROR(commit_group(payloads));
  return store_synced_position(synced_position_file_.get(), next_position_ - 1);
}

}  // namespace handoff
