// The part of Core that lets the host renew the leases of an earlier scheduler process, before it handles their Hello.
#include "scheduler/core/core.h"
#include "scheduler/core/journal_conflicts.h"

namespace handoff {
namespace {

// The worker's lease may be as long as the longest one that an earlier process has granted.
void record_renewal(State& state, WorkerEntry& worker) {
  worker.last_heard_at = state.now;
  state.no_loss_before =
      std::max(state.no_loss_before, state.now + get_loss_timeout(static_cast<TimeUs>(state.cluster.lease_us())));
}

}  // namespace

JournaledSessions Core::copy_sessions() const {
  JournaledSessions sessions{state_.cluster.cluster_id(), state_.outbox.get_position()};
  for (const auto& worker : state_.workers) {
    if (worker->record.is_live()) sessions.epochs[worker->record.worker_id()] = worker->record.session_epoch();
  }
  return sessions;
}

void Core::record_renewal_of_all_leases() {
  for (const WorkerIndex index : state_.live_workers) record_renewal(state_, state_.get_worker(index));
}

uint64_t Core::renew_awaited_lease(const pb::Hello& hello) {
  const auto known = state_.workers_by_id.find(hello.worker_id());
  if (known == state_.workers_by_id.end() || hello.cluster_id() != state_.cluster.cluster_id()) return 0;
  WorkerEntry& worker = state_.get_worker(known->second);
  if (worker.session != SessionState::kAwaited || worker.record.incarnation() != hello.incarnation() ||
      find_journal_conflict(state_, hello)) {
    return 0;
  }
  record_renewal(state_, worker);
  return worker.record.session_epoch();
}

}  // namespace handoff
