#include "server/state_directory.h"

#include <future>
#include <set>

#include "base/clock.h"
#include "base/file.h"
#include "base/log.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/units.h"
#include "journal/journal_directory.h"
#include "server/free_memory.h"

namespace handoff {
namespace {

RecoveryHandlers make_recovery_handlers(Scheduler& scheduler) {
  return {.restore_snapshot = std::bind_front(&Scheduler::restore_snapshot, &scheduler),
          .replay_record = std::bind_front(&Scheduler::replay_batch, &scheduler)};
}

// Starts `scheduler`, whose replay up to `position` began at `start_us`.
absl::Status start_scheduler(Scheduler& scheduler, uint64_t position, TimeUs start_us,
                             const Scheduler::GraphLoader& load_graph, const LeaseKeeperFactory& start_keeper) {
  const TimeUs replay_time_us = get_time_us() - start_us;
  size_t graph_count = 0;
  const auto count_and_load_graph = [&](const std::string& token) {
    ++graph_count;
    return load_graph(token);
  };
  {
    JournaledSessions sessions = scheduler.copy_sessions();
    const uint64_t cluster_id = sessions.cluster_id != 0 ? sessions.cluster_id : generate_random_id();
    const LeaseKeeper keeper = start_keeper(cluster_id, std::move(sessions));
    scheduler.set_time(get_time_us(), get_unix_time_ms());
    HANDOFF_RETURN_IF_ERROR(scheduler.start(cluster_id, count_and_load_graph));
  }
  scheduler.set_time(get_time_us(), get_unix_time_ms());
  scheduler.record_renewal_of_all_leases();
  log_info("restored journal_position={} and graph_count={} in {} (replay {})", position, graph_count,
           format_duration(get_time_us() - start_us), format_duration(replay_time_us));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<FileDescriptor> lock_state_directory(const std::filesystem::path& directory) {
  HANDOFF_RETURN_IF_ERROR(
      make_private_directory(directory, {"lock", "journal", "journal-*", "graphs", "group-*", "dashboard-*"}));
  return lock_directory(directory);
}

absl::StatusOr<Segment> restore_scheduler(const std::filesystem::path& journal_directory, GraphStore& graphs,
                                          Scheduler& scheduler, const LeaseKeeperFactory& start_keeper) {
  const TimeUs start_us = get_time_us();
  HANDOFF_RETURN_IF_ERROR(check_graphs_have_journal(journal_directory, graphs));
  GraphCache cache(graphs.get_directory(), nullptr, /*keeps_bytes=*/false);
  // Runs beside the replay.
  const auto cache_update = std::async(std::launch::async, [&] { cache.update_entries(count_usable_cpus()); });
  std::set<std::string> live_tokens;
  const auto load_graph = [&](const std::string& token) -> absl::StatusOr<PlannedGraph> {
    live_tokens.insert(token);
    cache_update.wait();
    HANDOFF_ASSIGN_OR_RETURN(const LoadedGraph loaded, cache.take_graph(token));
    return loaded.parsed;
  };
  RecoveryHandlers handlers = make_recovery_handlers(scheduler);
  handlers.verify_state = [&](uint64_t position) {
    return start_scheduler(scheduler, position, start_us, load_graph, start_keeper);
  };
  HANDOFF_ASSIGN_OR_RETURN(Segment segment, recover_journal(journal_directory, handlers));
  HANDOFF_RETURN_IF_ERROR(graphs.reset_references(live_tokens));
  return segment;
}

absl::StatusOr<GraphsByToken> restore_leader(const std::filesystem::path& state_directory, uint64_t synced_position,
                                             std::unique_ptr<GraphCache> graphs, Scheduler& scheduler,
                                             const LeaseKeeperFactory& start_keeper) {
  const TimeUs start_us = get_time_us();
  const std::filesystem::path directory = state_directory / "journal";
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t position, read_journal(directory, make_recovery_handlers(scheduler)));
  if (position != synced_position) {
    return absl::DataLossError(
        fmt::format("{} is corrupt: it ends at journal_position={}, and this member has synced journal_position={}",
                    directory.string(), position, synced_position));
  }
  GraphsByToken needed_graphs;
  const auto load_graph = [&](const std::string& token) -> absl::StatusOr<PlannedGraph> {
    HANDOFF_ASSIGN_OR_RETURN(const LoadedGraph loaded, graphs->take_graph(token));
    needed_graphs[token] = loaded.bytes;
    return loaded.parsed;
  };
  HANDOFF_RETURN_IF_ERROR(start_scheduler(scheduler, position, start_us, load_graph, start_keeper));
  return needed_graphs;
}

absl::StatusOr<std::shared_ptr<Job>> store_and_prepare_job(JournalBackend& journal, const std::string& token,
                                                           std::string graph_bytes) {
  const TimeUs start_us = get_time_us();
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> graph, JobGraph::parse(graph_bytes));
  auto plan = std::async(std::launch::async, [graph] { return build_job_plan(*graph); });
  // The bytes are freed before the job's tables are allocated.
  const absl::Status status = journal.store_graph(token, std::exchange(graph_bytes, {}));
  HANDOFF_RETURN_IF_ERROR(add_context(status, "the scheduler cannot store the job"));
  std::shared_ptr<Job> job = prepare_job(std::move(graph), [&] { return plan.get(); });
  release_memory_after_work(start_us);
  return job;
}

}  // namespace handoff
