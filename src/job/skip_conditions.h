// A task is skipped if an entry of its `inputs` matches only absent outputs. The list of a task's inputs does not show
// the entries, which may also overlap, so the graph stores the objects of each such entry again, as a skip condition.
#pragma once

#include <algorithm>
#include <span>

#include "job/graph_data.h"

namespace handoff {

// Removes the first condition from `row`, which is a non-empty row of GraphData::skip_conditions, and returns its
// objects.
inline std::span<const ObjectIndex> take_skip_condition(std::span<const ObjectIndex>* row) {
  const std::span<const ObjectIndex> objects(row->begin(), std::ranges::find(*row, kEndOfCondition));
  *row = row->subspan(objects.size() + 1);
  return objects;
}

}  // namespace handoff
