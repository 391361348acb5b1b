#include "scheduler/replication.h"

#include <cmath>

#include "scheduler/directory.h"
#include "scheduler/disk.h"
#include "scheduler/queues.h"
#include "scheduler/stragglers.h"
#include "scheduler/transfers.h"

namespace handoff {
namespace {

// The loss rate of a worker is the observed one over about the last hour, and at least 2% per hour.
constexpr double kMinHazardPerSecond = 0.02 / 3600;
constexpr double kLossMemorySeconds = 3600;
constexpr double kPriorWorkerSeconds = 300;  // Limits the rate that one early loss implies.
// A result that no collector has taken after this long gets a second copy.
constexpr TimeUs kResultWaitUs = 3 * kSecond;
// Optional copies fill a disk only up to this share.
constexpr double kOptionalCopyDiskShare = 0.8;

uint32_t get_target_copy_count(const State& state, const Job& job, ObjectIndex object) {
  const bool is_protected = state.options.replication != ReplicationPolicy::kNone && job.is_hot(object);
  return is_protected || !job.can_remake(object) || job.objects[object].needs_second_copy ? 2 : 1;
}

void request_second_copy(State& state, Key key) {
  Job* job = state.find_live_job(get_job_id(key));
  if (job == nullptr || job->objects[get_index(key)].reference_count == 0) return;
  job->objects[get_index(key)].needs_second_copy = true;
  state.worklists.under_replicated.push_back(key);
}

// Most objects are deleted long before their copy is due.
void prune_deferred_copies(State& state) {
  ReplicationState& replication = state.replication;
  if (replication.deferred_copies.size() < 2 * replication.pruned_copy_count + 4096) return;
  std::vector<std::pair<double, Key>>& entries = replication.deferred_copies;
  std::erase_if(entries, [&](const auto& entry) {
    const Job* job = state.find_live_job(get_job_id(entry.second));
    return job == nullptr || job->objects[get_index(entry.second)].reference_count == 0;
  });
  std::ranges::make_heap(entries, std::greater());
  replication.pruned_copy_count = entries.size();
}

void replicate_object(State& state, Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  if (!entry.is_needed() || entry.present_count == 0) return;
  const uint32_t target_count = get_target_copy_count(state, job, object);
  const Key key = make_key(job.get_id(), object);
  uint32_t copy_count = 0;
  uint32_t absent_count = 0;
  bool has_source = false;
  for (const WorkerIndex index : entry.holders) {
    const WorkerEntry& holder = state.get_worker(index);
    has_source |= !holder.is_absent && holder.has_present_replica(key);
    if (!holder.keeps_replicas()) continue;
    if (holder.is_absent && !job.can_remake(object)) {
      ++absent_count;
    } else if (++copy_count == target_count) {
      return;
    }
  }
  // An object that cannot be remade does not wait for an absent or awaited holder, which may never return.
  const bool must_wait = !has_source || (state.is_in_grace_period() && job.can_remake(object));
  const bool may_evict = copy_count + absent_count < get_min_copy_count(job, object);
  WorkerEntry* target = must_wait ? nullptr : choose_copy_target(state, job, object, may_evict);
  if (target == nullptr) return state.worklists.replication_retries.push_back(key);
  request_download(state, job, object, *target, false);
  if (copy_count + 1 < target_count) state.worklists.under_replicated.push_back(key);
}

}  // namespace

void plan_replication(State& state, Job& job, ObjectIndex object, const WorkerEntry& holder) {
  const Key key = make_key(job.get_id(), object);
  ReplicationState& replication = state.replication;
  if (state.options.replication == ReplicationPolicy::kAll) return request_second_copy(state, key);
  if (job.is_pending_result(object)) replication.waiting_results.emplace_back(state.now + kResultWaitUs, key);
  if (get_target_copy_count(state, job, object) > 1 || !holder.keeps_replicas()) {
    state.worklists.under_replicated.push_back(key);
  }
  if (state.options.replication != ReplicationPolicy::kCostAware) return;
  // As in ski rental: copy once the expected cost of the risk borne so far equals the cost of the copy.
  constexpr double kCopyOverheadSeconds = 1e-3;
  constexpr double kMaxHazard = 0.25;
  // A rerun is avoided only if all outputs have a copy, so each accounts for an equal share of it.
  const TaskIndex producer = job.graph->get_producer(object);
  const double copy_seconds =
      static_cast<double>(job.get_size(object)) / state.link_bytes_per_second + kCopyOverheadSeconds;
  const double recompute_seconds = job.tasks[producer].recompute_seconds / job.graph->get_output_count(producer);
  if (copy_seconds > kMaxHazard * recompute_seconds) return;
  replication.deferred_copies.emplace_back(replication.cumulative_hazard + copy_seconds / recompute_seconds, key);
  std::ranges::push_heap(replication.deferred_copies, std::greater());
}

void start_replication(State& state) {
  constexpr int kMaxObjectsPerTurn = 8192;
  auto& list = state.worklists.under_replicated;
  for (int count = 0; count < kMaxObjectsPerTurn && !list.empty() && !are_reconnects_expected(state); ++count) {
    const Key key = list.front();
    list.pop_front();
    if (Job* job = state.find_live_job(get_job_id(key))) replicate_object(state, *job, get_index(key));
  }
}

void advance_replication(State& state, TimeUs elapsed_us) {
  ReplicationState& replication = state.replication;
  const double elapsed_seconds = to_seconds(elapsed_us);
  const double decay = std::exp(-elapsed_seconds / kLossMemorySeconds);
  replication.recent_loss_count *= decay;
  replication.recent_worker_seconds =
      replication.recent_worker_seconds * decay + elapsed_seconds * static_cast<double>(state.live_workers.size());
  const double observed_rate =
      replication.recent_loss_count / (replication.recent_worker_seconds + kPriorWorkerSeconds);
  replication.cumulative_hazard += std::max(kMinHazardPerSecond, observed_rate) * elapsed_seconds;
  // After a mass loss most copies fall due at once, so they are spread over several ticks.
  int copy_budget = 8192;
  for (auto& queue = replication.deferred_copies;
       copy_budget-- > 0 && !queue.empty() && queue.front().first <= replication.cumulative_hazard; queue.pop_back()) {
    request_second_copy(state, queue.front().second);
    std::ranges::pop_heap(queue, std::greater());
  }
  for (auto& queue = replication.waiting_results; !queue.empty() && queue.front().first <= state.now;
       queue.pop_front()) {
    request_second_copy(state, queue.front().second);
  }
  prune_deferred_copies(state);
  if (state.now < replication.next_retry_at) return;
  replication.next_retry_at = state.now + state.options.lease_us / 20;
  std::vector<Key> retries = std::exchange(state.worklists.replication_retries, {});
  std::ranges::sort(retries);
  std::ranges::unique_copy(retries, std::back_inserter(state.worklists.under_replicated));
}

void protect_irreplaceable_replicas(State& state, const WorkerEntry& absent_worker) {
  for (const Key key : absent_worker.list_replicas()) {
    if (!state.get_job(key).can_remake(get_index(key))) state.worklists.under_replicated.push_back(key);
  }
}

void record_worker_loss(State& state) { ++state.replication.recent_loss_count; }

uint32_t get_min_copy_count(const Job& job, ObjectIndex object) { return job.can_remake(object) ? 1 : 2; }

bool has_enough_copies(const State& state, const Job& job, ObjectIndex object) {
  const uint32_t safe_count = count_safe_copies(state, job, object);
  if (safe_count != 1) return safe_count > 1;
  return std::ranges::none_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.keeps_replicas() && state.now >= worker.transfers.cannot_receive_until &&
           !worker.has_present_replica(make_key(job.get_id(), object)) &&
           (worker.session == SessionState::kAwaited || worker.configured_capacity_bytes >= job.get_size(object));
  });
}

WorkerEntry* choose_copy_target(State& state, Job& job, ObjectIndex object, bool may_evict) {
  constexpr size_t kSampleCount = 8;
  const Key key = make_key(job.get_id(), object);
  const uint64_t size_bytes = job.get_size(object);
  const auto is_candidate = [&](const WorkerEntry& worker) {
    return worker.accepts_work() && state.is_responsive(worker) && (may_evict || !state.is_straggler(worker)) &&
           !worker.replicas.contains(key);
  };
  const auto has_capacity = [&](const WorkerEntry& worker) {
    return worker.used_bytes + size_bytes <= worker.get_capacity_share(kOptionalCopyDiskShare);
  };
  // Whether the object fits comes first, then the absence or the age of a failed push, and then free space.
  const auto get_score = [&](const WorkerEntry& worker) {
    const TimeUs avoided_until = std::max(worker.transfers.avoided_until, state.now);
    return std::tuple(worker.get_free_bytes() >= size_bytes, -avoided_until, worker.get_free_bytes());
  };
  // A copy on a consumer's worker costs no extra transfer.
  for (const TaskIndex consumer : job.graph->get_consumers(object) | std::views::take(kSampleCount)) {
    const WorkerIndex planned_worker = get_planned_worker(job, consumer);
    if (planned_worker == kNone || job.ledger.tasks[consumer].state != TaskState::kPending) continue;
    WorkerEntry& worker = state.get_worker(planned_worker);
    if (is_candidate(worker) && has_capacity(worker) && state.now >= worker.transfers.avoided_until) return &worker;
  }
  WorkerEntry* best = nullptr;
  const size_t worker_count = state.live_workers.size();
  const size_t start = mix_bits(++state.replication.target_choice_count);
  for (size_t step = 0; step < worker_count; ++step) {
    WorkerEntry& worker = state.get_worker(state.live_workers[(start % worker_count + step) % worker_count]);
    if (is_candidate(worker) && (best == nullptr || get_score(worker) > get_score(*best))) best = &worker;
    if (step >= kSampleCount && (!may_evict || (best != nullptr && has_capacity(*best)))) break;
  }
  if (best == nullptr) return nullptr;
  return has_capacity(*best) || (may_evict && ensure_free_space(state, *best, size_bytes, best->capacity_bytes))
             ? best
             : nullptr;
}

}  // namespace handoff
