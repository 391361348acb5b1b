#include "scheduler/policy/stealing.h"

#include "scheduler/policy/queues.h"
#include "scheduler/policy/steal_plan.h"

namespace handoff::policy {
namespace {

bool apply_steal(PolicyState& state, const Steal& steal) {
  // A search is worth its work in proportion to the tasks that it finds.
  constexpr int64_t kCreditPerTask = 256;
  if (steal.tasks.empty()) return false;
  for (const TaskIndex task : std::views::reverse(steal.tasks)) {
    TaskPlacement& entry = steal.job->tasks[task];
    entry.has_left_part = true;
    if (entry.stage == Stage::kFetching || state.workers[entry.home].blocked_since != 0) ++entry.steal_count;
    move_task(state, *steal.job, task, steal.thief);
  }
  state.steal_credit += kCreditPerTask * std::ssize(steal.tasks);
  state.commands.count_stolen_tasks(steal.tasks.size());
  // Its next dispatch lists it again if it is still idle.
  state.idle_workers.erase(*std::exchange(state.workers[steal.thief].idle_order, std::nullopt));
  return true;
}

// Recent peers work on the same data, so their tasks need the fewest further bytes.
void find_victim(PolicyState& state, WorkerIndex thief) {
  Steal best;
  absl::btree_set<WorkerIndex> victims(state.workers[thief].recent_peers.begin(),
                                       state.workers[thief].recent_peers.end());
  victims.erase(kNone);
  for (const auto& [seconds, victim] : state.backlogged_workers | std::views::take(3)) victims.insert(victim);
  for (const WorkerIndex victim : victims) plan_steal(state, thief, victim, best);
  apply_steal(state, best);
}

bool find_thief(PolicyState& state, WorkerIndex victim) {
  const auto& idle_workers = state.idle_workers;
  if (idle_workers.empty()) return false;
  absl::btree_set<WorkerIndex> thieves(state.workers[victim].recent_peers.begin(),
                                       state.workers[victim].recent_peers.end());
  thieves.erase(kNone);
  thieves.insert(std::get<2>(*idle_workers.begin()));
  // One more takes its turn, in case the best one cannot take these tasks.
  const auto next = idle_workers.upper_bound(state.last_thief);
  state.last_thief = next == idle_workers.end() ? *idle_workers.begin() : *next;
  thieves.insert(std::get<2>(state.last_thief));
  Steal best;
  for (const WorkerIndex thief : thieves) plan_steal(state, thief, victim, best);
  // A small batch from here would keep the thief from the longest queue.
  if (best.thief != kNone && !state.backlogged_workers.empty() && state.backlogged_workers.begin()->second != victim)
    plan_steal(state, best.thief, state.backlogged_workers.begin()->second, best);
  return apply_steal(state, best);
}

}  // namespace

void steal_tasks(PolicyState& state, bool is_tick) {
  // A busy scheduler spends at most about a fifth of its time on searches that find nothing.
  const auto max_credit = static_cast<int64_t>(WorkBudget::kStealing * state.core.get_options().work_budget);
  const auto count_work = [&] {
    const uint64_t work_count = state.core.get_metrics().get_work_count();
    return static_cast<int64_t>(work_count - std::exchange(state.credited_work_count, work_count));
  };
  state.steal_credit = std::min(max_credit, state.steal_credit + count_work() / 4 + (is_tick ? max_credit : 0));
  const TimeUs now = state.core.get_time();
  const WorkBudget budget = state.make_budget(WorkBudget::kStealing);
  for (auto& workers = state.touched_workers; !workers.empty() && state.steal_credit > 0 && !budget.is_spent();
       state.steal_credit -= count_work()) {
    const WorkerIndex index = workers.front();
    WorkerState& entry = state.workers[index];
    if (now >= entry.no_steal_until || entry.queued_slots > 2 * entry.searched_slots) {
      if (!entry.queues.empty() && find_thief(state, index)) continue;
      if (entry.idle_order && !state.backlogged_workers.empty()) find_victim(state, index);
      // The estimates change little in a small share of the worker's backlog.
      entry.no_steal_until = state.idle_workers.empty()
                                 ? 0
                                 : now + to_microseconds(std::min(entry.listed_backlog_seconds / 32 + 0.002, 1.0));
      entry.searched_slots = entry.queued_slots;
    }
    entry.is_touched = false;
    workers.pop_front();
  }
}

}  // namespace handoff::policy
