// Parses and plans the stored graphs while a member follows. That work would be most of the time of a failover.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "journal/graph_store.h"
#include "plan/job_plan.h"

namespace handoff {

struct LoadedGraph {
  SharedBytes bytes;
  PlannedGraph parsed;
};

// The result has no plan.
absl::StatusOr<LoadedGraph> load_and_parse_graph(const GraphStore& graphs, const std::string& token);

// Not thread-safe.
class GraphCache {
 public:
  using GraphFetcher = std::function<std::optional<std::string>(const std::string& token)>;

  explicit GraphCache(const std::filesystem::path& directory, GraphFetcher fetch_graph = nullptr)
      : graphs_(directory), fetch_graph_(std::move(fetch_graph)) {}

  // Loads the new graphs of the directory, and drops the removed ones. Returns the tokens of the new ones that are
  // unreadable or corrupt.
  std::vector<std::string> update_entries();
  // Loads a graph that is not cached. If that fails, replaces the file with the result of `fetch_graph`, if any.
  absl::StatusOr<LoadedGraph> take_graph(const std::string& token);

 private:
  GraphStore graphs_;
  const GraphFetcher fetch_graph_;
  std::map<std::string, absl::StatusOr<LoadedGraph>> entries_;  // By token.
};

}  // namespace handoff
