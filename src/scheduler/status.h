// Describes jobs and workers for clients.
#pragma once

#include "scheduler/state.h"

namespace handoff {

bool has_collector(const State& state, const Job& job);
pb::JobStatus build_job_status(const State& state, const Job& job);
void list_workers(const State& state, pb::ClientReply* reply);
// Says that no usable worker fits `task`, with the numbers.
std::string describe_unfit_task(const State& state, const Job& job, TaskIndex task);

}  // namespace handoff
