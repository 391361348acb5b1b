#include "scheduler/core/loss_history.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace handoff {
namespace {

// Keeps one loss in a cluster that has just started from giving a huge rate.
constexpr double kPriorWorkerSeconds = 300;

}  // namespace

void LossHistory::decode(const pb::ClusterRecord& record) {
  int index = 0;
  for (Sums& sums : sums_ | std::views::join) {
    if (index == record.loss_sums_size()) return;
    const pb::LossSums& stored = record.loss_sums(index++);
    sums = {stored.worker_seconds(), stored.loss_count(), stored.notice_count(), stored.burst_share()};
  }
}

void LossHistory::encode(pb::ClusterRecord* record) const {
  record->clear_loss_sums();
  for (const Sums& sums : sums_ | std::views::join) {
    pb::LossSums& stored = *record->add_loss_sums();
    stored.set_worker_seconds(sums.worker_seconds);
    stored.set_loss_count(sums.loss_count);
    stored.set_notice_count(sums.notice_count);
    stored.set_burst_share(sums.burst_share);
  }
}

void LossHistory::add_time(bool is_ephemeral, size_t worker_count, double seconds) {
  // Time without such workers says nothing about them.
  if (worker_count == 0) return;
  for (size_t memory = 0; memory < kMemorySeconds.size(); ++memory) {
    Sums& sums = sums_[is_ephemeral][memory];
    const double decay = std::exp(-seconds / kMemorySeconds[memory]);
    sums = {decay * sums.worker_seconds + seconds * static_cast<double>(worker_count), decay * sums.loss_count,
            decay * sums.notice_count, decay * sums.burst_share};
  }
}

void LossHistory::add_loss(bool is_ephemeral, double burst_share) {
  for (Sums& sums : sums_[is_ephemeral]) {
    ++sums.loss_count;
    sums.burst_share += burst_share;
  }
}

void LossHistory::add_notice(bool is_ephemeral) {
  for (Sums& sums : sums_[is_ephemeral]) ++sums.notice_count;
}

bool LossHistory::is_empty() const {
  constexpr double kMinCount = 0.01;
  return std::ranges::all_of(sums_ | std::views::join,
                             [](const Sums& sums) { return sums.loss_count + sums.notice_count < kMinCount; });
}

double LossHistory::get_loss_rate(bool is_ephemeral) const {
  double rate = 0;
  for (const Sums& sums : sums_[is_ephemeral])
    rate = std::max(rate, sums.loss_count / (sums.worker_seconds + kPriorWorkerSeconds));
  return rate;
}

double LossHistory::get_exit_rate(bool is_ephemeral, double excluded_count) const {
  double rate = 0;
  for (const Sums& sums : sums_[is_ephemeral]) {
    rate = std::max(
        rate, (sums.loss_count + sums.notice_count - excluded_count) / (sums.worker_seconds + kPriorWorkerSeconds));
  }
  return rate;
}

double LossHistory::get_burst_share(double prior_share) const {
  // The minimum stands for a second loss before the copies of the first are replaced.
  constexpr double kMinShare = 0.002;
  constexpr double kMaxShare = 0.5;
  double share = prior_share;
  double loss_count = 1;
  for (const auto& memories : sums_) {
    share += memories.back().burst_share;
    loss_count += memories.back().loss_count;
  }
  return std::clamp(share / loss_count, kMinShare, kMaxShare);
}

}  // namespace handoff
