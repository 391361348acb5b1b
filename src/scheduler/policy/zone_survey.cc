#include "scheduler/policy/zone_survey.h"

#include <numeric>

namespace handoff::policy {
namespace {

constexpr size_t kMaxPeerCount = 8;
constexpr size_t kMinWorkerCount = 4;  // A zone of one worker cannot be told from a slow link.

struct ProbeSize {
  uint64_t bytes = 0;
  TimeUs duration_us = 0;
};
// By phase. The limit of a shared link may allow a burst of some 100 ms.
constexpr std::array<ProbeSize, 2> kProbeSizes = {{{2 << 20, 40 * kMillisecond}, {64 << 20, 400 * kMillisecond}}};
// Concurrent streams share a CPU or a link so unevenly that they show false zones with factors of up to about 2.5.
constexpr double kMinSharedFactor = 3.5;
constexpr TimeUs kRoundTimeoutUs = 2 * kSecond;

constexpr TimeUs kJoinPauseUs = 100 * kMillisecond;  // Workers that start together are surveyed together.
constexpr TimeUs kMaxTaskDelayUs = 2 * kSecond;
constexpr double kMinHorizonSeconds = 100;  // A shorter job would notice the probes.
constexpr TimeUs kMinIdleUs = 10 * kSecond;
constexpr TimeUs kLifetimeUs = 600 * kSecond;

// Returns the bytes that the links of the two workers have carried so far, or nothing while either has a transfer.
std::optional<double> count_idle_link_bytes(const PolicyState& state, WorkerIndex worker, WorkerIndex source) {
  double bytes = 0;
  for (const WorkerIndex index : {worker, source}) {
    const WorkerEntry& entry = state.core.get_worker(index);
    if (entry.incoming.transfer_count + entry.outgoing.transfer_count > 0) return std::nullopt;
    bytes += state.workers[index].incoming.carried_bytes + state.workers[index].outgoing.carried_bytes;
  }
  return bytes;
}

}  // namespace

void ZoneSurvey::handle_change(const Change& change) {
  if (change.kind == Change::kWorkerChanged) {
    if (!state_.workers[change.worker].is_usable || measured_workers_.contains(change.worker)) return;
    has_new_workers_ = true;
    joined_at_ = state_.core.get_time();
  } else if (change.kind == Change::kProbeFinished) {
    record_probe(change);
  }
}

void ZoneSurvey::record_probe(const Change& change) {
  const auto probe = awaited_probes_.extract({change.worker, change.source});
  if (!probe || change.bytes == 0 || change.duration_us <= 0) return;
  // A probe that has shared a link with a job's transfers has measured those, and would show false zones.
  if (!probe.mapped() || probe.mapped() != count_idle_link_bytes(state_, change.worker, change.source)) return;
  samples_[started_round_count_ > round_sums_.size() ? kConcurrent : kSerial].push_back(
      {change.worker, change.source, static_cast<double>(change.bytes) / to_seconds(change.duration_us)});
}

void ZoneSurvey::advance_survey() {
  const TimeUs now = state_.core.get_time();
  if (state_.zones.has_stated_zones()) return workers_.clear();
  if (!state_.jobs.empty()) busy_at_ = now;
  if (workers_.empty() && busy_at_ >= finished_at_ && now > std::max(outdated_at_, busy_at_ + kMinIdleUs) &&
      !measured_workers_.empty()) {
    measured_workers_.clear();
    has_new_workers_ = true;
  }
  if (has_new_workers_ && now >= joined_at_ + kJoinPauseUs &&
      (state_.jobs.empty() || should_delay_tasks() || state_.get_horizon_seconds() > kMinHorizonSeconds) &&
      (workers_.empty() || (measured_workers_.empty() && should_delay_tasks()))) {
    start_survey();
  }
  if (workers_.empty() || (!awaited_probes_.empty() && now < round_deadline_)) return;
  awaited_probes_.clear();
  round_deadline_ = now + kRoundTimeoutUs;
  const size_t round = started_round_count_++;
  if (round < round_sums_.size()) return start_probes(round, kSerial);
  if (round > round_sums_.size()) return finish_survey();
  for (size_t index = 0; index < round_sums_.size(); ++index) start_probes(index, kConcurrent);
}

void ZoneSurvey::start_survey() {
  const TimeUs now = state_.core.get_time();
  has_new_workers_ = false;
  workers_.clear();
  std::ranges::copy_if(state_.core.get_live_workers(), std::back_inserter(workers_),
                       [&](WorkerIndex index) { return state_.workers[index].is_usable; });
  const auto is_on_first_machine = [&](WorkerIndex index) {
    const uint64_t machine_id = state_.core.get_worker(index).machine_id;
    return machine_id != 0 && machine_id == state_.core.get_worker(workers_[0]).machine_id;
  };
  if (workers_.size() < kMinWorkerCount || std::ranges::all_of(workers_, is_on_first_machine)) return workers_.clear();
  round_sums_.resize(workers_.size());
  std::iota(round_sums_.begin(), round_sums_.end(), 0);
  for (std::vector<uint32_t>* values : {&workers_, &round_sums_})
    std::ranges::sort(*values, {}, [&](uint32_t value) { return mix_bits(mix_bits(now) + value); });
  round_sums_.resize(std::min(workers_.size(), kMaxPeerCount));
  // A few new workers are only added to what is known.
  const auto is_measured = [&](WorkerIndex index) { return measured_workers_.contains(index); };
  if (4 * std::ranges::count_if(workers_, is_measured) <= 3 * std::ssize(workers_)) {
    measured_workers_.clear();
    samples_ = {};
    outdated_at_ = now + kLifetimeUs;
  }
  if (state_.jobs.empty()) delay_end_ = now + kMaxTaskDelayUs;
  started_round_count_ = 0;
  awaited_probes_.clear();
}

// The positions of a pair add up to the round's sum. Distinct sums repeat no pair, and random ones connect all workers.
void ZoneSurvey::start_probes(size_t round, Phase phase) {
  const size_t count = workers_.size();
  for (size_t position = 0; position < count; ++position) {
    const WorkerIndex worker = workers_[position];
    const WorkerIndex source = workers_[(round_sums_[round] + count - position) % count];
    if (worker == source || (phase == kSerial && (worker < source) == (round % 2 == 0)) ||
        (measured_workers_.contains(worker) && measured_workers_.contains(source)))
      continue;
    if (state_.commands.start_probe(worker, source, kProbeSizes[phase].bytes, kProbeSizes[phase].duration_us))
      awaited_probes_[{worker, source}] = count_idle_link_bytes(state_, worker, source);
  }
}

void ZoneSurvey::finish_survey() {
  finished_at_ = state_.core.get_time();
  if (!state_.jobs.empty() && finished_at_ > delay_end_) outdated_at_ = finished_at_;
  measured_workers_.insert(workers_.begin(), workers_.end());
  workers_.clear();
  for (std::vector<RateSample>& samples : samples_) {
    std::erase_if(samples, [&](const RateSample& sample) {
      return !state_.core.get_worker(sample.worker).is_live() || !state_.core.get_worker(sample.source).is_live();
    });
  }
  const auto partition = std::make_shared<ZonePartition>();
  ++clustering_count_;
  const auto cluster_samples = [partition, samples = samples_, count = state_.core.get_worker_count()] {
    *partition = find_zones(samples[kSerial], count);
    partition->has_shared_link = false;
    ZonePartition shared = find_zones(samples[kConcurrent], count);
    if (shared.cross_zone_factor > std::max(partition->cross_zone_factor, kMinSharedFactor))
      *partition = std::move(shared);
  };
  state_.commands.run_in_background({cluster_samples, [this, partition] {
                                       --clustering_count_;
                                       state_.zones.set_learned_zones(std::move(*partition));
                                     }});
}

}  // namespace handoff::policy
