// The probability that all copies of an object are lost: by chance, in a burst, with a zone, or at a time limit.
#pragma once

#include "scheduler/core/view.h"
#include "scheduler/model/cluster_model.h"
#include "scheduler/model/zone_model.h"

namespace handoff {

// The workers that have an object, or are about to.
using HolderSet = absl::InlinedVector<WorkerIndex, 8>;

class RiskModel {
 public:
  // `cluster` and `zones` must outlive the model.
  RiskModel(const CoreView& core, const ClusterModel& cluster, const ZoneModel& zones)
      : core_(core), cluster_(cluster), zones_(zones) {}

  // The rate per second at which a worker of the less reliable kind is lost.
  double get_max_loss_rate() const { return max_loss_rate_; }
  // That rate over the one that is assumed without any history. It is at least 1.
  double get_rate_over_prior() const { return rate_over_prior_; }
  // The integral of get_max_loss_rate over time.
  double get_cumulative_hazard() const { return cumulative_hazard_; }
  double get_burst_share() const { return burst_share_; }
  // The rate per second at which all `holders` are lost before a copy can be replaced. Requires a holder.
  double get_loss_rate(std::span<const WorkerIndex> holders) const;
  size_t count_machines(std::span<const WorkerIndex> holders) const;

  // Whether the worker's time limit is so near that its replicas must leave now.
  bool is_ending(WorkerIndex worker) const { return worker < deadlines_.size() && deadlines_[worker].is_ending; }
  bool has_ending_worker() const { return has_ending_worker_; }
  // The usable workers that outlast the ending ones by enough to take their replicas.
  std::span<const WorkerIndex> get_successors() const { return successors_; }
  // The usable worker whose time limit is last, or kNone if there is none or one has no limit.
  WorkerIndex get_last_worker() const { return last_worker_; }
  // Whether all usable workers reach their time limits at so nearly the same time that none can succeed another.
  bool do_workers_end_together() const { return do_workers_end_together_; }

  // `campaign_seconds` is the expected duration of the present jobs, from their start.
  void advance_time(double seconds, double campaign_seconds);
  // Linear in the workers. Returns those that have begun to be ending.
  std::vector<WorkerIndex> review_deadlines();

 private:
  struct Deadline {
    double max_lifetime_seconds = 0;
    bool is_ending = false;
  };

  double get_lead_seconds(const WorkerEntry& worker) const;

  CoreView core_;
  const ClusterModel& cluster_;
  const ZoneModel& zones_;
  std::array<double, 2> loss_rates_ = {};  // By is_ephemeral.
  double max_loss_rate_ = 0;
  double rate_over_prior_ = 1;
  double zone_loss_rate_ = 0;
  double burst_share_ = 0;
  double cumulative_hazard_ = 0;
  std::vector<Deadline> deadlines_;  // By worker.
  std::vector<WorkerIndex> successors_;
  WorkerIndex last_worker_ = kNone;
  std::array<bool, 2> has_workers_ = {};  // By is_ephemeral.
  bool has_zones_ = false;
  bool has_ending_worker_ = false;
  bool do_workers_end_together_ = false;
};

}  // namespace handoff
