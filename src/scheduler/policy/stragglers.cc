// A backup goes to the worker with idle slots on which it would end first, and preferably to one without stragglers. A
// worker is passed over if it would take longer than the straggler has taken so far, unless the backup is only against
// the loss of a worker. An attempt that loses to its backup is a sample of its worker's speed, so a slow worker gets no
// further critical tasks. After a scheduler restart, run times count from the restart.
#include "scheduler/policy/stragglers.h"

#include <cmath>

#include "scheduler/policy/fetch_requests.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

// A busy machine delays any short task by about this much.
constexpr double kMinExcessSeconds = 2;

}  // namespace

double Stragglers::get_longest_mean_seconds(const Job& job) {
  const auto [entry, is_new] = longest_mean_seconds_.try_emplace(job.get_id());
  if (!is_new) return entry->second;
  for (const ArrayProgress& array : job.arrays) {
    if (array.finished_count > 0)
      entry->second = std::max(entry->second, static_cast<double>(array.run_time_ms) / 1e3 / array.finished_count);
  }
  return entry->second;
}

std::optional<double> Stragglers::find_exceeded_estimate(const JobState& job, TaskIndex task, double elapsed_seconds) {
  constexpr double kDeviationCount = 3;
  constexpr double kMinFactor = 2;
  constexpr double kMaxFactor = 5;
  const TaskSettings& settings = job.job.graph->get_settings(task);
  if (settings.is_import) return std::nullopt;  // Its time is that of its source.
  if (!job.model.has_sample(task)) {
    // The job's slowest step is a poor estimate, but without one the only task of a step could hang for ever.
    if (!settings.speculate || !job.model.has_any_sample()) return std::nullopt;
    const double seconds = get_longest_mean_seconds(job.job);
    return elapsed_seconds < kMaxFactor * (seconds + kMinExcessSeconds) ? std::nullopt : std::optional(seconds);
  }
  const TaskRow& row = job.job.get_row(task);
  const double seconds = std::max(job.model.get_sampled_seconds(task), row.has_committed() ? row.run_time_ms / 1e3 : 0);
  if (elapsed_seconds < std::max(kMinFactor * seconds, seconds + kMinExcessSeconds)) return std::nullopt;
  const double factor = std::min(std::exp(kDeviationCount * job.model.get_deviation(task)), kMaxFactor);
  return elapsed_seconds < factor * seconds ? std::nullopt : std::optional(seconds);
}

bool Stragglers::is_at_risk(const JobState& job, TaskIndex task, WorkerIndex worker, double elapsed_seconds) const {
  constexpr double kMinHazard = 0.03;
  // A backup keeps its slots when other tasks become ready, so it needs a cluster that has slots to spare.
  constexpr double kMinIdleShare = 0.25;
  if (!job.job.graph->get_settings(task).speculate ||
      static_cast<double>(state_.idle_workers.size()) < kMinIdleShare * state_.usable_worker_count)
    return false;
  const double slowdown = state_.cluster.get_slowdown(worker);
  const double remaining_seconds = slowdown * job.model.estimate_remaining_seconds(task, elapsed_seconds / slowdown);
  return remaining_seconds * state_.risk.get_loss_rate({&worker, 1}) >= kMinHazard;
}

void Stragglers::handle_tick() {
  constexpr size_t kMaxReviewCount = 32;
  continue_scan();
  planned_slots_.clear();
  std::vector<std::pair<JobOrder, Key>> reviewed;
  for (size_t count = std::min(stragglers_.size(), kMaxReviewCount); count > 0; --count) {
    auto entry = stragglers_.upper_bound(last_reviewed_key_);
    if (entry == stragglers_.end()) entry = stragglers_.begin();
    last_reviewed_key_ = entry->first;
    if (find_attempt(entry->first, entry->second) == nullptr) {
      stragglers_.erase(entry);
    } else if (state_.has_starving_worker() && state_.commands.can_have_backup(entry->first)) {
      reviewed.emplace_back(state_.get_job(entry->first).get_order(), entry->first);
    }
  }
  // The task with the longest path to its job's end goes first.
  std::ranges::sort(reviewed, {}, [&](const auto& entry) {
    return std::tuple(entry.first, -state_.get_job(entry.second).model.get_bottom_level(get_index(entry.second)),
                      entry.second);
  });
  for (const Key key : reviewed | std::views::values) advance_backup(key, stragglers_.at(key));
}

void Stragglers::continue_scan() {
  constexpr TimeUs kScanIntervalUs = 500 * kMillisecond;
  constexpr int64_t kMaxEntryCount = 1024;
  const TimeUs now = state_.core.get_time();
  const std::span<const WorkerIndex> workers = state_.core.get_live_workers();
  if (next_worker_position_ >= workers.size()) {
    if (now < next_scan_at_ || state_.jobs.empty()) return;
    next_scan_at_ = now + kScanIntervalUs;
    next_worker_position_ = 0;
    longest_mean_seconds_.clear();
  }
  for (int64_t entry_count = 0; entry_count < kMaxEntryCount && next_worker_position_ < workers.size();) {
    const WorkerEntry& worker = state_.core.get_worker(workers[next_worker_position_++]);
    entry_count += 1 + std::ssize(worker.attempts);
    for (const auto& [key, attempt] : worker.attempts) {
      const double elapsed_seconds = get_elapsed_seconds(attempt);
      if (elapsed_seconds < kMinExcessSeconds) continue;
      const JobState& job = state_.get_job(key);
      const std::optional<double> seconds = find_exceeded_estimate(job, get_index(key), elapsed_seconds);
      const TaskRow& row = job.job.get_row(get_index(key));
      if (row.worker != worker.index) continue;
      if (!seconds && !is_at_risk(job, get_index(key), worker.index, elapsed_seconds)) {
        stragglers_.erase(key);  // Later samples may have raised its estimate.
        continue;
      }
      Straggler& straggler = stragglers_[key];
      if (straggler.attempt != row.get_attempt()) straggler = {.attempt = row.get_attempt()};
      straggler.is_late = seconds.has_value();
      straggler.expected_seconds = seconds.value_or(job.model.get_run_seconds(get_index(key)));
    }
  }
}

const Attempt* Stragglers::find_attempt(Key key, const Straggler& straggler) const {
  const Job* job = state_.core.find_live_job(get_job_id(key));
  if (job == nullptr) return nullptr;
  const TaskRow& row = job->get_row(get_index(key));
  if (row.state != TaskState::kAssigned || row.get_attempt() != straggler.attempt) return nullptr;
  const Attempt& attempt = state_.core.get_worker(row.worker).attempts.at(key);
  return attempt.deferred_report == nullptr ? &attempt : nullptr;
}

double Stragglers::get_elapsed_seconds(const Attempt& attempt) const {
  return attempt.started_at == 0 ? 0 : to_seconds(state_.core.get_time() - attempt.started_at);
}

WorkerIndex Stragglers::choose_worker(Key key, const Straggler& straggler) {
  constexpr size_t kMaxWorkerCount = 64;
  const Job& job = state_.core.get_job(key);
  const TaskIndex task = get_index(key);
  const Demand demand = job.get_demand(task);
  const double elapsed_seconds = get_elapsed_seconds(*find_attempt(key, straggler));
  const auto is_straggler = [&](Key other_key) {
    const auto other = stragglers_.find(other_key);
    return other != stragglers_.end() && other->second.is_late;
  };
  std::optional<std::tuple<bool, bool, double, WorkerIndex>> best;
  const auto consider_worker = [&](WorkerIndex index) {
    const WorkerEntry& worker = state_.core.get_worker(index);
    const uint64_t used_slots = worker.used_slots + state_.workers[index].queued_slots + planned_slots_[index];
    if (!state_.workers[index].is_usable || worker.attempts.contains(key) || !worker.can_fit(demand) ||
        used_slots + worker.count_slots(demand) > worker.cpus || !worker.has_resources(demand, worker.used_resources))
      return;
    // A worker that would take longer than the straggler has taken so far is no remedy yet.
    const double run_seconds = straggler.expected_seconds * state_.cluster.get_slowdown(index);
    if ((straggler.is_late && run_seconds > elapsed_seconds) || run_seconds > state_.get_lifetime_seconds(index))
      return;
    state_.commands.count_lookups(job.get_inputs(task).size() + worker.attempts.size());
    const auto absent_bytes = static_cast<double>(count_absent_bytes(job, task, worker));
    if (absent_bytes + static_cast<double>(get_reservation_bytes(job, task, worker)) > get_usable_bytes(state_, worker))
      return;
    // The downloads of the present target are under way.
    const double fetch_seconds = index == straggler.target ? 0 : absent_bytes / state_.cluster.get_link_rate(index);
    const std::tuple order(std::ranges::count(straggler.used_workers, index) > 0,
                           std::ranges::any_of(worker.attempts | std::views::keys, is_straggler),
                           fetch_seconds + run_seconds, index);
    if (!best || order < *best) best = order;
  };
  if (straggler.target != kNone) consider_worker(straggler.target);
  if (best) return straggler.target;
  for (const IdleOrder& order : state_.idle_workers | std::views::take(kMaxWorkerCount))
    consider_worker(std::get<2>(order));
  return best ? std::get<3>(*best) : kNone;
}

void Stragglers::advance_backup(Key key, Straggler& straggler) {
  // A slot may be taken again before the inputs arrive. Pauses that grow with the run time bound the wasted copies.
  constexpr double kTargetPauseShare = 0.05;
  // After a backup has ended without a success, the next one waits for half of the run time so far.
  constexpr double kBackupPauseShare = 0.5;
  const JobState& job = state_.get_job(key);
  const TaskIndex task = get_index(key);
  const TimeUs now = state_.core.get_time();
  if (job.job.is_throttled(task) || (straggler.target == kNone && now < straggler.next_target_at)) return;
  const WorkerIndex index = choose_worker(key, straggler);
  if (index == kNone) return;
  const WorkerEntry& worker = state_.core.get_worker(index);
  const double elapsed_seconds = get_elapsed_seconds(*find_attempt(key, straggler));
  const Refusal refusal = state_.commands.assign_backup(key, index);
  if (refusal == Refusal::kNone) {
    straggler.used_workers.push_back(index);
    straggler.target = kNone;
    straggler.next_target_at = now + to_microseconds(kBackupPauseShare * elapsed_seconds);
    return;
  }
  if (refusal != Refusal::kMissingInput) return;
  if (index != straggler.target) {
    if (now < straggler.next_target_at) return;
    straggler.target = index;
    straggler.next_target_at = now + to_microseconds(kTargetPauseShare * elapsed_seconds);
  }
  planned_slots_[index] += worker.count_slots(job.job.get_demand(task));
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    // A request in the name of a task lasts only while that task is pending, so these count as further copies.
    if (!worker.has_present_replica(job.job.get_key(input)))
      request_fetch(state_, job.job, input, index, job.model.get_priority(task), kNone);
  }
}

void Stragglers::handle_overtaken_attempt(JobState& job, const Change& change) {
  // Both attempts did the same work, so they differ by less than two tasks of one step do.
  constexpr double kPrecision = 16;
  TaskPlacement& placement = job.tasks[get_index(change.key)];
  if (placement.stage == Stage::kNone && placement.listed_home == kNone && placement.home != change.source) {
    placement.home = change.source;
    placement.has_left_part = true;
  }
  // The loser's worker reports no run time, and would otherwise never be found to be slow.
  const double ratio = to_seconds(change.duration_us) / state_.cluster.get_slowdown(change.worker) /
                       (to_seconds(change.delay_us + kMillisecond) / state_.cluster.get_slowdown(change.source));
  if (ratio > 1)
    state_.cluster.add_run_sample(change.worker, {std::log(ratio), kPrecision}, state_.cluster.get_report_seconds());
}

void Stragglers::describe_stragglers(const Job& job, pb::JobStatus* status) const {
  constexpr size_t kMaxListedCount = 10;
  std::vector<std::pair<double, Key>> excesses;  // The seconds are negated.
  for (auto entry = stragglers_.lower_bound(job.get_key(0));
       entry != stragglers_.end() && get_job_id(entry->first) == job.get_id(); ++entry) {
    if (const Attempt* attempt = find_attempt(entry->first, entry->second); attempt != nullptr && entry->second.is_late)
      excesses.emplace_back(entry->second.expected_seconds - get_elapsed_seconds(*attempt), entry->first);
  }
  status->set_straggler_count(excesses.size());
  const auto listed = std::span(excesses).first(std::min(excesses.size(), kMaxListedCount));
  std::ranges::partial_sort(excesses, excesses.begin() + std::ssize(listed));
  for (const auto& [negated_seconds, key] : listed) {
    const TaskRow& row = job.get_row(get_index(key));
    pb::Straggler& straggler = *status->add_stragglers();
    straggler.set_task(job.graph->get_task_name(get_index(key)));
    straggler.set_worker(state_.core.get_worker(row.worker).get_name());
    straggler.set_expected_seconds(stragglers_.at(key).expected_seconds);
    straggler.set_run_seconds(straggler.expected_seconds() - negated_seconds);
    if (row.has_backup()) straggler.set_backup_worker(state_.core.get_worker(row.backup_worker).get_name());
    straggler.set_allows_backup(job.graph->get_settings(get_index(key)).speculate);
  }
}

}  // namespace handoff::policy
