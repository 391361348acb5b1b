#include "scheduler/api/overlong_tasks.h"

#include <fmt/format.h>

#include "base/units.h"

namespace handoff {
namespace {

// A successor is requested with at most half of the lifetime left, so it can offer about the other half.
constexpr double kMinLifetimeShare = 0.4;
constexpr uint32_t kMaxEndCount = 3;
// WorkerEntry::lifetime_end is late by the latency of a heartbeat.
constexpr TimeUs kLifetimeErrorUs = kSecond;

TimeUs get_remaining_lifetime(const WorkerEntry& worker, TimeUs now) {
  return worker.lifetime_end ? *worker.lifetime_end - now : INT64_MAX;
}

}  // namespace

void OverlongTasks::update_lifetime(TimeUs now, std::span<const WorkerEntry* const> workers) {
  for (const WorkerEntry* worker : workers) {
    if (worker->session == SessionState::kActive)
      lifetime_us_ = std::max(lifetime_us_, get_remaining_lifetime(*worker, now));
  }
}

void OverlongTasks::count_ends(const CoreView& core, std::span<const WorkerEntry* const> workers) {
  const double min_duration_us = kMinLifetimeShare * static_cast<double>(lifetime_us_);
  absl::flat_hash_map<Key, RunningAttempt> attempts;
  for (const WorkerEntry* worker : workers) {
    if (!worker->lifetime_end) continue;
    for (const auto& [key, attempt] : worker->attempts) {
      if (attempt.started_at != 0 && static_cast<double>(*worker->lifetime_end - attempt.started_at) >= min_duration_us)
        attempts[key] = {attempt.started_at, *worker->lifetime_end};
    }
  }
  for (const auto& [key, attempt] : attempts_) {
    const bool has_ended = !attempts.contains(key) || attempts.at(key).started_at != attempt.started_at;
    if (has_ended && core.get_time() >= attempt.lifetime_end - kLifetimeErrorUs) ++end_counts_[key];
  }
  attempts_ = std::move(attempts);
  absl::erase_if(end_counts_, [&](const auto& entry) {
    return core.find_live_job(get_job_id(entry.first)) == nullptr || core.get_interrupted_run_time(entry.first) == 0;
  });
}

bool OverlongTasks::has_longer_worker(const CoreView& core, const Demand& demand) const {
  return std::ranges::any_of(core.get_live_workers(), [&](WorkerIndex index) {
    const WorkerEntry& worker = core.get_worker(index);
    return core.is_usable(worker) && worker.can_fit(demand) &&
           get_remaining_lifetime(worker, core.get_time()) > lifetime_us_;
  });
}

std::vector<OverlongTasks::Failure> OverlongTasks::find_tasks(const CoreView& core, std::string_view pool_name,
                                                              std::span<const WorkerEntry* const> workers) {
  update_lifetime(core.get_time(), workers);
  count_ends(core, workers);
  std::vector<Failure> failures;
  for (const auto& [key, end_count] : end_counts_) {
    if (end_count < kMaxEndCount) continue;
    const Job& job = core.get_job(key);
    const TaskRow& row = job.get_row(get_index(key));
    if (row.state != TaskState::kPending && row.state != TaskState::kAssigned) continue;
    // An attempt on a worker that is not the pool's may have more time than any so far.
    if (row.state == TaskState::kAssigned && std::ranges::count(workers, row.worker, &WorkerEntry::index) == 0)
      continue;
    if (has_longer_worker(core, job.get_demand(get_index(key)))) continue;
    failures.push_back(
        {key, fmt::format("time limits have ended {} of its attempts, the longest after a run time of {}, and the "
                          "workers of pool {} have about {} for tasks. Give them a longer time limit, and run with "
                          "--resume",
                          end_count, format_duration(core.get_interrupted_run_time(key)), pool_name,
                          format_duration(lifetime_us_))});
  }
  return failures;
}

}  // namespace handoff
