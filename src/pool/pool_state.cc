#include "pool/pool_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "base/units.h"

namespace handoff {
namespace {

constexpr TimeUs kMinute = 60 * kSecond;
// A surplus worker is kept for twice the start delay, which is about what it costs to get it back, within these bounds.
constexpr TimeUs kMinSurplusTimeoutUs = 2 * kSecond;
constexpr TimeUs kMaxSurplusTimeoutUs = 10 * kMinute;
constexpr TimeUs kMaxQueuedSurplusTimeoutUs = 30 * kSecond;
// A worker that disappears sooner after it has joined counts as a failed start.
constexpr TimeUs kProbationUs = 10 * kSecond;
// A worker that is blocked for this long gets a successor.
constexpr TimeUs kMaxBlockedUs = 10 * kSecond;
constexpr TimeUs kMaxBackoffUs = 5 * kMinute;
// So many requests may wait at a time, or four for each worker that has joined.
constexpr uint32_t kMinRequestWindow = 16;
// A longer gap between two replies is an outage of the scheduler, during which no worker can join.
constexpr TimeUs kMaxReplyIntervalUs = 10 * kSecond;

// Extends `shape` to what either of the two offers.
void merge_shape(const pb::WorkerShape& other, pb::WorkerShape& shape) {
  shape.set_cpus(std::max(shape.cpus(), other.cpus()));
  shape.set_memory_bytes(std::max(shape.memory_bytes(), other.memory_bytes()));
  shape.set_is_ephemeral(other.is_ephemeral());
  for (const pb::ResourceCount& resource : other.resources()) {
    auto& resources = *shape.mutable_resources();
    const auto known = std::ranges::find(resources, resource.name(), &pb::ResourceCount::name);
    if (known == resources.end()) {
      *resources.Add() = resource;
    } else {
      known->set_count(std::max(known->count(), resource.count()));
    }
  }
}

}  // namespace

PoolState::PoolState(const PoolLimits& limits, std::optional<pb::WorkerShape> shape)
    : limits_(limits), shape_(std::move(shape)) {}

template <typename Predicate>
uint32_t PoolState::count_entries(Predicate predicate) const {
  return std::ranges::count_if(entries_ | std::views::values, predicate);
}

size_t PoolState::count_active_workers() const { return count_entries(&Entry::is_active); }

void PoolState::handle_allocations(TimeUs now, std::span<const Allocation> allocations) {
  knows_allocations_ = true;
  for (auto& [id, entry] : entries_) entry.is_listed = false;
  for (const Allocation& allocation : allocations) {
    const Entry adopted = {.is_adopted = true,
                           .requested_at = now - allocation.run_us - allocation.queued_us,
                           .started_at = now - allocation.run_us};
    Entry& entry = entries_.try_emplace(allocation.id, adopted).first->second;
    entry.is_listed = true;
    entry.state = allocation.state;
  }
}

void PoolState::handle_start(TimeUs now, const std::string& id) { entries_[id] = {.requested_at = now}; }

void PoolState::handle_failed_start(TimeUs now) {
  now_ = now;
  knows_allocations_ = false;
  record_failure(now);
}

PoolActions PoolState::handle_demand(TimeUs now, const pb::PoolDemand& demand) {
  PoolActions actions;
  if (demand.is_recovering()) return actions;
  const TimeUs elapsed_us = now - std::exchange(now_, now);
  const bool follows_outage = needs_.empty() || elapsed_us > kMaxReplyIntervalUs;
  const bool had_shape = shape_.has_value();
  update_workers(demand, actions);
  mark_ending_workers();
  const uint32_t needed_count = count_needed_workers(demand);
  // What the jobs needed just before this process started is unknown.
  if (needs_.empty()) record_need(limits_.max_workers);
  record_need(needed_count);
  review_allocations(follows_outage ? 0 : elapsed_us, needed_count, actions);
  if (is_stopping_) needs_ = {{now_, needed_count}};
  cancel_surplus_requests(demand.has_live_jobs(), actions);
  drain_surplus_workers();
  // Without the shape, the scheduler has counted each task as a worker, even those that are for other pools.
  if (had_shape == shape_.has_value()) actions.start_count = count_starts(needed_count);
  return actions;
}

void PoolState::update_workers(const pb::PoolDemand& demand, PoolActions& actions) {
  std::map<std::string, const pb::PoolWorker*> workers;
  for (const pb::PoolWorker& worker : demand.workers()) {
    // A worker that has restarted within its allocation is listed twice, until the first is declared lost.
    const auto [position, is_new] = workers.try_emplace(worker.allocation(), &worker);
    if (worker.is_connected()) position->second = &worker;
    // The backend does not list the runs that an earlier process has started on another machine.
    const Entry unlisted = {.is_listed = false, .is_adopted = true, .requested_at = now_, .started_at = now_};
    if (worker.is_connected()) entries_.try_emplace(worker.allocation(), unlisted);
  }
  for (auto& [id, entry] : entries_) {
    const pb::PoolWorker* worker = workers.contains(id) ? workers.at(id) : nullptr;
    const bool is_connected = worker != nullptr && worker->is_connected();
    actions.has_changed_workers |= is_connected != (entry.worker && entry.worker->is_connected());
    entry.worker = worker == nullptr ? std::nullopt : std::optional(*worker);
    if (worker == nullptr) continue;
    if (!entry.joined_at) handle_join(entry, *worker);
    // A worker drains by itself at its time limit, and on a notice of preemption.
    entry.is_ending |= worker->is_draining() && !entry.is_draining && worker->has_lifetime_us();
    entry.is_draining |= worker->is_draining();
    // A drain may wait for a peer, and the last worker is not declared lost until another joins.
    const bool is_blocked = !is_connected || (worker->is_draining() && worker->load() == 0);
    entry.blocked_since = is_blocked ? std::optional(entry.blocked_since.value_or(now_)) : std::nullopt;
    entry.is_ending |= is_blocked && now_ - *entry.blocked_since >= kMaxBlockedUs;
    const bool is_proven =
        is_connected && (entry.is_draining || entry.is_ending || now_ - *entry.joined_at >= kProbationUs);
    if (is_proven && !std::exchange(entry.is_proven, true) && !is_failing_) failure_count_ = 0;
  }
}

void PoolState::handle_join(Entry& entry, const pb::PoolWorker& worker) {
  // The first reply also lists the workers that have joined before this process started.
  entry.joined_at = entry.is_adopted && needs_.empty() ? entry.started_at : now_;
  const TimeUs delay_us = *entry.joined_at - entry.requested_at;
  start_delay_us_ = (start_delay_us_.value_or(delay_us) + delay_us) / 2;
  is_failing_ = false;
  merge_shape(worker.shape(), shape_ ? *shape_ : shape_.emplace());
}

void PoolState::mark_ending_workers() {
  std::vector<Entry*> workers;
  for (auto& [id, entry] : entries_) {
    if (entry.is_active() && entry.worker->has_lifetime_us()) workers.push_back(&entry);
  }
  std::ranges::stable_sort(workers, std::greater(), [](const Entry* entry) { return entry->worker->lifetime_us(); });
  TimeUs planned_us = INT64_MAX;  // Until the planned end of the previous worker, which lasts longer.
  for (Entry* entry : workers) {
    const TimeUs remaining_us = entry->worker->lifetime_us();
    // The sum is negative for a worker that was first seen after the end of its lifetime.
    const TimeUs lifetime_us = std::max<TimeUs>(now_ - *entry->joined_at + remaining_us, 0);
    // Workers that would end together leave one by one over the last third of their time, and so do their successors.
    const TimeUs spacing_us = lifetime_us / 3 / std::ssize(workers);
    planned_us = std::clamp(planned_us - spacing_us, remaining_us - lifetime_us / 3, remaining_us);
    // The successor should be there when the scheduler starts to copy the outputs, in the last tenth of the time.
    // It should also precede the worker's own last drain, which lasts at most half of the time limit. The lifetime ends
    // in the middle of that drain.
    const TimeUs drain_us = std::min(limits_.drain_timeout_us / 2, lifetime_us / 3) + kSecond;
    const TimeUs lead_us =
        std::min(std::max(lifetime_us / 8, drain_us) + 2 * start_delay_us_.value_or(0), lifetime_us / 2);
    entry->is_ending |= planned_us <= lead_us;
  }
}

uint32_t PoolState::count_needed_workers(const pb::PoolDemand& demand) const {
  constexpr double kRoundingError = 1e-6;
  double disk_count = 0;
  for (const pb::PoolWorker& worker : demand.workers()) {
    if (worker.disk_limit_bytes() == 0 || !worker.is_connected() || worker.is_draining()) continue;
    disk_count +=
        std::min(1.0, static_cast<double>(worker.used_bytes()) / static_cast<double>(worker.disk_limit_bytes()));
  }
  // The files of one disk need no worker of the pool if another worker can take them.
  const double count =
      std::max({demand.load(), disk_count > 1 ? disk_count : 0, static_cast<double>(demand.min_worker_count())});
  return static_cast<uint32_t>(std::clamp<double>(std::ceil(count - kRoundingError), 0, limits_.max_workers));
}

void PoolState::record_need(uint32_t needed_count) {
  while (!needs_.empty() && needs_.back().second <= needed_count) needs_.pop_back();
  needs_.emplace_back(now_, needed_count);
}

uint32_t PoolState::get_recent_need(TimeUs duration_us) const {
  return std::ranges::find_if(needs_, [&](const auto& need) { return need.first >= now_ - duration_us; })->second;
}

TimeUs PoolState::get_surplus_timeout() const {
  return std::clamp(2 * start_delay_us_.value_or(0), kMinSurplusTimeoutUs, kMaxSurplusTimeoutUs);
}

void PoolState::review_allocations(TimeUs elapsed_us, uint32_t needed_count, PoolActions& actions) {
  for (auto& [id, entry] : entries_) {
    if (!entry.is_listed && !(entry.worker && entry.worker->is_connected())) {
      actions.ended_ids.push_back(id);
      // A worker that nothing needs may have left at its own --idle-timeout.
      if (entry.is_proven || entry.cancelled_at || entry.is_draining || (entry.joined_at && needed_count == 0))
        continue;
      actions.failures.push_back(
          {id, entry.joined_at ? "has ended just after its worker joined" : "has ended before its worker joined"});
      record_failure(entry.requested_at);
      continue;
    }
    entry.absent_us = entry.state == Allocation::State::kRunning && !entry.worker ? entry.absent_us + elapsed_us : 0;
    if (entry.cancelled_at) {
      if (now_ - *entry.cancelled_at >= kMinute) cancel_allocation(id, actions);
    } else if (entry.absent_us >= limits_.start_timeout_us) {
      actions.failures.push_back({id, fmt::format("has run without a worker for --start-timeout={}",
                                                  format_duration(limits_.start_timeout_us))});
      record_failure(entry.requested_at);
      cancel_allocation(id, actions);
    }
  }
  for (const std::string& id : actions.ended_ids) entries_.erase(id);
}

void PoolState::record_failure(TimeUs requested_at) {
  is_failing_ = true;
  // Allocations that were requested together and fail together are one failure.
  if (failure_count_ > 0 && requested_at < failed_at_) return;
  failed_at_ = now_;
  next_start_at_ = now_ + std::min(kSecond << std::min(failure_count_++, 20U), kMaxBackoffUs);
}

void PoolState::cancel_allocation(const std::string& id, PoolActions& actions) {
  entries_.at(id).cancelled_at = now_;
  actions.cancelled_ids.push_back(id);
}

void PoolState::cancel_surplus_requests(bool has_live_jobs, PoolActions& actions) {
  // Until a worker has been recognized, a running allocation may have one that lacks HANDOFF_ALLOCATION.
  const bool may_cancel_running = start_delay_us_ || !has_live_jobs || limits_.max_workers == 0 || is_stopping_;
  std::vector<std::tuple<bool, TimeUs, std::string>> requests;
  for (const auto& [id, entry] : entries_) {
    const bool is_queued = entry.state == Allocation::State::kQueued;
    if (entry.is_pending() && (is_queued || may_cancel_running))
      requests.emplace_back(is_queued, entry.requested_at, id);
  }
  std::ranges::sort(requests, std::greater());
  const uint32_t kept_count =
      is_stopping_ ? 0 : get_recent_need(std::min(get_surplus_timeout(), kMaxQueuedSurplusTimeoutUs));
  uint32_t supply_count = count_entries(&Entry::is_supply);
  for (const auto& [is_queued, requested_at, id] : requests) {
    if (supply_count-- <= kept_count) break;
    cancel_allocation(id, actions);
  }
}

void PoolState::drain_surplus_workers() {
  std::vector<Entry*> workers;
  for (auto& [id, entry] : entries_) {
    if (entry.is_active() && entry.worker->is_connected()) workers.push_back(&entry);
  }
  std::ranges::stable_sort(workers, {}, [](const Entry* entry) {
    const pb::PoolWorker& worker = *entry->worker;
    return std::tuple(!entry->is_ending, entry->is_ending ? 0 : worker.load(),
                      worker.has_lifetime_us() ? worker.lifetime_us() : INT64_MAX, worker.used_bytes());
  });
  const size_t kept_count = get_recent_need(get_surplus_timeout());
  size_t worker_count = workers.size();
  for (Entry* entry : workers) {
    // A drain cannot be undone, and a busy worker takes long to leave. So it stays unless the others would be half
    // idle.
    const bool is_busy = !entry->is_ending && entry->worker->load() > 0;
    if (worker_count-- <= (is_busy ? std::min<size_t>(2 * kept_count, limits_.max_workers) : kept_count)) break;
    entry->is_draining = true;
  }
}

uint32_t PoolState::count_starts(uint32_t needed_count) const {
  if (is_stopping_ || !knows_allocations_ || now_ < next_start_at_) return 0;
  const int64_t max_count = limits_.max_workers;
  const int64_t window = is_failing_ || !shape_ ? 1 : std::max(kMinRequestWindow, 4 * count_entries(&Entry::is_active));
  return std::max<int64_t>(
      0, std::min({int64_t{needed_count} - count_entries(&Entry::is_supply), window - count_entries(&Entry::is_pending),
                   max_count - count_entries(std::not_fn(&Entry::is_ending)), 2 * max_count - std::ssize(entries_)}));
}

void PoolState::fill_request(pb::PoolRequest* request) const {
  if (shape_) *request->mutable_shape() = *shape_;
  request->set_max_workers(limits_.max_workers);
  request->set_start_delay_us(start_delay_us_.value_or(0));
  // Before the first demand, the allocations that have a worker look pending too.
  request->set_requested_count(needs_.empty() ? 0 : count_entries(&Entry::is_pending));
  request->clear_drained_allocations();
  for (const auto& [id, entry] : entries_) {
    if (entry.is_draining && entry.worker && !entry.worker->is_draining()) request->add_drained_allocations(id);
  }
}

}  // namespace handoff
