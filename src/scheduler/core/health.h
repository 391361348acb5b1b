// Excludes a connected worker for a while if its tasks or its transfers keep failing.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// No further relay is tried for an object with this many replicas, complete or not.
inline constexpr uint32_t kMaxRelayHolderCount = 4;

void record_attempt_success(State& state, const Job& job, TaskIndex task, WorkerEntry& worker);
// Gives the worker no tasks for a time that doubles until one of its attempts succeeds.
void suspend_worker(State& state, WorkerEntry& worker, std::string_view reason);
void end_exclusion(State& state, WorkerEntry& worker);
// Treats the replicas of a connecting worker without attempts as lost. Call again for as long as it is not ready.
void exclude_for_stuck_cleanup(State& state, WorkerEntry& worker);
inline bool has_stuck_cleanup(const WorkerEntry& worker) {
  return worker.session == SessionState::kConnecting && worker.is_unreachable();
}
// Whether the wait for `object`, one of the worker's `unreachable_replicas`, is suspended. Consumers fail after a few
// exclusions in a row. But while the worker is connected, no task with rerun=never runs again or loses its result.
bool is_unreachable_replica_awaited(const WorkerEntry& worker, const Job& job, ObjectIndex object);

// For a download that failed on the disk of its receiver. It got its source at `started_at`.
void record_disk_error(State& state, WorkerEntry& worker, TimeUs started_at);
// May exclude either worker.
void record_transfer_failure(State& state, WorkerEntry& destination, WorkerEntry& source, pb::FetchFailed::Cause cause);
// Cancels the downloads of the receivers that this turn has excluded. Call after its last report, which may complete
// one.
void cancel_suspended_downloads(State& state);
// For a download that advanced and then stalled, as on a congested link.
void record_transfer_progress(State& state, WorkerEntry& destination, WorkerEntry& source);
void record_transfer_success(State& state, WorkerEntry& destination, WorkerEntry& source);
// After a restart, a worker that no peer could reach is still not trusted to end a rerun.
void restore_health(State& state);
// Makes `worker` read a few bytes from the data port of `source`.
void send_reachability_probe(State& state, WorkerEntry& worker, const WorkerEntry& source);

// After its transfers have failed for this long without a remedy, a client gets an error.
inline TimeUs get_client_transfer_timeout(const State& state) { return 30 * state.options.lease_us; }
// Adds a failure, and returns the time since the first one. A long gap starts a new streak.
TimeUs extend_failure_streak(const State& state, FailureStreak& streak);
bool is_streak_active(const State& state, const FailureStreak& streak);
// For a failed transfer with a client. Makes uploads and copies prefer other workers for a while.
void record_push_failure(State& state, WorkerEntry& target);
void forget_transfer_failures(WorkerEntry& worker);

}  // namespace handoff
