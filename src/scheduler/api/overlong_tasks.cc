#include "scheduler/api/overlong_tasks.h"

#include <fmt/format.h>

#include "base/units.h"

namespace handoff {
namespace {

constexpr double kWholeShare = 0.9;
// A successor is requested with at most half of the lifetime left, so it can offer about the other half.
constexpr double kLargeShare = 0.4;
constexpr uint32_t kMaxEndCount = 3;
// WorkerEntry::lifetime_end is late by the latency of a heartbeat.
constexpr TimeUs kLifetimeErrorUs = kSecond;

}  // namespace

bool OverlongTasks::is_lifetime_share(TimeUs duration_us, double share) const {
  return static_cast<double>(duration_us) >= share * static_cast<double>(lifetime_us_);
}

void OverlongTasks::update_lifetime(TimeUs now, std::span<const WorkerEntry* const> workers) {
  if (!initial_workers_) {
    initial_workers_.emplace();
    for (const WorkerEntry* worker : workers) initial_workers_->insert(worker->index);
  }
  for (const WorkerEntry* worker : workers) {
    if (worker->session != SessionState::kActive) continue;
    lifetime_us_ = std::max(lifetime_us_, worker->lifetime_end ? *worker->lifetime_end - now : INT64_MAX);
    has_seen_join_ |= !initial_workers_->contains(worker->index);
  }
}

void OverlongTasks::update_tasks(const CoreView& core, std::span<const WorkerEntry* const> workers) {
  update_lifetime(core.get_time(), workers);
  absl::flat_hash_map<Key, RunningAttempt> attempts;
  for (const WorkerEntry* worker : workers) {
    if (!worker->lifetime_end) continue;
    for (const auto& [key, attempt] : worker->attempts) {
      if (attempt.started_at != 0 && is_lifetime_share(*worker->lifetime_end - attempt.started_at, kLargeShare))
        attempts[key] = {attempt.started_at, *worker->lifetime_end};
    }
  }
  for (const auto& [key, attempt] : attempts_) {
    const bool has_ended = !attempts.contains(key) || attempts.at(key).started_at != attempt.started_at;
    if (has_ended && core.get_time() >= attempt.lifetime_end - kLifetimeErrorUs) ++end_counts_[key];
  }
  attempts_ = std::move(attempts);

  absl::erase_if(end_counts_, [&](const auto& entry) {
    const Job* job = core.find_live_job(get_job_id(entry.first));
    return job == nullptr || core.get_interrupted_run_time(entry.first) == 0;
  });
  tasks_.clear();
  if (!has_seen_join_) return;
  for (const auto& [key, end_count] : end_counts_) {
    if (is_lifetime_share(core.get_interrupted_run_time(key), end_count < kMaxEndCount ? kWholeShare : kLargeShare))
      tasks_.insert(key);
  }
}

std::string OverlongTasks::describe_tasks(const CoreView& core, const Job& job) const {
  const auto first = tasks_.lower_bound(job.get_key(0));
  const ptrdiff_t count = std::distance(first, tasks_.upper_bound(job.get_key(UINT32_MAX)));
  if (count == 0) return "";
  return fmt::format(
      "task {}{}: a time limit has ended it after {}, and the pool's workers last {}. Start a pool or a worker with a "
      "longer time limit",
      job.graph->get_task_name(get_index(*first)), count > 1 ? fmt::format(" and {} more", count - 1) : "",
      format_duration(core.get_interrupted_run_time(*first)), format_duration(lifetime_us_));
}

}  // namespace handoff
