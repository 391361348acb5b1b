#include "scheduler/policy/stealing.h"

#include "scheduler/policy/loads.h"
#include "scheduler/policy/locality.h"
#include "scheduler/policy/queues.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

constexpr size_t kMaxQueueCount = 4;

struct Steal {
  JobState* job = nullptr;
  WorkerIndex thief = kNone;
  std::vector<TaskIndex> tasks;
  double gain_seconds = 0;
};

// Counts the bytes that will cross between two workers later, because some producers of a task move and others stay.
class CutCounter {
 public:
  CutCounter(PolicyState& state, const JobState& job, WorkerIndex victim) : state_(state), job_(job), victim_(victim) {}

  double get_bytes() const { return cut_bytes_; }

  void add_task(TaskIndex task) {
    constexpr size_t kMaxConsumerCount = 8;
    for (const ObjectIndex output : job_.job.get_outputs(task)) {
      const std::span<const TaskIndex> consumers = job_.job.graph->get_consumers(output);
      if (consumers.size() > kMaxConsumerCount) continue;
      state_.commands.count_lookups(consumers.size());
      for (const TaskIndex consumer : consumers) {
        if (job_.tasks[consumer].home != victim_ && !job_.may_follow(consumer, task)) continue;
        const double bytes = get_share(output);
        const auto [entry, is_new] = consumers_.try_emplace(consumer);
        auto& [moved_bytes, staying_bytes] = entry->second;
        if (is_new) staying_bytes = sum_inputs(consumer, bytes);
        // The consumer runs where most of its input is.
        cut_bytes_ -= std::min(moved_bytes, staying_bytes);
        moved_bytes += bytes;
        staying_bytes = std::max(0.0, staying_bytes - bytes);
        cut_bytes_ += std::min(moved_bytes, staying_bytes);
      }
    }
  }

 private:
  double get_share(ObjectIndex object) const {
    return job_.model.estimate_size(object) / static_cast<double>(job_.job.graph->get_consumers(object).size());
  }

  double sum_inputs(TaskIndex task, double typical_bytes) {
    constexpr size_t kMaxInputCount = 8;
    const std::span<const ObjectIndex> inputs = job_.job.get_inputs(task);
    if (inputs.size() > kMaxInputCount) return typical_bytes * static_cast<double>(inputs.size());
    double bytes = 0;
    for (const ObjectIndex input : inputs) bytes += job_.job.plan->is_hot_object[input] ? 0 : get_share(input);
    return bytes;
  }

  PolicyState& state_;
  const JobState& job_;
  const WorkerIndex victim_;
  absl::flat_hash_map<TaskIndex, std::pair<double, double>> consumers_;
  double cut_bytes_ = 0;
};

// Returns up to `max_count` tasks from the end of the queue, the last one first. They would wait the longest, have the
// fewest inputs in place, and are adjacent in the serial order.
std::vector<TaskIndex> list_last_tasks(const JobState& job, const WorkerQueue& queue, size_t max_count) {
  std::vector<Priority> priorities;
  std::ranges::merge(queue.runnable | std::views::reverse | std::views::take(max_count),
                     queue.fetching | std::views::reverse | std::views::take(max_count), std::back_inserter(priorities),
                     std::greater());
  std::vector<TaskIndex> tasks;
  for (const Priority priority : priorities | std::views::take(max_count))
    tasks.push_back(job.model.get_task(priority));
  return tasks;
}

// Returns the time until queued tasks take the worker's free slots.
double estimate_idle_seconds(PolicyState& state, const WorkerEntry& worker) {
  const WorkerState& entry = state.workers[worker.index];
  double seconds = std::numeric_limits<double>::infinity();
  if (worker.used_slots + entry.queued_slots < worker.cpus || entry.blocked_since != 0) return seconds;
  for (const auto& [key, queue] : entry.queues | std::views::take(kMaxQueueCount)) {
    if (queue.fetching.empty()) continue;
    const JobState& job = *state.find_job(std::get<1>(key));
    seconds = std::min(
        seconds, estimate_input_cost(state, job, job.model.get_task(*queue.fetching.begin()), worker).arrival_seconds);
  }
  return seconds;
}

// Returns the batch from the end of `queue` with which the later of the two workers finishes soonest. An input that
// several of the tasks read is downloaded once, so a large reference does not prevent a batch.
Steal plan_batch(PolicyState& state, JobState& job, const WorkerQueue& queue, const WorkerEntry& thief,
                 const WorkerEntry& victim, Load thief_load, Load victim_load) {
  constexpr size_t kMaxBatchSize = 512;
  // The share of a transfer's time by which it is expected to delay other tasks. It also keeps a task from moving to
  // and fro.
  const double kTransferPrice = TUNE(0.1);
  const ClusterModel& cluster = state.cluster;
  // The other idle workers get their shares too.
  const size_t thief_count =
      std::max<size_t>(1, state.idle_workers.size() / std::max<size_t>(state.backlogged_workers.size(), 1));
  const size_t max_count = std::min(
      kMaxBatchSize, std::max<size_t>(thief.cpus, 1 + (queue.runnable.size() + queue.fetching.size()) / thief_count));
  const std::vector<TaskIndex> tasks = list_last_tasks(job, queue, max_count + 1);
  if (queue.runnable.empty() && victim.attempts.empty()) {
    victim_load.start_seconds +=
        estimate_input_cost(state, job, job.model.get_task(*queue.fetching.begin()), victim).arrival_seconds;
  }
  const double link_rate =
      std::min({cluster.get_link_rate(thief.index), cluster.get_link_rate(victim.index), cluster.get_pair_rate()});
  const auto estimate_victim_seconds = [&](TaskIndex last_task, const InputCost& last_cost, double cut_bytes,
                                           double exported_bytes) {
    Load load = victim_load;
    load.run_seconds = job.model.get_run_seconds(last_task);
    load.arrival_seconds = last_cost.arrival_seconds;
    load.incoming_bytes += cut_bytes;
    load.exported_bytes -= exported_bytes;
    return cluster.estimate_finish_seconds(victim, load);
  };
  CutCounter cut(state, job, victim.index);
  const size_t sample_count = std::min<size_t>(tasks.size(), 8);
  double mean_exported_bytes = 0;
  for (const TaskIndex task : tasks | std::views::take(sample_count))
    mean_exported_bytes += estimate_exported_bytes(state, job, task) / static_cast<double>(sample_count);
  victim_load.exported_bytes = mean_exported_bytes * static_cast<double>(queue.runnable.size() + queue.fetching.size());
  InputCost victim_cost = estimate_input_cost(state, job, tasks[0], victim);
  const double initial_seconds = estimate_victim_seconds(tasks[0], victim_cost, 0, 0);
  double victim_seconds = initial_seconds;
  double free_bytes = is_leading_task(state, job, tasks[0]) ? static_cast<double>(state.core.estimate_free_bytes(thief))
                                                            : get_spare_bytes(state, thief);
  const double idle_seconds = estimate_idle_seconds(state, thief);
  absl::flat_hash_set<ObjectIndex> counted_inputs;
  // A further byte delays other tasks as far as the victim's link or CPUs are busy.
  const double link_share = std::min(1.0, std::max(victim_load.incoming_bytes, victim_load.outgoing_bytes) /
                                              cluster.get_typical_link_rate() / initial_seconds);
  const double byte_price = TUNE(6) * std::max(link_share / cluster.get_typical_link_rate(),
                                               cluster.get_cpu_seconds_per_byte() / victim.cpus);
  double added_bytes = 0;
  double peer_bytes = 0;
  double gain_seconds = 0;
  Steal best = {&job, thief.index};
  size_t best_count = 0;
  for (size_t count = 1; count <= std::min(max_count, tasks.size()); ++count) {
    const TaskIndex task = tasks[count - 1];
    const Demand demand = job.job.get_demand(task);
    if (!thief.can_fit(demand) || is_avoided(job.job, task, thief)) break;
    const InputCost cost = estimate_input_cost(state, job, task, thief, victim.index, &counted_inputs);
    if (cost.bytes + job.model.estimate_output_bytes(task) > free_bytes) break;
    free_bytes -= std::max(0.0, estimate_growth_bytes(job, task));
    if (count == 1) {
      if (thief.used_slots + thief.count_slots(demand) > thief.cpus ||
          !thief.has_resources(demand, thief.used_resources))
        break;
      // A thief that waits for downloads takes only what it can run meanwhile.
      if (cost.arrival_seconds + job.model.get_run_seconds(task) / 2 > idle_seconds * TUNE(0.5)) break;
      thief_load.start_seconds += cost.arrival_seconds;
    }
    thief_load.run_seconds = job.model.get_run_seconds(task);
    thief_load.slot_seconds += thief.count_slots(demand) * thief_load.run_seconds;
    thief_load.incoming_bytes += cost.bytes;
    victim_load.slot_seconds -= job.tasks[task].slot_seconds;
    victim_load.incoming_bytes -= victim_cost.shared_bytes;
    victim_load.outgoing_bytes += cost.bytes_from_peer;
    peer_bytes += cost.bytes_from_peer;
    thief_load.arrival_seconds = std::max({thief_load.arrival_seconds, cost.arrival_seconds, peer_bytes / link_rate});
    added_bytes += cost.shared_bytes - victim_cost.shared_bytes;
    cut.add_task(task);
    const double exported_bytes = mean_exported_bytes * static_cast<double>(count);
    Load load = thief_load;
    load.exported_bytes = cut.get_bytes() + exported_bytes;
    const double thief_seconds = cluster.estimate_finish_seconds(thief, load) +
                                 (kTransferPrice + job.tasks[tasks[0]].steal_count) *
                                     (thief_load.arrival_seconds + cluster.get_report_seconds()) +
                                 TUNE(0.3) * exported_bytes / cluster.get_link_rate(thief.index);
    if (cluster.estimate_finish_seconds(thief, thief_load) >= initial_seconds) break;
    const double cut_seconds = cut.get_bytes() / link_rate;
    const double delivery_seconds = std::max(thief_seconds + cut_seconds / static_cast<double>(count),
                                             thief_load.start_seconds + thief_load.run_seconds + cut_seconds);
    victim_seconds = 0;
    if (count < tasks.size()) {
      victim_cost = estimate_input_cost(state, job, tasks[count], victim);
      victim_seconds = estimate_victim_seconds(task, victim_cost, cut.get_bytes(), exported_bytes);
    }
    gain_seconds = initial_seconds - std::max(victim_seconds, delivery_seconds) -
                   byte_price * std::max(0.0, added_bytes + cut.get_bytes());
    DBG(16,
        "plan t={:.3f} w{}<-w{} {} n={} init={:.3g} victim={:.3g} thief={:.3g} deliv={:.3g} arr={:.3g} vstart={:.3g} "
        "added={:.3g} cut={:.3g} price={:.3g} gain={:.3g}\n",
        (state.core.get_time() - state.core.get_start_time()) / 1e6, thief.index, victim.index,
        job.job.graph->get_task_name(task), count, initial_seconds, victim_seconds, thief_seconds, delivery_seconds,
        thief_load.arrival_seconds, victim_load.start_seconds, added_bytes, cut.get_bytes(), byte_price, gain_seconds);
    if (gain_seconds <= best.gain_seconds + 1e-6) continue;
    best.gain_seconds = gain_seconds;
    best_count = count;
  }
  best.tasks.assign(tasks.begin(), tasks.begin() + static_cast<ptrdiff_t>(best_count));
  return best;
}

// Replaces `best` if `thief` gains more from `victim`.
void plan_steal(PolicyState& state, WorkerIndex thief_index, WorkerIndex victim_index, Steal& best) {
  if (thief_index == victim_index || state.workers[victim_index].queues.empty() ||
      !state.workers[thief_index].idle_order)
    return;
  const WorkerEntry& thief = state.core.get_worker(thief_index);
  const WorkerEntry& victim = state.core.get_worker(victim_index);
  const auto measure_blocked_load = [&](const WorkerEntry& worker) {
    Load load = measure_load(state, worker);
    // As with run times, the wait so far predicts the rest.
    const WorkerState& entry = state.workers[worker.index];
    if (entry.blocked_since != 0)
      load.start_seconds =
          std::max(entry.blocked_seconds, TUNE(2.0) * to_seconds(state.core.get_time() - entry.blocked_since));
    return load;
  };
  if (state.workers[thief_index].busy_seconds - state.workers[thief_index].assigned_slot_seconds / thief.cpus >
          state.workers[victim_index].busy_seconds * TUNE(0.4) &&
      state.workers[victim_index].blocked_since == 0)
    return;
  const Load victim_load = measure_blocked_load(victim);
  const Load thief_load = measure_blocked_load(thief);
  for (const auto& [key, queue] : state.workers[victim_index].queues | std::views::take(kMaxQueueCount)) {
    Steal steal = plan_batch(state, *state.find_job(std::get<1>(key)), queue, thief, victim, thief_load, victim_load);
    if (steal.gain_seconds > best.gain_seconds) best = std::move(steal);
  }
}

bool apply_steal(PolicyState& state, const Steal& steal) {
  if (steal.tasks.empty()) return false;
  DBG(1, "steal t={:.3f} w{}<-w{} n={} gain={:.3f} {}\n", (state.core.get_time() - state.core.get_start_time()) / 1e6,
      steal.thief, steal.job->tasks[steal.tasks[0]].home, steal.tasks.size(), steal.gain_seconds,
      steal.job->job.graph->get_task_name(steal.tasks[0]));
  for (const TaskIndex task : std::views::reverse(steal.tasks)) {
    TaskPlacement& entry = steal.job->tasks[task];
    entry.has_left_part = true;
    if ((entry.stage == Stage::kFetching || state.workers[entry.home].blocked_since != 0) &&
        entry.steal_count < UINT8_MAX)
      ++entry.steal_count;
    move_task(state, *steal.job, task, steal.thief);
  }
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
  return apply_steal(state, best);
}

}  // namespace

void steal_tasks(PolicyState& state, bool is_tick) {
  // A busy scheduler spends at most about a fifth of its time here.
  const auto max_credit = static_cast<int64_t>(WorkBudget::kStealing * state.core.get_options().work_budget);
  const auto count_work = [&] {
    const uint64_t work_count = state.core.get_metrics().get_work_count();
    return static_cast<int64_t>(work_count - std::exchange(state.credited_work_count, work_count));
  };
  state.steal_credit = std::min(max_credit, state.steal_credit + count_work() / 4 + (is_tick ? max_credit : 0));
  const TimeUs now = state.core.get_time();
  for (auto& workers = state.touched_workers; !workers.empty() && state.steal_credit > 0;
       state.steal_credit -= count_work()) {
    const WorkerIndex index = workers.front();
    WorkerState& entry = state.workers[index];
    if (now >= entry.no_steal_until || entry.queued_slots > 2 * entry.searched_slots) {
      if (!entry.queues.empty() && find_thief(state, index)) continue;
      if (entry.idle_order && !state.backlogged_workers.empty()) find_victim(state, index);
      // The estimates change little in a small share of the worker's backlog.
      entry.no_steal_until =
          state.idle_workers.empty()
              ? 0
              : now + static_cast<TimeUs>(std::min(entry.listed_backlog_seconds / 32 + 0.002, 1.0) * kSecond);
      entry.searched_slots = entry.queued_slots;
    }
    entry.is_touched = false;
    workers.pop_front();
  }
}

}  // namespace handoff::policy
