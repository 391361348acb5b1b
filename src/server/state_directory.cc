#include "server/state_directory.h"

#include <future>
#include <set>

#include "base/clock.h"
#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "base/units.h"
#include "journal/journal_directory.h"

namespace handoff {

absl::StatusOr<FileDescriptor> lock_state_directory(const std::filesystem::path& directory) {
  HANDOFF_RETURN_IF_ERROR(make_private_directory(directory, {"lock", "journal", "graphs", "dashboard-*"}));
  return lock_directory(directory);
}

absl::StatusOr<Segment> restore_scheduler(const std::filesystem::path& journal_directory, GraphStore& graphs,
                                          Scheduler& scheduler) {
  const TimeUs start_us = get_time_us();
  const RecoveryHandlers handlers{
      .restore_snapshot = [&](std::string_view bytes,
                              uint64_t position) { return scheduler.restore_snapshot(bytes, position); },
      .replay_record = [&](std::string_view payload) { return scheduler.replay_batch(payload); }};
  HANDOFF_ASSIGN_OR_RETURN(Segment segment, recover_journal(journal_directory, handlers));
  const TimeUs replay_time_us = get_time_us() - start_us;

  std::set<std::string> live_tokens;
  const auto load_graph = [&](const std::string& token) -> absl::StatusOr<std::shared_ptr<const JobGraph>> {
    live_tokens.insert(token);
    HANDOFF_ASSIGN_OR_RETURN(const std::string bytes, graphs.load_graph(token));
    return JobGraph::parse(bytes);
  };
  scheduler.set_time(get_time_us(), get_unix_time_ms());
  HANDOFF_RETURN_IF_ERROR(scheduler.start(generate_random_id(), load_graph));
  HANDOFF_RETURN_IF_ERROR(graphs.remove_garbage(live_tokens));
  log_info("restored journal_position={} and graph_count={} in {} (replay {})", segment.get_next_position() - 1,
           live_tokens.size(), format_duration(get_time_us() - start_us), format_duration(replay_time_us));
  return segment;
}

absl::StatusOr<std::shared_ptr<Job>> store_and_prepare_job(GraphStore& graphs, const std::string& token,
                                                           std::string_view graph_bytes) {
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> graph, JobGraph::parse(graph_bytes));
  auto store_status = std::async(std::launch::async, [&] { return graphs.store_graph(token, graph_bytes); });
  std::shared_ptr<Job> job = prepare_job(std::move(graph));
  HANDOFF_RETURN_IF_ERROR(add_context(store_status.get(), "the scheduler cannot store the job"));
  return job;
}

}  // namespace handoff
