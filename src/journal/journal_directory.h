// The files of a journal: the latest snapshot, the segments that follow it, and the synced position.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/snapshot_encoder.h"
#include "journal/graph_store.h"
#include "journal/segment.h"

namespace handoff {

struct RecoveryHandlers {
  std::function<absl::Status(std::string_view snapshot, uint64_t position)> restore_snapshot;
  RecordHandler replay_record;
  // Optional, and only for recover_journal. Checks what else the journal depends on, after its last record, at
  // `position`.
  std::function<absl::Status(uint64_t position)> verify_state;
  // Optional, and only for recover_journal. Receives the kDataLoss error of the check against the synced position.
  // The recovery then succeeds and modifies nothing, and its segment must not be appended to.
  std::function<void(const absl::Status& error)> defer_incomplete_error;
};

// Passes the latest snapshot and every later record to `handlers`, and returns the segment to append to. An empty or
// missing `directory` becomes a new journal. Modifies nothing if the journal is corrupt or a handler fails. A torn
// tail is moved to the file `cut-tail`.
absl::StatusOr<Segment> recover_journal(const std::filesystem::path& directory, const RecoveryHandlers& handlers);

// Like recover_journal for a journal that another object appends to: only reads it, and returns its last position.
absl::StatusOr<uint64_t> read_journal(const std::filesystem::path& directory, const RecoveryHandlers& handlers);

// Stored graphs without any journal file are kDataLoss, because a new journal would take them for garbage.
absl::Status check_graphs_have_journal(const std::filesystem::path& directory, const GraphStore& graphs);

// Whether `name` is that of a segment, a snapshot or the synced position.
bool is_journal_file_name(const std::string& name);

absl::StatusOr<Segment> create_segment(const std::filesystem::path& directory, uint64_t first_position);

// Stores the state after the record at `position` and removes the files that this makes obsolete. Requires a segment
// that starts at position + 1.
absl::Status store_snapshot(const std::filesystem::path& directory, uint64_t position, const SnapshotEncoder& encoder);
absl::Status store_snapshot(const std::filesystem::path& directory, uint64_t position, std::string_view snapshot);

}  // namespace handoff
