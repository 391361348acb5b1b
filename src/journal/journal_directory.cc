#include "journal/journal_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/file.h"
#include "base/log.h"
#include "journal/encoding.h"
#include "journal/synced_position.h"

namespace handoff {
namespace {

constexpr FileMagic kSnapshotMagic = {'H', 'O', 'F', 'F', 'S', 'N', 'A', 'P'};
constexpr std::string_view kSegmentPrefix = "segment-";
constexpr std::string_view kSnapshotPrefix = "snapshot-";

// The fixed width makes the order of the names the order of the positions.
std::string format_file_name(std::string_view prefix, uint64_t position) {
  return fmt::format("{}{:020}", prefix, position);
}

std::vector<uint64_t> parse_positions(const std::vector<std::string>& names, std::string_view prefix) {
  std::vector<uint64_t> positions;
  for (const std::string& name : names) {
    uint64_t position = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &position) &&
        name == format_file_name(prefix, position)) {
      positions.push_back(position);
    }
  }
  return positions;
}

absl::Status remove_obsolete_files(const std::filesystem::path& directory, uint64_t snapshot_position) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
  for (const auto& [prefix, first_kept] :
       {std::pair(kSegmentPrefix, snapshot_position + 1), std::pair(kSnapshotPrefix, snapshot_position)}) {
    for (uint64_t position : parse_positions(names, prefix)) {
      if (position >= first_kept) break;
      HANDOFF_RETURN_IF_ERROR(remove_recursively(directory / format_file_name(prefix, position)));
    }
  }
  return absl::OkStatus();
}

absl::Status restore_snapshot(const std::filesystem::path& directory, uint64_t position,
                              const RecoveryHandlers& handlers) {
  const std::filesystem::path path = directory / format_file_name(kSnapshotPrefix, position);
  HANDOFF_ASSIGN_OR_RETURN(const std::string snapshot, read_checksummed_file(path, kSnapshotMagic));
  return add_context(handlers.restore_snapshot(snapshot, position), "cannot restore " + path.string());
}

// Returns the last segment.
absl::StatusOr<Segment> replay_segments(const std::filesystem::path& directory, uint64_t snapshot_position,
                                        std::vector<uint64_t> first_positions, const RecordHandler& replay_record) {
  std::erase_if(first_positions, [&](uint64_t position) { return position <= snapshot_position; });
  if (first_positions.empty() || first_positions.front() != snapshot_position + 1) {
    const std::filesystem::path path = directory / format_file_name(kSegmentPrefix, snapshot_position + 1);
    return absl::DataLossError(fmt::format("journal segment {} is missing", path.string()));
  }
  std::optional<Segment> segment;
  for (uint64_t position : first_positions) {
    if (segment && segment->get_next_position() != position) {
      return make_corruption_error(segment->get_path(), segment->get_end_offset(),
                                   fmt::format("the records end before position={}, and the next segment starts at "
                                               "position={}",
                                               segment->get_next_position(), position));
    }
    const std::filesystem::path path = directory / format_file_name(kSegmentPrefix, position);
    HANDOFF_ASSIGN_OR_RETURN(segment, Segment::read(path, position, replay_record));
  }
  return *std::move(segment);
}

uint64_t find_snapshot_position(const std::vector<std::string>& names) {
  const std::vector<uint64_t> positions = parse_positions(names, kSnapshotPrefix);
  return positions.empty() ? 0 : positions.back();
}

// Returns the last segment.
absl::StatusOr<Segment> read_files(const std::filesystem::path& directory, const std::vector<std::string>& names,
                                   const RecoveryHandlers& handlers) {
  const uint64_t snapshot_position = find_snapshot_position(names);
  if (!parse_positions(names, kSnapshotPrefix).empty()) {
    HANDOFF_RETURN_IF_ERROR(restore_snapshot(directory, snapshot_position, handlers));
  }
  return replay_segments(directory, snapshot_position, parse_positions(names, kSegmentPrefix), handlers.replay_record);
}

// The page cache can hold records that are not on disk: dirty pages of a killed process, and clean pages whose
// writeback failed. Syncs the former and drops the latter.
absl::Status flush_segments(const std::filesystem::path& directory, const std::vector<std::string>& names) {
  const uint64_t snapshot_position = find_snapshot_position(names);
  for (uint64_t position : parse_positions(names, kSegmentPrefix)) {
    if (position <= snapshot_position) continue;
    const std::filesystem::path path = directory / format_file_name(kSegmentPrefix, position);
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDWR));
    HANDOFF_RETURN_IF_ERROR(add_context(sync_file(file.get()), path.string()));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  return absl::OkStatus();
}

absl::Status verify_state(const RecoveryHandlers& handlers, uint64_t position) {
  return handlers.verify_state ? handlers.verify_state(position) : absl::OkStatus();
}

absl::Status check_synced_position(const std::filesystem::path& directory, const Segment& last_segment) {
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t position, load_synced_position(directory));
  if (position < last_segment.get_next_position()) return absl::OkStatus();
  return make_corruption_error(
      last_segment.get_path(), last_segment.get_end_offset(),
      fmt::format("the record with position={} was synced and is invalid or missing; the journal had reached "
                  "position={}. It is damaged, or was copied while the scheduler ran. Restore the journal. To continue "
                  "without these records, remove {}; a worker that has seen them then needs --reset",
                  last_segment.get_next_position(), position, (directory / kSyncedPositionFileName).string()));
}

// Without a synced position, damage looks like a torn write, so the bytes are kept for a repair. On a full disk they
// are not: the write has then failed for lack of space, and its bytes may be all that can be freed.
absl::Status move_tail(Segment& segment) {
  if (!segment.get_tail().empty()) {
    const std::filesystem::path path = segment.get_path().parent_path() / "cut-tail";
    const absl::Status status = replace_file_durably(path, segment.get_tail());
    const int error_number = get_errno(status);
    if (!status.ok() && error_number != ENOSPC && error_number != EDQUOT && error_number != EFBIG) return status;
    log_warning("{} has an incomplete write at offset={}, after journal_position={}; {}", segment.get_path().string(),
                segment.get_end_offset(), segment.get_next_position() - 1,
                status.ok() ? fmt::format("moved its {} bytes to {}", segment.get_tail().size(), path.string())
                            : fmt::format("removed its {} bytes without a copy: {}", segment.get_tail().size(),
                                          get_message(status)));
  }
  return segment.truncate_tail();
}

}  // namespace

bool is_journal_file_name(const std::string& name) {
  return name == kSyncedPositionFileName || !parse_positions({name}, kSegmentPrefix).empty() ||
         !parse_positions({name}, kSnapshotPrefix).empty();
}

absl::Status check_graphs_have_journal(const std::filesystem::path& directory, const GraphStore& graphs) {
  const absl::StatusOr<std::vector<std::string>> names = list_directory(directory);
  if (!absl::IsNotFound(names.status())) {
    if (!names.ok() || std::ranges::any_of(*names, is_journal_file_name)) return names.status();
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> tokens, graphs.list_tokens());
  if (tokens.empty()) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "journal segment {} is missing, although {} has stored graphs, such as {}. Restore or mount the "
      "journal, or pass an empty --state-directory",
      (directory / format_file_name(kSegmentPrefix, 1)).string(), graphs.get_directory().string(), tokens.front()));
}

absl::StatusOr<Segment> recover_journal(const std::filesystem::path& directory, const RecoveryHandlers& handlers) {
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(directory));
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
  if (std::ranges::none_of(names, is_journal_file_name)) {
    HANDOFF_RETURN_IF_ERROR(verify_state(handlers, 0));
    return create_segment(directory, 1);
  }
  HANDOFF_RETURN_IF_ERROR(flush_segments(directory, names));
  HANDOFF_ASSIGN_OR_RETURN(Segment segment, read_files(directory, names, handlers));
  if (const absl::Status status = check_synced_position(directory, segment); !status.ok()) {
    if (!absl::IsDataLoss(status) || !handlers.defer_incomplete_error) return status;
    handlers.defer_incomplete_error(status);
    return segment;
  }
  HANDOFF_RETURN_IF_ERROR(verify_state(handlers, segment.get_next_position() - 1));
  HANDOFF_RETURN_IF_ERROR(remove_temporary_files(directory));
  HANDOFF_RETURN_IF_ERROR(remove_obsolete_files(directory, find_snapshot_position(names)));
  HANDOFF_RETURN_IF_ERROR(move_tail(segment));
  return segment;
}

absl::StatusOr<uint64_t> read_journal(const std::filesystem::path& directory, const RecoveryHandlers& handlers) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
  // No flush: the appender has synced its records, and a leader that waits for a sync counts as hung.
  HANDOFF_ASSIGN_OR_RETURN(const Segment segment, read_files(directory, names, handlers));
  return segment.get_next_position() - 1;
}

absl::StatusOr<Segment> create_segment(const std::filesystem::path& directory, uint64_t first_position) {
  return Segment::create(directory / format_file_name(kSegmentPrefix, first_position), first_position);
}

absl::Status store_snapshot(const std::filesystem::path& directory, uint64_t position, const SnapshotEncoder& encoder) {
  HANDOFF_RETURN_IF_ERROR(write_checksummed_file(directory / format_file_name(kSnapshotPrefix, position),
                                                 kSnapshotMagic, encoder.encode_parts));
  return remove_obsolete_files(directory, position);
}

absl::Status store_snapshot(const std::filesystem::path& directory, uint64_t position, std::string_view snapshot) {
  return store_snapshot(directory, position, SnapshotEncoder{[&](PartHandler handle_part) { handle_part(snapshot); }});
}

}  // namespace handoff
