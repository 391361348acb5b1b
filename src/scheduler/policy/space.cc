#include "scheduler/policy/space.h"

#include "scheduler/core/preloads.h"

namespace handoff::policy {
namespace {

constexpr Priority kNoUse = std::numeric_limits<Priority>::max();

// Returns the priority of the first pending task that will read the object on `worker`.
Priority find_next_use(PolicyState& state, Key key, WorkerIndex worker) {
  constexpr size_t kMaxConsumerCount = 64;
  const JobState& job = state.get_job(key);
  if (job.job.objects[get_index(key)].reference_count == 0) return kNoUse;
  const std::span<const TaskIndex> consumers = job.job.graph->get_consumers(get_index(key));
  if (consumers.size() > kMaxConsumerCount) return kPrefetchOffset / 2;
  state.commands.count_lookups(consumers.size());
  Priority next_use = kNoUse;
  for (const TaskIndex consumer : consumers) {
    const TaskPlacement& entry = job.tasks[consumer];
    if (entry.home != worker || job.job.get_row(consumer).state != TaskState::kPending) continue;
    const bool is_queued = entry.stage == Stage::kFetching || entry.stage == Stage::kRunnable;
    next_use = std::min(next_use, job.model.get_priority(consumer) + (is_queued ? 0 : kPrefetchOffset));
  }
  return next_use;
}

// Preloads what is_needed_copy and find_next_use read for the first kPreloadBatchSize of `keys`.
void preload_uses(const PolicyState& state, std::span<const Key> keys) {
  static constexpr size_t kMaxConsumerCount = 8;
  struct Use {
    const JobState* job = nullptr;
    ObjectIndex object = 0;
    std::span<const TaskIndex> consumers;
  };
  absl::InlinedVector<Use, kPreloadBatchSize> uses;
  for (const Key key : keys | std::views::take(kPreloadBatchSize)) {
    const bool has_same_job = !uses.empty() && uses.back().job->job.get_id() == get_job_id(key);
    uses.push_back({has_same_job ? uses.back().job : &state.get_job(key), get_index(key)});
    preload_value(uses.back().job->job.objects[get_index(key)]);
  }
  for (Use& use : uses) use.consumers = use.job->job.graph->get_consumers(use.object);
  preload_in_stages(
      uses,
      [](const Use& use) {
        if (!use.consumers.empty()) preload_value(use.consumers.front());
        preload_value(use.job->risks[use.job->job.graph->get_producer(use.object)].kept_copy_counts);
      },
      [](const Use& use) {
        for (const TaskIndex task : use.consumers | std::views::take(kMaxConsumerCount))
          preload_value(use.job->tasks[task].home);
      });
}

// Whether `object` needs all of its complete replicas. Its loss would reopen earlier tasks, which then run one at a
// time because later outputs fill the disks. The core still drops such a copy if no task can start otherwise.
bool is_needed_copy(const PolicyState& state, const JobState& job, ObjectIndex object) {
  const Object& entry = job.job.objects[object];
  return entry.reference_count > 0 && entry.present_count > 1 &&
         entry.present_count <= state.get_kept_copy_count(job, object);
}

// Jobs that each write over half of the disks take turns. Otherwise each would open a group and leave it half done.
bool waits_for_earlier_job(const PolicyState& state, const JobState& job) {
  static constexpr size_t kMaxJobCount = 8;
  const auto is_large = [&](const JobState& entry) {
    return static_cast<double>(entry.job.booking.future_bytes) > state.usable_capacity_bytes / 2;
  };
  const auto is_earlier = [&](JobId id) {
    const JobState& other = *state.find_job(id);
    return is_large(other) &&
           std::pair(other.negated_priority, id) < std::pair(job.negated_priority, job.job.get_id()) &&
           (!other.shared_queues.empty() || other.deferred_tasks.contains({Stage::kNotAdmitted, 0}));
  };
  return is_large(job) &&
         (std::ranges::any_of(state.deferring_jobs | std::views::take(kMaxJobCount), is_earlier) ||
          std::ranges::any_of(state.sharing_jobs | std::views::take(kMaxJobCount) | std::views::elements<3>,
                              is_earlier));
}

// Returns the output bytes of as many waiting tasks before `task` in the serial order as the cluster runs concurrently.
int64_t estimate_earlier_wave_bytes(const PolicyState& state, const JobState& job, TaskIndex task) {
  const auto bytes = static_cast<double>(job.waiting_output_bytes.get_sum(job.job.get_rank(task)));
  if (bytes == 0) return 0;
  const auto cpus = static_cast<double>(job.waiting_cpus.get_sum(job.job.get_rank(task)));
  return static_cast<int64_t>(bytes * std::min(1.0, static_cast<double>(state.usable_cpus) / cpus));
}

}  // namespace

double get_usable_bytes(const PolicyState& state, const WorkerEntry& worker) {
  return static_cast<double>(state.core.estimate_free_bytes(worker)) -
         kHeadroomShare * static_cast<double>(worker.capacity_bytes);
}

uint64_t count_absent_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.get_inputs(task))
    bytes += worker.has_present_replica(job.get_key(input)) ? 0 : job.get_size(input);
  return bytes;
}

double estimate_growth_bytes(const JobState& job, TaskIndex task) {
  double bytes = job.model.estimate_output_bytes(task);
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    bytes -= static_cast<double>(job.job.get_size(input)) / std::max(job.job.objects[input].reference_count, 1U);
  }
  return bytes;
}

bool is_leading_task(PolicyState& state, const JobState& job, TaskIndex task) {
  const JobPlan& plan = *job.job.plan;
  if (plan.task_groups[task] != plan.task_groups[plan.task_order[job.job.booking.front_rank]]) return false;
  const JobId leading_job = state.commands.find_leading_job();
  return leading_job == 0 || leading_job == job.job.get_id();
}

SpaceOrder get_space_order(PolicyState& state, JobId job, Priority priority) {
  return {job != state.commands.find_leading_job(), job, priority};
}

bool should_admit(PolicyState& state, JobState& job, TaskIndex task, int64_t extra_bytes) {
  const bool opens_group = job.tasks[task].home == kNone && job.tasks[task].part == kNone;
  if (opens_group && waits_for_earlier_job(state, job) && estimate_growth_bytes(job, task) > 0) return false;
  const Key key = job.job.get_key(task);
  const int64_t reserved_bytes = estimate_earlier_wave_bytes(state, job, task);
  return state.commands.is_admitted(key, extra_bytes + reserved_bytes) ||
         (reserved_bytes > 0 && estimate_growth_bytes(job, task) <= 0 && state.commands.is_admitted(key, extra_bytes));
}

bool make_space(PolicyState& state, const WorkerEntry& worker, uint64_t bytes, const JobState& job, TaskIndex task) {
  constexpr TimeUs kPausePerReplicaUs = 500;
  const auto has_space = [&](uint64_t moving_bytes) {
    return state.core.estimate_free_bytes(worker) + moving_bytes >= bytes &&
           worker.used_bytes <= worker.capacity_bytes + moving_bytes;
  };
  WorkerState& entry = state.workers[worker.index];
  if (has_space(0)) return true;
  if (entry.scan_delay > 0) return false;
  const bool is_stuck = worker.attempts.empty() && worker.incoming.transfer_count == 0;
  double movable_bytes = 0;
  if (is_stuck && worker.outgoing.transfer_count == 0 && is_leading_task(state, job, task) &&
      estimate_growth_bytes(job, task) <= 0) {
    state.commands.count_lookups(state.core.get_live_workers().size());
    for (const WorkerIndex index : state.core.get_live_workers()) {
      if (state.workers[index].is_usable)
        movable_bytes = std::max(movable_bytes, get_usable_bytes(state, state.core.get_worker(index)));
    }
  }
  const bool may_move = movable_bytes > 0;
  TimeUs& next_scan_at = entry.next_scan_at[is_stuck ? 1 : 0];
  if (state.core.get_time() < next_scan_at && !may_move) return false;
  const SpaceOrder order = get_space_order(state, job.job.get_id(), job.model.get_priority(task));
  std::vector<Key> inputs;
  for (const ObjectIndex input : job.job.get_inputs(task)) inputs.push_back(job.job.get_key(input));
  std::ranges::sort(inputs);
  // Few durable replicas may go, and it takes several lookups to find out.
  const bool skips_durable = !is_stuck && entry.scan_count++ % 16 != 0;
  std::vector<std::pair<Priority, Key>> candidates;
  std::vector<std::pair<EvictionCost, Key>> kept_candidates;  // Replicas of value that no task here needs.
  state.commands.count_lookups(worker.replicas.size() / 8 + inputs.size());
  std::vector<Key> keys;
  for (const auto& [key, replica] : worker.replicas) {
    if ((replica.is_only_copy && !may_move) || (replica.state == ReplicaState::kDurable && skips_durable) ||
        std::ranges::binary_search(inputs, key))
      continue;
    if (replica.is_present() || worker.downloads.at(key).source == kNone) keys.push_back(key);
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index % kPreloadBatchSize == 0) preload_uses(state, std::span(keys).subspan(index));
    const Key key = keys[index];
    if (is_needed_copy(state, state.get_job(key), get_index(key)) && worker.has_present_replica(key)) continue;
    if (const Job& owner = state.get_job(key).job; owner.objects[get_index(key)].reference_count == 0) {
      const std::optional<EvictionCost> cost = state.core.get_eviction_cost(key, worker);
      if (cost > EvictionCost::kNone) {
        if (is_stuck && cost == EvictionCost::kKeptLastCopy && find_next_use(state, key, worker.index) == kNoUse)
          kept_candidates.emplace_back(*cost, key);
        continue;
      }
    }
    // A replica that a task will read here is evicted only if waiting would not free space.
    const Priority next_use = find_next_use(state, key, worker.index);
    if (next_use == kNoUse || (is_stuck && get_space_order(state, get_job_id(key), next_use) > order))
      candidates.emplace_back(next_use, key);
  }
  std::ranges::sort(candidates, std::greater());
  std::erase_if(candidates, [&](const auto& candidate) {
    return has_space(0) || state.commands.evict_replica(candidate.second, worker.index);
  });
  uint64_t kept_bytes = 0;
  for (const auto& [cost, key] : kept_candidates) kept_bytes += worker.replicas.at(key).size_bytes;
  std::ranges::sort(kept_candidates);
  for (const auto& [cost, key] : kept_candidates) {
    if (has_space(0) || !has_space(kept_bytes)) break;
    kept_bytes -= worker.replicas.at(key).size_bytes;
    state.commands.evict_replica(key, worker.index);
  }
  if (has_space(0)) return true;
  entry.scan_delay = 1 + std::ssize(worker.replicas) / 32;
  next_scan_at = state.core.get_time() + std::min(2 * kSecond, kPausePerReplicaUs * std::ssize(worker.replicas));
  uint64_t moving_bytes = 0;
  for (const auto& [next_use, key] : candidates) {
    if (static_cast<double>(moving_bytes + worker.replicas.at(key).size_bytes) > movable_bytes ||
        has_space(moving_bytes) || !state.commands.move_replica(key, worker.index))
      break;
    moving_bytes += worker.replicas.at(key).size_bytes;
  }
  return false;
}

}  // namespace handoff::policy
