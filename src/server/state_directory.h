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
#include "server/lease_keeper.h"

namespace handoff {

// Creates `directory` if it is missing, and locks it against other schedulers.
absl::StatusOr<FileDescriptor> lock_state_directory(const std::filesystem::path& directory);

// Called once the journal has been replayed, which gives the cluster's id. The result lives while the jobs are
// restored.
using LeaseKeeperFactory = std::function<LeaseKeeper(uint64_t cluster_id, JournaledSessions sessions)>;

// Restores and starts `scheduler`, and returns the segment to append to. Modifies nothing unless the journal and the
// graphs that it needs are intact.
absl::StatusOr<Segment> restore_scheduler(const std::filesystem::path& journal_directory, GraphStore& graphs,
                                          Scheduler& scheduler, const LeaseKeeperFactory& start_keeper);

// Likewise for the leader of a group, whose files belong to its JournalCopy and are only read. The journal must end at
// `synced_position`. Returns the graphs that the scheduler needs.
absl::StatusOr<GraphsByToken> restore_leader(const std::filesystem::path& state_directory, uint64_t synced_position,
                                             std::unique_ptr<GraphCache> graphs, Scheduler& scheduler,
                                             const LeaseKeeperFactory& start_keeper);

// Validates a submitted graph, stores it durably and plans it. Slow for a large graph; callable on any thread.
absl::StatusOr<std::shared_ptr<Job>> store_and_prepare_job(JournalBackend& journal, const std::string& token,
                                                           std::string graph_bytes);

}  // namespace handoff
