#include "server/graph_cache.h"

#include "base/log.h"

namespace handoff {

absl::StatusOr<LoadedGraph> load_and_parse_graph(const GraphStore& graphs, const std::string& token) {
  HANDOFF_ASSIGN_OR_RETURN(std::string bytes, graphs.load_graph(token));
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> graph, JobGraph::parse(bytes));
  return LoadedGraph{std::make_shared<const std::string>(std::move(bytes)), std::move(graph)};
}

absl::StatusOr<LoadedGraph> GraphCache::take_graph(const std::string& token) {
  auto entry = entries_.extract(token);
  if (entry && entry.mapped().ok()) return std::move(entry.mapped());
  absl::StatusOr<LoadedGraph> loaded = load_and_parse_graph(graphs_, token);
  if (loaded.ok() || !fetch_graph_) return loaded;
  const std::optional<std::string> bytes = fetch_graph_(token);
  if (!bytes) return loaded;
  log_warning("{}; replacing it with another member's copy", get_message(loaded.status()));
  HANDOFF_RETURN_IF_ERROR(graphs_.replace_graph(token, *bytes));
  return load_and_parse_graph(graphs_, token);
}

std::vector<std::string> GraphCache::update_entries() {
  std::vector<std::string> damaged_tokens;
  auto previous_entries = std::exchange(entries_, {});
  for (const std::string& token : graphs_.list_tokens().value_or(std::vector<std::string>())) {
    if (entries_.insert(previous_entries.extract(token)).inserted) continue;
    absl::StatusOr<LoadedGraph>& entry = entries_[token] = load_and_parse_graph(graphs_, token);
    if (entry.ok()) {
      entry->parsed.plan = std::make_shared<const JobPlan>(build_job_plan(*entry->parsed.graph));
    } else if (!absl::IsNotFound(entry.status())) {  // Otherwise it has just been released.
      log_warning("cannot load a stored graph: {}", get_message(entry.status()));
      damaged_tokens.push_back(token);
    }
  }
  return damaged_tokens;
}

}  // namespace handoff
