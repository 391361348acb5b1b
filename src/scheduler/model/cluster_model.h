// What is known about the workers' speeds, links and losses, and the cost function that every decision uses.
#pragma once

#include "scheduler/core/view.h"
#include "scheduler/model/job_model.h"

namespace handoff {

// Work for one worker: its present queue, some tasks, or both.
struct Load {
  double slot_seconds = 0;  // The run times, at a slowdown of 1, times the slots.
  double run_seconds = 0;   // Of one of the tasks, at a slowdown of 1.
  double incoming_bytes = 0;
  double outgoing_bytes = 0;
  double exported_bytes = 0;   // The tasks' outputs that other workers read. They follow `outgoing_bytes`.
  double start_seconds = 0;    // No task starts earlier.
  double arrival_seconds = 0;  // The sources' links deliver the last input no earlier.
};

// What one direction of a link has carried during one of its transfers.
struct LinkSample {
  WorkerIndex worker = kNone;
  double bytes = 0;
  double transfer_count = 1;  // At a time.
};

class ClusterModel {
 public:
  // `oracle` may be null, and must outlive the model.
  ClusterModel(const CoreView& core, const Oracle* oracle) : core_(core), oracle_(oracle) {}

  // The cost function: returns the seconds until `worker` has finished `load`. Its CPUs and its link work in parallel,
  // and transfers take CPU time too.
  double estimate_finish_seconds(const WorkerEntry& worker, const Load& load) const;
  // The same for a long `load`, during which tasks and transfers compete. It uses the traffic that the worker has
  // achieved under such a load, whatever limited it.
  double estimate_busy_seconds(const WorkerEntry& worker, const Load& load) const;

  // The factor on run times, which is 1 for a typical worker.
  double get_slowdown(WorkerIndex worker) const;
  // Bytes per second, each way.
  double get_link_rate(WorkerIndex worker) const;
  double get_typical_link_rate() const { return link_rate_; }
  // From one worker to another, which may be less than their links carry.
  double get_pair_rate() const { return pair_share_ * link_rate_; }
  // At each end of a transfer.
  double get_cpu_seconds_per_byte() const { return cpu_seconds_per_byte_; }
  double get_cpu_seconds_per_byte(const WorkerEntry& worker) const;
  // From the exit of a command until the scheduler hears of it.
  double get_report_seconds() const { return report_seconds_; }
  // The integral of a worker's loss rate over time.
  double get_cumulative_hazard() const { return cumulative_hazard_; }

  // Call before any other function is given a new worker.
  void add_workers() { workers_.resize(core_.get_worker_count()); }
  void add_run_sample(WorkerIndex worker, RunTimeResidual residual, double report_seconds);
  // `pair_bytes` have gone from the one end to the other.
  void add_transfer_sample(const std::array<LinkSample, 2>& ends, double pair_bytes, double seconds);
  // `total_bytes` is what the worker has ever sent and received, and `seconds` the time since the last call.
  void add_traffic_sample(const WorkerEntry& worker, double total_bytes, double seconds);
  void add_loss() { ++recent_loss_count_; }
  // Linear in the workers.
  void advance_time(double seconds);

 private:
  struct Traffic {
    double seconds = 0;
    double bytes = 0;
  };
  struct WorkerSamples {
    double weighted_log_slowdown = 0;  // A sum, as is the next.
    double precision = 0;
    double slowdown = 1;
    double throughput = 0;   // 0: unknown.
    double link_weight = 0;  // Of the recent samples of that.
    double total_bytes = 0;
    Traffic traffic;
  };

  double get_throughput(WorkerIndex worker) const {
    return workers_[worker].throughput > 0 ? workers_[worker].throughput : link_rate_;
  }

  CoreView core_;
  const Oracle* oracle_;
  std::vector<WorkerSamples> workers_;
  Traffic traffic_;
  double mean_slowdown_ = 1;
  double link_rate_ = 100e6;
  double max_throughput_ = 1;
  double pair_share_ = 1;
  double cpu_seconds_per_byte_ = 0;
  double report_seconds_ = 0.01;
  double recent_loss_count_ = 0;
  double recent_worker_seconds_ = 0;
  double cumulative_hazard_ = 0;
};

}  // namespace handoff
