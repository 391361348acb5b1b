// The patterns with which a worker finds the files that a task should have declared, such as a surplus chunk.
//
// A TaskTemplate stores a pattern in the syntax of fnmatch(3). A placeholder outside `for` is a wildcard, and the axis
// with index i in `for` is the byte i + 1, which no name contains.
#pragma once

#include <string>
#include <string_view>

#include "job/graph_data.h"
#include "job/name_pattern.h"

namespace handoff {

// Returns the stored form of an element of `outputs`. `task_axes` are those in `for`.
std::string encode_output_pattern(const NamePattern& output, const AxisList& task_axes);

// Substitutes the axis values of `task` into a stored pattern.
std::string render_output_pattern(std::string_view stored_pattern, const GraphData& data, TaskIndex task);

}  // namespace handoff
