// Parses and plans the stored graphs ahead of their use: while a member follows, or while a journal is replayed.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "journal/graph_store.h"
#include "plan/job_plan.h"

namespace handoff {

struct LoadedGraph {
  SharedBytes bytes;  // Null unless the cache keeps them.
  PlannedGraph parsed;
};

// Not thread-safe.
class GraphCache {
 public:
  using GraphFetcher = std::function<std::optional<std::string>(const std::string& token)>;

  // The leader of a group needs the bytes, to send them to a member that lacks them.
  explicit GraphCache(const std::filesystem::path& directory, GraphFetcher fetch_graph = nullptr,
                      bool keeps_bytes = true)
      : graphs_(directory), fetch_graph_(std::move(fetch_graph)), keeps_bytes_(keeps_bytes) {}

  // Loads the new graphs of the directory, and drops the removed ones. Returns the tokens of the new ones that are
  // unreadable or corrupt.
  std::vector<std::string> update_entries(size_t thread_count = 1);
  // Loads a graph that is not cached. If that fails, replaces the file with the result of `fetch_graph`, if any.
  absl::StatusOr<LoadedGraph> take_graph(const std::string& token);

 private:
  // The result has no plan.
  absl::StatusOr<LoadedGraph> load_and_parse_graph(const std::string& token) const;

  GraphStore graphs_;
  const GraphFetcher fetch_graph_;
  const bool keeps_bytes_;
  std::map<std::string, absl::StatusOr<LoadedGraph>> entries_;  // By token.
};

}  // namespace handoff
