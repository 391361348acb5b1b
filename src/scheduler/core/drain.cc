// A drain keeps the space that the next job needs on the remaining disks. A job whose next task fits no worker does not
// count for that. Nor, in a drain with a timeout, does one that exceeds every remaining disk.
#include "scheduler/core/drain.h"

#include "scheduler/core/admission.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/sessions.h"
#include "scheduler/core/store_cleanup.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// What the departure of a worker would do to the object of one of its replicas, in ascending order of harm.
enum class DepartureEffect : uint8_t {
  kNone,
  kUnprotectedUpload,  // An uploaded file loses its protection, and no peer can restore it.
  kUnprotectedOutput,  // So does an output.
  kMissingCopy,        // The object needs another copy first, or something reads this one.
};

DepartureEffect get_departure_effect(const State& state, Key key, const WorkerEntry& worker) {
  const Job& job = state.get_job(key);
  const ObjectIndex object = get_index(key);
  const bool has_other_copy = collect_safe_copies(state, job, object, worker.index).get_protection().has_copy();
  if (can_drop_replica(state, job, object, worker)) {
    const bool is_last_copy = !has_other_copy && worker.has_present_replica(key) && is_retained(job, object);
    return is_last_copy ? DepartureEffect::kMissingCopy : DepartureEffect::kNone;
  }
  // A peer that is full may gain space while the job runs.
  const auto may_have_space = [&](const WorkerEntry& peer) {
    return peer.index != worker.index &&
           (!job.is_held() || peer.replicas.contains(key) || peer.get_free_bytes() >= job.get_size(object));
  };
  if (!has_other_copy || job.has_store() || !worker.record.is_draining() ||
      worker.get_replica_state(key) == ReplicaState::kSyncing || is_replica_in_use(state, job, object, worker) ||
      may_gain_copy(state, job, object, may_have_space))
    return DepartureEffect::kMissingCopy;
  return job.is_upload(job.graph->get_producer(object)) ? DepartureEffect::kUnprotectedUpload
                                                        : DepartureEffect::kUnprotectedOutput;
}

DepartureEffect get_worst_departure_effect(const State& state, const WorkerEntry& worker) {
  DepartureEffect effect = DepartureEffect::kNone;
  for (const auto& [key, replica] : worker.replicas) {
    effect = std::max(effect, get_departure_effect(state, key, worker));
    if (effect == DepartureEffect::kMissingCopy) break;
  }
  return effect;
}

// A Shutdown would cancel the worker's orders, and it may be the last worker that could clean up a store.
bool has_storage_work(const State& state, const WorkerEntry& worker) {
  return !worker.storage.orders.empty() || has_untried_store_deletes(state);
}

// Whether the worker's departure would delete a file that it cannot read at present, and that has no other copy.
bool has_unreadable_last_copy(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(state.unreadable_replicas, [&](const auto& entry) {
    const Job* job = state.find_live_job(get_job_id(entry.first));
    const ObjectIndex object = get_index(entry.first);
    return entry.second.worker == worker.index && job != nullptr && !job->has_copy(object) && is_retained(*job, object);
  });
}

// A drain may end at its timeout, so the copies are made in the order of their worth. The events of a transfer
// continue the work, and a later call only finds what those have missed.
void queue_replicas(State& state, WorkerEntry& worker) {
  constexpr TimeUs kPausePerReplicaUs = 5 * kMillisecond;
  std::vector<CopyOrder> order;
  for (const auto& [key, replica] : worker.replicas) {
    const Job& job = state.get_job(key);
    if (is_retained(job, get_index(key))) order.push_back(get_copy_order(state, job, get_index(key)));
  }
  std::ranges::sort(order);
  std::ranges::copy(order | std::views::elements<2>, std::back_inserter(state.worklists.underreplicated_objects));
  state.metrics.lookup_count += worker.replicas.size();
  worker.next_drain_scan_at =
      state.now + std::min(kPausePerReplicaUs * std::ssize(worker.replicas), state.options.lease_us);
}

// Has the peers rehash the replicas that the departure of `worker` leaves as only copies. Returns whether all are
// intact.
bool verify_remaining_copies(State& state, const WorkerEntry& worker) {
  bool is_complete = true;
  for (const Key key : worker.list_replicas()) {
    if (get_departure_effect(state, key, worker) == DepartureEffect::kNone) continue;
    for (const WorkerIndex index : state.get_job(key).objects[get_index(key)].holders) {
      WorkerEntry& holder = state.get_worker(index);
      if (!state.is_safe_holder(holder) || holder.get_replica_state(key) != ReplicaState::kDurable) continue;
      Verification& verification = holder.verifications[key];
      if (verification.is_intact) continue;
      is_complete = false;
      if (std::exchange(verification.session_epoch, holder.record.session_epoch()) != holder.record.session_epoch())
        request_sync(state, holder, key);
    }
  }
  return is_complete;
}

void shut_down_worker(State& state, WorkerEntry& worker, bool keeps_replicas) {
  state.log_line(fmt::format("worker {} is drained{}", worker.get_name(),
                             keeps_replicas ? ", and keeps the second copies that no peer can take" : ""));
  state.outbox.add_message(worker)->mutable_shutdown()->set_keeps_replicas(keeps_replicas);
  worker.leaves_with_replicas = keeps_replicas;
  remove_worker(state, worker, true);
}

void check_drain(State& state, WorkerEntry& worker) {
  for (const Key key : worker.list_attempts()) {
    const Attempt& attempt = worker.attempts.at(key);
    const bool frees_replicas = attempt.is_forced && !worker.is_stopping();
    // Without such an attempt, the drain and the job would wait for each other.
    if (frees_replicas && attempt.assigned_at >= worker.drain_deadline) continue;
    if (!frees_replicas) retract_attempt(state, worker, key);
    if (worker.drain_deadline != 0 && state.now >= worker.drain_deadline) revoke_attempt(state, worker, key);
  }
  if (!worker.attempts.empty() || state.may_have_unprocessed_loss() || state.stall.is_last_resort ||
      has_storage_work(state, worker) || has_unreadable_last_copy(state, worker))
    return;
  // A replica that is being read cannot go, so the others need no look yet.
  if (worker.outgoing.transfer_count > 0) return;
  const DepartureEffect effect = get_worst_departure_effect(state, worker);
  if (effect == DepartureEffect::kMissingCopy) {
    if (worker.waiting_copies.empty() && state.now >= worker.next_drain_scan_at) queue_replicas(state, worker);
    return;
  }
  // No copy of a protected output is deleted. A worker that does not have to exit keeps serving it.
  if (effect == DepartureEffect::kUnprotectedOutput && !worker.is_stopping()) return;
  if (effect != DepartureEffect::kNone && worker.is_restart_expected()) return shut_down_worker(state, worker, true);
  if (verify_remaining_copies(state, worker))
    shut_down_worker(state, worker, effect == DepartureEffect::kUnprotectedOutput);
}

// A worker past its --idle-timeout stays active while its replicas are copied, so it can still take those of a peer.
void check_idle_worker(State& state, WorkerEntry& worker) {
  if (!worker.attempts.empty() || worker.incoming.transfer_count > 0 || state.stall.is_last_resort ||
      state.may_have_unprocessed_loss() || has_storage_work(state, worker) || has_unreadable_last_copy(state, worker))
    return;
  bool can_leave = true;
  for (const Key key : worker.list_replicas()) {
    if (get_departure_effect(state, key, worker) == DepartureEffect::kNone) continue;
    can_leave = false;
    if (!worker.is_window_open(worker.outgoing)) break;
    copy_to_peer(state, state.get_job(key), get_index(key), worker);
  }
  if (!can_leave) return;
  update_worker_record(state, worker, [](pb::WorkerRecord& record) { record.set_is_draining(true); });
  shut_down_worker(state, worker, false);
}

}  // namespace

void start_drain(State& state, WorkerEntry& worker, std::optional<uint64_t> kill_after_ms) {
  if (kill_after_ms) {
    constexpr uint64_t kMaxDelayMs = uint64_t{1} << 40;  // Keeps the deadline from overflowing.
    const auto delay_ms = static_cast<int64_t>(std::min(*kill_after_ms, kMaxDelayMs));
    const TimeUs deadline = state.now + delay_ms * kMillisecond + 1;
    if (worker.drain_deadline <= state.now || deadline < worker.drain_deadline) {
      worker.drain_deadline = deadline;
      update_worker_record(state, worker, [&](pb::WorkerRecord& record) {
        record.set_drain_deadline_unix_ms(state.unix_ms + delay_ms);
      });
    }
  }
  if (worker.record.is_draining()) return;
  state.log_line(fmt::format("worker {} is draining", worker.get_name()));
  update_worker_record(state, worker, [](pb::WorkerRecord& record) { record.set_is_draining(true); });
  state.notify_change({Change::kWorkerChanged, 0, worker.index});
  for (const WorkerIndex index : state.live_workers) state.get_worker(index).verifications.clear();
  measure_pool(state);
  queue_replicas(state, worker);
}

void handle_drain_request(State& state, WorkerEntry& worker, const pb::DrainRequest& request) {
  worker.stopping_incarnation = worker.record.incarnation();
  worker.was_signaled = request.was_signaled();
  start_drain(state, worker, request.kill_after_ms());
}

void check_drains(State& state) {
  state.lasting_spare_bytes = 0;
  for (const WorkerIndex index : std::vector(state.live_workers)) {
    WorkerEntry& worker = state.get_worker(index);
    if (!worker.can_serve()) continue;
    if (state.is_usable(worker) && !worker.lifetime_end && worker.used_bytes < worker.capacity_bytes / 2)
      state.lasting_spare_bytes = std::max(state.lasting_spare_bytes, worker.capacity_bytes / 2 - worker.used_bytes);
    if (worker.record.is_draining()) {
      check_drain(state, worker);
    } else if (worker.last_heartbeat.is_idle() && state.is_responsive(worker)) {
      check_idle_worker(state, worker);
    }
  }
}

}  // namespace handoff
