// Chooses the order in which a job runs when the disks leave room for only one task at a time.
#pragma once

#include <vector>

#include "job/job_graph.h"

namespace handoff {

// A job whose depth-first order fits must finish. Returns that order, unless the topological `preferred_order` is
// expected to need no more disk space. The depth-first order has the tasks without consumers by index, each after the
// producers of its inputs. `depths` has the longest path from a root to each task.
std::vector<TaskIndex> choose_serial_order(const JobGraph& graph, std::span<const uint32_t> depths,
                                           std::vector<TaskIndex> preferred_order);

}  // namespace handoff
