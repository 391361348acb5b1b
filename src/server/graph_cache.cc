#include "server/graph_cache.h"

#include "base/file.h"

namespace handoff {

absl::StatusOr<LoadedGraph> load_and_parse_graph(const GraphStore& graphs, const std::string& token) {
  HANDOFF_ASSIGN_OR_RETURN(std::string bytes, graphs.load_graph(token));
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> graph, JobGraph::parse(bytes));
  return LoadedGraph{std::make_shared<const std::string>(std::move(bytes)), std::move(graph)};
}

absl::StatusOr<LoadedGraph> GraphCache::take_graph(const std::string& token) {
  auto entry = entries_.extract(token);
  return entry && entry.mapped().ok() ? std::move(entry.mapped()) : load_and_parse_graph(graphs_, token);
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
