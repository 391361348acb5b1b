#include "scheduler/policy/steal_plan.h"

#include "scheduler/policy/loads.h"
#include "scheduler/policy/locality.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

constexpr size_t kMaxQueueCount = 4;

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

// A worker and its load.
struct Side {
  const WorkerEntry& worker;
  Load load;
};

Side measure_side(PolicyState& state, WorkerIndex index) {
  Side side = {state.core.get_worker(index), measure_load(state, state.core.get_worker(index))};
  // As with run times, the wait so far predicts the rest.
  if (const WorkerState& entry = state.workers[index]; entry.blocked_since != 0) {
    side.load.start_seconds =
        std::max(entry.blocked_seconds, 2 * to_seconds(state.core.get_time() - entry.blocked_since));
  }
  return side;
}

// Moves tasks from the victim's load to the thief's, one at a time.
class Batch {
 public:
  // `tasks` are the end of `queue`, the last one first, and must outlive the batch.
  Batch(PolicyState& state, const JobState& job, const WorkerQueue& queue, std::span<const TaskIndex> tasks,
        const Side& thief, const Side& victim)
      : state_(state),
        cluster_(state.cluster),
        job_(job),
        tasks_(tasks),
        thief_(thief),
        victim_(victim),
        cut_(state, job, victim.worker.index),
        victim_cost_(estimate_input_cost(state, job, tasks[0], victim.worker)),
        pair_rate_(std::min({cluster_.get_link_rate(thief.worker.index), cluster_.get_link_rate(victim.worker.index),
                             cluster_.get_pair_rate()})),
        free_bytes_(is_leading_task(state, job, tasks[0])
                        ? static_cast<double>(state.core.estimate_free_bytes(thief.worker))
                        : get_spare_bytes(state, thief.worker)) {
    constexpr size_t kMaxSampleCount = 8;
    // A byte occupies two workers, takes a task away from its consumers, and was judged by noisy rates.
    constexpr double kBytePriceFactor = 6;
    if (queue.runnable.empty() && victim.worker.attempts.empty()) {
      victim_.load.start_seconds +=
          estimate_input_cost(state, job, job.model.get_task(*queue.fetching.begin()), victim.worker).arrival_seconds;
    }
    const std::span<const TaskIndex> samples = tasks.first(std::min(tasks.size(), kMaxSampleCount));
    for (const TaskIndex task : samples)
      task_exported_bytes_ += estimate_exported_bytes(state, job, task) / static_cast<double>(samples.size());
    victim_.load.exported_bytes =
        task_exported_bytes_ * static_cast<double>(queue.runnable.size() + queue.fetching.size());
    victim_.load.run_seconds = job.model.get_run_seconds(tasks[0]);
    // On a full disk, each task that takes space waits for as many bytes to leave. Their consumers may in turn wait
    // for these tasks. The thief keeps half of its space for the consumers that follow.
    if (victim.worker.used_slots < victim.worker.cpus &&
        get_spare_bytes(state, victim.worker) < job.model.estimate_output_bytes(tasks[0]) &&
        get_spare_bytes(state, thief.worker) >= job.model.estimate_output_bytes(tasks[0]) &&
        4 * get_spare_bytes(state, thief.worker) > static_cast<double>(thief.worker.capacity_bytes)) {
      task_wait_seconds_ =
          kBytePriceFactor * std::max(0.0, estimate_growth_bytes(job, tasks[0])) / cluster_.get_typical_link_rate();
      victim_.load.start_seconds +=
          task_wait_seconds_ * static_cast<double>(queue.runnable.size() + queue.fetching.size());
      if (task_wait_seconds_ > 0) growth_factor_ = 2;
    }
    initial_seconds_ = estimate_victim_seconds();
    // A further byte delays other tasks as far as the victim's link is busy, and takes CPU time at both ends.
    const double rate = cluster_.get_typical_link_rate();
    const double link_share =
        std::min(1.0, std::max(victim.load.incoming_bytes, victim.load.outgoing_bytes) / rate / initial_seconds_);
    byte_price_ =
        std::max(kBytePriceFactor * link_share / rate, 2 * cluster_.get_cpu_seconds_per_byte() / victim.worker.cpus);
  }

  // Returns false if neither this task nor any later one can be worth taking. The batch is then unusable.
  bool add_task() {
    // Two estimates can each favour the other's worker by more than any margin.
    constexpr uint8_t kMaxStealCount = 32;
    const TaskIndex task = tasks_[count_++];
    if (job_.tasks[task].steal_count >= kMaxStealCount) return false;
    const Demand demand = job_.job.get_demand(task);
    const WorkerEntry& thief = thief_.worker;
    if (!thief.can_fit(demand) || is_avoided(job_.job, task, thief)) return false;
    const InputCost cost = estimate_input_cost(state_, job_, task, thief, victim_.worker.index, &counted_inputs_);
    if (cost.bytes + job_.model.estimate_output_bytes(task) > free_bytes_) return false;
    free_bytes_ -= growth_factor_ * std::max(0.0, estimate_growth_bytes(job_, task));
    Load& load = thief_.load;
    load.run_seconds = job_.model.get_run_seconds(task);
    if (count_ == 1) {
      // A thief that waits for downloads takes only what it can run meanwhile.
      if (thief.used_slots + thief.count_slots(demand) > thief.cpus ||
          !thief.has_resources(demand, thief.used_resources) ||
          2 * cost.arrival_seconds + load.run_seconds > estimate_idle_seconds(state_, thief)) {
        return false;
      }
      load.start_seconds += cost.arrival_seconds;
    }
    peer_bytes_ += cost.bytes_from_peer;
    added_bytes_ += cost.shared_bytes - victim_cost_.shared_bytes;
    cut_.add_task(task);
    load.slot_seconds += thief.count_slots(demand) * load.run_seconds;
    load.incoming_bytes += cost.bytes;
    load.exported_bytes += task_exported_bytes_;
    load.arrival_seconds = std::max({load.arrival_seconds, cost.arrival_seconds, peer_bytes_ / pair_rate_});
    victim_.load.start_seconds -= task_wait_seconds_;
    victim_.load.slot_seconds -= job_.tasks[task].slot_seconds;
    victim_.load.incoming_bytes -= victim_cost_.shared_bytes;
    victim_.load.outgoing_bytes += cost.bytes_from_peer;
    victim_.load.exported_bytes -= task_exported_bytes_;
    if (count_ < tasks_.size()) victim_cost_ = estimate_input_cost(state_, job_, tasks_[count_], victim_.worker);
    return cluster_.estimate_finish_seconds(thief, load) < initial_seconds_;
  }

  double estimate_gain_seconds() const {
    return initial_seconds_ - std::max(estimate_victim_seconds(), estimate_thief_seconds()) -
           byte_price_ * std::max(0.0, added_bytes_ + cut_.get_bytes());
  }

 private:
  double estimate_victim_seconds() const {
    if (count_ == tasks_.size()) return 0;
    Load load = victim_.load;
    load.arrival_seconds = victim_cost_.arrival_seconds;
    load.incoming_bytes += cut_.get_bytes();
    return cluster_.estimate_finish_seconds(victim_.worker, load);
  }

  // Until the outputs are where their consumers run. The margin grows with each move, so that no task moves to and fro.
  double estimate_thief_seconds() const {
    constexpr double kInputMargin = 0.1;
    constexpr double kExportMargin = 0.3;
    Load load = thief_.load;
    const double margin_seconds =
        (kInputMargin + job_.tasks[tasks_[0]].steal_count) * (load.arrival_seconds + cluster_.get_report_seconds()) +
        kExportMargin * load.exported_bytes / cluster_.get_link_rate(thief_.worker.index);
    const double cut_seconds = cut_.get_bytes() / pair_rate_;
    load.exported_bytes += cut_.get_bytes();
    return std::max(cluster_.estimate_finish_seconds(thief_.worker, load) + margin_seconds +
                        cut_seconds / static_cast<double>(count_),
                    load.start_seconds + load.run_seconds + cut_seconds);
  }

  PolicyState& state_;
  const ClusterModel& cluster_;
  const JobState& job_;
  const std::span<const TaskIndex> tasks_;
  Side thief_;
  Side victim_;
  CutCounter cut_;
  absl::flat_hash_set<ObjectIndex> counted_inputs_;
  InputCost victim_cost_;  // Of the last task that stays.
  const double pair_rate_;
  double free_bytes_;  // Of the thief.
  size_t count_ = 0;
  double task_exported_bytes_ = 0;
  double task_wait_seconds_ = 0;  // For disk space on the victim.
  double growth_factor_ = 1;
  double initial_seconds_ = 0;
  double byte_price_ = 0;
  double added_bytes_ = 0;
  double peer_bytes_ = 0;
};

}  // namespace

void plan_steal(PolicyState& state, WorkerIndex thief, WorkerIndex victim, Steal& best) {
  constexpr size_t kMaxBatchSize = 512;
  constexpr double kMaxBacklogRatio = 0.4;
  const WorkerState& thief_entry = state.workers[thief];
  const WorkerState& victim_entry = state.workers[victim];
  if (thief == victim || victim_entry.queues.empty() || !thief_entry.idle_order) return;
  const double thief_backlog_seconds =
      thief_entry.busy_seconds - thief_entry.assigned_slot_seconds / std::max(thief_entry.cpus, 1U);
  if (thief_backlog_seconds > kMaxBacklogRatio * victim_entry.busy_seconds && victim_entry.blocked_since == 0) return;
  const Side victim_side = measure_side(state, victim);
  const Side thief_side = measure_side(state, thief);
  // The other idle workers get their shares too.
  const size_t thief_count =
      std::max<size_t>(1, state.idle_workers.size() / std::max<size_t>(state.backlogged_workers.size(), 1));
  for (const auto& [key, queue] : victim_entry.queues | std::views::take(kMaxQueueCount)) {
    JobState& job = *state.find_job(std::get<1>(key));
    const size_t fair_count = 1 + (queue.runnable.size() + queue.fetching.size()) / thief_count;
    const size_t max_count = std::min(kMaxBatchSize, std::max<size_t>(thief_entry.cpus, fair_count));
    std::vector<TaskIndex> tasks = list_last_tasks(job, queue, max_count + 1);
    Batch batch(state, job, queue, tasks, thief_side, victim_side);
    size_t best_count = 0;
    for (size_t count = 1; count <= std::min(max_count, tasks.size()) && batch.add_task(); ++count) {
      const double gain_seconds = batch.estimate_gain_seconds();
      if (gain_seconds <= best.gain_seconds + 1e-6) continue;
      best.gain_seconds = gain_seconds;
      best_count = count;
    }
    tasks.resize(best_count);
    if (best_count > 0) best = {&job, thief, std::move(tasks), best.gain_seconds};
  }
}

}  // namespace handoff::policy
