// Writes journal records and snapshots, and rebuilds the state from them.
#pragma once

#include <string_view>

#include "scheduler/state.h"

namespace handoff {

inline constexpr uint32_t kJournalRecordVersion = 1;

// Each of these appends the current value to this turn's batch.
void record_cluster(State& state);
void record_worker(State& state, const WorkerEntry& worker);
void record_task(State& state, const Job& job, TaskIndex task, bool with_outputs);
void record_part(State& state, Job& job, uint32_t index, bool with_tasks);
void record_dirty_totals(State& state);

// Each of these changes the ledger and journals the change. `task` may be kNone.
void add_job_error(State& state, Job& job, const std::string& message);
void add_job_event(State& state, Job& job, const char* kind, TaskIndex task, std::string message);
void add_attempt_report(State& state, Job& job, TaskIndex task, const WorkerEntry& worker, const pb::AttemptExit& exit);

// Applies a batch or a snapshot to the ledgers and the worker records. Derives nothing.
absl::Status apply_journal_batch(State& state, std::string_view bytes);

// See Scheduler::take_snapshot.
std::function<std::string()> copy_snapshot(State& state);

}  // namespace handoff
