#include "scheduler/policy/dispatch.h"

#include "scheduler/policy/locality.h"
#include "scheduler/policy/parts.h"
#include "scheduler/policy/preloads.h"
#include "scheduler/policy/problem_builder.h"
#include "scheduler/policy/queues.h"
#include "scheduler/policy/space.h"
#include "scheduler/policy/transfers.h"

namespace handoff::policy {
namespace {

struct Candidate {
  JobOrder job_order;
  bool is_unconstrained = true;  // It needs no resource, so that other workers can run it too.
  Priority priority = 0;
  JobState* job = nullptr;
  TaskIndex task = 0;
  WorkerQueue* queue = nullptr;  // Null: the task is shared.

  bool is_reserved() const { return std::get<1>(job_order) != kNoReservation; }
};
using Candidates = absl::InlinedVector<Candidate, 8>;

Candidate make_candidate(JobState& job, Priority priority, WorkerQueue* queue) {
  const TaskIndex task = job.model.get_task(priority);
  JobOrder order = job.get_order();
  if (job.tasks[task].get_slot_kind() != job.reserved_kind) std::get<1>(order) = kNoReservation;
  return {order, job.job.graph->get_settings(task).resources.empty(), priority, &job, task, queue};
}

// Returns the heads of the worker's own queues and of the shared ones, the most urgent first. Heads that may wait for a
// resource or for another worker are limited per kind, so that they hide no head that could start.
// The list has either imports or other tasks.
Candidates list_candidates(PolicyState& state, WorkerIndex index, bool includes_shared, bool lists_imports) {
  constexpr size_t kMaxQueueCount = 16;
  const WorkerEntry& worker = state.core.get_worker(index);
  const auto needs_only_slots = [&](const Candidate& head) {
    const Job& job = head.job->job;
    return head.is_unconstrained && worker.can_fit(job.get_demand(head.task)) &&
           job.graph->get_settings(head.task).disk_hint_bytes <= worker.get_free_bytes() &&
           head.job->model.get_run_seconds(head.task) <= state.get_lifetime_seconds(index);
  };
  Candidates candidates;
  absl::flat_hash_map<DemandKind, size_t> kind_counts;
  const auto is_left_out = [&](const Candidate& head) {
    if (head.job->job.graph->get_settings(head.task).is_import != lists_imports) return true;
    if (needs_only_slots(head) || ++kind_counts[head.job->tasks[head.task].kind] <= kMaxQueueCount) return false;
    state.commands.count_lookups(1);
    return true;
  };
  size_t startable_count = 0;
  for (auto& [key, queue] : state.workers[index].queues) {
    if (queue.runnable.empty()) continue;
    const Candidate head = make_candidate(*state.find_job(std::get<1>(key)), *queue.runnable.begin(), &queue);
    if (is_left_out(head)) continue;
    candidates.push_back(head);
    if (needs_only_slots(head) && ++startable_count == kMaxQueueCount) break;
  }
  const size_t own_count = candidates.size();
  kind_counts.clear();
  startable_count = 0;
  // Returns whether it has added a head that needs only slots.
  const auto add_shared_heads = [&](JobState* job) {
    const auto& groups = job->job.plan->task_groups;
    bool is_startable = false;
    for (const auto& [kind, queue] : job->shared_queues) {
      const std::optional<Priority> zone_head = find_zone_head(state, *job, queue, index);
      Candidate head = make_candidate(*job, zone_head.value_or(*queue.begin()), nullptr);
      if (is_left_out(head)) continue;
      // Parts of its own group or of another zone are for other workers.
      for (const Candidate& own : std::span(candidates).first(own_count)) {
        if (own.job == job && (!zone_head || groups[own.task] == groups[head.task]))
          head.priority = std::max(head.priority, own.priority + 1);
      }
      candidates.push_back(head);
      is_startable |= needs_only_slots(head);
    }
    return is_startable;
  };
  if (includes_shared) {
    for (const JobOrder& order : state.sharing_jobs) {
      if (add_shared_heads(state.find_job(std::get<3>(order))) && ++startable_count == kMaxQueueCount) break;
    }
  }
  state.commands.count_lookups(1 + candidates.size());
  std::ranges::sort(candidates, {}, [](const Candidate& entry) {
    return std::tuple(entry.job_order, entry.is_unconstrained, entry.priority, entry.task);
  });
  return candidates;
}

// Queued attempts hide the time from an exit to the next start: a sync, a journal commit and a round trip.
double get_lookahead_seconds(const PolicyState& state) { return 2 * state.cluster.get_report_seconds() + 0.02; }

uint32_t count_lookahead_slots(const PolicyState& state, const WorkerEntry& worker) {
  constexpr double kMinTasksPerSlot = 0.03;
  constexpr double kMaxTasksPerSlot = 12;
  const WorkerState& entry = state.workers[worker.index];
  if (worker.used_slots == 0 || entry.is_unpredictable || state.core.get_time() < entry.no_lookahead_until) return 0;
  const double run_seconds = entry.assigned_slot_seconds / worker.used_slots * state.cluster.get_slowdown(worker.index);
  const double tasks_per_slot = std::min(get_lookahead_seconds(state) / (run_seconds + 1e-6), kMaxTasksPerSlot);
  if (tasks_per_slot < (state.has_starving_worker() ? 1 : kMinTasksPerSlot)) return 0;
  return static_cast<uint32_t>(worker.cpus * tasks_per_slot) + 1;
}

// Returns the seconds, at a slowdown of 1, until `slot_count` slots are free.
double estimate_slot_wait(PolicyState& state, const WorkerEntry& worker, uint32_t slot_count) {
  std::vector<std::pair<double, uint32_t>> ends;
  for (const auto& [key, attempt] : worker.attempts)
    ends.emplace_back(estimate_remaining_seconds(state, worker, key, attempt), attempt.slot_count);
  std::ranges::sort(ends);
  uint32_t used_slots = worker.used_slots;
  for (const auto& [seconds, count] : ends) {
    used_slots -= count;
    if (used_slots + slot_count <= worker.cpus) return seconds;
  }
  return 0;
}

enum class Suitability : uint8_t {
  kSuitable,
  kTooSlow,  // A typical worker would end the task sooner, even after all its other work.
  kLifetimeTooShort,
};

// Returns the lifetime that a worker needs for a task that is expected to take `seconds` on it. After an attempt that
// has ended with its worker, that is at least twice that attempt's time. No such increase exceeds what the
// longest-lived worker offers.
double get_required_lifetime(const PolicyState& state, const JobState& job, TaskIndex task, double seconds) {
  constexpr double kMaxLifetimeShare = 0.9;
  constexpr double kDeviationCount = 3;
  const double interrupted_seconds = to_seconds(state.core.get_interrupted_run_time(job.job.get_key(task)));
  // A second attempt of such a task would delay the job, so its worker must also outlast an unusually long run.
  const bool is_critical = job.model.has_sample(task) && job.model.get_bottom_level(task) > state.get_horizon_seconds();
  if (interrupted_seconds == 0 && !is_critical) return seconds;
  const double min_seconds = interrupted_seconds == 0 ? seconds : 0;
  if (is_critical) seconds *= std::exp(kDeviationCount * job.model.get_deviation(task));
  seconds = std::max(seconds, 2 * interrupted_seconds);
  const WorkerIndex last_worker = state.risk.get_last_worker();
  if (last_worker != kNone) seconds = std::min(seconds, kMaxLifetimeShare * state.get_lifetime_seconds(last_worker));
  return std::max(seconds, min_seconds);
}

Suitability get_suitability(const PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex worker) {
  const double run_seconds = job.model.get_run_seconds(task);
  const double seconds = state.cluster.get_slowdown(worker) * run_seconds;
  if (state.core.get_worker(worker).lifetime_end &&
      get_required_lifetime(state, job, task, seconds) > state.get_lifetime_seconds(worker))
    return Suitability::kLifetimeTooShort;
  return seconds > state.get_horizon_seconds() + 2 * run_seconds ? Suitability::kTooSlow : Suitability::kSuitable;
}

// Whether `worker` has `suitability` for the task, and another one on which the task fits has a better one.
bool has_better_worker(PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex worker,
                       Suitability suitability) {
  return get_suitability(state, job, task, worker) == suitability &&
         std::ranges::any_of(state.core.get_live_workers(), [&](WorkerIndex index) {
           state.commands.count_lookups(1);
           return state.workers[index].is_usable && get_suitability(state, job, task, index) < suitability &&
                  state.core.get_worker(index).can_fit(job.job.get_demand(task));
         });
}

// One step for one worker. Each function returns whether it has changed a queue.
class Dispatcher {
 public:
  Dispatcher(PolicyState& state, ImportPacer& import_pacer, WorkerIndex index)
      : state_(state),
        import_pacer_(import_pacer),
        worker_(state.core.get_worker(index)),
        entry_(state.workers[index]) {}

  bool is_blocked() const { return is_blocked_; }

  bool take_step() {
    if (!entry_.is_usable || !state_.core.is_usable(worker_)) return false;
    retract_overtaken_attempts();
    if (take_import_step()) return true;
    const uint32_t max_slots = worker_.cpus + count_lookahead_slots(state_, worker_);
    if (worker_.used_slots >= max_slots || !worker_.can_take_attempt()) return false;
    const bool is_ahead = worker_.used_slots >= worker_.cpus;
    // Set once a task that needs several slots waits for them: only tasks of its job that end by then may overtake it.
    std::optional<double> max_run_seconds;
    const Candidates candidates =
        list_candidates(state_, worker_.index, !is_ahead || !state_.has_starving_worker(), /*lists_imports=*/false);
    const bool is_turn_open =
        std::ranges::any_of(candidates, [&](const Candidate& head) { return continues_turn(head); });
    for (const Candidate& candidate : candidates) {
      JobState& job = *candidate.job;
      const TaskIndex task = candidate.task;
      if (!job.job.tasks[task].is_ready) return dequeue_task(state_, job, task), true;
      const Demand demand = job.job.get_demand(task);
      if (!worker_.can_fit(demand)) {
        if (handle_unfit_task(job, task, demand)) return true;
        continue;
      }
      if (has_better_worker(state_, job, task, worker_.index, Suitability::kLifetimeTooShort)) {
        if (candidate.queue != nullptr) return move_task(state_, job, task, kNone), true;
        // Unlike the tasks behind it in the shared queue, it suits few workers, so it must not stay at the head.
        if (const WorkerIndex last = state_.risk.get_last_worker();
            last != kNone && state_.workers[last].is_usable &&
            state_.core.get_interrupted_run_time(job.job.get_key(task)) > 0 &&
            2 * get_required_lifetime(state_, job, task, job.model.get_run_seconds(task)) >
                state_.get_lifetime_seconds(last) &&
            state_.core.get_worker(last).can_fit(demand) &&
            get_suitability(state_, job, task, last) != Suitability::kLifetimeTooShort)
          return move_task(state_, job, task, last), true;
        continue;
      }
      const bool has_turn = is_turn_open && continues_turn(candidate);
      if (!has_turn && !claim_units(candidate, demand)) {
        is_blocked_ |= candidate.queue != nullptr;
        continue;
      }
      const uint32_t slot_count = worker_.count_slots(demand);
      if (!has_turn && max_run_seconds && job.model.get_run_seconds(task) > *max_run_seconds) {
        if (max_run_seconds == 0 && (worker_.used_slots + slot_count <= worker_.cpus || job.job.assigned_cpus == 0))
          pass_over_task(candidate);
        continue;
      }
      // Until a class has shown its sizes, its reservations are large guesses and its homes may change.
      const bool may_queue = job.model.has_sample(task) && !demand.is_exclusive && !is_turn_open &&
                             !must_await_free_slots(candidate, slot_count, candidates);
      if (worker_.used_slots + slot_count > (may_queue ? max_slots : worker_.cpus)) {
        if (is_ahead) return false;
        if (max_run_seconds) continue;
        // With a home, it keeps the slots of only one worker free.
        if (demand.is_exclusive && candidate.queue == nullptr) return move_task(state_, job, task, worker_.index), true;
        if (std::any_of(&candidate, candidates.end(), [&](const Candidate& other) { return other.job != &job; })) {
          max_run_seconds = 0;
          mark_reserved(state_, job, task);
        } else if (candidate.queue != nullptr) {
          is_blocked_ = true;
          max_run_seconds = estimate_slot_wait(state_, worker_, slot_count);
        }
        continue;
      }
      if (const Candidate* wide = find_wider_candidate(candidate, candidates, slot_count)) {
        if (wide->queue != nullptr) continue;
        if (claim_task(job, wide->task)) return true;
      }
      if (candidate.queue == nullptr ? claim_task(job, task) : start_task(job, task)) {
        if (job.tasks[task].stage != Stage::kAssigned) return true;
        if (candidate.is_reserved()) entry_.last_turn = make_turn(candidate);
        pass_over_other_jobs(candidate, demand, candidates);
        return true;
      }
      // Space that its own tasks and transfers will free is worth waiting for.
      is_blocked_ |=
          candidate.queue != nullptr && worker_.incoming.transfer_count + worker_.outgoing.transfer_count == 0;
    }
    return false;
  }

 private:
  // Imports need no slot, so they have no part in the turns and reservations of the other tasks.
  bool take_import_step() {
    if (!import_pacer_.has_imports() || !worker_.can_take_attempt()) return false;
    const JobState* waiting_job = nullptr;  // An import that has its home here cannot start, so no other is claimed.
    for (const Candidate& candidate : list_candidates(state_, worker_.index, true, /*lists_imports=*/true)) {
      JobState& job = *candidate.job;
      const TaskIndex task = candidate.task;
      if (!job.job.tasks[task].is_ready) return dequeue_task(state_, job, task), true;
      if (candidate.queue == nullptr && waiting_job == &job) continue;
      if (import_pacer_.should_start_import(job, task, worker_) &&
          (candidate.queue == nullptr ? claim_task(job, task) : start_task(job, task))) {
        if (job.tasks[task].stage == Stage::kAssigned) import_pacer_.record_import(job, task, worker_);
        return true;
      }
      if (candidate.queue != nullptr) waiting_job = &job;
    }
    return false;
  }

  std::tuple<TimeUs, JobId, DemandKind> make_turn(const Candidate& candidate) const {
    return {state_.core.get_time(), candidate.job->job.get_id(), candidate.job->tasks[candidate.task].get_slot_kind()};
  }

  // A reservation covers all tasks of its kind that can start at once. Otherwise the next reservation would keep the
  // rest of the worker idle beside a single task.
  bool continues_turn(const Candidate& candidate) const {
    if (entry_.last_turn != make_turn(candidate)) return false;
    const Demand demand = candidate.job->job.get_demand(candidate.task);
    return worker_.used_slots + worker_.count_slots(demand) <= worker_.cpus &&
           worker_.has_resources(demand, worker_.used_resources);
  }

  // If wide and narrow tasks of two jobs queued behind each other, the narrow ones would run one at a time.
  bool must_await_free_slots(const Candidate& candidate, uint32_t slot_count,
                             std::span<const Candidate> candidates) const {
    if (2 * slot_count <= worker_.cpus) return candidate.is_reserved();
    return std::ranges::any_of(candidates, [&](const Candidate& other) {
      return other.job != candidate.job && 2 * other.job->job.get_demand(other.task).cpus <= worker_.cpus;
    });
  }

  // A task that could start, but leaves its slots or units to a wider one, goes next.
  void pass_over_task(const Candidate& candidate) {
    if (candidate.job->reservation == kNoReservation) mark_reserved(state_, *candidate.job, candidate.task);
  }

  // Returns the most slots, or units of one resource, that `demand` takes.
  uint32_t get_width(const Demand& demand) const {
    uint32_t width = worker_.count_slots(demand);
    for (const ResourceCount& resource : demand.resources) width = std::max(width, resource.count);
    return width;
  }

  // When a wide task ends, its job may tie with those that run nothing, and would win by its id again. Jobs whose tasks
  // are equally wide keep the order of their ids, so that not all of them begin before any ends. A job that runs other
  // tasks has a smaller share only while the wide task runs, and loses that advantage just when the worker is free.
  void pass_over_other_jobs(const Candidate& assigned, const Demand& demand, std::span<const Candidate> candidates) {
    const uint32_t width = get_width(demand);
    if (width == 1) return;
    const uint64_t earlier_cpus = std::get<2>(assigned.job_order);
    for (const Candidate& other : candidates) {
      const Job& job = other.job->job;
      if (other.job == assigned.job || other.job->negated_priority != assigned.job->negated_priority) continue;
      const Demand other_demand = job.get_demand(other.task);
      if (!worker_.can_fit(other_demand)) continue;
      const bool is_overtaken = job.assigned_cpus >= earlier_cpus && job.assigned_cpus < earlier_cpus + width;
      const bool is_excluded = worker_.count_slots(demand) + worker_.count_slots(other_demand) > worker_.cpus ||
                               !worker_.has_resources(other_demand, worker_.used_resources);
      if (job.assigned_cpus == 0 ? get_width(other_demand) != width : is_overtaken && is_excluded)
        pass_over_task(other);
    }
  }

  // Whether `demand` must wait for an attempt of `job` on this worker in any case, and the end of one frees all its
  // units.
  bool awaits_own_attempt(const Job& job, const Demand& demand) const {
    ResourceCounts own_counts;
    bool is_covered = false;
    for (const Key key : worker_.attempts | std::views::keys) {
      if (get_job_id(key) != job.get_id()) continue;
      const std::span<const ResourceCount> held = job.get_demand(get_index(key)).resources;
      for (const auto& [name, count] : held) own_counts[name] += count;
      is_covered |= std::ranges::all_of(demand.resources, [&](const ResourceCount& resource) {
        const auto entry = std::ranges::find(held, resource.name, &ResourceCount::name);
        return entry != held.end() && entry->count >= resource.count;
      });
    }
    return is_covered && !worker_.has_resources(demand, own_counts);
  }

  // Returns whether the units of `demand` are free. If it must collect them, later candidates must leave them to it.
  bool claim_units(const Candidate& candidate, const Demand& demand) {
    if (demand.resources.empty()) return true;
    if (worker_.has_resources(demand, first_waiting_ == nullptr ? worker_.used_resources : claimed_counts_))
      return true;
    if (first_waiting_ != nullptr && first_waiting_->job != candidate.job &&
        worker_.has_resources(demand, worker_.used_resources)) {
      mark_reserved(state_, *first_waiting_->job, first_waiting_->task);
      pass_over_task(candidate);
    }
    if (awaits_own_attempt(candidate.job->job, demand)) return false;
    if (first_waiting_ == nullptr) {
      first_waiting_ = &candidate;
      claimed_counts_ = worker_.used_resources;
    }
    for (const auto& [name, count] : demand.resources) claimed_counts_[name] += count;
    return false;
  }

  // An attempt that waits on the worker for several slots would be overtaken for ever, and yet occupy them here.
  void retract_overtaken_attempts() {
    // If the other job cannot start a task, the attempt is assigned again, and must have time to start.
    constexpr TimeUs kMinWaitUs = kSecond;
    if (state_.jobs.size() == 1 || worker_.used_slots < worker_.cpus || worker_.used_slots == worker_.attempts.size())
      return;
    int64_t negated_priority = std::numeric_limits<int64_t>::max();
    if (!entry_.queues.empty()) negated_priority = std::get<0>(entry_.queues.begin()->first);
    if (!state_.sharing_jobs.empty())
      negated_priority = std::min(negated_priority, std::get<0>(*state_.sharing_jobs.begin()));
    for (const auto& [key, attempt] : worker_.attempts) {
      if (attempt.started_at == 0 && attempt.slot_count > 1 && worker_.attempts.size() > 1 &&
          state_.core.get_time() >= attempt.assigned_at + kMinWaitUs &&
          state_.get_job(key).negated_priority > negated_priority)
        state_.commands.retract_task(key);
    }
  }

  bool handle_unfit_task(JobState& job, TaskIndex task, const Demand& demand) {
    if (job.tasks[task].stage != Stage::kShared ||
        (demand.memory_bytes > worker_.memory_bytes && !std::exchange(job.tasks[task].is_oversized, true))) {
      return enqueue_task(state_, job, task), true;
    }
    const auto can_fit = [&](WorkerIndex index) {
      state_.commands.count_lookups(1);
      return state_.workers[index].is_usable && state_.core.get_worker(index).can_fit(demand);
    };
    if (std::ranges::any_of(state_.core.get_live_workers(), can_fit)) return false;
    defer_task(state_, job, task, Stage::kUnfit);
    return true;
  }

  // Returns a later candidate that needs most of the free slots, or null. Collecting them again would idle
  // CPUs, which pays only for a batch of narrower tasks.
  const Candidate* find_wider_candidate(const Candidate& candidate, std::span<const Candidate> candidates,
                                        uint32_t slot_count) const {
    constexpr double kMinBatchWaves = 3;
    const JobState& job = *candidate.job;
    const uint32_t free_slots = worker_.cpus - std::min(worker_.cpus, worker_.used_slots);
    const bool is_critical = 2 * job.model.get_bottom_level(candidate.task) > state_.get_horizon_seconds();
    if (candidate.queue == nullptr || slot_count >= free_slots || is_critical) return nullptr;
    const auto wide =
        std::ranges::find_if(candidates.subspan(&candidate - candidates.data() + 1), [&](const Candidate& other) {
          if (other.job != &job) return false;
          const Demand demand = job.job.get_demand(other.task);
          const uint32_t other_count = worker_.count_slots(demand);
          return other_count <= free_slots && other_count > std::max(slot_count, free_slots - slot_count) &&
                 2 * job.model.estimate_output_bytes(other.task) < get_usable_bytes(state_, worker_) &&
                 demand.resources.empty() && worker_.can_fit(demand) &&
                 static_cast<double>(candidate.queue->runnable.size() * slot_count) <
                     kMinBatchWaves * (other_count - slot_count) &&
                 // take_step would release such a task right after its claim.
                 !has_better_worker(state_, job, other.task, worker_.index, Suitability::kLifetimeTooShort);
        });
    return wide == candidates.end() ? nullptr : &*wide;
  }

  // A worker that has resources or a time limit is the last to be offered a task that any worker can run.
  bool should_yield_to_unconstrained_worker(const Demand& demand) const {
    constexpr size_t kMaxWorkerCount = 16;
    return !is_unconstrained_worker(worker_) &&
           std::ranges::any_of(state_.dispatch_workers | std::views::take(kMaxWorkerCount), [&](WorkerIndex index) {
             const WorkerEntry& other = state_.core.get_worker(index);
             return is_unconstrained_worker(other) && other.can_fit(demand) &&
                    other.used_slots + state_.workers[index].queued_slots < other.cpus;
           });
  }

  bool claim_task(JobState& job, TaskIndex task) {
    constexpr double kOvercommitFactor = 1.4;
    entry_.awaits_claims |= !job.accepts_claims;
    if (!job.accepts_claims) return false;
    const bool has_enough_tasks = entry_.queued_slots > 0 && worker_.used_slots + entry_.queued_slots >= worker_.cpus;
    const auto is_local = [&](ObjectIndex input) { return worker_.has_present_replica(job.job.get_key(input)); };
    if (has_enough_tasks && entry_.fetching_task_count > 0 && !std::ranges::all_of(job.job.get_inputs(task), is_local))
      return false;
    if (lacks_space_ || has_better_worker(state_, job, task, worker_.index, Suitability::kTooSlow)) return false;
    if (should_yield_to_unconstrained_worker(job.job.get_demand(task)))
      return state_.request_dispatch(worker_.index), false;
    if (job.job.is_throttled(task)) return defer_task(state_, job, task, Stage::kThrottled), true;
    if (!should_admit(state_, job, task)) return defer_task(state_, job, task, Stage::kNotAdmitted), true;
    // Its earlier tasks free space while the new part fills it.
    double max_bytes = kOvercommitFactor * std::max(0.0, get_usable_bytes(state_, worker_));
    if (entry_.queues.empty() &&
        static_cast<double>(state_.core.estimate_free_bytes(worker_)) > job.model.estimate_output_bytes(task) &&
        (is_leading_task(state_, job, task) || worker_.replicas.empty())) {
      max_bytes = std::numeric_limits<double>::infinity();
    }
    return claim_part(state_, job, task, worker_, max_bytes);
  }

  bool start_task(JobState& job, TaskIndex task) {
    if (!should_admit(state_, job, task)) return defer_task(state_, job, task, Stage::kNotAdmitted), true;
    const Key key = job.job.get_key(task);
    if (job.model.estimate_output_bytes(task) > get_usable_bytes(state_, worker_) &&
        estimate_growth_bytes(job, task) > 0 && worker_.guessed_attempt_count == 0 &&
        !is_leading_task(state_, job, task)) {
      const double missing_bytes = job.model.estimate_output_bytes(task) - get_usable_bytes(state_, worker_);
      lacks_space_ = !make_space(
          state_, worker_, state_.core.estimate_free_bytes(worker_) + static_cast<uint64_t>(missing_bytes), job, task);
      if (lacks_space_) return false;
    }
    Refusal refusal = state_.commands.assign_task(key, worker_.index);
    if (refusal == Refusal::kNoSpace &&
        make_space(state_, worker_, get_reservation_bytes(job.job, task, worker_), job, task)) {
      refusal = state_.commands.assign_task(key, worker_.index);
    }
    switch (refusal) {
      case Refusal::kNone:
        mark_assigned(state_, job, task);
        // A queued attempt would start before the successor of this one.
        if (const double run_seconds = job.model.get_run_seconds(task);
            2 * (job.model.get_bottom_level(task) - run_seconds) > state_.get_horizon_seconds()) {
          entry_.no_lookahead_until = state_.core.get_time() + to_microseconds(2 * run_seconds / worker_.cpus);
        }
        return true;
      case Refusal::kThrottled:
        return defer_task(state_, job, task, Stage::kThrottled), true;
      case Refusal::kNotAdmitted:
        return defer_task(state_, job, task, Stage::kNotAdmitted), true;
      case Refusal::kMissingInput:
        return enqueue_task(state_, job, task), true;
      case Refusal::kNoSpace:
        lacks_space_ = true;
        return false;
      case Refusal::kInvalid:
        break;
    }
    return !job.job.tasks[task].is_ready;
  }

  PolicyState& state_;
  ImportPacer& import_pacer_;
  const WorkerEntry& worker_;
  WorkerState& entry_;
  bool is_blocked_ = false;  // One of its own tasks must not start.
  bool lacks_space_ = false;
  const Candidate* first_waiting_ = nullptr;  // The first candidate of this step that collects units.
  ResourceCounts claimed_counts_;             // The units that are used or that candidates wait for.
};

// Lists the worker as idle or blocked.
void publish_load(PolicyState& state, const WorkerEntry& worker, bool is_blocked) {
  WorkerState& entry = state.workers[worker.index];
  is_blocked |=
      entry.fetching_task_count > 0 && !entry.postponed_sources.empty() && worker.incoming.transfer_count == 0;
  if (!is_blocked || entry.blocked_since == 0) entry.blocked_since = is_blocked ? state.core.get_time() : 0;
  std::optional<IdleOrder> idle_order;
  const bool has_enough_tasks = worker.used_slots + entry.queued_slots >= worker.cpus;
  // A worker whose link is busy for its queued tasks is not idle.
  if (entry.is_usable && worker.used_slots < worker.cpus && (!has_enough_tasks || !has_open_source(state, worker))) {
    idle_order = {has_enough_tasks, static_cast<float>(state.cluster.get_slowdown(worker.index)), worker.index};
  }
  if (idle_order != entry.idle_order) {
    if (entry.idle_order) state.idle_workers.erase(*entry.idle_order);
    if (idle_order) state.idle_workers.insert(*idle_order);
    entry.idle_order = idle_order;
  }
  // Its prefetches may have waited for this step.
  if (!entry.open_sources.empty()) state.request_transfers(worker.index);
}

// Returns whether the worker has changed a queue.
bool step_worker(PolicyState& state, ImportPacer& import_pacer, WorkerIndex index) {
  state.workers[index].awaits_claims = false;
  Dispatcher dispatcher(state, import_pacer, index);
  const bool has_progressed = dispatcher.take_step();
  has_progressed ? state.request_dispatch(index)
                 : publish_load(state, state.core.get_worker(index), dispatcher.is_blocked());
  return has_progressed;
}

void step_listed_workers(PolicyState& state, ImportPacer& import_pacer) {
  constexpr int kMaxFailureCount = 16;
  for (const WorkBudget budget = state.make_budget(WorkBudget::kDispatch); !budget.is_spent();) {
    // The fastest idle workers are offered new shared tasks first. The next tick offers them to all.
    if (std::exchange(state.has_new_shared_tasks, false)) {
      int failure_count = 0;
      for (auto next = state.idle_workers.begin();
           next != state.idle_workers.end() && !state.sharing_jobs.empty() && failure_count < kMaxFailureCount;) {
        const IdleOrder order = *next;
        if (budget.is_spent()) {
          state.request_dispatch(std::get<2>(order));
        } else if (!is_unconstrained_worker(state.core.get_worker(std::get<2>(order)))) {
          state.request_dispatch(std::get<2>(order));
          ++failure_count;
        } else {
          failure_count += step_worker(state, import_pacer, std::get<2>(order)) ? 0 : 1;
        }
        next = state.idle_workers.upper_bound(order);
      }
    }
    if (state.dispatch_workers.empty()) return;
    // One step per worker in turn spreads scarce tasks evenly.
    preload_next_worker(state, state.dispatch_workers);
    const WorkerIndex index = state.dispatch_workers.front();
    state.dispatch_workers.pop_front();
    state.workers[index].needs_dispatch = false;
    step_worker(state, import_pacer, index);
  }
}

}  // namespace

void dispatch_tasks(PolicyState& state, ImportPacer& import_pacer) {
  step_listed_workers(state, import_pacer);
  // A claim costs as much as hundreds of assignments. So when many workers join, those that have runnable tasks would
  // wait for seconds in the common list, and get a budget of their own.
  const WorkBudget budget = state.make_budget(WorkBudget::kDispatch);
  const auto has_runnable_task = [](const WorkerQueue& queue) { return !queue.runnable.empty(); };
  while (!state.loaded_workers.empty() && !budget.is_spent()) {
    const WorkerIndex index = state.loaded_workers.front();
    state.loaded_workers.pop_front();
    WorkerState& entry = state.workers[index];
    entry.is_listed_as_loaded = false;
    if (entry.needs_dispatch && std::ranges::any_of(entry.queues | std::views::values, has_runnable_task))
      step_worker(state, import_pacer, index);
  }
}

void release_deferred_tasks(PolicyState& state, JobState& job, bool has_new_worker) {
  constexpr int kMaxRefusalCount = 4;
  std::vector<TaskIndex> tasks;
  size_t queued_count = job.job.ready_task_count;
  for (const auto& [key, ranks] : job.deferred_tasks) queued_count -= std::min(queued_count, ranks.size());
  for (const auto& [key, ranks] : job.deferred_tasks) {
    const auto [stage, array] = key;
    size_t count = has_new_worker ? ranks.size() : 0;
    if (stage == Stage::kThrottled) {
      const uint32_t max_count = job.job.graph->get_array(array).max_concurrent;
      count = max_count - std::min(max_count, job.job.arrays[array].running_count);
    } else if (stage == Stage::kNotAdmitted) {
      // The limit is for unclaimed tasks. At least one is released, because a worker that finds none counts as
      // starving.
      count = std::max({size_t{1}, state.idle_workers.size(),
                        2 * state.usable_cpus - std::min(2 * state.usable_cpus, queued_count)});
    }
    int refusal_count = 0;
    int64_t released_bytes = 0;
    for (auto rank = ranks.begin(); rank != ranks.end() && count > 0 && refusal_count < kMaxRefusalCount; ++rank) {
      const TaskIndex task = job.job.plan->task_order[*rank];
      if (stage == Stage::kNotAdmitted && !should_admit(state, job, task, released_bytes)) {
        ++refusal_count;
        continue;
      }
      released_bytes += get_booked_bytes(job.job, task);
      tasks.push_back(task);
      if (stage != Stage::kNotAdmitted || job.tasks[task].home == kNone) --count;
    }
  }
  for (const TaskIndex task : tasks) enqueue_task(state, job, task);
}

void retract_waiting_attempts(PolicyState& state, const WorkerEntry& worker) {
  if (worker.used_slots <= worker.cpus) return;
  const TimeUs now = state.core.get_time();
  for (const auto& [key, attempt] : worker.attempts) {
    if (attempt.started_at != 0 || attempt.is_retracted ||
        to_seconds(now - attempt.assigned_at) < 2 * get_lookahead_seconds(state))
      continue;
    state.commands.retract_task(key);
    state.workers[worker.index].is_unpredictable = true;
  }
}

}  // namespace handoff::policy
