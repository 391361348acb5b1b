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

// Shortens the JSON.
float round_to_three_digits(double value) {
  if (value <= 0) return 0;
  const double unit = std::pow(10, std::floor(std::log10(value)) - 2);
  return static_cast<float>(std::round(value / unit) * unit);
}

}  // namespace

void History::add_sample(Sample sample) {
  update_workers(sample);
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

pb::DashboardView History::build_view(size_t range_index, TimeUs now_us) const {
  pb::DashboardView view;
  if (sample_count_ == 0) return view;
  for (const Metric& metric : latest_.metrics) {
    pb::MetricView& entry = *view.add_metrics();
    entry.set_name(std::string(metric.name));
    entry.set_value(metric.value);
  }

  *view.mutable_schedulers() = latest_.schedulers;
  view.set_member_index(latest_.member_index);
  view.set_age_seconds(to_seconds(now_us - latest_.time_us));
  for (const pb::JobStatus* job : latest_.list_displayed_jobs()) {
    pb::JobView& job_view = *view.add_jobs();
    *job_view.mutable_status() = *job;
    if (const auto entry = latest_.failures.find(job->id()); entry != latest_.failures.end()) {
      job_view.mutable_failures()->Assign(entry->second.begin(), entry->second.end());
    }
  }
  view.set_omitted_job_count(latest_.jobs.size() - view.jobs_size());

  const uint64_t resolution = kResolutions.at(range_index);
  const uint64_t end_index = (sample_count_ + resolution - 1) / resolution;
  view.set_point_count(std::min<uint64_t>(end_index, kPointCount));
  view.set_point_seconds(resolution * kSampleIntervalUs / kSecond);
  for (const WorkerSeries& series : workers_ | std::views::values) {
    pb::WorkerView& worker_view = *view.add_workers();
    *worker_view.mutable_status() = series.status;
    const Point& current_point = series.rings[0][(sample_count_ - 1) % kPointCount];
    worker_view.set_current_sent_bytes_per_second(current_point.sent_bytes_per_second);
    worker_view.set_current_received_bytes_per_second(current_point.received_bytes_per_second);
    for (uint64_t index = end_index - view.point_count(); index < end_index; ++index) {
      const Point& point = series.rings[range_index][index % kPointCount];
      const auto count = static_cast<double>(std::min(resolution, sample_count_ - index * resolution));
      worker_view.add_stored_bytes(round_to_three_digits(point.stored_bytes));
      worker_view.add_sent_bytes_per_second(round_to_three_digits(point.sent_bytes_per_second / count));
      worker_view.add_received_bytes_per_second(round_to_three_digits(point.received_bytes_per_second / count));
    }
  }
  return view;
}

}  // namespace handoff
