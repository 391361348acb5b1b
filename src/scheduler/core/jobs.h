// The start and the end of a job, and how long an ended job is remembered.
#pragma once

#include <absl/status/statusor.h>

#include "scheduler/core/state.h"

namespace handoff {

using GraphLoader = std::function<absl::StatusOr<PlannedGraph>(const std::string& token)>;

// Plans `graph` and allocates the job's tables. Slow for a large graph; callable on any thread.
std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph);
std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph, absl::FunctionRef<JobPlan()> get_plan);

// Lets the tables of objects shrink while the journaled rows of the same objects grow.
void release_object_pages(State& state);
// Returns the id of the job with `token`, which is new unless the submit is a repeat. That job may be removed.
absl::StatusOr<JobId> accept_job(State& state, const std::string& token, std::shared_ptr<Job> job);
// After the replay: derives the tables of the journaled jobs, and writes no record.
absl::Status load_jobs(State& state, const GraphLoader& load_graph);
// Calls load_jobs, and continues the live jobs.
absl::Status restore_jobs(State& state, const GraphLoader& load_graph);

// Returns the counts and totals of a job, without notes.
pb::JobStatus summarize_job(const State& state, const Job& job);
// Promise 4: tells every worker to drop the job. Invalidates `job`.
void end_job(State& state, Job& job, const char* final_state);
// Holds the job if get_hold_duration_ms(job) > 0, and otherwise ends it. May invalidate `job`.
void fail_job(State& state, Job& job);
void expire_held_jobs(State& state);
// Ends those of `ids` that have nothing left to do.
void end_completed_jobs(State& state, const absl::btree_set<JobId>& ids);

}  // namespace handoff
