#include "dashboard/history.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace handoff {
namespace {

// A counter starts again at 0 when its worker restarts.
uint64_t get_increase(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

}  // namespace

void History::add_sample(Sample sample) {
  update_workers(sample);
  update_array_starts(sample);
  latest_ = std::move(sample);
  ++sample_count_;
}

void History::update_workers(const Sample& sample) {
  const double seconds = to_seconds(std::max<TimeUs>(1, sample.time_us - latest_.time_us));
  auto previous_workers = std::exchange(workers_, {});
  for (const pb::WorkerStatus& status : sample.workers) {
    const auto entry = previous_workers.lower_bound(status.name());
    const bool is_known = entry != previous_workers.end() && entry->first == status.name();
    WorkerSeries& series = (is_known ? workers_.insert(previous_workers.extract(entry))
                                     : workers_.emplace(status.name(), WorkerSeries{.status = status}))
                               ->second;
    // Until a worker's first heartbeat, a restarted scheduler reports its counters as 0.
    const bool has_baseline = series.status.state() != "disconnected" && series.status.state() != "connecting";
    for (size_t range_index = 0; range_index < kResolutions.size(); ++range_index) {
      Point& point = series.rings[range_index][sample_count_ / kResolutions[range_index] % kPointCount];
      if (sample_count_ % kResolutions[range_index] == 0) point = {};
      point.stored_bytes = std::max<float>(point.stored_bytes, status.bytes_stored());
      if (!has_baseline) continue;
      point.sent_bytes_per_second += get_increase(series.status.bytes_sent(), status.bytes_sent()) / seconds;
      point.received_bytes_per_second +=
          get_increase(series.status.bytes_received(), status.bytes_received()) / seconds;
    }
    series.status = status;
  }
}

void History::update_array_starts(const Sample& sample) {
  auto previous_starts = std::exchange(array_starts_, {});
  for (const pb::JobStatus& job : sample.jobs | std::views::filter(is_live)) {
    for (const pb::ArrayStatus& array : job.arrays()) {
      if (array.running() + array.finished() == 0) continue;
      const auto start = previous_starts.try_emplace({job.id(), array.name()}, sample.time_us, array.finished());
      array_starts_.insert(*start.first);
    }
  }
}

double History::estimate_remaining_seconds(const pb::JobStatus& job, const pb::ArrayStatus& array) const {
  const auto entry = array_starts_.find({job.id(), array.name()});
  if (entry == array_starts_.end() || array.finished() <= entry->second.finished_count) return -1;
  const double elapsed_seconds = to_seconds(latest_.time_us - entry->second.time_us);
  const uint64_t remaining_count = array.task_count() - array.finished() - array.failed();
  return elapsed_seconds * remaining_count / (array.finished() - entry->second.finished_count);
}

pb::DashboardView History::build_view(size_t range_index) const {
  pb::DashboardView view;
  if (sample_count_ == 0) return view;
  for (const Metric& metric : latest_.metrics) (*view.mutable_metrics())[std::string(metric.name)] = metric.value;

  size_t ended_count = 0;
  for (const pb::JobStatus& job : latest_.jobs | std::views::reverse) {
    if (!is_live(job) && ++ended_count > kMaxEndedJobCount) continue;
    pb::JobView& job_view = *view.add_jobs();
    *job_view.mutable_status() = job;
    for (const pb::ArrayStatus& array : job.arrays()) job_view.add_eta_seconds(estimate_remaining_seconds(job, array));
  }

  const uint64_t resolution = kResolutions.at(range_index);
  const uint64_t end_index = (sample_count_ + resolution - 1) / resolution;
  view.set_point_count(std::min<uint64_t>(end_index, kPointCount));
  view.set_point_seconds(resolution * kSampleIntervalUs / kSecond);
  for (const WorkerSeries& series : workers_ | std::views::values) {
    pb::WorkerView& worker_view = *view.add_workers();
    *worker_view.mutable_status() = series.status;
    for (uint64_t index = end_index - view.point_count(); index < end_index; ++index) {
      const Point& point = series.rings[range_index][index % kPointCount];
      const double divisor = 1024.0 * std::min(resolution, sample_count_ - index * resolution);
      worker_view.add_stored_mib(std::ceil(point.stored_bytes / (1 << 20)));
      worker_view.add_sent_kib_per_second(std::ceil(point.sent_bytes_per_second / divisor));
      worker_view.add_received_kib_per_second(std::ceil(point.received_bytes_per_second / divisor));
    }
  }
  return view;
}

}  // namespace handoff
