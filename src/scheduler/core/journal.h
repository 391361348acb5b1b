// Changes journaled state, which happens only by applying a record, and writes snapshots.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "base/snapshot_encoder.h"
#include "scheduler/core/state.h"

namespace handoff {

inline constexpr uint32_t kJournalRecordVersion = 6;

// Appends a record to this turn's batch and applies it. A record that starts a job takes over `prepared_job`. A record
// that ends, releases or removes a job invalidates references to it.
void commit_record(State& state, absl::FunctionRef<void(pb::JournalRecord&)> fill_record,
                   std::shared_ptr<Job> prepared_job = nullptr);
// Applies a batch or a snapshot. Derives nothing.
absl::Status replay_records(State& state, std::string_view bytes);

// These build a record and commit it. `task` may be kNone.
void update_worker_record(State& state, const WorkerEntry& worker, absl::FunctionRef<void(pb::WorkerRecord&)> edit);
void record_changed_totals(State& state);
void add_job_error(State& state, const Job& job, const std::string& message);
void add_job_event(State& state, const Job& job, const char* kind, TaskIndex task, std::string message);
void add_attempt_report(State& state, const Job& job, TaskIndex task, const WorkerEntry& worker,
                        const pb::AttemptFinished& finished);

// See Scheduler::take_snapshot.
SnapshotEncoder copy_snapshot(State& state);

}  // namespace handoff
