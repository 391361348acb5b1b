#include "scheduler/policy/problem_builder.h"

#include "scheduler/policy/locality.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

// Task::margin, and its increases for a task whose class has no sample yet: while its input sizes are unknown too, and
// once only its own run time and outputs are estimated from other classes.
constexpr float kMargin = 0.02;
constexpr float kUnknownMargin = 3;
constexpr float kUnknownRunTimeMargin = 0.3;
// An input with several readers is freed only after the last, so each frees less than its share.
constexpr float kSharedReleaseShare = 0.5;
// The cost of the rest of a download that has started, against that of a new one.
constexpr float kStartedDownloadShare = 0.8;
// The likelihood that a consumer outside the problem runs on another worker.
constexpr float kOutsideCopyShare = 0.7;

// Returns the seconds for which the job's tasks at `worker` occupy it.
double get_homed_seconds(const PolicyState& state, const JobState& job, WorkerIndex worker) {
  const auto entry = job.homes.find(worker);
  return entry == job.homes.end() ? 0
                                  : entry->second.cpu_seconds * state.cluster.get_slowdown(worker) /
                                        std::max(state.workers[worker].cpus, 1U);
}

// Returns whether the started attempts exceed the worker's slots, which proves that some of their commands have exited.
bool has_exited_attempts(const WorkerEntry& worker) {
  if (worker.used_slots <= worker.cpus) return false;
  uint32_t slot_count = 0;
  for (const Attempt& attempt : worker.attempts | std::views::values) {
    if (attempt.started_at != 0) slot_count += attempt.slot_count;
    if (slot_count > worker.cpus) return true;
  }
  return false;
}

// Returns the usable workers in the order in which they join the problem, with repetitions.
std::vector<WorkerIndex> rank_workers(PolicyState& state, const JobState& job) {
  constexpr size_t kInputSampleCount = 4;
  constexpr size_t kPeerSampleCount = 48;
  const TimeUs now = state.core.get_time();
  std::vector<std::pair<double, WorkerIndex>> loads;
  std::pair<double, WorkerIndex> first = {-1, kNone};
  for (const WorkerIndex index : state.core.get_live_workers()) {
    if (!state.workers[index].is_usable) continue;
    const double seconds = get_homed_seconds(state, job, index);
    loads.emplace_back(seconds + state.workers[index].queued_slot_seconds / state.workers[index].cpus, index);
    if (const auto home = job.homes.find(index); home != job.homes.end())
      first = std::max(first, {seconds * to_seconds(now - home->second.planned_at + 1), index});
  }
  state.commands.count_lookups(loads.size());
  if (first.second == kNone) return {};
  std::vector<WorkerIndex> workers = {first.second};
  const JobPlan& plan = *job.job.plan;
  const auto& ranks = job.homes.at(first.second).ranks;
  for (const uint32_t rank : {*ranks.begin(), *ranks.rbegin()}) {
    for (const ObjectIndex input : job.job.get_inputs(plan.task_order[rank]) | std::views::take(kInputSampleCount)) {
      const auto& holders = job.job.objects[input].holders;
      if (!holders.empty() && state.workers[holders.front()].is_usable) workers.push_back(holders.front());
    }
    const std::span<const TaskIndex> members = plan.get_group_tasks(plan.task_groups[plan.task_order[rank]]);
    for (size_t index = 0; index < members.size(); index += 1 + members.size() / kPeerSampleCount) {
      if (const WorkerIndex home = state.get_home(job, members[index]); home != kNone) workers.push_back(home);
    }
  }
  std::ranges::sort(loads);
  // Idle workers add little to a problem, so each busy one is followed by several from the other end.
  for (size_t index = 0; index < loads.size(); ++index) {
    workers.push_back(loads[index].second);
    if (index % 4 == 3) workers.push_back(loads[loads.size() - 1 - index / 4].second);
  }
  // The first of those precede the peers, which may fill the problem.
  if (loads.size() > 1) workers.insert(workers.begin() + 1, {loads[0].second, loads[1].second});
  return workers;
}

class ProblemBuilder {
 public:
  ProblemBuilder(PolicyState& state, JobState& job, ProblemKeys& keys)
      : state_(state),
        job_(job),
        core_job_(job.job),
        keys_(keys),
        worker_indexes_(state.workers.size(), kNoIndex),
        link_rate_(state.cluster.get_typical_link_rate()) {
    constexpr size_t kMaxWorkerCount = 256;
    // A problem that holds only part of a group's workers cannot see what its moves cost the others. But with a lower
    // mean run time, many tasks end while a large one is solved. See journal/final-tuning.md.
    constexpr double kShortTaskSeconds = 0.05;
    const bool has_short_tasks = job_.open_cpu_seconds < kShortTaskSeconds * core_job_.counts.open_task_count;
    const auto work_budget = static_cast<int64_t>(state_.core.get_options().work_budget);
    int64_t row_count = (has_short_tasks ? 10 : 40) * work_budget;
    const int64_t max_worker_rows = 5 * work_budget / 2;
    for (const WorkerIndex worker : rank_workers(state_, job_)) {
      if (row_count < max_worker_rows / 2 || keys_.workers.size() == kMaxWorkerCount) break;
      if (worker_indexes_[worker] == kNoIndex) row_count -= add_worker(worker, max_worker_rows);
    }
    std::ranges::sort(ordered_tasks_);
    task_indexes_.reserve(ordered_tasks_.size());
    object_indexes_.reserve(input_count_);
    problem_.objects.reserve(input_count_);
  }

  std::optional<PlacementProblem> build_slice() {
    for (size_t index = 0; index < keys_.workers.size(); ++index) {
      if (state_.workers[keys_.workers[index]].cpus == problem_.workers[index].slot_count) continue;
      keys_ = {};
      job_.has_new_work = true;
      return PlacementProblem();
    }
    worker_indexes_.resize(state_.workers.size(), kNoIndex);
    size_t row_count = 0;
    for (; next_task_index_ < ordered_tasks_.size(); ++next_task_index_) {
      if (row_count > 2 * state_.core.get_options().work_budget) return count_new_entries(), std::nullopt;
      const TaskIndex task = job_.model.get_task(ordered_tasks_[next_task_index_].second);
      // Serial cache misses on the rows of the inputs would take a third of the time.
      for (const ObjectIndex input : core_job_.get_inputs(task)) {
        __builtin_prefetch(&core_job_.get_object_row(input).attempt);
        __builtin_prefetch(&core_job_.objects[input].is_available);
      }
      add_task(task);
      row_count += 1 + core_job_.get_inputs(task).size();
    }
    for (; next_producer_index_ < keys_.tasks.size(); ++next_producer_index_) {
      if (row_count > 4 * state_.core.get_options().work_budget) return count_new_entries(), std::nullopt;
      add_outside_copies(keys_.tasks[next_producer_index_]);
      row_count += 1 + core_job_.graph->get_output_count(keys_.tasks[next_producer_index_]);
    }
    add_other_work();
    add_unclaimed_work();
    problem_.open_work_share = static_cast<float>(job_.open_cpu_seconds / job_.model.get_total_cpu_seconds());
    problem_.cross_zone_factor = static_cast<float>(state_.zones.get_cross_zone_factor());
    problem_.class_count = std::max<size_t>(class_indexes_.size(), 1);
    problem_.cpu_seconds_per_byte = static_cast<float>(state_.cluster.get_cpu_seconds_per_byte());
    problem_.store_seconds_per_byte = static_cast<float>(state_.cluster.get_store_seconds_per_byte());
    problem_.pair_share = static_cast<float>(state_.cluster.get_pair_rate() / link_rate_);
    count_new_entries();
    return std::move(problem_);
  }

 private:
  void count_new_entries() {
    const size_t entry_count = problem_.tasks.size() + problem_.objects.size();
    state_.commands.count_lookups(entry_count - std::exchange(counted_entry_count_, entry_count));
  }

  uint32_t find_worker(WorkerIndex worker) const { return worker == kNone ? kNoIndex : worker_indexes_[worker]; }

  // Adds the worker with its first tasks, and returns the rows that those take.
  int64_t add_worker(WorkerIndex index, int64_t max_row_count) {
    constexpr int64_t kRowsPerTask = 4;
    const WorkerEntry& worker = state_.core.get_worker(index);
    const WorkerState& entry = state_.workers[index];
    worker_indexes_[index] = keys_.workers.size();
    keys_.workers.push_back(index);
    double later_seconds = 0;
    int64_t row_count = 0;
    if (const auto home = job_.homes.find(index); home != job_.homes.end()) {
      home->second.planned_at = state_.core.get_time();
      later_seconds = home->second.cpu_seconds;
      for (auto rank = home->second.ranks.begin(); rank != home->second.ranks.end() && row_count < max_row_count;
           ++rank) {
        const TaskIndex task = core_job_.plan->task_order[*rank];
        ordered_tasks_.emplace_back(job_.tasks[task].stage != Stage::kAssigned, job_.model.get_priority(task));
        later_seconds -= job_.tasks[task].open_seconds;
        input_count_ += core_job_.get_inputs(task).size();
        row_count += kRowsPerTask + std::ssize(core_job_.get_inputs(task)) + core_job_.graph->get_output_count(task);
      }
    }
    // A blocked worker is expected to stay blocked for this many times its wait so far.
    constexpr double kWaitFactor = 2;
    const TimeUs now = state_.core.get_time();
    const double slowdown = state_.cluster.get_slowdown(index);
    problem_.workers.push_back({
        .slot_count = worker.cpus,
        .zone = state_.zones.get_zone(index),
        .slowdown = static_cast<float>(slowdown),
        .cpu_slowdown = static_cast<float>(state_.cluster.get_cpu_slowdown(index)),
        .link_rate = static_cast<float>(state_.cluster.get_sustained_rate(index)),
        .start_seconds =
            static_cast<float>(entry.blocked_since == 0 ? 0 : kWaitFactor * to_seconds(now - entry.blocked_since)),
        .later_seconds = static_cast<float>(std::max(0.0, later_seconds) * slowdown / worker.cpus),
        .lifetime_seconds = static_cast<float>(state_.get_lifetime_seconds(index)),
        .free_bytes = static_cast<float>(std::max(0.0, get_usable_bytes(state_, worker))),
        .capacity_bytes = static_cast<float>(worker.capacity_bytes + 1),
        .outgoing_bytes = static_cast<float>(entry.outgoing.requested_bytes),
        .can_claim = !state_.sharing_jobs.empty() && !entry.is_starving(),
    });
    return row_count;
  }

  // Returns when the inputs of `task` that come from outside the problem will exist. Returns nothing if the task is
  // beyond the next barrier, or waits for something that has no predictable end.
  std::optional<double> estimate_ready_seconds(TaskIndex task) const {
    if (job_.tasks[task].stage > Stage::kAssigned) return std::nullopt;
    if (core_job_.tasks[task].missing_input_count == 0) {
      return core_job_.tasks[task].is_ready ? std::optional(0) : std::nullopt;
    }
    const auto& groups = core_job_.plan->task_groups;
    double seconds = 0;
    for (const ObjectIndex input : core_job_.get_inputs(task)) {
      const TaskIndex producer = core_job_.graph->get_producer(input);
      if (core_job_.objects[input].is_available || task_indexes_.contains(producer)) continue;
      if (core_job_.get_row(producer).state == TaskState::kSaving) {
        seconds =
            std::max(seconds, state_.cluster.get_store_seconds_per_byte() * job_.model.estimate_output_bytes(producer));
        continue;
      }
      const WorkerIndex home = state_.get_home(job_, producer);
      const Stage stage = job_.tasks[producer].stage;
      const bool is_elsewhere = home != kNone && worker_indexes_[home] == kNoIndex;
      if (stage != Stage::kAssigned && (groups[producer] != groups[task] || (!is_elsewhere && stage != Stage::kShared)))
        return std::nullopt;
      const TimeUs expected_us = is_elsewhere ? job_.tasks[producer].expected_end - state_.core.get_time() : 0;
      seconds = std::max(seconds, std::max(job_.model.get_run_seconds(producer), to_seconds(expected_us)) / 2);
    }
    return seconds;
  }

  float get_margin(TaskIndex task) const {
    if (job_.model.has_sample(task)) return kMargin;
    return kMargin +
           (job_.model.has_any_sample() && core_job_.tasks[task].is_ready ? kUnknownRunTimeMargin : kUnknownMargin);
  }

  void add_task(TaskIndex task) {
    const TaskPlacement& placement = job_.tasks[task];
    if (find_worker(placement.listed_home) == kNoIndex) return;  // It has ended or moved since the first slice.
    const WorkerEntry& home = state_.core.get_worker(placement.listed_home);
    const bool is_assigned = placement.stage == Stage::kAssigned;
    const std::optional<double> ready_seconds = is_assigned ? 0 : estimate_ready_seconds(task);
    const auto attempt = home.attempts.find(core_job_.get_key(task));
    if (!ready_seconds || is_assigned != (attempt != home.attempts.end()) || !home.can_fit(core_job_.get_demand(task)))
      return;
    const double output_bytes = job_.model.estimate_output_bytes(task);
    PlacementProblem::Task entry = {
        .worker = worker_indexes_[home.index],
        .demand = find_demand(task),
        .task_class =
            class_indexes_.try_emplace(core_job_.plan->task_classes[task], class_indexes_.size()).first->second,
        .run_seconds =
            static_cast<float>(is_assigned ? estimate_remaining_seconds(state_, home, attempt->first, attempt->second)
                                           : job_.model.get_run_seconds(task)),
        .cpu_seconds = static_cast<float>(job_.model.estimate_cpu_time(task) +
                                          state_.cluster.get_cpu_seconds_per_output_byte() * output_bytes),
        .ready_seconds = static_cast<float>(*ready_seconds),
        .output_bytes = static_cast<float>(output_bytes),
        .margin = get_margin(task),
        .is_assigned = is_assigned,
    };
    if (is_assigned)
      entry.cpu_seconds *= std::min(1.0F, entry.run_seconds / static_cast<float>(job_.model.get_run_seconds(task)));
    for (const ObjectIndex input : is_assigned ? std::span<const ObjectIndex>() : core_job_.get_inputs(task)) {
      const uint32_t object = find_object(input);
      problem_.inputs.values.push_back(object);
      if (core_job_.objects[input].reference_count == 1)
        entry.released_bytes += problem_.objects[object].bytes;
      else
        entry.released_bytes += kSharedReleaseShare * problem_.objects[object].bytes /
                                static_cast<float>(std::max(core_job_.objects[input].reference_count, 1U));
    }
    problem_.inputs.finish_list();
    task_indexes_.emplace(task, keys_.tasks.size());
    keys_.tasks.push_back(task);
    keys_.homes.push_back(home.index);
    problem_.tasks.push_back(entry);
    if (placement.stage >= Stage::kFetching) own_slot_seconds_[home.index] += placement.slot_seconds;
  }

  uint32_t find_demand(TaskIndex task) {
    const Demand demand = core_job_.get_demand(task);
    const auto [entry, is_new] =
        demands_.try_emplace(std::tuple(demand.cpus, demand.memory_bytes, demand.resources.data(),
                                        core_job_.tasks[task].failed_worker, demand.is_exclusive),
                             demands_.size());
    if (!is_new) return entry->second;
    for (const WorkerIndex index : keys_.workers) {
      const WorkerEntry& worker = state_.core.get_worker(index);
      // A plan knows only slots, so an import counts as taking one.
      uint64_t slot_count = worker.can_fit(demand) ? std::max(worker.count_slots(demand), 1U) : 0;
      // The units of a resource limit how many such tasks run at a time.
      for (const ResourceCount& resource : slot_count == 0 ? std::span<const ResourceCount>() : demand.resources) {
        if (resource.count > 0)
          slot_count = std::max(slot_count, worker.cpus * resource.count / worker.resources.at(resource.name));
      }
      problem_.is_avoided.push_back(is_avoided(core_job_, task, worker));
      problem_.slot_counts.push_back(std::min<uint64_t>(slot_count, worker.cpus));
    }
    return entry->second;
  }

  // Before any size is known, moving a task's outputs is assumed to take as long as the task.
  double estimate_size(ObjectIndex object) const {
    const double bytes = job_.model.estimate_size(object);
    const TaskIndex producer = core_job_.graph->get_producer(object);
    if (bytes > 0 || job_.model.has_sample(producer)) return bytes;
    return job_.model.get_run_seconds(producer) * link_rate_ / core_job_.graph->get_output_count(producer);
  }

  uint32_t find_object(ObjectIndex index) {
    const auto [entry, is_new] = object_indexes_.try_emplace(index, problem_.objects.size());
    if (!is_new) return entry->second;
    const Object& core_object = core_job_.objects[index];
    PlacementProblem::Object& object = problem_.objects.emplace_back();
    object.bytes = static_cast<float>(estimate_size(index));
    // A source sends about two copies, and its receivers relay the others.
    const auto copy_count = static_cast<float>(std::min(core_object.reference_count, state_.usable_worker_count));
    object.relay_share = 1 - 2 / std::max(copy_count, 2.0F);
    if (!core_job_.can_prefetch(index)) {
      const auto producer = task_indexes_.find(core_job_.graph->get_producer(index));
      if (producer != task_indexes_.end()) object.producer = producer->second;
      return entry->second;
    }
    const Key key = core_job_.get_key(index);
    for (const WorkerIndex holder : core_object.holders) {
      object.holder_zones.set(state_.zones.get_zone(holder) % object.holder_zones.size());
      const uint32_t worker = worker_indexes_[holder];
      if (worker == kNoIndex) continue;
      const Download* download =
          core_object.holders.size() == 1 ? nullptr : state_.core.get_worker(holder).find_download(key);
      // An object that is on its way costs less than any other, even before its first byte has been reported.
      object.copies.push_back(
          {worker, 0,
           download == nullptr
               ? 0
               : kStartedDownloadShare * std::max(0.0F, object.bytes - static_cast<float>(download->received_bytes))});
      if (download == nullptr &&
          (object.source == kNoIndex || problem_.workers[worker].link_rate > problem_.workers[object.source].link_rate))
        object.source = worker;
    }
    if (core_object.present_count > 2) object.relay_share = 1;
    return entry->second;
  }

  // Counts the bytes that `task` will send to consumers outside the problem. Those beyond the next barrier count too,
  // because they would have to spread whatever the problem gathers on few workers.
  void add_outside_copies(TaskIndex task) {
    constexpr size_t kMaxSampleCount = 64;
    constexpr size_t kMaxConsumerCount = 2;
    const auto is_outside = [&](TaskIndex consumer) {
      return core_job_.get_row(consumer).state == TaskState::kPending && !task_indexes_.contains(consumer);
    };
    float& tail_seconds = problem_.tasks[task_indexes_.at(task)].tail_seconds;
    for (const TaskIndex consumer :
         core_job_.plan->task_consumers[task] | std::views::take(kMaxSampleCount) | std::views::filter(is_outside))
      tail_seconds = std::max(tail_seconds, static_cast<float>(job_.model.get_bottom_level(consumer)));
    if (tail_seconds == 0) return;
    for (const ObjectIndex output : core_job_.get_outputs(task)) {
      const auto count = std::ranges::count_if(
          core_job_.graph->get_consumers(output) | std::views::take(kMaxConsumerCount), is_outside);
      if (count > 0)
        problem_.objects[find_object(output)].outside_copy_count = kOutsideCopyShare * static_cast<float>(count);
    }
  }

  // Returns for how long the unclaimed parts that have a ready task would occupy all workers.
  double estimate_unclaimed_seconds() const {
    constexpr size_t kMaxMemberCount = 4096;
    if (state_.sharing_jobs.size() > (job_.shared_queues.empty() ? 0 : 1)) return std::numeric_limits<float>::max();
    double seconds = 0;
    size_t member_count = 0;
    size_t shared_count = 0;
    size_t covered_count = 0;
    absl::flat_hash_set<TaskIndex> first_members;
    for (const auto& [kind, queue] : job_.shared_queues) {
      shared_count += queue.size();
      for (auto next = queue.begin(); next != queue.end() && member_count < kMaxMemberCount; ++next) {
        const std::span<const TaskIndex> members = job_.get_part_tasks(job_.model.get_task(*next));
        if (!first_members.insert(members.front()).second) continue;
        member_count += members.size();
        for (const TaskIndex member : members | std::views::take(kMaxMemberCount)) {
          if (state_.get_home(job_, member) == kNone) seconds += job_.tasks[member].open_seconds;
          if (job_.tasks[member].stage == Stage::kShared) ++covered_count;
        }
      }
    }
    return seconds * static_cast<double>(shared_count) /
           static_cast<double>(std::max<size_t>(covered_count, 1) * state_.usable_cpus);
  }

  // The workers' sums include the problem's own tasks and transfers, which the timeline counts by itself.
  void add_other_work() {
    double max_seconds = 0;
    for (const WorkerIndex index : keys_.workers)
      max_seconds = std::max(max_seconds, get_homed_seconds(state_, job_, index));
    for (const WorkerIndex index : keys_.workers) {
      const WorkerState& entry = state_.workers[index];
      // Jobs share the workers, so another one delays this one by no more than its own work.
      if (state_.jobs.size() > 1) {
        const double seconds = entry.queued_slot_seconds + entry.assigned_slot_seconds - own_slot_seconds_[index];
        problem_.workers[worker_indexes_[index]].start_seconds +=
            static_cast<float>(std::clamp(seconds / entry.cpus, 0.0, max_seconds));
      }
      for (const auto& [source, queue] : entry.sources) {
        if (worker_indexes_[source] != kNoIndex)
          problem_.workers[worker_indexes_[source]].outgoing_bytes -= static_cast<float>(queue.requested_bytes);
      }
    }
  }

  // The workers with the least to do will claim the tasks without a home, so they are less idle than they seem.
  void add_unclaimed_work() {
    problem_.unclaimed_seconds = static_cast<float>(estimate_unclaimed_seconds());
    const auto worker_count = static_cast<double>(keys_.workers.size());
    double mean_seconds = 0;
    for (const WorkerIndex index : keys_.workers) mean_seconds += get_homed_seconds(state_, job_, index) / worker_count;
    const auto get_deficit = [&](size_t worker) {
      const double seconds = mean_seconds - get_homed_seconds(state_, job_, keys_.workers[worker]);
      return problem_.workers[worker].can_claim ? std::max(0.0, seconds) : 0;
    };
    double total_deficit = 1e-9;
    for (size_t worker = 0; worker < keys_.workers.size(); ++worker) total_deficit += get_deficit(worker);
    const double share = std::min(1.0, problem_.unclaimed_seconds * worker_count / total_deficit);
    for (size_t worker = 0; worker < keys_.workers.size(); ++worker)
      problem_.workers[worker].later_seconds += static_cast<float>(share * get_deficit(worker));
  }

  PolicyState& state_;
  JobState& job_;
  const Job& core_job_;
  ProblemKeys& keys_;
  PlacementProblem problem_;
  std::vector<uint32_t> worker_indexes_;  // By WorkerIndex.
  const double link_rate_;
  std::vector<std::pair<bool, Priority>> ordered_tasks_;
  size_t next_task_index_ = 0;      // In `ordered_tasks_`.
  size_t next_producer_index_ = 0;  // In `keys_.tasks`, for add_outside_copies.
  size_t counted_entry_count_ = 0;  // The tasks and objects that earlier slices have added.
  size_t input_count_ = 0;          // Of `ordered_tasks_`.
  absl::flat_hash_map<TaskIndex, uint32_t> task_indexes_;
  absl::flat_hash_map<ObjectIndex, uint32_t> object_indexes_;
  absl::flat_hash_map<uint32_t, uint32_t> class_indexes_;  // By class.
  absl::flat_hash_map<std::tuple<uint32_t, uint64_t, const ResourceCount*, WorkerIndex, bool>, uint32_t> demands_;
  absl::flat_hash_map<WorkerIndex, double> own_slot_seconds_;
};

}  // namespace

ProblemBuild start_problem_build(PolicyState& state, JobState& job, ProblemKeys& keys) {
  return [builder = std::make_shared<ProblemBuilder>(state, job, keys)] { return builder->build_slice(); };
}

double estimate_remaining_seconds(PolicyState& state, const WorkerEntry& worker, Key task, const Attempt& attempt) {
  JobState& job = state.get_job(task);
  if (attempt.started_at == 0) return job.model.get_run_seconds(get_index(task));
  const double elapsed_seconds =
      to_seconds(state.core.get_time() - attempt.started_at) / state.cluster.get_slowdown(worker.index);
  // An exit is known only from the attempt's report, and the wait for a slow sync must not count as run time.
  if (has_exited_attempts(worker)) return std::max(0.0, job.model.get_run_seconds(get_index(task)) - elapsed_seconds);
  job.model.add_lower_bound(get_index(task), elapsed_seconds - state.cluster.get_report_seconds());
  if (job.model.is_outdated()) state.outdated_jobs.insert(get_job_id(task));
  return job.model.estimate_remaining_seconds(get_index(task), elapsed_seconds);
}

}  // namespace handoff::policy
