#include "scheduler/stragglers.h"

#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "scheduler/attempts.h"
#include "scheduler/parts.h"
#include "scheduler/queues.h"
#include "scheduler/replication.h"

namespace handoff {
namespace {

// At most one worker in this many is a straggler, which bounds the cost of misclassifications.
constexpr size_t kWorkersPerStraggler = 8;

TimeUs get_reconnect_timeout(const State& state) { return state.options.lease_us / 5; }

bool is_overdue(const State& state, const WorkerEntry& worker) {
  if (worker.session == SessionState::kDisconnected)
    return state.now - worker.last_heard_at > get_reconnect_timeout(state);
  return worker.session == SessionState::kActive && !state.is_responsive(worker);
}

// Frees the fetch windows of the workers that wait for an absent one.
void retract_waiting_attempts(State& state) {
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (worker.fetching_count == 0 || !worker.accepts_work()) continue;
    for (const auto& [key, attempt] : worker.attempts) {
      if (attempt.absent_input_count > 0 && has_unreachable_input(state, state.get_job(key), get_index(key), worker)) {
        retract_attempt(state, worker, key);
      }
    }
  }
}

}  // namespace

bool are_reconnects_expected(const State& state) {
  return state.is_in_grace_period() && state.now - state.started_at < get_reconnect_timeout(state);
}

void check_absent_workers(State& state) {
  for (Job* job : state.live_jobs) requeue_tasks(state, *job, job->placement.unreachable_queue);
  std::vector<WorkerIndex> overdue_workers;
  std::ranges::copy_if(state.live_workers, std::back_inserter(overdue_workers),
                       [&](WorkerIndex index) { return is_overdue(state, state.get_worker(index)); });
  // If most workers are silent, the scheduler's side is the likely cause.
  if (2 * overdue_workers.size() > state.live_workers.size()) return;
  std::erase_if(overdue_workers,
                [&](WorkerIndex index) { return std::exchange(state.get_worker(index).is_absent, true); });
  for (const WorkerIndex index : overdue_workers) {
    evacuate_worker(state, state.get_worker(index));
    protect_irreplaceable_replicas(state, state.get_worker(index));
  }
  if (!overdue_workers.empty()) retract_waiting_attempts(state);
}

void record_contact(State& state, WorkerEntry& worker) {
  worker.last_heard_at = state.now;
  if (std::exchange(worker.is_absent, false)) admit_worker(state, worker);
}

bool has_unreachable_input(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return std::ranges::any_of(job.graph->get_inputs(task), [&](ObjectIndex input) {
    const Key key = make_key(job.get_id(), input);
    const auto& holders = job.objects[input].holders;
    const auto is_absent = [&](WorkerIndex index) {
      return index != worker.index && state.get_worker(index).is_absent;
    };
    // The oldest replica comes first, so this test settles most inputs.
    return !holders.empty() && is_absent(holders.front()) && std::ranges::all_of(holders, [&](WorkerIndex index) {
      return is_absent(index) || !state.get_worker(index).has_present_replica(key);
    });
  });
}

void check_run_time(State& state, const Job& job, TaskIndex task, WorkerEntry& worker, double run_seconds) {
  constexpr double kNoiseSeconds = 0.03;
  constexpr uint32_t kMinSlowRunCount = 2;
  // On a worker that has kept up before, short tasks are often slow for a while because of transfers or cold caches.
  constexpr double kMinLostSeconds = 5;
  // The run time of a consumer also depends on its inputs and on the transfers beside it.
  const std::optional<double> expected_seconds = estimate_run_seconds(job, task);
  if (!expected_seconds || !job.tasks[task].is_root) return;
  const auto is_slow = [&] {
    const SlowRuns& runs = worker.slow_runs;
    return runs.count >= kMinSlowRunCount && (!runs.follows_normal_run || runs.lost_seconds >= kMinLostSeconds);
  };
  if (run_seconds < kStragglerFactor * *expected_seconds + kNoiseSeconds) {
    if (is_slow()) worker.straggler_until = 0;
    worker.slow_runs = {.follows_normal_run = true};
    return;
  }
  ++worker.slow_runs.count;
  worker.slow_runs.lost_seconds += run_seconds - *expected_seconds;
  if (is_slow()) {
    mark_straggler(
        state, worker, std::max(3 * state.options.lease_us, to_microseconds(4 * run_seconds)),
        fmt::format("its tasks take {:.0f} times the mean", run_seconds / std::max(*expected_seconds, 1e-6)));
  }
}

void check_receive_rate(State& state, WorkerEntry& worker) {
  constexpr size_t kMinSourceCount = 3;
  const double min_peer_rate = kStragglerFactor * worker.transfers.bytes_per_second;
  if (min_peer_rate > state.link_bytes_per_second) return;
  // With few sources, they may be the slow end.
  absl::flat_hash_set<WorkerIndex> sources;
  for (const auto& [key, download] : worker.transfers.downloads) {
    if (download.source != kNone) sources.insert(download.source);
  }
  const size_t faster_count = std::ranges::count_if(state.live_workers, [&](WorkerIndex index) {
    return state.get_worker(index).transfers.bytes_per_second > min_peer_rate;
  });
  if (sources.size() < kMinSourceCount || 2 * faster_count < state.live_workers.size()) return;
  mark_straggler(state, worker, 3 * state.options.lease_us,
                 fmt::format("it receives {:.1f} MB/s", worker.transfers.bytes_per_second / 1e6));
}

size_t count_stragglers(const State& state) {
  return std::ranges::count_if(state.live_workers,
                               [&](WorkerIndex index) { return state.is_straggler(state.get_worker(index)); });
}

void mark_straggler(State& state, WorkerEntry& worker, TimeUs duration_us, std::string_view reason) {
  const size_t max_count = (state.live_workers.size() + kWorkersPerStraggler / 2) / kWorkersPerStraggler;
  if (state.is_straggler(worker) || count_stragglers(state) >= max_count) return;
  state.log_line(fmt::format("worker {} gets only single tasks for {}: {}", worker.get_name(),
                             format_duration(duration_us), reason));
  worker.straggler_until = state.now + duration_us;
  release_unstarted_parts(state, worker);
  for (const Key key : worker.list_attempts()) retract_attempt(state, worker, key);
}

}  // namespace handoff
