#include "scheduler/model/risk_model.h"

namespace handoff {

size_t RiskModel::count_machines(std::span<const WorkerIndex> holders) const {
  size_t count = 0;
  for (size_t index = 0; index < holders.size(); ++index) {
    const uint64_t machine_id = core_.get_worker(holders[index]).machine_id;
    const auto is_on_machine = [&](WorkerIndex other) { return core_.get_worker(other).machine_id == machine_id; };
    count += machine_id != 0 && std::ranges::any_of(holders.first(index), is_on_machine) ? 0 : 1;
  }
  return count;
}

double RiskModel::get_loss_rate(std::span<const WorkerIndex> holders) const {
  // The share of the losses that end one worker and spare the others on its machine.
  constexpr double kProcessShare = 0.5;
  double rate = std::numeric_limits<double>::infinity();
  bool is_in_one_zone = has_zones_;
  for (const WorkerIndex index : holders) {
    rate = std::min(rate, loss_rates_[core_.get_worker(index).record.is_ephemeral()]);
    is_in_one_zone &= zones_.get_zone(index) == zones_.get_zone(holders.front());
  }
  // Where there are zones, the bursts may have followed them.
  const double zone_rate = is_in_one_zone ? std::max(zone_loss_rate_, burst_share_ * rate) : 0;
  const size_t machine_count = count_machines(holders);
  double share = std::pow(burst_share_, machine_count - 1);
  if (machine_count == 1 && holders.size() > 1)
    share = 1 - kProcessShare + kProcessShare * std::pow(burst_share_, holders.size() - 1);
  return zone_rate + share * (rate - zone_rate);
}

void RiskModel::advance_time(double seconds, double campaign_seconds) {
  // Whatever the history says, a worker is assumed to be lost at this rate, and with this probability in one campaign.
  constexpr double kMinRate = 0.005 / 3600;
  constexpr double kMinCampaignHazard = 0.02;
  constexpr double kMinCampaignSeconds = 60;
  // A provider may take ephemeral workers back.
  constexpr double kEphemeralFactor = 8;
  // Users state zones because those fail. The longer a campaign is, the smaller is the share of it that such a loss
  // repeats, so this hazard has no minimum rate.
  constexpr double kZoneCampaignHazard = 0.08;
  // The priors of the probability that a second worker is lost with a first.
  constexpr double kPersistentBurstShare = 0.002;
  constexpr double kEphemeralBurstShare = 0.03;
  const LossHistory& history = core_.get_loss_history();
  campaign_seconds = std::max(campaign_seconds, kMinCampaignSeconds);
  const double min_rate = std::max(kMinRate, kMinCampaignHazard / campaign_seconds);
  zone_loss_rate_ = has_zones_ ? kZoneCampaignHazard / campaign_seconds : 0;
  loss_rates_ = {std::max(min_rate + zone_loss_rate_, history.get_loss_rate(/*is_ephemeral=*/false)),
                 std::max(kEphemeralFactor * min_rate + zone_loss_rate_, history.get_loss_rate(/*is_ephemeral=*/true))};
  max_loss_rate_ = std::max({min_rate, has_workers_[0] ? loss_rates_[0] : 0, has_workers_[1] ? loss_rates_[1] : 0});
  rate_over_prior_ = max_loss_rate_ / min_rate;
  burst_share_ = history.get_burst_share(has_workers_[1] ? kEphemeralBurstShare : kPersistentBurstShare);
  cumulative_hazard_ += seconds * max_loss_rate_;
}

// Starting too early costs only the copies of what is written meanwhile, and starting too late loses the job's
// progress.
double RiskModel::get_lead_seconds(const WorkerEntry& worker) const {
  constexpr double kLifetimeShare = 0.1;
  constexpr double kMargin = 4;
  constexpr double kSecondsPerReplica = 0.002;
  const double copy_seconds =
      static_cast<double>(worker.last_heartbeat.bytes_stored()) / cluster_.get_link_rate(worker.index) +
      kSecondsPerReplica * static_cast<double>(worker.replicas.size());
  return std::max(kLifetimeShare * deadlines_[worker.index].max_lifetime_seconds, kMargin * copy_seconds);
}

std::vector<WorkerIndex> RiskModel::review_deadlines() {
  constexpr double kNever = std::numeric_limits<double>::infinity();
  const auto get_lifetime_seconds = [&](WorkerIndex index) {
    const std::optional<TimeUs>& end = core_.get_worker(index).lifetime_end;
    return end ? to_seconds(*end - core_.get_time()) : kNever;
  };
  deadlines_.resize(core_.get_worker_count());
  successors_.clear();
  has_workers_ = {};
  has_zones_ = has_ending_worker_ = false;
  last_worker_ = kNone;
  std::vector<WorkerIndex> ending_workers;
  double min_ending_seconds = kNever;
  double min_seconds = kNever;
  double max_seconds = -kNever;
  for (const WorkerIndex index : core_.get_live_workers()) {
    const WorkerEntry& worker = core_.get_worker(index);
    if (!worker.accepts_work()) continue;
    Deadline& deadline = deadlines_[index];
    const double seconds = get_lifetime_seconds(index);
    has_workers_[worker.record.is_ephemeral()] = true;
    has_zones_ |= last_worker_ != kNone && zones_.get_zone(index) != zones_.get_zone(last_worker_);
    min_seconds = std::min(min_seconds, seconds);
    if (seconds > max_seconds) std::tie(max_seconds, last_worker_) = std::pair(seconds, index);
    if (!worker.lifetime_end) {
      deadline = {};
    } else {
      deadline.max_lifetime_seconds = std::max(deadline.max_lifetime_seconds, seconds);
      // Only a time limit that has moved takes the worker out of this state.
      const bool is_ending = seconds < (deadline.is_ending ? 2 : 1) * get_lead_seconds(worker);
      if (!std::exchange(deadline.is_ending, is_ending) && is_ending) ending_workers.push_back(index);
    }
    has_ending_worker_ |= deadline.is_ending;
    if (deadline.is_ending) min_ending_seconds = std::min(min_ending_seconds, seconds);
    if (!deadline.is_ending) successors_.push_back(index);
  }
  std::erase_if(successors_, [&](WorkerIndex index) { return get_lifetime_seconds(index) < 2 * min_ending_seconds; });
  has_zones_ &= zones_.has_stated_zones();
  if (max_seconds == kNever) last_worker_ = kNone;
  do_workers_end_together_ =
      last_worker_ != kNone && max_seconds - min_seconds < get_lead_seconds(core_.get_worker(last_worker_));
  return ending_workers;
}

}  // namespace handoff
