#include "server/graph_cache.h"

#include "base/log.h"
#include "base/parallel.h"

namespace handoff {

absl::StatusOr<LoadedGraph> GraphCache::load_and_parse_graph(const std::string& token) const {
  HANDOFF_ASSIGN_OR_RETURN(std::string bytes, graphs_.load_graph(token));
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> graph, JobGraph::parse(bytes));
  return LoadedGraph{keeps_bytes_ ? std::make_shared<const std::string>(std::move(bytes)) : nullptr, std::move(graph)};
}

absl::StatusOr<LoadedGraph> GraphCache::take_graph(const std::string& token) {
  auto entry = entries_.extract(token);
  if (entry && entry.mapped().ok()) return std::move(entry.mapped());
  absl::StatusOr<LoadedGraph> loaded = load_and_parse_graph(token);
  if (loaded.ok() || !fetch_graph_) return loaded;
  const std::optional<std::string> bytes = fetch_graph_(token);
  if (!bytes) return loaded;
  log_warning("{}; replacing it with another member's copy", get_message(loaded.status()));
  HANDOFF_RETURN_IF_ERROR(graphs_.replace_graph(token, *bytes));
  return load_and_parse_graph(token);
}

std::vector<std::string> GraphCache::update_entries(size_t thread_count) {
  std::vector<std::string> new_tokens;
  auto previous_entries = std::exchange(entries_, {});
  for (const std::string& token : graphs_.list_tokens().value_or(std::vector<std::string>())) {
    if (entries_.insert(previous_entries.extract(token)).inserted) continue;
    entries_.try_emplace(token);
    new_tokens.push_back(token);
  }
  run_in_parallel(new_tokens.size(), thread_count, [&](size_t index) {
    absl::StatusOr<LoadedGraph>& entry = entries_.at(new_tokens[index]) = load_and_parse_graph(new_tokens[index]);
    if (entry.ok()) entry->parsed.plan = std::make_shared<const JobPlan>(build_job_plan(*entry->parsed.graph));
  });
  std::vector<std::string> damaged_tokens;
  for (const std::string& token : new_tokens) {
    const absl::Status& status = entries_.at(token).status();
    if (status.ok() || absl::IsNotFound(status)) continue;  // A missing graph has just been released.
    log_warning("cannot load a stored graph: {}", get_message(status));
    damaged_tokens.push_back(token);
  }
  return damaged_tokens;
}

}  // namespace handoff
