// A member's journal and graphs on its own disk, in the format of a single scheduler.
#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <variant>
#include <vector>

#include "group/consensus.h"
#include "journal/graph_store.h"
#include "journal/segment.h"
#include "protocol/group.pb.h"

namespace handoff {

// Reserves `number`. The log of that generation follows. `is_base`: the journal is the one that the log continues.
struct JoinGeneration {
  uint64_t number = 0;
  bool is_base = false;
};

// Entries are missing before the next one.
struct SkipEntries {};

struct ApplyEntry {
  Revision revision = 0;
  pb::LogEntry entry;
};

using CopyCommand = std::variant<JoinGeneration, SkipEntries, ApplyEntry>;

// Everything in it is durable.
struct CopyState {
  pb::JournalVersion version;
  uint64_t cluster_id = 0;           // 0: the journal is empty.
  Revision revision = 0;             // Of the last applied entry. 0: the journal is not current.
  uint64_t reserved_generation = 0;  // The highest number of a generation that this member has joined.
};

// Whether a member of a group has written the journal in `state_directory`. A single scheduler must not continue it.
absl::Status check_journal_has_no_group(const std::filesystem::path& state_directory);

// Applies only committed entries, so the journals of one generation are prefixes of each other and none is ever cut
// back. A journal that is not current stays as it is, until a full checkpoint replaces it atomically. At any time,
// the directory holds a journal with all graphs that it needs. Not thread-safe; every call blocks on the disk. After
// an error, the object must not be used again.
class JournalCopy {
 public:
  static absl::StatusOr<std::unique_ptr<JournalCopy>> open(const std::filesystem::path& state_directory);

  // The records of all `commands` share one sync.
  absl::Status apply_commands(std::vector<CopyCommand> commands);
  const CopyState& get_state() const { return state_; }

 private:
  // The journal that a full checkpoint builds in a directory of its own.
  struct Replacement {
    Segment segment;
    std::set<std::string> graph_tokens;
  };

  explicit JournalCopy(const std::filesystem::path& state_directory);

  absl::Status apply_command(const JoinGeneration& command);
  absl::Status apply_command(SkipEntries command);
  absl::Status apply_command(ApplyEntry& command);
  absl::Status apply_operation(pb::LogOperation& operation);
  absl::Status add_record(pb::LogOperation::Record& record);
  absl::Status start_checkpoint(const pb::LogOperation::CheckpointStart& start);
  absl::Status add_chunk(const pb::LogOperation::Chunk& chunk);
  absl::Status install_replacement(const std::string& snapshot);
  absl::Status abandon_checkpoint();
  absl::Status sync_records();
  absl::Status wait_for_snapshot();
  // Null while records are ignored.
  Segment* get_target_segment();

  const std::filesystem::path directory_;
  const std::filesystem::path replacement_directory_;
  const std::filesystem::path previous_directory_;
  const std::filesystem::path reservation_path_;
  GraphStore graphs_;
  CopyState state_;
  uint64_t generation_number_ = 0;
  bool is_current_ = false;
  std::optional<Segment> segment_;
  std::optional<Replacement> replacement_;
  std::vector<std::string> unsynced_records_;
  std::optional<uint64_t> checkpoint_position_;  // Set until its snapshot has arrived.
  std::string file_bytes_;                       // The chunks of the unfinished file.
  std::future<absl::Status> snapshot_write_;
};

}  // namespace handoff
