#include "scheduler/drain.h"

#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/parts.h"
#include "scheduler/persistence.h"
#include "scheduler/replication.h"
#include "scheduler/sessions.h"

namespace handoff {
namespace {

bool is_replica_redundant(const State& state, const WorkerEntry& worker, Key key) {
  const Job& job = state.get_job(key);
  const ObjectIndex object = get_index(key);
  const Replica& replica = worker.replicas.at(key);
  if (!replica.is_present || !job.objects[object].is_needed()) return true;
  if (replica.upload_count > 0) return false;
  return job.can_remake(object) ? count_safe_copies(state, job, object) > 0 : has_enough_copies(state, job, object);
}

}  // namespace

void start_drain(State& state, WorkerEntry& worker, std::optional<uint64_t> kill_after_ms) {
  if (kill_after_ms) {
    constexpr uint64_t kMaxDelayMs = uint64_t{1} << 40;  // Keeps the deadline from overflowing.
    const TimeUs deadline = state.now + static_cast<TimeUs>(std::min(*kill_after_ms, kMaxDelayMs)) * kMillisecond + 1;
    if (worker.drain_deadline == 0 || deadline < worker.drain_deadline) worker.drain_deadline = deadline;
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
    const auto is_redundant = [&](const auto& entry) { return is_replica_redundant(state, worker, entry.first); };
    if (!worker.attempts.empty() || state.may_have_unprocessed_loss() ||
        !std::ranges::all_of(worker.replicas, is_redundant)) {
      continue;
    }
    state.log_line(fmt::format("worker {} is drained", worker.get_name()));
    state.outbox.add_message(worker)->mutable_shutdown();
    worker.record.set_is_drained(true);
    remove_worker(state, worker, false);
  }
}

}  // namespace handoff
