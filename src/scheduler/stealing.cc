#include "scheduler/stealing.h"

#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/disk.h"
#include "scheduler/health.h"
#include "scheduler/queues.h"
#include "scheduler/work_budget.h"

namespace handoff {
namespace {

// A transfer also takes CPU time at both ends, so a steal must save the victim at least this share of its duration.
constexpr double kMinSavedShare = 0.5;
// The round trips of a retraction or a transfer.
constexpr double kMoveOverheadSeconds = 0.005;
// A worker ignores the retraction of a running attempt, so one that is not returned within this time occupies a slot.
constexpr TimeUs kRetractionTimeoutUs = 500 * kMillisecond;

struct Candidate {
  double wait_seconds = 0;       // Until the task would start on the victim.
  double saved_seconds = 0;      // What the victim saves without it.
  double saved_run_seconds = 0;  // The same without its downloads.
  WorkerIndex victim = kNone;
  Job* job = nullptr;
  TaskIndex task = kNone;
  bool is_fallback = false;

  bool operator<(const Candidate& other) const {
    return std::pair(wait_seconds, victim) < std::pair(other.wait_seconds, other.victim);
  }
};

bool is_blocked_on_disk(const WorkerEntry& worker) { return worker.disk_blocked_at != 0 && worker.attempts.empty(); }

// An attempt that has run far beyond its estimate is expected to need as long again.
double estimate_overdue_seconds(const State& state, const WorkerEntry& worker) {
  if (!worker.accepts_work() || !state.is_responsive(worker)) return to_seconds(state.now - worker.last_heard_at);
  if (is_blocked_on_disk(worker)) return to_seconds(state.now - worker.disk_blocked_at);
  if (worker.runnable_slots < worker.cpus) return 0;
  return to_seconds(state.now - worker.last_progress_at) - 3 * worker.mean_run_seconds.value_or(0);
}

double estimate_service_seconds(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t absent_bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (!job.is_hot(input) && !worker.has_present_replica(make_key(job.get_id(), input)))
      absent_bytes += job.get_size(input);
  }
  const double run_seconds = estimate_run_seconds(job, task).value_or(worker.mean_run_seconds.value_or(0));
  return run_seconds * worker.slowness * job.graph->get_settings(task).cpus / worker.cpus +
         static_cast<double>(absent_bytes) / get_link_rate(state, worker);
}

// A hot object is downloaded once, so it delays the whole queue and not each task.
double estimate_hot_download_seconds(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t remaining_bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (!job.is_hot(input)) continue;
    const auto download = worker.transfers.downloads.find(make_key(job.get_id(), input));
    if (download != worker.transfers.downloads.end())
      remaining_bytes += job.get_size(input) - download->second.received_bytes;
  }
  return static_cast<double>(remaining_bytes) / get_link_rate(state, worker);
}

// Returns the task that would start last on `worker`: in its queues, or else assigned and probably not started.
// With `is_fallback`, returns instead the one near the head of its queue that waits for the most downloads.
std::optional<Candidate> find_candidate(State& state, const WorkerEntry& worker, bool is_fallback = false) {
  constexpr size_t kFallbackSampleCount = 8;
  Candidate candidate = {.victim = worker.index, .is_fallback = is_fallback};
  size_t ahead_count = worker.attempts.size();
  for (Job* job : state.live_jobs) {
    const ReadyQueue& queue = get_ready_queue(*job, worker.index);
    if (queue.size() == 0) continue;
    ahead_count += queue.size();
    candidate.job = job;
    for (const RankQueue& lane : queue.lanes) {
      if (!lane.empty()) candidate.task = job->plan->task_order[*lane.rbegin()];
    }
  }
  if (is_fallback) {
    if (candidate.job == nullptr) return std::nullopt;
    const RankQueue& lane = get_ready_queue(*candidate.job, worker.index).get_lane(Lane::kRemote);
    if (lane.size() < 2) return std::nullopt;
    const std::vector<TaskIndex>& order = candidate.job->plan->task_order;
    candidate.task = order[std::ranges::max(lane | std::views::take(kFallbackSampleCount), {}, [&](uint32_t rank) {
      return estimate_service_seconds(state, *candidate.job, order[rank], worker);
    })];
  }
  if (candidate.job == nullptr && worker.can_serve()) {
    TimeUs latest = -1;
    uint32_t slot_count = 0;
    for (const auto& [key, attempt] : worker.attempts) {
      if (attempt.retracted_at && state.now - *attempt.retracted_at < kRetractionTimeoutUs) continue;
      slot_count += attempt.slot_count;
      if (attempt.retracted_at || attempt.assigned_at < latest) continue;
      latest = attempt.assigned_at;
      std::tie(candidate.job, candidate.task) = std::pair(&state.get_job(key), get_index(key));
    }
    const bool is_link_slow = get_link_rate(state, worker) < state.link_bytes_per_second / 4;
    const bool waits_for_link =
        worker.runnable_slots == 0 && candidate.job != nullptr &&
        (is_link_slow || estimate_hot_download_seconds(state, *candidate.job, candidate.task, worker) > 0);
    if (slot_count <= worker.cpus && !waits_for_link) return std::nullopt;
  }
  if (candidate.job == nullptr) return std::nullopt;
  const double overdue_seconds = std::max(0.0, estimate_overdue_seconds(state, worker)) +
                                 estimate_hot_download_seconds(state, *candidate.job, candidate.task, worker);
  const double service_seconds = estimate_service_seconds(state, *candidate.job, candidate.task, worker);
  candidate.wait_seconds = overdue_seconds + service_seconds * static_cast<double>(ahead_count);
  candidate.saved_seconds = overdue_seconds + service_seconds * worker.cpus;
  candidate.saved_run_seconds =
      overdue_seconds +
      estimate_run_seconds(*candidate.job, candidate.task).value_or(worker.mean_run_seconds.value_or(0)) *
          worker.slowness;
  return candidate;
}

// Returns the bytes that the thief would fetch, and the output bytes that would have to travel back to the victim.
std::pair<double, double> estimate_moved_bytes(const Candidate& candidate, const WorkerEntry& thief) {
  const Job& job = *candidate.job;
  double input_bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(candidate.task)) {
    if (!thief.replicas.contains(make_key(job.get_id(), input)))
      input_bytes += static_cast<double>(job.get_size(input));
  }
  // A consumer with no other producer simply follows the task.
  const auto stays_on_victim = [&](TaskIndex consumer) {
    return get_planned_worker(job, consumer) == candidate.victim &&
           std::ranges::any_of(job.graph->get_inputs(consumer), [&](ObjectIndex input) {
             return !job.is_hot(input) && job.graph->get_producer(input) != candidate.task;
           });
  };
  const auto output_count = std::ranges::count_if(job.get_outputs(candidate.task), [&](ObjectIndex output) {
    return !job.is_hot(output) && std::ranges::any_of(job.graph->get_consumers(output), stays_on_victim);
  });
  return {input_bytes, static_cast<double>(output_count) * estimate_object_bytes(job, candidate.task)};
}

// Returns the input bytes that the victim would not have to download without the task.
double count_avoided_bytes(const Candidate& candidate, const WorkerEntry& victim) {
  const Job& job = *candidate.job;
  double bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(candidate.task)) {
    const Key key = make_key(job.get_id(), input);
    if (job.is_hot(input) || victim.replicas.contains(key)) continue;
    const bool is_shared = std::ranges::any_of(job.graph->get_consumers(input), [&](TaskIndex consumer) {
      return consumer != candidate.task && is_open(job.ledger.tasks[consumer].state) &&
             get_planned_worker(job, consumer) == victim.index;
    });
    if (!is_shared) bytes += static_cast<double>(job.get_size(input));
  }
  return bytes;
}

bool try_steal(State& state, const Candidate& candidate, WorkerEntry& thief) {
  Job& job = *candidate.job;
  const TaskIndex task = candidate.task;
  WorkerEntry& victim = state.get_worker(candidate.victim);
  if (&thief == &victim || !is_eligible(state, job, task, thief)) return false;
  // A thief that leaves parts unclaimed has no disk space for more roots, except older ones that fit nowhere else.
  const bool has_ready_part =
      std::ranges::any_of(job.placement.unclaimed_parts | std::views::take(4), [&](const auto& entry) {
        return job.placement.parts[entry.second].has_ready_task &&
               (!is_blocked_on_disk(victim) || entry.first <= job.plan->task_groups[task]);
      });
  if (job.tasks[task].lane == Lane::kRoot && has_ready_part) return false;
  state.metrics.lookup_count += job.graph->get_inputs(task).size() + job.graph->get_output_count(task);
  const auto [input_bytes, output_bytes] = estimate_moved_bytes(candidate, thief);
  if (!victim.can_serve() && input_bytes > 0 && !job.tasks[task].is_root) return false;
  if (get_input_disk_bytes(job, task, thief) + get_output_disk_bytes(job, task, thief) > thief.get_free_bytes())
    return false;

  const double rate = std::min(get_link_rate(state, thief), state.link_bytes_per_second);
  const double victim_rate = std::min(get_link_rate(state, victim), rate);
  double victim_bytes = output_bytes;  // Those that cross the victim's link because of the steal.
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    const Key key = make_key(job.get_id(), input);
    if (job.objects[input].present_count == 1 && victim.has_present_replica(key) && !thief.replicas.contains(key)) {
      victim_bytes += static_cast<double>(job.get_size(input));
    }
  }
  const double link_seconds = victim_bytes / victim_rate;
  const double reserved_seconds =
      victim_bytes > 0 ? std::max(0.0, to_seconds(victim.link_reserved_until - state.now)) : 0;
  const double run_seconds = estimate_run_seconds(job, task).value_or(0) * thief.slowness;
  const double finish_seconds = kMoveOverheadSeconds +
                                std::max((input_bytes + output_bytes) / rate, reserved_seconds + link_seconds) +
                                estimate_hot_download_seconds(state, job, task, thief) + run_seconds;
  if (finish_seconds >= candidate.wait_seconds || candidate.saved_seconds < kMinSavedShare * link_seconds) return false;

  // The steal must also repay the link time that it adds to the cluster.
  const double avoided_bytes = count_avoided_bytes(candidate, victim);
  const double saved_seconds = candidate.saved_run_seconds + avoided_bytes / get_link_rate(state, victim);
  if (saved_seconds < (input_bytes + output_bytes - avoided_bytes) / state.link_bytes_per_second) return false;

  if (victim_bytes > 0) victim.link_reserved_until = state.now + to_microseconds(reserved_seconds + link_seconds);
  job.tasks[task].preferred_worker = thief.index;
  if (job.tasks[task].is_ready) {
    move_task(state, job, task, thief.index);
  } else {
    retract_attempt(state, victim, make_key(job.get_id(), task));
  }
  ++state.metrics.stolen_task_count;
  return true;
}

}  // namespace

void steal_tasks(State& state) {
  constexpr size_t kThievesPerCandidate = 4;
  constexpr uint32_t kMaxStealsPerThief = 256;
  constexpr TimeUs kIntervalPerWorkerUs = 200;
  if (state.now < state.next_steal_at || state.starving_workers.empty() || state.live_jobs.empty()) return;
  state.next_steal_at =
      state.now + std::max(5 * kMillisecond, kIntervalPerWorkerUs * static_cast<TimeUs>(state.live_workers.size()));
  // A worker appears once per free slot.
  std::deque<WorkerEntry*> thieves;
  for (uint32_t slot = 0, added_count = 1; added_count > 0 && slot < kMaxStealsPerThief; ++slot) {
    added_count = 0;
    for (const WorkerIndex index : state.starving_workers) {
      WorkerEntry& worker = state.get_worker(index);
      if (worker.runnable_slots + worker.fetching_slots + slot >= worker.cpus) continue;
      thieves.push_back(&worker);
      ++added_count;
    }
  }
  if (thieves.empty()) return;
  std::priority_queue<Candidate> candidates;
  for (const WorkerIndex index : state.live_workers) {
    if (const auto candidate = find_candidate(state, state.get_worker(index))) candidates.push(*candidate);
  }
  const WorkBudget budget(state, WorkBudget::kStealing);
  while (!candidates.empty() && !thieves.empty() && !budget.is_spent()) {
    const Candidate candidate = candidates.top();
    candidates.pop();
    bool is_stolen = false;
    for (size_t count = std::min(thieves.size(), kThievesPerCandidate); count > 0 && !is_stolen; --count) {
      WorkerEntry* thief = thieves.front();
      thieves.pop_front();
      is_stolen = try_steal(state, candidate, *thief);
      if (!is_stolen) thieves.push_back(thief);
    }
    // One task that is not worth moving must not pin the whole queue before it.
    if (!is_stolen && candidate.is_fallback) continue;
    if (const auto next = find_candidate(state, state.get_worker(candidate.victim), !is_stolen)) candidates.push(*next);
  }
}

}  // namespace handoff
