// What is known about the workers' speeds and links.
#pragma once

#include "base/preload.h"
#include "scheduler/core/view.h"
#include "scheduler/model/job_model.h"

namespace handoff {

// What one direction of a link has carried during one of its transfers.
struct LinkSample {
  WorkerIndex worker = kNone;
  double bytes = 0;
  double transfer_count = 1;  // Concurrent transfers, including this one.
};

class ClusterModel {
 public:
  explicit ClusterModel(const CoreView& core) : core_(core) {}

  // The factor on run times, which is 1 for a typical worker.
  double get_slowdown(WorkerIndex worker) const;
  // The factor on CPU time, which is 1 for a typical worker.
  double get_cpu_slowdown(WorkerIndex worker) const;
  // Bytes per second, each way.
  double get_link_rate(WorkerIndex worker) const;
  // What the worker achieves with many transfers, whatever limits them.
  double get_sustained_rate(WorkerIndex worker) const;
  double get_typical_link_rate() const { return link_rate_; }
  // From one worker to another, which may be less than their links carry.
  double get_pair_rate() const { return pair_share_ * link_rate_; }
  // At each end of a transfer.
  double get_cpu_seconds_per_byte() const { return cpu_seconds_per_byte_; }
  // To hash, sync and later read an output.
  double get_cpu_seconds_per_output_byte() const { return kOutputByteShare * cpu_seconds_per_byte_; }
  // The time of a worker's disk for saving an output.
  double get_store_seconds_per_byte() const { return store_traffic_.get_seconds_per_byte(0); }
  // From the exit of a command until the scheduler hears of it.
  double get_report_seconds() const { return report_seconds_; }

  void preload_worker(WorkerIndex worker) const { preload_value(workers_[worker].throughput); }

  // Call before any other function is given a new worker.
  void add_workers() { workers_.resize(core_.get_worker_count()); }
  void add_run_sample(WorkerIndex worker, RunTimeResidual residual, double report_seconds);
  // `pair_bytes` have gone from the one end to the other.
  void add_transfer_sample(const std::array<LinkSample, 2>& ends, double pair_bytes, double seconds);
  // For a committed attempt.
  void add_task_costs(const WorkerEntry& worker, const TaskRow& row);
  // For a task whose outputs have just been saved.
  void add_store_sample(const TaskRow& row, TimeUs exited_at);
  // `total_bytes` is what the worker has ever received and sent, and `seconds` the time since the last call.
  void add_traffic_sample(const WorkerEntry& worker, std::array<double, 2> total_bytes, double seconds);
  // Linear in the workers.
  void advance_time(double seconds);

 private:
  // Storing a byte takes about this share of the CPU time of sending or receiving one.
  static constexpr double kOutputByteShare = 0.25;

  struct Traffic {
    double seconds = 0;
    double bytes = 0;

    // Older samples fade as further bytes pass.
    void add_sample(double new_seconds, double new_bytes);
    double get_seconds_per_byte(double prior) const;
  };
  struct WorkerSamples {
    double weighted_log_slowdown = 0;  // The sum over the samples, each weighted by its precision.
    double precision = 0;              // The sum over the samples.
    int outlier_count = 0;             // Consecutive surprising run times. Negative if they were too short.
    double slowdown = 1;
    double throughput = 0;   // 0: unknown.
    double link_weight = 0;  // The weight of the recent samples of `throughput`.
    std::array<double, 2> total_bytes = {};
    Traffic link_traffic;
    Traffic cpu_traffic;
    pb::Heartbeat heartbeat;  // The last one that was sampled.
    Traffic task_costs;       // The CPU time and the outputs of the tasks since then.
    double idle_share = 1;    // The idle share of its CPUs between its last two heartbeats.
    bool has_long_task = false;
    TimeUs stored_at = 0;  // When it last reported large outputs.
  };

  void add_cpu_sample(const WorkerEntry& worker);
  double get_throughput(WorkerIndex worker) const {
    return workers_[worker].throughput > 0 ? workers_[worker].throughput : link_rate_;
  }

  CoreView core_;
  std::vector<WorkerSamples> workers_;
  Traffic store_traffic_;
  double mean_slowdown_ = 1;
  double link_rate_ = 100e6;
  double sustained_seconds_per_byte_ = 0;
  double max_throughput_ = 1;
  double pair_share_ = 1;
  double cpu_seconds_per_byte_ = 0;
  double report_seconds_ = 0.01;
};

}  // namespace handoff
