// The attempts that read from outside the cluster: imports, and tasks with external inputs.
#pragma once

#include <optional>
#include <string>

#include "scheduler/core/state.h"

namespace handoff {

// If `report` is that of an import that has read other bytes than at its commit, returns the failure to handle in its
// place. So an import never causes a rollback, even if its source has changed without getting a new version.
std::optional<pb::AttemptFinished> reject_changed_import(const Job& job, TaskIndex task,
                                                         const pb::AttemptFinished& report);

// Delays the next attempt of `task` after OUTCOME_STORAGE_UNAVAILABLE on `worker`, longer with each one in a row.
void delay_after_outage(State& state, Job& job, TaskIndex task, const WorkerEntry& worker, const pb::AttemptExit& exit);

// Returns the outages for which `task` waits, or null.
const StorageFailures* find_source_outage(const Job& job, TaskIndex task);
// Returns how many of the job's delayed tasks wait for an outage instead of their retry_delay.
uint32_t count_delays_for_outages(const Job& job);
// Returns a note for the job's status, or an empty string if no task waits for an outage.
std::string describe_source_outages(const State& state, const Job& job);

}  // namespace handoff
