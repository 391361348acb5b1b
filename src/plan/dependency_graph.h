// A job's graph with the objects between each pair of tasks collapsed into one edge.
#pragma once

#include <cstdint>
#include <vector>

#include "job/job_graph.h"
#include "plan/index_lists.h"

namespace handoff {

struct DependencyGraph {
  IndexLists consumers;           // By task.
  IndexLists producers;           // By task, deepest first.
  IndexLists levels;              // The tasks of each depth.
  std::vector<uint32_t> depths;   // Edges on the longest path from a root.
  std::vector<uint32_t> heights;  // Edges on the longest path to a sink.
  // The task stores far more objects than its share of the inputs releases.
  std::vector<bool> is_expanding;

  uint32_t get_task_count() const { return depths.size(); }
};

DependencyGraph build_dependency_graph(const JobGraph& graph);

}  // namespace handoff
