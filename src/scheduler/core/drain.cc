#include "scheduler/core/drain.h"

#include "scheduler/core/journal.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/sessions.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// Copies the objects that `worker` keeps only for a takeover to its peers, as far as that evicts nothing. Returns
// whether a copy is under way.
bool copy_kept_objects(State& state, const WorkerEntry& worker) {
  bool is_copying = false;
  for (const Key key : worker.list_replicas()) {
    Job& job = state.get_job(key);
    const ObjectIndex object = get_index(key);
    if (job.objects[object].is_needed() || !is_kept_for_takeover(job, object) ||
        has_required_copies(state, job, object) || !has_free_copy_target(state, job, object)) {
      continue;
    }
    if (!worker.is_window_open(worker.outgoing)) return true;
    is_copying |= add_durable_copy(state, job, object, worker.index);
  }
  return is_copying;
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
  update_worker_record(state, worker, [](pb::WorkerRecord& record) { record.set_is_draining(true); });
  state.notify_change({Change::kWorkerChanged, 0, worker.index});
  for (const Key key : worker.list_replicas()) state.worklists.underreplicated_objects.push_back(key);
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
    const auto is_redundant = [&](const auto& entry) {
      return can_drop_replica(state, state.get_job(entry.first), get_index(entry.first), worker);
    };
    if (copy_kept_objects(state, worker) || !worker.attempts.empty() || state.may_have_unprocessed_loss() ||
        !std::ranges::all_of(worker.replicas, is_redundant)) {
      continue;
    }
    state.log_line(fmt::format("worker {} is drained", worker.get_name()));
    state.outbox.add_message(worker)->mutable_shutdown();
    remove_worker(state, worker, true);
  }
}

}  // namespace handoff
