#include "dashboard/sample.h"

#include <algorithm>
#include <ranges>

namespace handoff {

std::vector<const pb::JobStatus*> Sample::list_displayed_jobs() const {
  std::vector<const pb::JobStatus*> live_jobs, ended_jobs;
  for (const pb::JobStatus& job : jobs | std::views::reverse) (is_live(job) ? live_jobs : ended_jobs).push_back(&job);
  std::ranges::stable_sort(ended_jobs, std::greater(), [](const pb::JobStatus* job) {
    return static_cast<double>(job->submitted_at_unix_ms()) / 1000 + job->elapsed_seconds();
  });
  ended_jobs.resize(std::min(ended_jobs.size(), kMaxEndedJobCount));
  live_jobs.insert(live_jobs.end(), ended_jobs.begin(), ended_jobs.end());
  return live_jobs;
}

}  // namespace handoff
