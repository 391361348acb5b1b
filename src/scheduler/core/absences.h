// A worker is absent if it has left in a way that suggests a restart: it did not report after a scheduler restart, it
// exited in mid-drain, or it drained on a signal. It counts as lost, so its outputs are recomputed. But until it
// returns or the absence timeout ends, no step is taken that its return could not undo.
//
// A worker that has crashed or been cut off is not absent. For the same timeout, its disk still counts as available,
// and it is awaited for the irreplaceable objects that it had. So is a worker that cannot read such a replica.
#pragma once

#include <absl/functional/function_ref.h>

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
// Advances State::wait_clock_us and the absences. Call before the tick sets last_tick_at.
void expire_absences(State& state);

std::vector<std::string> list_absent_workers(const State& state);
bool has_absent_worker(const State& state);
// Returns a worker that may have the `output` of rerun=never, although the directory does not list it: one that no peer
// can reach, or one that has left within the absence timeout. The replicas of the latter are known only until the
// scheduler restarts.
const WorkerEntry* find_unlisted_holder(const State& state, const Job& job, ObjectIndex output);
// Returns the earliest Departure::inventory_at of the absent workers that may return with replicas of `job`, or of a
// job that it has taken over.
std::optional<TimeUs> find_oldest_absent_inventory(const State& state, const Job& job);
// Whether a worker may return with any irreplaceable object of `job`, because its replicas are not known.
bool has_unknown_inventory(const State& state, const Job& job);
// Calls `is_match` for the irreplaceable objects of `job` with which a worker is known to be able to return, until it
// is true. Returns whether it was.
bool find_awaited_object(const State& state, const Job& job, absl::FunctionRef<bool(ObjectIndex)> is_match);
// Whether a worker may return with a lost object of `job`, and so make a rerun unnecessary that has failed for good.
bool may_regain_lost_object(const State& state, const Job& job);
// Whether any worker that has left may return with replicas.
bool has_departed_holder(const State& state);
// Returns for how much longer such workers suspend the wait for the missing object `key`.
TimeUs get_remaining_absence(const State& state, const Job& job, Key key);
// Returns the highest --disk-limit of the workers that may return, or 0. Nothing fails for the lack of such a disk.
uint64_t get_largest_departed_disk_bytes(const State& state);
// Whether such a worker can run a task with `demand`, and has a larger --disk-limit than each remaining one that can.
bool has_larger_lost_disk(const State& state, const Demand& demand);

}  // namespace handoff
