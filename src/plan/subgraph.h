// Some tasks of a job and the objects that they touch, with dense local indexes and estimated costs.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/index_lists.h"
#include "plan/partition.h"

namespace handoff {

struct Subgraph {
  struct Object {
    uint64_t size_bytes = 0;
    uint32_t producer = kNoIndex;  // kNoIndex: outside the subgraph.
    bool is_hot = false;
  };

  std::vector<Object> objects;           // The outputs by task, then the inputs from outside.
  std::vector<uint32_t> output_offsets;  // By task, into objects, with a final entry.
  IndexLists inputs;                     // By task.
  IndexLists consumers;                  // By object, ascending.
  std::vector<float> cpu_seconds;        // By task; positive.
  std::vector<uint32_t> depths;          // By task: edges on the longest path from a root of the subgraph.

  uint32_t get_task_count() const { return inputs.size(); }
  auto get_outputs(uint32_t task) const { return std::views::iota(output_offsets[task], output_offsets[task + 1]); }
};

// A task's local index is its index in `tasks`, which must be in topological order. Linear in the tasks' edges.
Subgraph build_subgraph(const JobGraph& graph, const JobPlan& plan, std::span<const TaskIndex> tasks,
                        std::span<const ClassEstimate> estimates);

}  // namespace handoff
