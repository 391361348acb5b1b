// A worker is absent if it has left in a way that suggests a restart: it did not report after a scheduler restart, it
// exited in mid-drain, or it drained on a signal. It counts as lost, so its outputs are recomputed. But until it
// returns or the absence timeout ends, no step is taken that its return could not undo.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Long enough for a reboot.
inline TimeUs get_absence_timeout(const SchedulerOptions& options) { return 30 * options.missing_input_timeout_us; }

// Journals whether `worker` is absent. Call before its session becomes kLost.
void record_departure(State& state, const WorkerEntry& worker, bool is_drained);
// Journals where `worker` runs. If its directory is new there, the worker that had that location cannot return, as
// after the exchange of a disk, and so is not absent.
void record_location(State& state, const WorkerEntry& worker, uint64_t location_id);
// After a scheduler restart, each journaled absence gets the whole timeout. A worker that exited in mid-drain under an
// earlier release, which journaled no absences, becomes absent.
void restore_absences(State& state);
// Counts only the time in which the scheduler runs and has a worker. Call before the tick sets last_tick_at.
void expire_absences(State& state);

std::vector<std::string> list_absent_workers(const State& state);
bool has_absent_worker(const State& state);
// Whether an absent worker may return with replicas of `job`, or of a job that it has taken over.
bool has_absent_holder(const State& state, const Job& job);
// Whether one of those workers may have `object`. Their replicas are known only until the scheduler restarts.
bool may_have_absent_replica(const State& state, const Job& job, ObjectIndex object);
// Returns the earliest Absence::inventory_at of those workers.
std::optional<TimeUs> find_oldest_absent_inventory(const State& state, const Job& job);
// Returns for how much longer those workers suspend the wait for the missing object `key`.
TimeUs get_remaining_absence(const State& state, const Job& job, Key key);
// Returns the highest --disk-limit of the workers that have crashed or been cut off within the absence timeout, or 0.
// They are not absent, but nothing fails for the lack of a disk of that size.
uint64_t get_largest_lost_disk_bytes(const State& state);
// Whether such a worker can run a task with `demand`, and has a larger --disk-limit than each remaining one that can.
bool has_larger_lost_disk(const State& state, const Demand& demand);
// Returns the largest --disk-limit of an absent worker, or 0.
uint64_t get_largest_absent_disk_bytes(const State& state);

}  // namespace handoff
