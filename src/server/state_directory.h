// The scheduler's state directory: the lock, the journal and the stored graphs.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "journal/graph_store.h"
#include "journal/journal_backend.h"
#include "journal/segment.h"
#include "scheduler/scheduler.h"
#include "server/graph_cache.h"

namespace handoff {

// Creates `directory` if it is missing, and locks it against other schedulers.
absl::StatusOr<FileDescriptor> lock_state_directory(const std::filesystem::path& directory);

// Restores and starts `scheduler`, removes the graphs that it does not need, and returns the segment to append to.
absl::StatusOr<Segment> restore_scheduler(const std::filesystem::path& journal_directory, GraphStore& graphs,
                                          Scheduler& scheduler);

struct RestoredJournal {
  uint64_t position = 0;
  GraphsByToken graphs;  // Those that the scheduler needs.
};

// Likewise for the leader of a group, whose files belong to its JournalCopy and are only read.
absl::StatusOr<RestoredJournal> restore_leader(const std::filesystem::path& state_directory,
                                               std::unique_ptr<GraphCache> graphs, Scheduler& scheduler);

// Validates a submitted graph, stores it durably and plans it. Slow for a large graph; callable on any thread.
absl::StatusOr<std::shared_ptr<Job>> store_and_prepare_job(JournalBackend& journal, const std::string& token,
                                                           std::string_view graph_bytes);

}  // namespace handoff
