// A member's journal and graphs on its own disk, in the format of a single scheduler.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <variant>
#include <vector>

#include "group/consensus.h"
#include "group/free_space.h"
#include "journal/graph_store.h"
#include "journal/segment.h"
#include "protocol/group.pb.h"

namespace handoff {

// Reserves `number`. The log of that generation follows. `is_base`: the journal is the one that the log continues.
struct JoinGeneration {
  uint64_t number = 0;
  bool is_base = false;
  pb::JournalVersion base;
  uint64_t id = 0;
};

// Entries are missing before the next one.
struct SkipEntries {};

struct ApplyEntry {
  Revision revision = 0;
  pb::LogEntry entry;
};

// The stored graph is damaged. The next full checkpoint replaces it.
struct RepairGraph {
  std::string token;
};

// Changes nothing, and returns only if the disk answers.
struct ProbeDisk {};

using CopyCommand = std::variant<JoinGeneration, SkipEntries, ApplyEntry, RepairGraph, ProbeDisk>;

// Everything in it is durable.
struct CopyState {
  pb::JournalVersion version;
  uint64_t cluster_id = 0;           // 0: the journal is empty.
  Revision revision = 0;             // Of the last applied entry. 0: the journal is not current.
  uint64_t reserved_generation = 0;  // The highest number of a generation that this member has joined.
  bool lacks_graphs = false;         // A graph awaits its repair.
  uint64_t graph_damage_count = 0;   // Cumulative.
  MemberSpace space;                 // CopyWriter sets it.
};

// Applies only committed entries, so the journals of one generation are prefixes of each other and none is ever cut
// back. A journal that is not current stays as it is, until a full checkpoint replaces it atomically; it is kept
// under another name if it may have records that the group lacks. At any time, the directory holds a journal with all
// graphs that it needs. Not thread-safe; every call blocks on the disk. After an error, the object must not be used
// again.
class JournalCopy {
 public:
  static absl::StatusOr<std::unique_ptr<JournalCopy>> open(const std::filesystem::path& state_directory);

  // The records of all `commands` share one sync. `on_step` runs after each step, which has at most a few syncs.
  absl::Status apply_commands(
      std::vector<CopyCommand> commands, std::function<void()> on_step = [] {});
  MemberSpace measure_space() const { return measure_member_space(state_directory_); }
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
  absl::Status apply_command(const RepairGraph& command);
  absl::Status apply_command(ProbeDisk command);
  absl::Status apply_operation(pb::LogOperation& operation);
  absl::Status find_missing_graphs(const pb::LogOperation::GraphList& needed_graphs);
  absl::Status remove_other_graphs(const std::set<std::string>& live_tokens);
  absl::Status add_record(pb::LogOperation::Record& record);
  absl::Status start_checkpoint(const pb::LogOperation::CheckpointStart& start);
  absl::Status add_chunk(const pb::LogOperation::Chunk& chunk);
  absl::Status install_replacement(const std::string& snapshot);
  // Whether the journal that the replacement continues is known to have every record of this one.
  bool is_prefix_of_replacement() const;
  absl::Status keep_replaced_journal();
  absl::Status remove_previous_journal();
  absl::Status abandon_checkpoint();
  absl::Status sync_records();
  absl::Status wait_for_snapshot();
  // Null while records are ignored.
  Segment* get_target_segment();

  const std::filesystem::path state_directory_;
  const std::filesystem::path directory_;
  const std::filesystem::path replacement_directory_;
  const std::filesystem::path previous_directory_;
  GraphStore graphs_;
  std::function<void()> on_step_;  // Of the running apply_commands.
  CopyState state_;
  pb::JournalVersion generation_version_;  // Of a journal at the start of the joined generation.
  bool is_current_ = false;
  std::optional<Segment> segment_;
  // Not OK: the journal ends before its synced position, so it may be replaced but not continued.
  absl::Status completeness_;
  std::optional<Replacement> replacement_;
  std::vector<std::string> unsynced_records_;
  std::string record_bytes_;  // The parts of the unfinished record.
  // By token: whether a full checkpoint has started since the damage was found.
  std::map<std::string, bool> damaged_graphs_;
  std::optional<uint64_t> checkpoint_position_;  // Set until its snapshot has arrived.
  std::string file_bytes_;                       // The chunks of the unfinished file.
  std::future<absl::Status> snapshot_write_;
};

}  // namespace handoff
