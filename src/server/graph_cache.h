// Parses and plans the stored graphs while a member follows. That work would be most of the time of a failover.
#pragma once

#include <map>
#include <thread>

#include "journal/graph_store.h"
#include "plan/job_plan.h"

namespace handoff {

struct LoadedGraph {
  SharedBytes bytes;
  PlannedGraph parsed;
};

// The result has no plan.
absl::StatusOr<LoadedGraph> load_and_parse_graph(const GraphStore& graphs, const std::string& token);

// Follows `directory` on a thread of its own, until the first call of take_graph.
class GraphCache {
 public:
  explicit GraphCache(const std::filesystem::path& directory);

  // Loads a graph that is not cached.
  absl::StatusOr<LoadedGraph> take_graph(const std::string& token);

 private:
  void run(const std::stop_token& stop);
  void update_entries();

  const std::filesystem::path directory_;
  const GraphStore graphs_;
  std::map<std::string, absl::StatusOr<LoadedGraph>> entries_;  // By file name. They belong to thread_ while it runs.
  std::jthread thread_;
};

}  // namespace handoff
