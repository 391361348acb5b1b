// A loss has the probability p that the fleet's usual rate gives to a loss within the task's longest lost attempt. That
// rate leaves out the task's own losses, and is at most one loss per worker and minute. The loss counts 1 if p is at
// most 3%, and otherwise log(p) / log(0.03), which is 0.2 at 50%.
//
// A burst is the loss, within 1.2 leases, of at least 3% of the other workers, whose tasks were under no suspicion. A
// loss in a burst still counts up to 0.1, because a task may take down a machine with several workers.
#include "scheduler/core/loss_evidence.h"

#include "scheduler/core/journal.h"

namespace handoff {
namespace {

// A loss counts in full if a task that does no harm would meet it with at most this probability.
constexpr double kMaxChance = 0.03;

// Returns what each interruption of a task counts, between 0 and 1. `own_count` exits of workers were with the task.
double get_weight(const State& state, const WorkerEntry& worker, const Interruptions& interruptions,
                  uint32_t own_count) {
  // A higher rate is not that of a usable fleet, but the work of other tasks that kill their workers.
  constexpr double kMaxUsualRate = 1.0 / 60;
  const double rate =
      std::min(kMaxUsualRate, state.losses.history.get_exit_rate(worker.record.is_ephemeral(), own_count));
  const double chance = -std::expm1(-rate * to_seconds(interruptions.max_run_time_us));
  return chance <= kMaxChance ? 1 : std::log(chance) / std::log(kMaxChance);
}

// The count rises by at most one, so that a task runs alone before it fails.
uint32_t get_next_count(uint32_t count, double evidence) {
  return std::min(count + 1, static_cast<uint32_t>(evidence));
}

bool has_common_cause(const LossBurst& burst) {
  return burst.bystander_count > 0 && burst.bystander_count >= kMaxChance * burst.other_worker_count;
}

// Whether no task on `worker` has been on a lost worker before.
bool is_bystander(const State& state, const WorkerEntry& worker) {
  return std::ranges::none_of(worker.attempts, [&](const auto& entry) {
    const auto interruptions = state.losses.interruptions.find(entry.first);
    return entry.second.started_at != 0 && state.get_job(entry.first).get_row(get_index(entry.first)).loss_count > 0 &&
           (interruptions == state.losses.interruptions.end() ||
            interruptions->second.burst_loss_count < interruptions->second.loss_count);
  });
}

void add_loss_to_burst(State& state, const WorkerEntry& worker) {
  LossBurst& burst = state.losses.burst;
  if (burst.loss_count == 0 || state.now > burst.started_at + get_loss_timeout(state.options.lease_us)) {
    burst = {.started_at = state.now,
             .other_worker_count = static_cast<uint32_t>(std::max<size_t>(state.live_workers.size(), 2) - 1)};
  }
  // The loss shares the burst with each earlier one, and each earlier one with it.
  state.losses.history.add_loss(worker.record.is_ephemeral(),
                                std::min(2.0, 2.0 * burst.loss_count++ / burst.other_worker_count));
  burst.excuses_before = has_common_cause(burst) ? burst.last_bystander_at : 0;
  if (!is_bystander(state, worker)) return;
  ++burst.bystander_count;
  burst.last_bystander_at = state.now;
  if (!has_common_cause(burst)) return;
  for (const Key key : std::exchange(burst.suspects, {})) {
    if (!state.losses.interruptions.contains(key)) continue;
    Interruptions& interruptions = state.losses.interruptions.at(key);
    interruptions.burst_loss_count = std::min(interruptions.burst_loss_count + 1, interruptions.loss_count);
  }
}

void journal_history(State& state) {
  state.losses.journaled_at = state.now;
  commit_record(state, [&](pb::JournalRecord& record) {
    state.losses.history.encode(&(*record.mutable_cluster() = state.cluster));
  });
}

}  // namespace

void advance_loss_history(State& state, TimeUs elapsed_us) {
  constexpr TimeUs kJournalIntervalUs = 600 * kSecond;
  Losses& losses = state.losses;
  // The scheduler learns nothing while it is paused.
  losses.uncounted_us += std::min(elapsed_us, state.options.lease_us);
  if (losses.uncounted_us < kSecond) return;
  const double seconds = to_seconds(std::exchange(losses.uncounted_us, 0));
  const size_t ephemeral_count = std::ranges::count_if(
      state.live_workers, [&](WorkerIndex index) { return state.get_worker(index).record.is_ephemeral(); });
  losses.history.add_time(/*is_ephemeral=*/true, ephemeral_count, seconds);
  losses.history.add_time(/*is_ephemeral=*/false, state.live_workers.size() - ephemeral_count, seconds);
  auto& interruptions = losses.interruptions;
  for (auto entry = interruptions.begin(); entry != interruptions.end();) {
    const JobId id = get_job_id(entry->first);
    const auto end = interruptions.upper_bound(make_key(id, kNone));
    entry = state.live_jobs.contains(id) ? end : interruptions.erase(entry, end);
  }
  if (!losses.history.is_empty() && state.now >= losses.journaled_at + kJournalIntervalUs) journal_history(state);
}

void record_worker_exit(State& state, const WorkerEntry& worker, bool is_drained) {
  // A time limit, an idle timeout and `handoff worker drain` are no matter of chance.
  if (worker.record.is_draining() && !(worker.is_stopping() && worker.was_signaled)) return;
  if (is_drained) {
    state.losses.history.add_notice(worker.record.is_ephemeral());
  } else {
    add_loss_to_burst(state, worker);
  }
  journal_history(state);
}

void record_interruption(State& state, const Job& job, TaskIndex task, TimeUs run_time_us) {
  // After a restart, only the losses that have counted are known.
  Interruptions& interruptions =
      state.losses.interruptions
          .try_emplace(job.get_key(task), Interruptions{.loss_count = job.get_row(task).loss_count})
          .first->second;
  interruptions.max_run_time_us = std::max(interruptions.max_run_time_us, run_time_us);
}

uint32_t weigh_loss(State& state, const Job& job, TaskIndex task, const WorkerEntry& worker, TimeUs started_at) {
  // Not 0, because a task that takes down a machine with several workers causes a burst each time.
  constexpr double kBurstWeight = 0.1;
  Interruptions& interruptions = state.losses.interruptions.at(job.get_key(task));
  const uint32_t count = ++interruptions.loss_count;
  if (started_at <= state.losses.burst.excuses_before) {
    ++interruptions.burst_loss_count;
  } else {
    state.losses.burst.suspects.push_back(job.get_key(task));
  }
  return get_next_count(job.get_row(task).loss_count,
                        std::min(count - (1 - kBurstWeight) * interruptions.burst_loss_count,
                                 count * get_weight(state, worker, interruptions, count + interruptions.signal_count)));
}

uint32_t weigh_signal(State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  Interruptions& interruptions = state.losses.interruptions.at(job.get_key(task));
  const uint32_t count = ++interruptions.signal_count;
  return get_next_count(job.tasks[task].signal_count,
                        count * get_weight(state, worker, interruptions, count + interruptions.loss_count));
}

}  // namespace handoff
