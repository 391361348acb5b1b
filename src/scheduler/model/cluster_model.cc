#include "scheduler/model/cluster_model.h"

#include <cmath>

namespace handoff {
namespace {

// The order to download, the request to the source and the report each cross the network.
constexpr double kTransferLatencySeconds = 0.004;
// The CPU time of a longer task is reported too late to be told from that of the transfers.
constexpr TimeUs kMaxSampledRunUs = 3 * kSecond;

}  // namespace

void ClusterModel::Traffic::add_sample(double new_seconds, double new_bytes) {
  constexpr double kMemoryBytes = 2e9;
  constexpr double kMinMemory = 16.0 / 17;
  const double memory = std::max(kMemoryBytes / (kMemoryBytes + new_bytes), kMinMemory);
  *this = {memory * (seconds + new_seconds), memory * (bytes + new_bytes)};
}

double ClusterModel::Traffic::get_seconds_per_byte(double prior) const {
  constexpr double kPriorBytes = 100e6;
  return (std::max(seconds, 0.0) + kPriorBytes * prior) / (bytes + kPriorBytes);
}

void ClusterModel::add_traffic_sample(const WorkerEntry& worker, std::array<double, 2> total_bytes, double seconds) {
  // With fewer transfers, its peers are the likelier limit.
  constexpr double kSaturatingCount = 8;
  WorkerSamples& samples = workers_[worker.index];
  // While the CPUs are the limit, the link could carry several times as much.
  constexpr double kUnlimitedIdleShare = 0.4;
  constexpr double kMinLinkShare = 0.3;
  seconds *= std::clamp(samples.idle_share / kUnlimitedIdleShare, kMinLinkShare, 1.0);
  for (const int direction : {0, 1}) {
    const double saturation = (direction == 0 ? worker.incoming : worker.outgoing).transfer_count / kSaturatingCount;
    const double weight = std::pow(std::min(1.0, saturation), 4);
    samples.link_traffic.add_sample(weight * seconds,
                                    weight * (total_bytes[direction] - samples.total_bytes[direction]));
  }
  samples.total_bytes = total_bytes;
  if (worker.last_heartbeat.sent_at_us() != samples.heartbeat.sent_at_us()) add_cpu_sample(worker);
}

void ClusterModel::add_store_sample(const TaskRow& row, TimeUs exited_at) {
  // The delay of smaller outputs is mostly latency.
  constexpr uint64_t kMinStoredBytes = 32 << 20;
  if (row.output_bytes < kMinStoredBytes) return;
  const TimeUs started_at = std::max(exited_at, std::exchange(workers_[row.worker].stored_at, core_.get_time()));
  store_traffic_.add_sample(to_seconds(core_.get_time() - started_at), static_cast<double>(row.output_bytes));
}

void ClusterModel::add_task_costs(const WorkerEntry& worker, const TaskRow& row) {
  WorkerSamples& samples = workers_[worker.index];
  samples.task_costs.seconds += static_cast<double>(row.cpu_time_us) / kSecond;
  samples.task_costs.bytes += kOutputByteShare * static_cast<double>(row.output_bytes);
  samples.has_long_task |= row.run_time_ms * kMillisecond > kMaxSampledRunUs;
}

// The machine's CPU time that its tasks do not explain is the cost of the bytes. That includes the kernel's share.
void ClusterModel::add_cpu_sample(const WorkerEntry& worker) {
  // With less traffic, other programs on the machine would dominate the sample.
  constexpr double kMinLinkShare = 0.1;
  WorkerSamples& samples = workers_[worker.index];
  const pb::Heartbeat& current = worker.last_heartbeat;
  const pb::Heartbeat previous = std::exchange(samples.heartbeat, current);
  const Traffic task_costs = std::exchange(samples.task_costs, {});
  if (previous.busy_us() == 0 || current.busy_us() < previous.busy_us() || current.sent_at_us() < previous.sent_at_us())
    return;
  const double seconds = to_seconds(current.sent_at_us() - previous.sent_at_us());
  const double busy_seconds = static_cast<double>(current.busy_us() - previous.busy_us()) / kSecond;
  samples.idle_share = 1 - busy_seconds / seconds;
  const auto is_long = [&](const Attempt& attempt) {
    return attempt.started_at != 0 && core_.get_time() > attempt.started_at + kMaxSampledRunUs;
  };
  if (std::exchange(samples.has_long_task, false) || std::ranges::any_of(worker.attempts | std::views::values, is_long))
    return;
  const auto get_bytes = [](const pb::Heartbeat& heartbeat) {
    return static_cast<double>(heartbeat.bytes_sent() + heartbeat.bytes_received());
  };
  const double bytes = get_bytes(current) - get_bytes(previous) + task_costs.bytes;
  if (bytes <= kMinLinkShare * link_rate_ * seconds) return;
  samples.cpu_traffic.add_sample(busy_seconds * worker.cpus - task_costs.seconds, bytes);
}

double ClusterModel::get_slowdown(WorkerIndex worker) const { return workers_[worker].slowdown / mean_slowdown_; }

double ClusterModel::get_cpu_slowdown(WorkerIndex worker) const {
  if (cpu_seconds_per_byte_ == 0) return get_slowdown(worker);
  return workers_[worker].cpu_traffic.get_seconds_per_byte(cpu_seconds_per_byte_ * get_slowdown(worker)) /
         cpu_seconds_per_byte_;
}

double ClusterModel::get_sustained_rate(WorkerIndex worker) const {
  if (sustained_seconds_per_byte_ == 0) return get_link_rate(worker);
  const double factor =
      sustained_seconds_per_byte_ / workers_[worker].link_traffic.get_seconds_per_byte(sustained_seconds_per_byte_);
  const double typical_rate = std::max(link_rate_, 1 / sustained_seconds_per_byte_);
  // A worker's peers limit its traffic as often as its own link does, so half of the deviation is attributed to it.
  return typical_rate * (get_link_rate(worker) != link_rate_ ? get_link_rate(worker) / link_rate_ : std::sqrt(factor));
}

double ClusterModel::get_link_rate(WorkerIndex worker) const {
  // Throughputs also vary with the peers' loads, by about this factor. Only a larger difference is the link's own.
  constexpr double kNoiseFactor = 4.5;
  const double factor = get_throughput(worker) / link_rate_;
  if (factor > 1) return link_rate_ * std::clamp(factor * factor / kNoiseFactor / kNoiseFactor, 1.0, factor);
  // At first the typical rate is only a guess, and being slower than that means nothing.
  const double significance = kNoiseFactor * get_throughput(worker) / std::min(link_rate_, max_throughput_);
  const double cube = significance * significance * significance;
  return link_rate_ * std::clamp(cube * cube, factor, 1.0);
}

// The posterior mean under a normal prior. So the run times of a class that varies widely say little about a worker.
void ClusterModel::add_run_sample(WorkerIndex worker, RunTimeResidual residual, double report_seconds) {
  constexpr double kPriorPrecision = 12;
  constexpr double kMemory = 0.95;
  constexpr double kSurprisingSquaredDeviation = 12;
  constexpr double kDegreesOfFreedom = 4;
  report_seconds_ += (std::clamp(report_seconds, 0.0, 1.0) - report_seconds_) * (1 - kMemory);
  if (residual.precision == 0) return;
  WorkerSamples& samples = workers_[worker];
  const double squared_deviation = residual.value * residual.value * residual.precision;
  const int sign = residual.value > 0 ? 1 : -1;
  samples.outlier_count =
      squared_deviation > kSurprisingSquaredDeviation ? sign * (std::max(sign * samples.outlier_count, 0) + 1) : 0;
  double memory = kMemory;
  if (std::abs(samples.outlier_count) > 1) {
    // Consecutive outliers in one direction suggest that the worker has changed, and with it its CPU time per byte.
    memory = 0.1;
    samples.cpu_traffic = {};
  } else {
    // A single outlier is more likely an unusual task. This is its weight under Student's t-distribution.
    residual.precision /= 1 + squared_deviation / kDegreesOfFreedom;
  }
  samples.weighted_log_slowdown =
      memory * samples.weighted_log_slowdown + residual.precision * (residual.value + std::log(get_slowdown(worker)));
  samples.precision = memory * samples.precision + residual.precision;
  samples.slowdown = std::exp(samples.weighted_log_slowdown / (samples.precision + kPriorPrecision));
}

// The throughput of an end is a lower bound of its rate. It is the rate itself at the end that has limited the
// transfer, which is likelier the less each transfer got there.
void ClusterModel::add_transfer_sample(const std::array<LinkSample, 2>& ends, double pair_bytes, double seconds) {
  // Fewer bytes mostly measure latency.
  constexpr double kSignificantBytes = 4e6;
  constexpr double kMaxLinkWeight = 2;
  const double net_seconds = std::max(seconds - kTransferLatencySeconds, seconds / 2 + 1e-6);
  const auto get_weight = [&](double bytes) { return 1 / (1 + std::pow(kSignificantBytes / (bytes + 1), 2)); };
  const auto get_error = [&](double bytes, double rate) {
    return std::clamp(std::log((bytes + 1) / net_seconds / rate), -3.0, 3.0);
  };
  if (get_weight(std::max(ends[0].bytes, ends[1].bytes)) < 0.01) return;
  const std::array errors = {get_error(ends[0].bytes, get_throughput(ends[0].worker)),
                             get_error(ends[1].bytes, get_throughput(ends[1].worker))};
  // An end that has carried other bytes is less likely to have changed. If neither has, the receiver is assumed.
  const auto get_confidence = [&](const LinkSample& end) {
    return get_link_rate(end.worker) < link_rate_ ? 0.5 : 1 + workers_[end.worker].link_weight;
  };
  const std::array confidences = {get_confidence(ends[0]),
                                  workers_[ends[1].worker].throughput == 0 ? 2 : get_confidence(ends[1])};
  for (const int index : {0, 1}) {
    const LinkSample& end = ends[index];
    const LinkSample& other = ends[1 - index];
    max_throughput_ = std::max(max_throughput_, end.bytes / net_seconds);
    const double stream_ratio = (other.bytes + 1) / other.transfer_count / (end.bytes + 1) * end.transfer_count;
    const double odds = std::pow(stream_ratio * confidences[1 - index] / confidences[index], 3);
    const double share = errors[index] > 0 ? 1 : std::min(1.0, 3 * odds / (1 + odds) - 0.5);
    if (share <= 0) continue;
    const double weight = share * get_weight(end.bytes) / end.transfer_count;
    WorkerSamples& samples = workers_[end.worker];
    samples.link_weight = std::min(samples.link_weight + weight, kMaxLinkWeight);
    const double error = errors[index] > 0
                             ? errors[index]
                             : std::min(0.0, std::max(errors[index], errors[1 - index] - std::log(stream_ratio)));
    samples.throughput = get_throughput(end.worker) * std::exp(error * weight / (samples.link_weight + 0.1));
  }
  if (std::min(get_link_rate(ends[0].worker), get_link_rate(ends[1].worker)) < link_rate_) return;
  // Most pairs share their links, so this follows the fastest ones.
  const double pair_error = get_error(pair_bytes, get_pair_rate());
  pair_share_ =
      std::min(1.0, pair_share_ * std::exp(pair_error * get_weight(pair_bytes) * (pair_error > 0 ? 0.1 : 0.01)));
}

void ClusterModel::advance_time(double seconds) {
  // A worker that is avoided yields no samples, so its estimates return to the typical ones.
  constexpr double kRecoverySeconds = 600;
  const std::span<const WorkerIndex> live_workers = core_.get_live_workers();
  if (live_workers.empty()) return;

  std::vector<double> throughputs;
  double speed = 0;
  Traffic cpu_traffic;
  Traffic link_traffic;
  const double recovery = std::min(1.0, seconds / kRecoverySeconds);
  for (const WorkerIndex index : live_workers) {
    const WorkerEntry& worker = core_.get_worker(index);
    WorkerSamples& samples = workers_[index];
    if (worker.attempts.empty()) samples.slowdown += (mean_slowdown_ - samples.slowdown) * recovery;
    if (samples.throughput > 0)
      throughputs.push_back(samples.throughput += (link_rate_ - samples.throughput) * recovery);
    speed += 1 / samples.slowdown;
    cpu_traffic = {cpu_traffic.seconds + samples.cpu_traffic.seconds, cpu_traffic.bytes + samples.cpu_traffic.bytes};
    link_traffic = {link_traffic.seconds + samples.link_traffic.seconds,
                    link_traffic.bytes + samples.link_traffic.bytes};
  }
  mean_slowdown_ = static_cast<double>(live_workers.size()) / speed;
  // About what encryption, hashing and TCP take on a fast core.
  constexpr double kPriorCpuSecondsPerByte = 1e-9;
  // Many transfers carry more than the first few did.
  constexpr double kPriorSustainedFactor = 1.5;
  cpu_seconds_per_byte_ = cpu_traffic.get_seconds_per_byte(kPriorCpuSecondsPerByte);
  sustained_seconds_per_byte_ = link_traffic.get_seconds_per_byte(1 / link_rate_ / kPriorSustainedFactor);
  const auto median = throughputs.begin() + std::ssize(throughputs) / 2;
  std::ranges::nth_element(throughputs, median);
  if (throughputs.size() >= std::min<size_t>(3, (live_workers.size() + 1) / 2)) link_rate_ = *median;
  if (throughputs.size() == 1 || throughputs.size() == 2) link_rate_ = std::max(link_rate_, *median);
}

}  // namespace handoff
