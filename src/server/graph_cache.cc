#include "server/graph_cache.h"

#include "base/file.h"
#include "base/sleep.h"

namespace handoff {

absl::StatusOr<LoadedGraph> load_and_parse_graph(const GraphStore& graphs, const std::string& token) {
  HANDOFF_ASSIGN_OR_RETURN(std::string bytes, graphs.load_graph(token));
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> graph, JobGraph::parse(bytes));
  return LoadedGraph{std::make_shared<const std::string>(std::move(bytes)), std::move(graph)};
}

GraphCache::GraphCache(const std::filesystem::path& directory)
    : directory_(directory), graphs_(directory), thread_(std::bind_front(&GraphCache::run, this)) {}

absl::StatusOr<LoadedGraph> GraphCache::take_graph(const std::string& token) {
  thread_ = {};
  auto entry = entries_.extract(token);
  return entry && entry.mapped().ok() ? std::move(entry.mapped()) : load_and_parse_graph(graphs_, token);
}

void GraphCache::run(const std::stop_token& stop) {
  constexpr TimeUs kScanIntervalUs = 250 * kMillisecond;
  pthread_setname_np(pthread_self(), "graph-cache");
  do {
    update_entries();
  } while (sleep_unless_stopped(stop, kScanIntervalUs));
}

void GraphCache::update_entries() {
  auto previous_entries = std::exchange(entries_, {});
  for (const std::string& name : list_directory(directory_).value_or(std::vector<std::string>())) {
    if (entries_.insert(previous_entries.extract(name)).inserted) continue;
    absl::StatusOr<LoadedGraph>& entry = entries_[name] = load_and_parse_graph(graphs_, name);
    if (entry.ok()) entry->parsed.plan = std::make_shared<const JobPlan>(build_job_plan(*entry->parsed.graph));
  }
}

}  // namespace handoff
