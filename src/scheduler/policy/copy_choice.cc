#include "scheduler/policy/copy_choice.h"

namespace handoff::policy {
namespace {

// An object with copies on this many workers gets no further one.
constexpr size_t kMaxCopyCount = 6;

double get_cpus_per_worker(const PolicyState& state) {
  return static_cast<double>(state.usable_cpus + 1) / (state.usable_worker_count + 1);
}

// Returns the time that one worker would have needed for the job's attempts so far.
double estimate_task_seconds(const PolicyState& state, const Job& job) {
  return to_seconds(static_cast<TimeUs>(job.totals.task_time_us())) / get_cpus_per_worker(state);
}

// Returns the price of a copy: the time for which it takes a link. That weighs more the more the links limit the job,
// because the copy then delays inputs at both of its ends.
double get_copy_seconds(const PolicyState& state, const Job& job, ObjectIndex object) {
  constexpr double kOverheadSeconds = 1e-3;
  constexpr double kMaxCongestionFactor = 12;
  const double link_rate = state.cluster.get_typical_link_rate();
  const double link_seconds = static_cast<double>(job.totals.bytes_written()) / link_rate;
  const double link_share = link_seconds / std::max(link_seconds + estimate_task_seconds(state, job), 1e-9);
  return static_cast<double>(job.get_size(object)) / link_rate * (1 + kMaxCongestionFactor * link_share * link_share) +
         kOverheadSeconds;
}

// Returns the time that a worker would spend on rerunning `task` and the ancestors whose outputs are gone by then.
double estimate_recompute_seconds(const PolicyState& state, const JobState& job, TaskIndex task) {
  const double cpu_seconds = job.job.get_row(task).run_time_ms / 1e3 * job.job.graph->get_settings(task).cpus;
  // The outputs of a rerun cross the network about once.
  const double own_seconds =
      cpu_seconds / get_cpus_per_worker(state) +
      static_cast<double>(job.job.get_row(task).output_bytes) / state.cluster.get_typical_link_rate();
  double sum_seconds = 0;
  double max_seconds = 0;
  TaskIndex previous = kNone;
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const TaskIndex producer = job.job.graph->get_producer(input);
    if (std::exchange(previous, producer) == producer || job.job.is_held_for_reruns(input)) continue;
    sum_seconds += job.risks[producer].recompute_seconds;
    max_seconds = std::max<double>(max_seconds, job.risks[producer].recompute_seconds);
  }
  // Ancestors that several inputs share are counted repeatedly, so the sum is limited by all work so far.
  const double total_seconds =
      estimate_task_seconds(state, job.job) +
      static_cast<double>(job.job.totals.bytes_transferred()) / state.cluster.get_typical_link_rate();
  return own_seconds + std::min(sum_seconds, std::max(max_seconds, total_seconds));
}

// Returns the number of copies that are worth the last free space of a disk, for outputs with that OutputRisk::value.
uint8_t count_kept_copies(const PolicyState& state, double value) {
  // The loss of the workers with the earlier copies must cost this many times more than a further one.
  constexpr double kMinKeptValue = 500;
  uint8_t count = 1;
  for (; value > kMinKeptValue && count < kMaxCopyCount; ++count) value *= state.risk.get_burst_share();
  return count;
}

// Updates what the risk of the task's outputs derives from `copy_seconds`, the price of one copy of each needed one.
void set_value(const PolicyState& state, OutputRisk& risk, double copy_seconds) {
  risk.value = static_cast<float>(risk.recompute_seconds / copy_seconds);
  // Frequent losses raise the value, unless space is scarce.
  risk.kept_copy_counts = {count_kept_copies(state, risk.value * state.risk.get_rate_over_prior()),
                           count_kept_copies(state, risk.value)};
}

// Whether the output of `task` needs a second copy whatever the rates say.
bool needs_second_copy(const PolicyState& state, const Job& job, TaskIndex task, ObjectIndex object) {
  const ReplicationPolicy policy = state.core.get_options().replication;
  // If a rerun of such a task writes other bytes, the job fails.
  const bool is_final =
      job.tasks[task].has_never_descendant && job.graph->get_settings(task).rerun == RerunMode::kConsistent;
  return policy == ReplicationPolicy::kAll ||
         (policy != ReplicationPolicy::kNone && (job.plan->is_hot_object[object] || is_final));
}

// Returns the time until the last of `consumers` ends, for an object that was committed `age_seconds` ago.
double estimate_exposure_seconds(const PolicyState& state, const JobState& job, std::span<const TaskIndex> consumers,
                                 double age_seconds) {
  constexpr size_t kMaxConsumerCount = 16;
  // The forecast omits some waits, such as those for disk space. An object that has waited long is expected to wait
  // this share of that time again, which bounds the cost of a wrong forecast.
  constexpr double kMinAgeShare = 0.25;
  const Forecast& forecast = job.forecast;
  const bool has_forecast = !forecast.task_seconds.empty();
  const double forecast_age_seconds = to_seconds(state.core.get_time() - forecast.made_at);
  double seconds = consumers.empty() ? age_seconds : 0;
  for (const TaskIndex consumer : consumers | std::views::reverse | std::views::take(kMaxConsumerCount)) {
    const double run_seconds = job.model.get_run_seconds(consumer);
    if (const TaskState consumer_state = job.job.get_row(consumer).state; consumer_state == TaskState::kAssigned) {
      seconds = std::max(seconds, run_seconds / 2);
    } else if (consumer_state == TaskState::kPending) {
      seconds = std::max({seconds, kMinAgeShare * age_seconds + run_seconds,
                          has_forecast ? forecast.task_seconds[consumer] - forecast_age_seconds : 0});
    }
  }
  return std::max(seconds, 1e-3);
}

// Returns the time for which a rerun of `task` would leave the other workers idle, because it exceeds the job's slack.
double estimate_delay_seconds(const PolicyState& state, const JobState& job, TaskIndex task) {
  const double path_seconds = job.model.get_run_seconds(task) * (1 + job.job.plan->task_depths[task]);
  return std::clamp(path_seconds + job.model.get_bottom_level(task) - state.get_horizon_seconds(), 0.0, path_seconds);
}

// One review of the outputs of one task. The task reruns if any of them is lost, so they are priced together.
class CopyChooser {
 public:
  CopyChooser(PolicyState& state, JobState& job, TaskIndex task)
      : state_(state),
        job_(job),
        task_(task),
        age_seconds_(to_seconds(state.core.get_time() - job.started_at) - job.risks[task].committed_seconds) {}

  CopyChoice choose(absl::FunctionRef<WorkerIndex(Key)> get_requested_target) {
    std::vector<Output> outputs;
    double copy_seconds = 0;
    for (const ObjectIndex object : job_.job.get_outputs(task_)) {
      if (job_.job.objects[object].reference_count == 0 || job_.job.has_stored_copy(object)) continue;
      choice_.has_needed_output = true;
      copy_seconds += get_copy_seconds(state_, job_.job, object);
      if (get_requested_target(job_.job.get_key(object)) != kNone || !job_.job.can_prefetch(object)) {
        // A lost object is reviewed when its producer commits again.
        choice_.should_retry |= job_.job.has_copy(object) || state_.core.get_awaited_worker_count() > 0;
        continue;
      }
      Output output = describe_output(object);
      if (!output.holders.empty() && output.holders.size() < kMaxCopyCount) outputs.push_back(std::move(output));
    }
    if (!choice_.has_needed_output) return choice_;
    set_value(state_, job_.risks[task_], copy_seconds);
    // A copy avoids the rerun only if the outputs with no more copies than its object get one too.
    for (const Output& output : outputs) {
      for (size_t count = output.machine_count; count < kMaxCopyCount; ++count) {
        ++levels_[count].output_count;
        levels_[count].copy_seconds += get_copy_seconds(state_, job_.job, output.object);
      }
    }
    for (const Output& output : outputs) {
      if (!output.is_ending || !evacuate_output(output)) weigh_copy(output);
    }
    return choice_;
  }

 private:
  struct Output {
    ObjectIndex object = 0;
    HolderSet holders;       // Those that last, or the ending ones if none does.
    bool is_ending = false;  // None lasts.
    size_t machine_count = 0;
  };
  struct Level {
    size_t output_count = 0;
    double copy_seconds = 0;
  };
  struct Target {
    WorkerIndex worker = kNone;
    double gain_seconds = 0;  // The fall of the expected loss.
    double price_seconds = 0;
  };

  // A cache copy serves as well as a durable one, because the core promotes it after a loss.
  Output describe_output(ObjectIndex object) const {
    const auto& holders = job_.job.objects[object].holders;
    Output output = {.object = object};
    HolderSet ending_holders;
    // Among many holders, it looks at the first and at the latest ones.
    for (size_t step = 0; step < std::min(holders.size(), 4 * kMaxCopyCount); ++step) {
      const WorkerEntry& holder = state_.core.get_worker(holders[step % 2 ? holders.size() - 1 - step / 2 : step / 2]);
      state_.commands.count_lookups(1);
      if (!holder.keeps_replicas() || holder.is_silent) continue;
      const Download* download = holder.find_download(job_.job.get_key(object));
      if (download != nullptr && download->source == kNone) continue;
      (state_.risk.is_ending(holder.index) ? ending_holders : output.holders).push_back(holder.index);
      if (output.holders.size() == kMaxCopyCount) break;
    }
    output.is_ending = output.holders.empty();
    if (output.is_ending) output.holders.assign(ending_holders.begin(), ending_holders.end());
    if (output.is_ending) output.holders.resize(std::min(output.holders.size(), kMaxCopyCount - 1));
    output.machine_count = state_.risk.count_machines(output.holders);
    return output;
  }

  // Returns the share of its disk that `worker` would have free with the object, or 0 if it cannot take it. It keeps
  // the margins with which transfers.cc starts a copy.
  double get_free_share(WorkerIndex index, const Output& output) const {
    constexpr double kMinShare = 0.25;
    constexpr double kMinKeptShare = 0.01;
    if (index == kNone || !state_.workers[index].is_usable) return 0;
    state_.commands.count_lookups(1);
    const WorkerEntry& worker = state_.core.get_worker(index);
    const Download* download = worker.find_download(job_.job.get_key(output.object));
    if (worker.replicas.contains(job_.job.get_key(output.object)) && (download == nullptr || download->source != kNone))
      return 0;
    const double share = (static_cast<double>(state_.core.estimate_free_bytes(worker)) -
                          static_cast<double>(job_.job.get_size(output.object))) /
                         static_cast<double>(std::max<uint64_t>(worker.capacity_bytes, 1));
    return share >= (is_next_copy_kept(output) ? kMinKeptShare : kMinShare) ? share : 0;
  }

  bool is_next_copy_kept(const Output& output) const {
    return output.holders.size() < state_.get_kept_copy_count(job_, output.object) ||
           job_.job.is_pending_result(output.object);
  }

  // The consumer's home comes first, because the object must go there anyway. The others follow from `seed`.
  absl::InlinedVector<WorkerIndex, 9> list_candidates(const Output& output, std::span<const WorkerIndex> workers,
                                                      uint64_t seed) const {
    constexpr size_t kSampleCount = 8;
    absl::InlinedVector<WorkerIndex, 9> candidates = {find_consumer_home(state_, job_, output.object)};
    for (size_t step = 0; step < std::min(kSampleCount, workers.size()); ++step) {
      candidates.push_back(
          workers[(workers.size() <= kSampleCount ? mix_bits(seed) / 2 + step : mix_bits(mix_bits(seed) + step)) %
                  workers.size()]);
    }
    return candidates;
  }

  // A time limit is a certain loss, so the object goes to a successor whatever that costs, or else to the store.
  // Returns false if it can go to neither.
  bool evacuate_output(const Output& output) {
    const auto get_order = [&](WorkerIndex index, double free_share) {
      return std::pair(std::floor(std::log2(state_.get_lifetime_seconds(index))), std::floor(4 * free_share));
    };
    const double min_seconds = 2 * state_.get_lifetime_seconds(output.holders.front());
    const auto candidates = list_candidates(output, state_.risk.get_successors(), job_.job.get_key(task_));
    WorkerIndex best = kNone;
    std::pair<double, double> best_order;
    for (const WorkerIndex& index : candidates) {
      const double free_share = get_free_share(index, output);
      if (free_share == 0 || state_.risk.is_ending(index) || state_.get_lifetime_seconds(index) < min_seconds) continue;
      if (best == kNone || get_order(index, free_share) > best_order)
        std::tie(best, best_order) = std::pair(index, get_order(index, free_share));
      if (&index == candidates.data()) break;
    }
    if (best != kNone) return choice_.copies.emplace_back(output.object, best), true;
    choice_.should_retry = true;
    if (job_.job.has_store()) choice_.stranded_objects.push_back(output.object);
    return job_.job.has_store();
  }

  // Returns the worker seconds that the loss of an output would cost, if its holders are lost at `rate`.
  double estimate_loss_seconds(const Output& output, double rate) const {
    const double delay_seconds = estimate_delay_seconds(state_, job_, task_);
    // The objects that are lost with it share the cost of that delay.
    const double lost_count = static_cast<double>(state_.core.get_worker(output.holders.front()).replicas.size()) *
                              rate / state_.risk.get_max_loss_rate() /
                              static_cast<double>(levels_[output.machine_count].output_count);
    return job_.risks[task_].recompute_seconds + delay_seconds * state_.usable_worker_count / std::max(1.0, lost_count);
  }

  // Returns the worker on which a copy gains the most beyond its price. `stake` is the expected loss per unit of rate.
  Target choose_target(const Output& output, double rate, double stake, double price_seconds) {
    // The outputs of one task go to the same worker. Spread over many, some would be lost in nearly every burst.
    const uint64_t seed = job_.job.get_key(task_);
    HolderSet holders = output.holders;
    holders.push_back(kNone);
    Target best;
    std::tuple<double, bool, bool, double> best_order;
    // The second round is for a cluster in which the first has found little space or no other machine.
    for (const uint64_t round_seed : {seed, seed + state_.draw_index(1 << 20)}) {
      // Most outputs of a task have the same holders, and then the same best worker beside a consumer's home.
      const bool reuses_target = round_seed == seed && output.holders == last_holders_;
      const auto candidates = list_candidates(
          output, reuses_target ? std::span<const WorkerIndex>(&last_target_, 1) : state_.core.get_live_workers(),
          round_seed);
      for (const WorkerIndex& index : candidates) {
        const double free_share = get_free_share(index, output);
        if (free_share == 0 || (state_.risk.is_ending(index) && !output.is_ending)) continue;
        holders.back() = index;
        const bool is_in_zone = std::ranges::any_of(
            output.holders, [&](WorkerIndex holder) { return state_.zones.get_time_factor(holder, index) == 1; });
        const Target target = {index, stake * (rate - state_.risk.get_loss_rate(holders)),
                               price_seconds * (is_in_zone ? 1 : state_.zones.get_cross_zone_factor())};
        const bool is_slow = 2 * state_.cluster.get_link_rate(index) < state_.cluster.get_typical_link_rate();
        const std::tuple order(target.gain_seconds - target.price_seconds, &index == candidates.data(), !is_slow,
                               std::floor(2 * free_share));
        if (best.worker == kNone || order > best_order) std::tie(best, best_order) = std::pair(target, order);
      }
      if (best.worker != kNone && (reuses_target || 2 * best.gain_seconds >= stake * rate)) break;
    }
    if (best.worker != kNone && !std::get<1>(best_order))
      std::tie(last_holders_, last_target_) = std::tie(output.holders, best.worker);
    return best;
  }

  void weigh_copy(const Output& output) {
    const bool is_uncollected =
        job_.job.is_pending_result(output.object) && age_seconds_ > 0.9 * to_seconds(kResultWaitUs);
    const bool is_required =
        output.machine_count == 1 && (is_uncollected || needs_second_copy(state_, job_.job, task_, output.object));
    // The core protects what cannot be recomputed.
    if (!job_.job.can_rerun(task_) ||
        (!is_required && state_.core.get_options().replication == ReplicationPolicy::kNone))
      return;
    const Level& level = levels_[output.machine_count];
    // A copy of one output alone helps only once the others have been read. So it goes ahead of theirs only if the
    // output is this many times smaller than their mean.
    constexpr double kMinSizeRatio = 16;
    const double own_seconds = get_copy_seconds(state_, job_.job, output.object);
    const double price_seconds =
        std::min(level.copy_seconds, kMinSizeRatio * own_seconds * static_cast<double>(level.output_count));
    const double rate = state_.risk.get_loss_rate(output.holders);
    const double exposure_seconds =
        estimate_exposure_seconds(state_, job_, job_.job.graph->get_consumers(output.object), age_seconds_);
    double stake = estimate_loss_seconds(output, rate) * exposure_seconds;
    // This makes even a copy in another zone pay.
    constexpr double kRequiredGainFactor = 100;
    if (is_required) stake = std::max(stake, kRequiredGainFactor * price_seconds / rate);
    Target target = {kNone, stake * rate, price_seconds};
    if (target.gain_seconds >= price_seconds) {
      if (is_required || !state_.is_space_scarce() || is_next_copy_kept(output))
        target = choose_target(output, rate, stake, price_seconds);
      if (target.worker == kNone) {
        choice_.should_retry = true;
        return;
      }
    }
    const bool is_useless =
        target.worker != kNone && output.holders.size() > 1 && is_required &&
        state_.core.get_worker(target.worker).machine_id != 0 &&
        state_.core.get_worker(target.worker).machine_id == state_.core.get_worker(output.holders.front()).machine_id;
    choice_.should_retry |= is_useless;
    if (is_useless) return;
    if (target.gain_seconds >= target.price_seconds) {
      choice_.copies.emplace_back(output.object, target.worker);
    } else {
      const double wait_seconds = exposure_seconds * (target.price_seconds / std::max(target.gain_seconds, 1e-12) - 1);
      choice_.next_hazard = std::min(choice_.next_hazard, wait_seconds * state_.risk.get_max_loss_rate());
    }
  }

  PolicyState& state_;
  JobState& job_;
  const TaskIndex task_;
  const double age_seconds_;
  std::array<Level, kMaxCopyCount> levels_;  // At index N, the outputs that are on at most N machines.
  CopyChoice choice_;
  HolderSet last_holders_;  // Of the last output for which `last_target_` was the best worker.
  WorkerIndex last_target_ = kNone;
};

}  // namespace

std::optional<double> assess_outputs(PolicyState& state, JobState& job, TaskIndex task) {
  OutputRisk& risk = job.risks[task];
  risk.committed_seconds = static_cast<float>(to_seconds(state.core.get_time() - job.started_at));
  if (job.job.can_rerun(task))
    risk.recompute_seconds = static_cast<float>(estimate_recompute_seconds(state, job, task));
  double copy_seconds = 0;
  double min_copy_seconds = std::numeric_limits<double>::infinity();
  double needed_count = 0;
  bool is_urgent = state.risk.has_ending_worker() || estimate_delay_seconds(state, job, task) > 0;
  for (const ObjectIndex object : job.job.get_outputs(task)) {
    if (job.job.objects[object].reference_count == 0) continue;
    ++needed_count;
    copy_seconds += get_copy_seconds(state, job.job, object);
    min_copy_seconds = std::min(min_copy_seconds, get_copy_seconds(state, job.job, object));
    is_urgent |= job.job.is_pending_result(object) || needs_second_copy(state, job.job, task, object);
  }
  if (needed_count == 0) return std::nullopt;
  set_value(state, risk, copy_seconds);
  if (is_urgent) return 0;
  const double exposure_seconds = estimate_exposure_seconds(state, job, job.job.plan->task_consumers[task], 0);
  return needed_count * min_copy_seconds / std::max<double>(risk.recompute_seconds, 1e-9) -
         exposure_seconds * state.risk.get_max_loss_rate();
}

CopyChoice choose_copies(PolicyState& state, JobState& job, TaskIndex task,
                         absl::FunctionRef<WorkerIndex(Key)> get_requested_target) {
  return CopyChooser(state, job, task).choose(get_requested_target);
}

WorkerIndex find_consumer_home(const PolicyState& state, const JobState& job, ObjectIndex object) {
  constexpr size_t kMaxConsumerCount = 8;
  for (const TaskIndex consumer : job.job.graph->get_consumers(object) | std::views::take(kMaxConsumerCount)) {
    const WorkerIndex home = state.get_home(job, consumer);
    if (home != kNone && job.job.get_row(consumer).state == TaskState::kPending && !state.risk.is_ending(home) &&
        !state.core.get_worker(home).replicas.contains(job.job.get_key(object)))
      return home;
  }
  return kNone;
}

}  // namespace handoff::policy
