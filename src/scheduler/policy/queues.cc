#include "scheduler/policy/queues.h"

#include "scheduler/policy/fetch_requests.h"
#include "scheduler/policy/preloads.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

auto get_queue_key(const JobState& job, DemandKind kind) {
  return std::tuple(job.negated_priority, job.job.get_id(), kind);
}

std::pair<Stage, uint32_t> get_deferral_key(const JobState& job, TaskIndex task, Stage stage) {
  return {stage, stage == Stage::kThrottled ? job.job.graph->get_settings(task).array : 0};
}

DemandKind get_demand_kind(const Demand& demand, bool is_oversized) {
  uint64_t kind = uint64_t{demand.cpus} << 8 | (demand.is_exclusive ? 128 : 0) | std::bit_width(demand.memory_bytes);
  // Oversized tasks get 16 kinds per doubling of the memory, so that they block few tasks that fit more workers.
  if (is_oversized) kind = mix_bits(kind) + demand.memory_bytes / (std::bit_floor(demand.memory_bytes) / 16 + 1);
  for (const auto& [name, count] : demand.resources) kind = mix_bits(kind + std::hash<std::string>()(name) + count);
  return static_cast<DemandKind>(kind);
}

void update_job_order(PolicyState& state, JobState& job) {
  const auto order = job.shared_queues.empty() ? std::nullopt : std::optional(job.get_order());
  if (order == job.listed_order) return;
  if (job.listed_order) state.sharing_jobs.erase(*job.listed_order);
  if (order) state.sharing_jobs.insert(*order);
  job.listed_order = order;
}

void update_waiting_sums(JobState& job, TaskIndex task) {
  // Keeps the sum over millions of tasks within int64_t for any disk hint.
  constexpr double kMaxBytes = 0x1p40;
  TaskPlacement& entry = job.tasks[task];
  const bool is_waiting =
      (entry.stage >= Stage::kShared && entry.stage <= Stage::kRunnable) || entry.stage == Stage::kNotAdmitted;
  const auto bytes = static_cast<float>(is_waiting ? std::min(job.model.estimate_output_bytes(task), kMaxBytes) : 0);
  const uint32_t cpus = is_waiting ? job.job.graph->get_settings(task).cpus : 0;
  if (bytes == entry.waiting_bytes && cpus == entry.waiting_cpus) return;
  const uint32_t rank = job.job.get_rank(task);
  job.waiting_output_bytes.add_value(
      rank, static_cast<int64_t>(bytes) - static_cast<int64_t>(std::exchange(entry.waiting_bytes, bytes)));
  job.waiting_cpus.add_value(rank, int64_t{cpus} - std::exchange(entry.waiting_cpus, cpus));
}

void set_stage(JobState& job, TaskIndex task, Stage stage) {
  job.tasks[task].stage = stage;
  update_waiting_sums(job, task);
}

void count_placement(PolicyState& state, const TaskPlacement& entry, int sign) {
  if (entry.stage < Stage::kFetching || entry.stage > Stage::kAssigned) return;
  WorkerState& worker = state.workers[entry.home];
  double& slot_seconds = entry.stage == Stage::kAssigned ? worker.assigned_slot_seconds : worker.queued_slot_seconds;
  slot_seconds = std::max(0.0, slot_seconds + sign * double{entry.slot_seconds});
  if (entry.stage != Stage::kAssigned) {
    worker.queued_slots += sign * int64_t{entry.slot_count};
    state.queued_slots += sign * int64_t{entry.slot_count};
  }
  worker.changed_at = state.core.get_time();
  state.request_dispatch(entry.home);
}

void enter_stage(PolicyState& state, JobState& job, TaskIndex task, Stage stage) {
  TaskPlacement& entry = job.tasks[task];
  set_stage(job, task, stage);
  job.has_empty_problem = false;
  entry.slot_count = state.core.get_worker(entry.home).count_slots(job.job.get_demand(task));
  entry.slot_seconds = static_cast<float>(entry.slot_count * job.model.get_run_seconds(task));
  count_placement(state, entry, 1);
}

// A request without a ready task becomes a prefetch, which is dropped at its turn if its task has left.
void remove_waiter(PolicyState& state, const JobState& job, TaskIndex task) {
  const WorkerIndex home = job.tasks[task].home;
  WorkerState& worker = state.workers[home];
  --worker.fetching_task_count;
  state.commands.count_lookups(job.job.get_inputs(task).size());
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const Key key = job.job.get_key(input);
    const auto entry = worker.requests.find(key);
    if (entry == worker.requests.end()) continue;
    auto& waiters = entry->second.waiters;
    const auto waiter = std::ranges::lower_bound(waiters, task);
    if (waiter == waiters.end() || *waiter != task) continue;
    waiters.erase(waiter);
    if (!waiters.empty()) continue;
    edit_request(state, home, key,
                 [&](FetchRequest& request) { request.priority = job.tasks[task].priority + kPrefetchOffset; });
  }
}

}  // namespace

void count_open_task(PolicyState& state, JobState& job, TaskIndex task) {
  TaskPlacement& entry = job.tasks[task];
  const bool is_open = job.job.get_row(task).state <= TaskState::kAssigned;
  const auto seconds = static_cast<float>(is_open ? job.model.get_cpu_seconds(task) : 0);
  if (seconds == entry.open_seconds && entry.listed_home == (is_open ? entry.home : kNone)) return;
  const double old_seconds = std::exchange(entry.open_seconds, seconds);
  job.open_cpu_seconds += entry.open_seconds - old_seconds;
  state.open_cpu_seconds += entry.open_seconds - old_seconds;
  const WorkerIndex old_home = std::exchange(entry.listed_home, is_open ? entry.home : kNone);
  if (entry.listed_home != kNone) {
    if (job.homes.empty()) state.placed_jobs.insert(job.job.get_id());
    HomeTasks& tasks = job.homes[entry.listed_home];
    tasks.cpu_seconds += entry.open_seconds;
    if (old_home != entry.listed_home) tasks.ranks.insert(job.job.get_rank(task));
  }
  if (old_home == kNone) return;
  const auto tasks = job.homes.find(old_home);
  tasks->second.cpu_seconds -= old_seconds;
  if (old_home != entry.listed_home) tasks->second.ranks.erase(job.job.get_rank(task));
  if (tasks->second.ranks.empty()) job.homes.erase(tasks);
  if (job.homes.empty()) state.placed_jobs.erase(job.job.get_id());
}

void dequeue_task(PolicyState& state, JobState& job, TaskIndex task) {
  TaskPlacement& entry = job.tasks[task];
  if (entry.stage == Stage::kNone) return;
  count_placement(state, entry, -1);
  const Stage stage = entry.stage;
  set_stage(job, task, Stage::kNone);
  if (stage == Stage::kShared) {
    const auto queue = job.shared_queues.find(entry.kind);
    queue->second.erase(entry.priority);
    if (queue->second.empty()) job.shared_queues.erase(queue);
  } else if (stage == Stage::kFetching || stage == Stage::kRunnable) {
    auto& queues = state.workers[entry.home].queues;
    const auto queue = queues.find(get_queue_key(job, entry.kind));
    (stage == Stage::kFetching ? queue->second.fetching : queue->second.runnable).erase(entry.priority);
    if (queue->second.fetching.empty() && queue->second.runnable.empty()) queues.erase(queue);
    if (stage == Stage::kFetching) remove_waiter(state, job, task);
  } else if (stage != Stage::kAssigned) {
    const auto ranks = job.deferred_tasks.find(get_deferral_key(job, task, stage));
    ranks->second.erase(job.job.get_rank(task));
    if (ranks->second.empty()) job.deferred_tasks.erase(ranks);
    if (job.deferred_tasks.empty()) state.deferring_jobs.erase(job.job.get_id());
  }
  update_job_order(state, job);
}

void enqueue_task(PolicyState& state, JobState& job, TaskIndex task) {
  dequeue_task(state, job, task);
  TaskPlacement& entry = job.tasks[task];
  const Demand demand = job.job.get_demand(task);
  entry.priority = job.model.get_priority(task);
  entry.kind = 2 * get_demand_kind(demand, entry.is_oversized) + (estimate_growth_bytes(job, task) > 0 ? 1 : 0);
  if (state.get_home(job, task) == kNone || !state.core.get_worker(entry.home).can_fit(demand)) {
    entry.home = kNone;
    count_open_task(state, job, task);
    set_stage(job, task, Stage::kShared);
    job.shared_queues[entry.kind].insert(entry.priority);
    state.has_new_shared_tasks = true;
    return update_job_order(state, job);
  }
  WorkerState& worker = state.workers[entry.home];
  entry.absent_count = 0;
  state.commands.count_lookups(1 + job.job.get_inputs(task).size());
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    if (state.core.get_worker(entry.home).has_present_replica(job.job.get_key(input))) continue;
    ++entry.absent_count;
    auto& waiters = request_fetch(state, job.job, input, entry.home, entry.priority, task).waiters;
    waiters.insert(std::ranges::lower_bound(waiters, task), task);
  }
  worker.fetching_task_count += entry.absent_count > 0 ? 1 : 0;
  WorkerQueue& queue = worker.queues[get_queue_key(job, entry.kind)];
  (entry.absent_count > 0 ? queue.fetching : queue.runnable).insert(entry.priority);
  enter_stage(state, job, task, entry.absent_count > 0 ? Stage::kFetching : Stage::kRunnable);
}

void defer_task(PolicyState& state, JobState& job, TaskIndex task, Stage stage) {
  dequeue_task(state, job, task);
  set_stage(job, task, stage);
  job.deferred_tasks[get_deferral_key(job, task, stage)].insert(job.job.get_rank(task));
  state.deferring_jobs.insert(job.job.get_id());
}

void mark_assigned(PolicyState& state, JobState& job, TaskIndex task) {
  TaskPlacement& entry = job.tasks[task];
  const WorkerIndex worker = job.job.get_row(task).worker;
  if (entry.stage == Stage::kAssigned && entry.home == worker) return;
  if (entry.get_slot_kind() == job.reserved_kind) job.reservation = kNoReservation;
  dequeue_task(state, job, task);
  entry.has_left_part |= std::exchange(entry.home, worker) != worker;
  count_open_task(state, job, task);
  enter_stage(state, job, task, Stage::kAssigned);
}

void mark_reserved(PolicyState& state, JobState& job, TaskIndex task) {
  job.reserved_kind = job.tasks[task].get_slot_kind();
  if (job.reservation == kNoReservation) job.reservation = ++state.reservation_count;
  update_job_order(state, job);
}

bool refresh_task(PolicyState& state, JobState& job, TaskIndex task) {
  update_waiting_sums(job, task);
  const TaskPlacement& entry = job.tasks[task];
  if (entry.stage < Stage::kShared || entry.stage > Stage::kAssigned) return false;
  const bool has_new_priority = entry.stage != Stage::kAssigned && entry.priority != job.model.get_priority(task);
  if (has_new_priority) {
    enqueue_task(state, job, task);
  } else if (entry.stage != Stage::kShared) {
    count_placement(state, entry, -1);
    enter_stage(state, job, task, entry.stage);
  }
  return has_new_priority;
}

void move_task(PolicyState& state, JobState& job, TaskIndex task, WorkerIndex home) {
  const Stage stage = job.tasks[task].stage;
  // A task without inputs that exist, except for a reference, reads few tables.
  if (job.job.tasks[task].missing_input_count + 1 < job.job.get_inputs(task).size()) {
    if (job.tasks[task].home != kNone) preload_inputs(state, job, task, job.tasks[task].home);
    preload_inputs(state, job, task, home);
  }
  const bool is_queued = stage >= Stage::kShared && stage <= Stage::kRunnable;
  if (stage <= Stage::kAssigned) dequeue_task(state, job, task);
  if (const WorkerIndex old_home = std::exchange(job.tasks[task].home, home); old_home != kNone && old_home != home)
    withdraw_requests(state, job, task, old_home);
  count_open_task(state, job, task);
  if (is_queued && job.job.tasks[task].is_ready) enqueue_task(state, job, task);
  if (home != kNone && !job.job.tasks[task].is_ready) request_prefetches(state, job, task);
}

void finish_fetch(PolicyState& state, WorkerIndex index, Key key) {
  WorkerState& worker = state.workers[index];
  const auto waiters = std::move(worker.requests.at(key).waiters);
  erase_request(state, index, key);
  for (const TaskIndex task : waiters) {
    JobState& job = state.get_job(key);
    TaskPlacement& entry = job.tasks[task];
    if (--entry.absent_count > 0) continue;
    --worker.fetching_task_count;
    WorkerQueue& queue = worker.queues.at(get_queue_key(job, entry.kind));
    queue.fetching.erase(entry.priority);
    queue.runnable.insert(entry.priority);
    entry.stage = Stage::kRunnable;
    worker.retry_free_bytes = 0;  // Another task may use the headroom now.
    state.request_dispatch(index);
  }
}

void forget_job(PolicyState& state, JobId id) {
  const auto node = state.jobs.extract(id);
  if (!node) return;
  const JobState* job = node.mapped().get();
  for (const TaskPlacement& entry : job->tasks) {
    count_placement(state, entry, -1);
    if (entry.stage == Stage::kFetching) --state.workers[entry.home].fetching_task_count;
  }
  for (WorkerIndex index = 0; index < state.workers.size(); ++index) {
    WorkerState& worker = state.workers[index];
    worker.queues.erase(worker.queues.lower_bound({job->negated_priority, id, 0}),
                        worker.queues.upper_bound({job->negated_priority, id, kNone}));
    if (job->request_count == 0) continue;
    for (const Key key : list_sorted_keys(worker.requests)) {
      if (get_job_id(key) == id) erase_request(state, index, key);
    }
  }
  if (job->listed_order) state.sharing_jobs.erase(*job->listed_order);
  state.placed_jobs.erase(id);
  state.deferring_jobs.erase(id);
  state.outdated_jobs.erase(id);
  state.open_cpu_seconds = state.jobs.empty() ? 0 : state.open_cpu_seconds - job->open_cpu_seconds;
}

}  // namespace handoff::policy
