#include "scheduler/drain.h"

#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/groups.h"
#include "scheduler/persistence.h"
#include "scheduler/replication.h"
#include "scheduler/sessions.h"

namespace handoff {
namespace {

bool is_replica_dispensable(const State& state, const WorkerEntry& worker, Key key) {
  const Job& job = state.get_job(key);
  const ObjectIndex object = get_index(key);
  const Replica& replica = worker.replicas.at(key);
  if (!replica.is_present || !job.objects[object].is_needed()) return true;
  if (replica.upload_count > 0) return false;
  return job.can_remake(object) ? count_safe_copies(state, job, object) > 0 : has_enough_copies(state, job, object);
}

}  // namespace

void start_drain(State& state, WorkerEntry& worker, std::optional<TimeUs> kill_after_us) {
  if (kill_after_us && (worker.drain_deadline == 0 || state.now + *kill_after_us < worker.drain_deadline)) {
    worker.drain_deadline = state.now + *kill_after_us + 1;
  }
  if (worker.record.is_draining()) return;
  state.log_line(fmt::format("worker {} is draining", worker.get_name()));
  worker.record.set_is_draining(true);
  record_worker(state, worker);
  evacuate_worker(state, worker);
  for (const Key key : worker.list_replicas()) state.worklists.under_replicated.push_back(key);
}

void check_drains(State& state) {
  for (const WorkerIndex index : std::vector(state.live_workers)) {
    WorkerEntry& worker = state.get_worker(index);
    if (!worker.record.is_draining() || !worker.can_serve()) continue;
    for (const Key key : worker.list_attempts()) {
      retract_attempt(state, worker, key);
      if (worker.drain_deadline != 0 && state.now >= worker.drain_deadline) {
        revoke_attempt(state, state.get_job(key), get_index(key));
      }
    }
    const auto is_dispensable = [&](const auto& entry) { return is_replica_dispensable(state, worker, entry.first); };
    if (!worker.attempts.empty() || state.is_in_grace_period() ||
        !std::ranges::all_of(worker.replicas, is_dispensable)) {
      continue;
    }
    state.log_line(fmt::format("worker {} is drained", worker.get_name()));
    state.outbox.add_message(worker)->mutable_shutdown();
    remove_worker(state, worker, false);
  }
}

}  // namespace handoff
