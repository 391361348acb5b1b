#include "scheduler/model/cluster_model.h"

#include <cmath>

namespace handoff {
namespace {

// The order to download, the request to the source and the report each cross the network.
constexpr double kTransferLatencySeconds = 0.004;
// Of a worker whose tasks and transfers are both ready to run.
constexpr double kTaskTimeShare = 0.5;

}  // namespace

double ClusterModel::estimate_finish_seconds(const WorkerEntry& worker, const Load& load) const {
  const double slowdown = get_slowdown(worker.index);
  const double rate = get_link_rate(worker.index);
  const double cpus = std::max(worker.cpus, 1U);
  const double cpu_seconds =
      load.slot_seconds + get_cpu_seconds_per_byte(worker) / slowdown * (load.incoming_bytes + load.outgoing_bytes);
  const double link_seconds = load.incoming_bytes > 0 ? load.incoming_bytes / rate + kTransferLatencySeconds : 0;
  // The last task runs alone for about half of its time.
  const double compute_seconds = std::max(cpu_seconds / cpus + load.run_seconds * (1 - 1 / cpus) / 2, load.run_seconds);
  const double export_seconds = load.exported_bytes / rate;
  const double first_end_seconds = load.start_seconds + slowdown * load.run_seconds;
  return std::max({load.start_seconds + slowdown * compute_seconds,
                   std::max(link_seconds, load.arrival_seconds) + slowdown * load.run_seconds,
                   export_seconds > kTransferLatencySeconds
                       ? std::max(first_end_seconds, load.outgoing_bytes / rate) + export_seconds
                       : 0});
}

double ClusterModel::get_cpu_seconds_per_byte(const WorkerEntry& worker) const {
  constexpr double kPriorBytes = 50e6;
  const pb::Heartbeat& heartbeat = worker.last_heartbeat;
  return (static_cast<double>(heartbeat.transfer_cpu_us()) / 1e6 + kPriorBytes * cpu_seconds_per_byte_) /
         (static_cast<double>(heartbeat.bytes_sent() + heartbeat.bytes_received()) + kPriorBytes);
}

double ClusterModel::estimate_busy_seconds(const WorkerEntry& worker, const Load& load) const {
  // Sending and receiving share the CPUs and the disk, but not the link.
  constexpr double kDuplexShare = 0.2;
  constexpr double kPriorBytes = 50e6;
  const Traffic& traffic = workers_[worker.index].traffic;
  const double seconds_per_byte = (traffic.seconds + kPriorBytes * traffic_.seconds / (traffic_.bytes + kPriorBytes)) /
                                  (traffic.bytes + kPriorBytes);
  const double bytes =
      load.incoming_bytes + load.outgoing_bytes + kDuplexShare * std::abs(load.incoming_bytes - load.outgoing_bytes);
  const double compute_seconds = estimate_finish_seconds(worker, {load.slot_seconds});
  return std::max(compute_seconds, kTaskTimeShare * compute_seconds + seconds_per_byte * bytes);
}

void ClusterModel::add_traffic_sample(const WorkerEntry& worker, double total_bytes, double seconds) {
  // With fewer transfers, its peers are the likelier limit.
  constexpr double kSaturatingCount = 12;
  constexpr double kMemoryBytes = 1e9;
  WorkerSamples& samples = workers_[worker.index];
  const double saturation =
      std::min(1.0, (worker.incoming.transfer_count + worker.outgoing.transfer_count) / kSaturatingCount);
  const double weight = saturation * saturation;
  const double bytes = weight * (total_bytes - std::exchange(samples.total_bytes, total_bytes));
  seconds *= weight * (1 - kTaskTimeShare * std::min(1.0, 1.0 * worker.used_slots / std::max(worker.cpus, 1U)));
  const double memory = kMemoryBytes / (kMemoryBytes + bytes);
  for (Traffic* traffic : {&samples.traffic, &traffic_})
    *traffic = {memory * (traffic->seconds + seconds), memory * (traffic->bytes + bytes)};
}

double ClusterModel::get_slowdown(WorkerIndex worker) const {
  return oracle_ != nullptr ? oracle_->get_slowdown(core_.get_worker(worker))
                            : workers_[worker].slowdown / mean_slowdown_;
}

double ClusterModel::get_link_rate(WorkerIndex worker) const {
  if (oracle_ != nullptr) return oracle_->get_link_rate(core_.get_worker(worker));
  // Throughputs also vary with the peers' loads, by about this factor. Only a larger difference is the link's own.
  constexpr double kNoiseFactor = 4.5;
  const double factor = get_throughput(worker) / link_rate_;
  if (factor > 1) return link_rate_ * std::clamp(factor * factor / kNoiseFactor / kNoiseFactor, 1.0, factor);
  // At first the typical rate is only a guess, and being slower than that means nothing.
  const double significance = kNoiseFactor * get_throughput(worker) / std::min(link_rate_, max_throughput_);
  return link_rate_ * std::clamp(std::pow(significance, 6), factor, 1.0);
}

// The posterior mean under a normal prior. So the run times of a class that varies widely say little about a worker.
void ClusterModel::add_run_sample(WorkerIndex worker, RunTimeResidual residual, double report_seconds) {
  constexpr double kPriorPrecision = 12;
  constexpr double kMemory = 0.95;
  constexpr double kSurprisingSquaredDeviation = 12;
  report_seconds_ += (std::clamp(report_seconds, 0.0, 1.0) - report_seconds_) * (1 - kMemory);
  if (residual.precision == 0) return;
  WorkerSamples& samples = workers_[worker];
  // A run time that the estimate cannot explain suggests that the worker has changed.
  const double memory =
      residual.value * residual.value * residual.precision > kSurprisingSquaredDeviation ? 0.1 : kMemory;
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
  // The loss rate is the observed one over about the last hour, and at least 2% per hour.
  constexpr double kMinHazardPerSecond = 0.02 / 3600;
  constexpr double kLossMemorySeconds = 3600;
  constexpr double kPriorWorkerSeconds = 300;
  // A worker that is avoided yields no samples, so its estimates return to the typical ones.
  constexpr double kRecoverySeconds = 600;
  const std::span<const WorkerIndex> live_workers = core_.get_live_workers();
  if (live_workers.empty()) return;
  const double decay = std::exp(-seconds / kLossMemorySeconds);
  recent_loss_count_ *= decay;
  recent_worker_seconds_ = recent_worker_seconds_ * decay + seconds * static_cast<double>(live_workers.size());
  cumulative_hazard_ +=
      seconds * std::max(kMinHazardPerSecond, recent_loss_count_ / (recent_worker_seconds_ + kPriorWorkerSeconds));

  std::vector<double> throughputs;
  double speed = 0;
  double transfer_cpu_seconds = 0;
  double transfer_bytes = 20e6;  // Keeps the handshakes of a few small transfers from counting as a cost per byte.
  const double recovery = std::min(1.0, seconds / kRecoverySeconds);
  for (const WorkerIndex index : live_workers) {
    const WorkerEntry& worker = core_.get_worker(index);
    WorkerSamples& samples = workers_[index];
    if (worker.attempts.empty()) samples.slowdown += (mean_slowdown_ - samples.slowdown) * recovery;
    if (samples.throughput > 0)
      throughputs.push_back(samples.throughput += (link_rate_ - samples.throughput) * recovery);
    speed += 1 / samples.slowdown;
    transfer_cpu_seconds += static_cast<double>(worker.last_heartbeat.transfer_cpu_us()) / 1e6;
    transfer_bytes += static_cast<double>(worker.last_heartbeat.bytes_sent() + worker.last_heartbeat.bytes_received());
  }
  mean_slowdown_ = static_cast<double>(live_workers.size()) / speed;
  cpu_seconds_per_byte_ = transfer_cpu_seconds / transfer_bytes;
  const auto median = throughputs.begin() + std::ssize(throughputs) / 2;
  std::ranges::nth_element(throughputs, median);
  if (throughputs.size() >= std::min<size_t>(3, (live_workers.size() + 1) / 2)) link_rate_ = *median;
  if (throughputs.size() == 1 || throughputs.size() == 2) link_rate_ = std::max(link_rate_, *median);
  if (oracle_ != nullptr) link_rate_ = get_link_rate(live_workers[0]);
}

}  // namespace handoff
