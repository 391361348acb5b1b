// Says why a task is skipped.
#pragma once

#include <fmt/format.h>

#include "job/job_graph.h"

namespace handoff {

// `entry` is a non-empty result of JobGraph::find_absent_entry. Returns a clause such as "its input a/pass is absent".
inline std::string describe_absent_entry(const JobGraph& graph, std::span<const ObjectIndex> entry) {
  const std::string name = graph.get_object_name(entry.front());
  if (entry.size() == 1) return fmt::format("its input {} is absent", name);
  return fmt::format("all {} outputs that one entry of its `inputs` matches are absent, such as {}", entry.size(),
                     name);
}

}  // namespace handoff
