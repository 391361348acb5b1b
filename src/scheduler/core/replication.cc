#include "scheduler/core/replication.h"

#include "scheduler/core/admission.h"
#include "scheduler/core/exports.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/third_copies.h"

namespace handoff {
namespace {

bool has_copy_on_machine(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  return worker.machine_id != 0 && std::ranges::any_of(job.objects[object].holders, [&](WorkerIndex index) {
           const WorkerEntry& holder = state.get_worker(index);
           return holder.machine_id == worker.machine_id && holder.keeps_replicas() &&
                  holder.get_replica_state(job.get_key(object)) == ReplicaState::kDurable;
         });
}

// Whether a durable copy on `worker` would share its machine with another, although the cluster has a second machine.
bool shares_machine_needlessly(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  return has_copy_on_machine(state, job, object, worker) &&
         std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
           const WorkerEntry& other = state.get_worker(index);
           return other.machine_id != worker.machine_id && state.is_usable(other) &&
                  other.get_free_bytes() >= job.get_size(object);
         });
}

// A collector that was sent to an evicted replica may be waiting for the rest of its successor, which a policy need
// never resume.
void delete_abandoned_downloads(State& state, Job& job, ObjectIndex result) {
  const Key key = job.get_key(result);
  const auto& holders = job.objects[result].holders;
  for (size_t index = holders.size(); index-- > 0;) {
    WorkerEntry& worker = state.get_worker(holders[index]);
    const Download* download = worker.find_download(key);
    if (download == nullptr || download->source != kNone) continue;
    if (state.now < download->changed_at + 3 * state.options.lease_us) {
      state.worklists.copy_retries.insert(key);
    } else {
      delete_replica(state, job, result, worker, DeleteReason::kIncomplete);
    }
  }
}

// Returns a worker that drains for a restart and can take the second copy of an irreplaceable object, if no other
// worker could. It keeps that copy when it exits.
WorkerEntry* find_restarting_target(const State& state, const Job& job, ObjectIndex object) {
  if (!is_irreplaceable(job, object) || !has_required_copies(state, job, object)) return nullptr;
  WorkerEntry* target = nullptr;
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (!worker.is_restart_expected()) continue;
    const ReplicaState replica_state = worker.get_replica_state(job.get_key(object));
    if (replica_state == ReplicaState::kDurable) return nullptr;
    if (!state.is_source(worker) || worker.health.exclusion != Exclusion::kNone) continue;
    if (replica_state != ReplicaState::kAbsent) return &worker;
    if (worker.get_free_bytes() >= job.get_size(object)) target = &worker;
  }
  return target;
}

// Returns whether the durable copy on `target` is under way.
bool copy_to_target(State& state, Job& job, ObjectIndex object, WorkerEntry& target) {
  const Key key = job.get_key(object);
  if (target.get_replica_state(key) == ReplicaState::kCache) promote_replica(state, job, object, target);
  const Download* download = target.find_download(key);
  if (target.has_present_replica(key) || (download != nullptr && download->source != kNone)) return true;
  WorkerEntry* source = choose_source(state, job, object, target);
  if (source == nullptr) return false;
  if (source->is_window_open(source->outgoing)) {
    start_download(state, job, object, target, source->index, true);
  } else {
    source->waiting_copies.push_back(key);
  }
  return true;
}

bool leaves_half_free(const WorkerEntry& worker, uint64_t size_bytes) {
  return worker.get_free_bytes() >= size_bytes + worker.capacity_bytes / 2;
}

// Whether a third copy is unlikely to be in a task's way: such copies leave half of the disk free, except for a small
// share of the free space.
bool is_third_copy_small(const State& state, WorkerEntry& worker, uint64_t size_bytes) {
  constexpr uint64_t kFreeBytesPerCopiedByte = 8;
  absl::erase_if(worker.margin_copy_bytes,
                 [&](const auto& entry) { return state.find_live_job(entry.first) == nullptr; });
  uint64_t copied_bytes = size_bytes;
  for (const auto& [id, bytes] : worker.margin_copy_bytes) copied_bytes += bytes;
  return leaves_half_free(worker, size_bytes) || copied_bytes <= worker.get_free_bytes() / kFreeBytesPerCopiedByte;
}

// Gives an irreplaceable object whose two copies share a machine a third on another.
void copy_to_second_machine(State& state, Job& job, ObjectIndex object) {
  if (!needs_second_machine(job, object) || count_safe_copies(state, job, object) < 2 ||
      spans_two_machines(state, job, object) || has_one_machine(state))
    return;
  const Key key = job.get_key(object);
  state.worklists.copy_retries.insert(key);
  // The task for which the copy was evicted may never start.
  const TimeUs delay_us = state.stall.released_objects.contains(key) ? 30 * state.options.lease_us : 0;
  if (state.now < job.next_restore_at + delay_us || state.is_in_grace_period()) return;
  const uint64_t size_bytes = job.get_size(object);
  WorkerEntry* target = nullptr;
  const auto get_order = [&](const WorkerEntry& worker) {
    return std::pair(worker.replicas.contains(key), worker.get_free_bytes());
  };
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (!state.is_usable(worker) || has_copy_on_machine(state, job, object, worker)) continue;
    if (!worker.replicas.contains(key) && !is_third_copy_small(state, worker, size_bytes)) continue;
    if (target == nullptr || get_order(worker) > get_order(*target)) target = &worker;
  }
  if (target == nullptr) return;
  const bool uses_margin = !target->replicas.contains(key) && !leaves_half_free(*target, size_bytes);
  copy_to_target(state, job, object, *target);
  if (uses_margin && target->replicas.contains(key)) target->margin_copy_bytes[job.get_id()] += size_bytes;
}

bool has_draining_holder(const State& state, const Job& job, ObjectIndex object) {
  return count_durable_copies(state, job, object,
                              [](const WorkerEntry& holder) { return holder.record.is_draining(); }) > 0;
}

// Whether every usable worker reaches its --time-limit so soon after a draining holder of `object` that a copy there
// would only have to move again, in a shorter time.
bool do_all_workers_end_with_drain(const State& state, const Job& job, ObjectIndex object) {
  TimeUs deadline = 0;
  for (const WorkerIndex index : job.objects[object].holders)
    deadline = std::max(deadline, state.get_worker(index).drain_deadline);
  const TimeUs min_end = deadline + std::max<TimeUs>(0, deadline - state.now);
  return std::ranges::none_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return state.can_take_replicas(worker) && worker.lifetime_end.value_or(min_end) >= min_end;
  });
}

std::vector<std::tuple<TimeUs, uint64_t, WorkerIndex>> list_targets_for_client(State& state, const Job& job,
                                                                               ObjectIndex object) {
  constexpr size_t kMaxCandidateCount = 32;
  const uint64_t size_bytes = job.get_size(object);
  // The oldest failure comes first, so that every worker gets its turn.
  std::vector<std::tuple<TimeUs, uint64_t, WorkerIndex>> candidates;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (state.is_usable(worker) && worker.health.push_failed_until <= state.now &&
        !worker.replicas.contains(job.get_key(object)) && worker.capacity_bytes >= size_bytes)
      candidates.emplace_back(worker.health.push_failed_until, ~worker.get_free_bytes(), index);
  }
  state.metrics.lookup_count += state.live_workers.size();
  std::ranges::sort(candidates);
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  return candidates;
}

}  // namespace

bool can_download(const State& state, Key key, const WorkerEntry& worker, const WorkerEntry& source) {
  if (!state.is_source(source) || source.is_silent) return false;
  // After a failure, another source is tried at once and the same one after a pause.
  if (const auto failure = worker.health.failed_sources.find(source.index);
      failure != worker.health.failed_sources.end() &&
      state.now < failure->second.last_at + state.options.lease_us / 20) {
    return false;
  }
  // A relay's bytes are not verified yet, so two relays could pass a corrupt block back and forth.
  if (const Download* own = worker.find_download(key);
      own != nullptr && own->was_corrupt && !source.has_present_replica(key)) {
    return false;
  }
  for (WorkerIndex relay = source.index; relay < state.workers.size() && relay != worker.index;) {
    const WorkerEntry& holder = state.get_worker(relay);
    // A replacement that has taken over the holder's address would wait for its own partial replica.
    if (holder.data_address == worker.data_address) return false;
    const Download* download = holder.find_download(key);
    if (download == nullptr) return holder.replicas.contains(key);
    relay = download->source;
  }
  return false;
}

WorkerEntry* choose_source(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const auto get_order = [&](const WorkerEntry& holder) {
    return std::pair(worker.health.failed_sources.contains(holder.index), holder.outgoing.active_bytes);
  };
  WorkerEntry* best = nullptr;
  for (const WorkerIndex index : job.objects[object].holders) {
    WorkerEntry& holder = state.get_worker(index);
    if ((best == nullptr || get_order(holder) < get_order(*best)) && holder.has_present_replica(job.get_key(object)) &&
        can_download(state, job.get_key(object), worker, holder)) {
      best = &holder;
    }
  }
  return best;
}

WorkerIndex choose_any_source(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const WorkerEntry* holder = choose_source(state, job, object, worker);
  if (holder != nullptr && !worker.health.failed_sources.contains(holder->index)) return holder->index;
  if (can_download_stored_copy(state, job, object, worker)) return kStoreSource;
  return holder == nullptr ? kNone : holder->index;
}

bool has_free_copy_target(const State& state, const Job& job, ObjectIndex object) {
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    const ReplicaState replica_state = worker.get_replica_state(job.get_key(object));
    return state.is_usable(worker) && replica_state != ReplicaState::kDurable &&
           (replica_state != ReplicaState::kAbsent || worker.get_free_bytes() >= job.get_size(object));
  });
}

WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object, EvictionCost max_cost,
                                std::span<const Key> kept_keys) {
  constexpr size_t kSampleCount = 8;
  const Key key = job.get_key(object);
  const uint64_t size_bytes = job.get_size(object);
  const WorkerIndex suggested = state.suggest_copy_target(key);
  using Order = std::tuple<bool, bool, TimeUs, bool, uint64_t>;
  std::vector<std::pair<Order, WorkerIndex>> candidates;
  size_t ideal_count = 0;
  const auto add_candidate = [&](const WorkerEntry& worker) {
    if (!state.can_take_replicas(worker) || worker.replicas.contains(key) || worker.capacity_bytes < size_bytes) return;
    const bool shares_machine = has_copy_on_machine(state, job, object, worker);
    const bool is_full = worker.get_free_bytes() < size_bytes;
    const TimeUs avoided_until = std::max(worker.health.push_failed_until, state.now);
    ideal_count += !is_full && avoided_until == state.now && !shares_machine ? 1 : 0;
    candidates.emplace_back(Order(is_full, shares_machine, avoided_until, worker.index != suggested,
                                  ~(worker.get_free_bytes() / (1 + worker.incoming.transfer_count))),
                            worker.index);
  };
  if (suggested < state.workers.size()) add_candidate(state.get_worker(suggested));
  const size_t worker_count = state.live_workers.size();
  const size_t start = mix_bits(++state.target_choice_count) >> 1;
  for (size_t step = 0; step < worker_count && ideal_count < kSampleCount; ++step, ++state.metrics.lookup_count) {
    add_candidate(state.get_worker(state.live_workers[(start + step) % worker_count]));
  }
  std::ranges::sort(candidates);
  // The first copy of an upload is to a stall what the output of a task is.
  if (job.objects[object].holders.empty() && state.stall.exhausted_at != 0) max_cost = EvictionCost::kRerunInput;
  // No replica of value is evicted while another worker has space.
  for (const EvictionCost cost : {EvictionCost::kNone, max_cost}) {
    for (const auto& [order, index] : candidates | std::views::take(4 * kSampleCount)) {
      if (make_space(state, state.get_worker(index), size_bytes, cost,
                     cost == EvictionCost::kNone ? std::span<const Key>() : kept_keys))
        return &state.get_worker(index);
    }
    if (cost == max_cost) break;
  }
  return nullptr;
}

WorkerEntry* choose_target_for_client(State& state, const Job& job, ObjectIndex object) {
  const uint64_t size_bytes = job.get_size(object);
  const auto candidates = list_targets_for_client(state, job, object);
  for (const EvictionCost cost : {EvictionCost::kNone, EvictionCost::kKeptLastCopy}) {
    for (const auto& [failed_until, order, index] : candidates) {
      if (cost == EvictionCost::kNone && failed_until > std::get<0>(candidates.front())) break;
      if (make_space(state, state.get_worker(index), size_bytes, cost)) return &state.get_worker(index);
    }
  }
  return nullptr;
}

bool has_untried_worker(State& state, const Job& job, ObjectIndex object, const FailureStreak& streak) {
  const auto is_untried = [&](const WorkerEntry& worker) {
    return state.is_usable(worker) && worker.health.push_failed_until < streak.first_at;
  };
  const auto is_untried_holder = [&](WorkerIndex index) { return is_untried(state.get_worker(index)); };
  const auto is_untried_target = [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return is_untried(worker) &&
           std::cmp_greater_equal(count_obtainable_bytes(state, worker, EvictionCost::kKeptLastCopy, {}),
                                  job.get_size(object));
  };
  return std::ranges::any_of(job.objects[object].holders, is_untried_holder) ||
         std::ranges::any_of(list_targets_for_client(state, job, object) | std::views::elements<2>, is_untried_target);
}

bool add_durable_copy(State& state, Job& job, ObjectIndex object, WorkerIndex excluded, EvictionCost max_cost) {
  const Key key = job.get_key(object);
  WorkerEntry* target = nullptr;
  WorkerEntry* neighbour = nullptr;  // It has a cache copy, on a machine that has a durable one.
  for (const WorkerIndex index : job.objects[object].holders) {
    WorkerEntry& holder = state.get_worker(index);
    const ReplicaState replica_state = holder.get_replica_state(key);
    if (index == excluded || replica_state == ReplicaState::kDurable || !state.is_safe_holder(holder)) continue;
    if (replica_state == ReplicaState::kSyncing) return true;
    if (shares_machine_needlessly(state, job, object, holder)) {
      if (replica_state == ReplicaState::kCache) neighbour = &holder;
    } else if (replica_state == ReplicaState::kCache) {
      promote_replica(state, job, object, holder);
      return true;
    } else if (target == nullptr || holder.downloads.at(key).source != kNone) {
      target = &holder;
    }
  }
  // Evicting a required copy of what `excluded` has would only pin its other replicas there.
  const bool evicts_required_copies = excluded != kNone && max_cost > EvictionCost::kKeptIrreplaceableLastCopy;
  if (target == nullptr)
    target =
        choose_copy_target(state, job, object, max_cost,
                           evicts_required_copies ? state.get_worker(excluded).list_replicas() : std::vector<Key>());
  if (target == nullptr) target = neighbour;
  return target != nullptr && copy_to_target(state, job, object, *target);
}

void copy_to_peer(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker) {
  if (!is_retained(job, object) ||
      count_safe_copies(state, job, object, worker.index) >= get_target_copy_count(state, job, object))
    return;
  if (!is_move_admitted(state, job.get_size(object), worker.index) ||
      !add_durable_copy(state, job, object, worker.index, EvictionCost::kNone))
    request_stored_copy(state, job, object);
}

bool is_copy_deferred(State& state, const Job& job, ObjectIndex object) {
  if (state.stall.released_objects.contains(job.get_key(object)) && count_safe_copies(state, job, object) > 0)
    return true;
  // Until the remaining workers have the space, the draining one runs the tasks that release its replicas.
  return !job.needs_two_copies(object) && has_draining_holder(state, job, object) &&
         !is_move_admitted(state, job.get_size(object), kNone);
}

void queue_replication(State& state, const Job& job) {
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    if (job.objects[object].present_count > 0 && (job.objects[object].is_needed() || is_retained(job, object)))
      state.worklists.underreplicated_objects.push_back(job.get_key(object));
  }
}

void replicate_object(State& state, Job& job, ObjectIndex object) {
  if (job.is_pending_result(object)) delete_abandoned_downloads(state, job, object);
  review_stored_copy(state, job, object);
  if (job.objects[object].present_count == 0 || !is_retained(job, object) || job.is_stored_durably(object)) return;
  // An object that cannot be recomputed does not wait for a holder that has stopped responding.
  const uint32_t copy_count = count_durable_copies(state, job, object, [&](const WorkerEntry& holder) {
    return state.keeps_replicas(holder) &&
           (job.can_recompute(object) ? !holder.is_silent : state.is_responsive(holder));
  });
  if (copy_count >= get_target_copy_count(state, job, object)) return copy_to_second_machine(state, job, object);
  if (job.can_recompute(object) && has_holder_with_drain_exports(state, job, object)) {
    state.worklists.copy_retries.insert(job.get_key(object));
    return;
  }
  // The holder of a durable copy may still report it.
  const bool awaits_report = state.is_in_grace_period() &&
                             (job.can_recompute(object) || state.now < state.started_at + state.options.lease_us / 3);
  const bool is_required = needs_durable_copies(state, job, object);
  const bool lacks_spare_space =
      !is_required && copy_count > 0 && (state.now < job.next_restore_at || !has_free_copy_target(state, job, object));
  bool is_under_way = false;
  const bool is_leaving = has_draining_holder(state, job, object);
  const bool has_no_lasting_peer = job.has_store() && is_leaving && do_all_workers_end_with_drain(state, job, object);
  if (!awaits_report && !has_no_lasting_peer && !is_copy_deferred(state, job, object)) {
    // A drain destroys nothing that a held job keeps.
    const EvictionCost max_cost = !is_required ? EvictionCost::kNone
                                  : is_leaving ? EvictionCost::kSpareCopy
                                               : EvictionCost::kKeptIrreplaceableLastCopy;
    is_under_way = !lacks_spare_space && add_durable_copy(state, job, object, kNone, max_cost);
    if (WorkerEntry* target = is_under_way ? nullptr : find_restarting_target(state, job, object))
      is_under_way = copy_to_target(state, job, object, *target);
  }
  if (!is_under_way && !awaits_report && (is_leaving || is_irreplaceable(job, object)))
    is_under_way = request_stored_copy(state, job, object);
  if (!is_under_way) state.worklists.copy_retries.insert(job.get_key(object));
}

}  // namespace handoff
