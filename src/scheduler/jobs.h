// The life of a job: acceptance, its end, and how long its details are kept.
#pragma once

#include "scheduler/state.h"

namespace handoff {

void send_job_token(State& state, const Job& job, WorkerEntry& worker);

// Returns the id of the job with this token, or why the job is refused.
absl::StatusOr<JobId> accept_job(State& state, const std::string& token, std::shared_ptr<Job> job);
// Loads the graphs of the replayed jobs and derives their tables.
absl::Status restore_jobs(State& state, const Scheduler::GraphLoader& load_graph);

// Drops the job on every worker. `final_state` is "finished", "failed" or "cancelled". Invalidates `job`.
void end_job(State& state, Job& job, const char* final_state);
// Ends the jobs that have nothing left to do. One with too many failed tasks only waits for its collector.
void end_completed_jobs(State& state);

}  // namespace handoff
