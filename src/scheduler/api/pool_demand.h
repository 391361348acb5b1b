// Measures how many of a pool's workers the jobs can use.
#pragma once

#include "protocol/pool.pb.h"
#include "scheduler/api/ready_index.h"

namespace handoff {

// Returns an idle worker of that shape.
WorkerEntry make_worker(const pb::WorkerShape& shape);

// Returns the ID if the worker's allocation is POOL_NAME/ID.
std::optional<std::string_view> find_allocation_id(const WorkerEntry& worker, std::string_view pool_name);

// Says why a pool whose workers have `shape` starts none for some tasks of the live `job`. Empty if it can run all.
std::string describe_unserved_tasks(const Job& job, const ReadyIndex::Groups& groups, const pb::WorkerShape& shape);

// The pool leaves a task to other pools if it fits one of their `preferred_shapes`. The time is linear in the workers,
// their attempts, the jobs and the groups of `ready_index`, and does not depend on the number of tasks.
pb::PoolDemand measure_pool_demand(const CoreView& core, ReadyIndex& ready_index, const pb::PoolRequest& request,
                                   std::span<const pb::WorkerShape> preferred_shapes);

}  // namespace handoff
