#include "scheduler/core/replication.h"

#include "scheduler/core/admission.h"
#include "scheduler/core/exports.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/stored_copies.h"

namespace handoff {
namespace {

// What a further durable copy of an object would add to those that it has.
class CopyBenefit {
 public:
  // With a `leaving_worker`, the copy must be able to replace the one on that worker.
  CopyBenefit(const State& state, const Job& job, ObjectIndex object, WorkerIndex leaving_worker = kNone)
      : is_protected_(requires_protection(job, object)),
        required_(get_required_protection(state, job, object)),
        // An object that cannot be recomputed does not wait for a holder that has stopped responding.
        copies_(collect_copies(state, job, object, [&](const WorkerEntry& holder) {
          return holder.index != leaving_worker && state.keeps_replicas(holder) &&
                 (is_protected_ ? state.is_responsive(holder) : !holder.is_silent);
        })) {
    if (leaving_worker != kNone) replaced_ = predict_protection(state.get_worker(leaving_worker));
  }

  Protection get_protection() const { return copies_.get_protection(); }
  Protection predict_protection(const WorkerEntry& worker) const {
    return copies_.predict_protection(worker).limit_to(required_);
  }

  // Returns a higher number for a better target, and 0 if a copy on `worker` would be useless.
  int get_score(const WorkerEntry& worker) const {
    const Protection protection = predict_protection(worker);
    const bool is_useful = replaced_ ? protection.covers(*replaced_) : !get_protection().covers(protection);
    return is_useful && !(is_protected_ && worker.record.is_draining()) ? protection.get_score() : 0;
  }

 private:
  const bool is_protected_;
  const Protection required_;
  const CopySet copies_;
  std::optional<Protection> replaced_;
};

// Whether `worker` is usable, and a copy of `object` on it would add to the object's protection.
bool is_copy_target(const State& state, const Job& job, ObjectIndex object, const CopyBenefit& benefit,
                    const WorkerEntry& worker) {
  return state.is_usable(worker) && worker.capacity_bytes >= job.get_size(object) && benefit.get_score(worker) > 0 &&
         worker.get_replica_state(job.get_key(object)) != ReplicaState::kDurable;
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
    source->waiting_copies.insert(get_copy_order(state, job, object));
  }
  return true;
}

bool has_draining_holder(const State& state, const Job& job, ObjectIndex object) {
  return std::ranges::any_of(job.objects[object].get_durable_holders(),
                             [&](WorkerIndex holder) { return state.get_worker(holder).record.is_draining(); });
}

// Returns a worker without a replica of `object` that has the space for one, if need be after evictions of at most
// `max_cost`, or null. It prefers a higher `get_score`, which must be positive. The sorted `kept_keys` lose no copy of
// value. `max_score` is a score that ends the search among many workers early.
WorkerEntry* choose_scored_target(State& state, Job& job, ObjectIndex object, EvictionCost max_cost,
                                  std::span<const Key> kept_keys, absl::FunctionRef<int(const WorkerEntry&)> get_score,
                                  int max_score) {
  constexpr size_t kSampleCount = 8;
  const Key key = job.get_key(object);
  const uint64_t size_bytes = job.get_size(object);
  const WorkerIndex suggested = state.suggest_copy_target(key);
  const std::span<const WorkerIndex> holders = job.objects[object].get_durable_holders();
  const uint64_t machine_id = holders.empty() ? 0 : state.get_worker(holders.front()).machine_id;
  using Order = std::tuple<int, bool, bool, TimeUs, bool, uint64_t>;
  std::vector<std::pair<Order, WorkerIndex>> candidates;
  size_t ideal_count = 0;
  const auto add_candidate = [&](const WorkerEntry& worker) {
    if (!state.can_take_replicas(worker) || worker.replicas.contains(key) || worker.capacity_bytes < size_bytes) return;
    const int score = get_score(worker);
    if (score <= 0) return;
    const bool shares_machine = machine_id != 0 && worker.machine_id == machine_id;
    const bool is_full = worker.get_free_bytes() < size_bytes;
    const TimeUs avoided_until = std::max(worker.health.push_failed_until, state.now);
    ideal_count += !is_full && avoided_until == state.now && !shares_machine && score >= max_score ? 1 : 0;
    candidates.emplace_back(Order(-score, is_full, shares_machine, avoided_until, worker.index != suggested,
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
  const CopyBenefit benefit(state, job, object);
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return is_copy_target(state, job, object, benefit, worker) &&
           (worker.replicas.contains(job.get_key(object)) || worker.get_free_bytes() >= job.get_size(object));
  });
}

bool can_add_copy(State& state, const Job& job, ObjectIndex object, EvictionCost max_cost) {
  const CopyBenefit benefit(state, job, object);
  const auto has_space = [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return is_copy_target(state, job, object, benefit, worker) &&
           std::cmp_greater_equal(count_obtainable_bytes(state, worker, max_cost, {}), job.get_size(object));
  };
  return has_free_copy_target(state, job, object) || std::ranges::any_of(state.live_workers, has_space);
}

bool may_gain_copy(const State& state, const Job& job, ObjectIndex object,
                   absl::FunctionRef<bool(const WorkerEntry&)> may_have_space) {
  const CopySet copies = collect_safe_copies(state, job, object);
  const Protection required = get_required_protection(state, job, object);
  if (copies.get_protection().covers(required)) return false;
  if (state.is_in_grace_period()) return true;
  if (copies.get_protection().covers(get_target_protection(state, job, object))) return false;
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.keeps_replicas() && !worker.health.has_failing_disk(state.now) &&
           worker.health.exclusion != Exclusion::kFailingDownloads &&
           worker.configured_capacity_bytes >= job.get_size(object) &&
           !copies.get_protection().covers(copies.predict_protection(worker).limit_to(required)) &&
           may_have_space(worker);
  });
}

std::vector<WorkerIndex> list_copy_targets(const State& state, const Job& job, ObjectIndex object, size_t max_count) {
  const CopyBenefit benefit(state, job, object);
  std::vector<WorkerIndex> targets;
  std::ranges::copy_if(state.live_workers, std::back_inserter(targets), [&](WorkerIndex index) {
    return is_copy_target(state, job, object, benefit, state.get_worker(index));
  });
  std::ranges::stable_sort(targets, std::greater(), [&](WorkerIndex index) {
    return std::pair(benefit.get_score(state.get_worker(index)), state.get_worker(index).get_free_bytes());
  });
  targets.resize(std::min(targets.size(), max_count));
  return targets;
}

WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object) {
  return choose_scored_target(
      state, job, object, EvictionCost::kKeptLastCopy, {}, [](const WorkerEntry&) { return 1; }, 1);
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
  const CopyBenefit benefit(state, job, object, excluded);
  // Of the holders with the best score, the one that is closest to a durable copy.
  WorkerEntry* target = nullptr;
  std::tuple<int, ReplicaState, bool> target_order;
  state.metrics.lookup_count += job.objects[object].holders.size();
  for (const WorkerIndex index : job.objects[object].holders) {
    WorkerEntry& holder = state.get_worker(index);
    const ReplicaState replica_state = holder.get_replica_state(key);
    if (index == excluded || replica_state == ReplicaState::kDurable || !state.is_safe_holder(holder)) continue;
    const Download* download = holder.find_download(key);
    const std::tuple order(benefit.get_score(holder), replica_state, download != nullptr && download->source != kNone);
    if (std::get<0>(order) == 0 || order <= target_order) continue;
    target = &holder;
    target_order = order;
  }
  const int holder_score = std::get<0>(target_order);
  if (const int max_score = get_target_protection(state, job, object).get_score(); holder_score < max_score) {
    // Evicting a pinned copy of what `excluded` has would only tie its other replicas to that worker.
    const std::vector<Key> kept_keys = excluded != kNone && max_cost > EvictionCost::kKeptLastCopy
                                           ? state.get_worker(excluded).list_replicas()
                                           : std::vector<Key>();
    const auto get_gain = [&](const WorkerEntry& worker) { return benefit.get_score(worker) - holder_score; };
    if (WorkerEntry* better =
            choose_scored_target(state, job, object, max_cost, kept_keys, get_gain, max_score - holder_score))
      target = better;
  }
  return target != nullptr && copy_to_target(state, job, object, *target);
}

void copy_to_peer(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const CopySet others = collect_safe_copies(state, job, object, worker.index);
  const Protection needed = others.predict_protection(worker).limit_to(get_required_protection(state, job, object));
  if (!is_retained(job, object) || others.get_protection().covers(needed)) return;
  const bool is_under_way = is_move_admitted(state, job.get_size(object), worker.index) &&
                            add_durable_copy(state, job, object, worker.index, EvictionCost::kNone);
  if (!is_under_way) request_stored_copy(state, job, object);
}

bool is_copy_deferred(State& state, const Job& job, ObjectIndex object) {
  // Until the remaining workers have the space, the draining one runs the tasks that release its replicas.
  return !requires_protection(job, object) && has_draining_holder(state, job, object) &&
         !is_move_admitted(state, job.get_size(object), kNone);
}

CopyOrder get_copy_order(const State& state, const Job& job, ObjectIndex object) {
  const bool has_other_copy = std::ranges::any_of(job.objects[object].holders, [&](WorkerIndex index) {
    const WorkerEntry& holder = state.get_worker(index);
    return state.is_safe_holder(holder) && holder.has_present_replica(job.get_key(object));
  });
  const Key key = job.get_key(object);
  // A rerun can replace what a drain leaves behind, but nothing replaces an object that requires protection.
  if (requires_protection(job, object)) return {has_other_copy, -std::numeric_limits<float>::infinity(), key};
  return {has_other_copy, -state.estimate_copy_value(key), key};
}

void start_waiting_copies(State& state) {
  auto& sources = state.worklists.copy_sources;
  for (const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist); !sources.empty();) {
    WorkerEntry& source = state.get_worker(*sources.begin());
    while (!source.waiting_copies.empty() && (source.is_window_open(source.outgoing) || !state.is_source(source))) {
      if (budget.is_spent()) return;
      const Key key = std::get<Key>(source.waiting_copies.extract(source.waiting_copies.begin()).value());
      ++state.metrics.lookup_count;
      if (Job* job = state.find_live_job(get_job_id(key))) replicate_object(state, *job, get_index(key));
    }
    sources.erase(source.index);
  }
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
  if (job.objects[object].present_count == 0 || !is_retained(job, object)) return;
  const Protection protection = CopyBenefit(state, job, object).get_protection();
  if (protection.covers(get_required_protection(state, job, object))) return;
  const bool is_protected = requires_protection(job, object);
  // The holder of a durable copy may still report it.
  const bool awaits_report =
      state.is_in_grace_period() && (!is_protected || state.now < state.started_at + state.options.lease_us / 3);
  if (awaits_report || (!is_protected && has_holder_with_drain_exports(state, job, object))) {
    state.worklists.copy_retries.insert(job.get_key(object));
    return;
  }
  // The store protects what the workers cannot. An upload also gets their copies, because it does not wait for that.
  const auto is_unreachable = [&](WorkerIndex index) { return state.get_worker(index).health.unreachable_count > 0; };
  const bool is_draining = has_draining_holder(state, job, object);
  const bool has_failed_write = std::ranges::any_of(job.objects[object].get_durable_holders(), [&](WorkerIndex index) {
    return job.storage.get_queue(StorageKind::kCopy, index).failures.count > 0;
  });
  // A write may hang until the drain has ended, so a drain does not wait for its failure.
  if (is_protected &&
      (!can_workers_protect(state, job) ||
       std::ranges::any_of(job.objects[object].get_durable_holders(), is_unreachable)) &&
      request_stored_copy(state, job, object) && job.is_never_output(object) && !is_draining && !has_failed_write)
    return;
  // measure_protection calls again once the workers can give more.
  if (protection.covers(get_target_protection(state, job, object))) return;
  // A drain, or an object that only a takeover would read, destroys nothing that a held job keeps.
  const EvictionCost max_cost = is_draining || (!is_protected && job.objects[object].reference_count == 0)
                                    ? EvictionCost::kNone
                                    : EvictionCost::kKeptLastCopy;
  const bool has_no_lasting_peer =
      job.has_store() && is_draining && !has_failed_write && do_all_workers_end_with_drain(state, job, object);
  if (!has_no_lasting_peer && !is_copy_deferred(state, job, object) &&
      add_durable_copy(state, job, object, kNone, max_cost))
    return;
  if ((is_protected || is_draining) && request_stored_copy(state, job, object)) return;
  state.worklists.copy_retries.insert(job.get_key(object));
}

}  // namespace handoff
