#include "scheduler/policy/transfers.h"

#include "scheduler/policy/fetch_requests.h"
#include "scheduler/policy/preloads.h"
#include "scheduler/policy/queues.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

// A few streams fill a link, and more would only delay the urgent ones. They should have different sources, because
// one pair of machines may not fill a link.
uint32_t count_streams(const WorkerEntry& worker) { return std::min<uint32_t>(7 + worker.cpus, 24); }
constexpr uint32_t kPairStreamCount = 3;
constexpr uint64_t kStreamBytes = 4 << 20;  // About what one stream has in flight.

constexpr double kPrefetchHeadroomShare = 0.15;
constexpr TimeUs kMinSampleUs = 350 * kMillisecond;  // A download of this age has reported its progress.

// Small objects count as a fraction of a stream, to cover the round trips.
bool is_window_open(const LinkLoad& load, uint32_t stream_count) {
  constexpr uint32_t kMaxObjectsPerStream = 32;
  return load.transfer_count < stream_count ||
         (load.transfer_count < stream_count * kMaxObjectsPerStream && load.active_bytes < stream_count * kStreamBytes);
}

// Only the worker's first task may use the headroom. Otherwise the inputs of several could fill the disk, with none
// complete.
bool find_space(PolicyState& state, const JobState& job, Key key, const WorkerEntry& worker,
                const FetchRequest& request, TaskIndex task) {
  constexpr uint64_t kMinCopiesInFreeSpace = 4;
  if (worker.replicas.contains(key)) return true;
  const uint64_t bytes = job.job.get_size(get_index(key));
  const double usable_bytes = get_usable_bytes(state, worker) - static_cast<double>(bytes);
  if (is_prefetch(request.priority) || (request.task == kNone && state.get_kept_copy_count(job, get_index(key)) == 1 &&
                                        !job.job.is_pending_result(get_index(key)))) {
    // The worker's own tasks may yet need the space of their part.
    const uint32_t part = task == kNone || state.workers[worker.index].queues.empty() ? kNone : job.tasks[task].part;
    return usable_bytes >= std::max(kPrefetchHeadroomShare * static_cast<double>(worker.capacity_bytes),
                                    part == kNone ? 0 : job.parts[part].peak_bytes);
  }
  if (usable_bytes >= 0) return true;
  if (request.task == kNone) return kMinCopiesInFreeSpace * bytes < worker.get_free_bytes();
  const WorkerState& entry = state.workers[worker.index];
  std::optional<SpaceOrder> first;
  for (const auto& [queue_key, queue] : entry.queues) {
    if (queue.fetching.empty()) continue;
    const SpaceOrder order = get_space_order(state, std::get<1>(queue_key), *queue.fetching.begin());
    if (!first || order < *first) first = order;
  }
  if (!first || std::get<1>(*first) != job.job.get_id()) return false;
  task = job.model.get_task(std::get<2>(*first));
  return std::ranges::binary_search(request.waiters, task) && make_space(state, worker, bytes, job, task);
}

// A prefetch ties its task to the worker, so it waits while the worker has other work and its link has time to spare.
// Later plans then know the sizes and the speeds. Nor may it slow a broadcast that ready tasks wait for.
// A worker that waits for the scheduler only seems idle, and the prefetches of thousands would prolong that wait.
bool should_delay_prefetches(const PolicyState& state, const WorkerEntry& worker) {
  constexpr float kMaxLinkShare = 0.8;
  const WorkerState& entry = state.workers[worker.index];
  return entry.needs_dispatch || entry.awaits_claims || (entry.broadcast_count > 0 && entry.fetching_task_count > 0) ||
         (worker.used_slots >= worker.cpus && entry.queued_slots > 0 && entry.link_share < kMaxLinkShare) ||
         get_usable_bytes(state, worker) < kPrefetchHeadroomShare * static_cast<double>(worker.capacity_bytes);
}

bool is_upload_window_open(const WorkerEntry& source) {
  return is_window_open(source.outgoing, 1 + count_streams(source));
}

void schedule_retry(WorkerState& worker, WorkerIndex source) {
  const auto queue = worker.sources.find(source);
  if (queue != worker.sources.end() && !std::exchange(queue->second.awaits_retry, true))
    worker.retried_sources.push_back(source);
}

void await_upload_window(PolicyState& state, WorkerIndex worker, WorkerIndex source, Priority priority) {
  SourceQueue& queue = state.workers[worker].sources.at(source);
  if (queue.waiting_priority <= priority) return;
  queue.waiting_priority = priority;
  state.workers[source].waiting_destinations.push_entry({priority, worker});
}

// Removes the first entry of the destinations that wait for `source`. Returns kNone if that entry was outdated.
WorkerIndex take_waiting_destination(PolicyState& state, WorkerIndex source) {
  const auto [priority, worker] = state.workers[source].waiting_destinations.pop_first();
  const auto queue = state.workers[worker].sources.find(source);
  state.commands.count_lookups(1);
  if (queue == state.workers[worker].sources.end() || queue->second.waiting_priority != priority) return kNone;
  queue->second.waiting_priority = SourceQueue::kUnlisted;
  return worker;
}

std::array<LinkSample, 2> read_link_counters(const PolicyState& state, const WorkerEntry& worker, WorkerIndex source) {
  return {LinkSample{worker.index, state.workers[worker.index].incoming.carried_bytes,
                     1.0 * worker.incoming.transfer_count},
          LinkSample{source, state.workers[source].outgoing.carried_bytes,
                     1.0 * state.core.get_worker(source).outgoing.transfer_count}};
}

// Returns the FetchRequest::source that stands for `download_source`.
WorkerIndex get_request_source(const WorkerEntry& worker, WorkerIndex download_source) {
  return download_source == kStoreSource ? worker.index : download_source;
}

void start_sample(const PolicyState& state, const WorkerEntry& worker, FetchRequest& request) {
  request.sampled_at = state.core.get_time();
  request.sampled_bytes = request.remaining_bytes;
  request.sampled_links = read_link_counters(state, worker, request.source);
}

void mark_started(PolicyState& state, const WorkerEntry& worker, Key key, const SourceChoice& choice) {
  edit_request(state, worker.index, key, [&](FetchRequest& request) {
    const double own_seconds = static_cast<double>(request.remaining_bytes) / state.cluster.get_link_rate(worker.index);
    request.source = choice.source;
    request.is_started = true;
    request.has_relay = request.follows_relay =
        choice.source != worker.index && !state.core.get_worker(choice.source).has_present_replica(key);
    request.expected_end = state.core.get_time() + to_microseconds(std::max(choice.seconds, own_seconds));
    start_sample(state, worker, request);
  });
}

// Handles the worker's first unstarted request from `source`, unless its priority is later than `max_priority`. Returns
// false if it must wait.
bool start_request(PolicyState& state, const WorkerEntry& worker, WorkerIndex source, Priority max_priority) {
  WorkerState& entry = state.workers[worker.index];
  const auto first = find_first_request(entry, source, entry.sources.at(source));
  if (!first) return true;
  const auto [priority, key] = *first;
  state.commands.count_lookups(1);
  if (priority > max_priority || (is_prefetch(priority) && should_delay_prefetches(state, worker)))
    return open_source(state, worker.index, source), false;
  const FetchRequest& request = entry.requests.at(key);
  const JobState& job = state.get_job(key);
  const Object& object = job.job.objects[get_index(key)];
  if (const WorkerEntry& holder = state.core.get_worker(source);
      object.holders.size() == 1 && object.holders.front() == source && source != worker.index &&
      !is_upload_window_open(holder) && state.core.is_source(holder)) {
    return await_upload_window(state, worker.index, source, priority), false;
  }
  const TaskIndex task = find_consumer(state, job, key, worker.index, request.task);
  state.commands.count_lookups(3);
  if (worker.has_present_replica(key) || !job.job.can_prefetch(get_index(key)) || object.reference_count == 0 ||
      (task == kNone && request.task != kNone)) {
    finish_fetch(state, worker.index, key);
    return true;
  }
  if (const Download* download = worker.find_download(key); download != nullptr && download->source != kNone) {
    mark_started(state, worker, key,
                 {download->source == kClientSource ? source : get_request_source(worker, download->source)});
    return true;
  }
  if (!find_space(state, job, key, worker, request, task)) {
    // A second copy must not block the inputs behind it. It will be requested again.
    if (request.task == kNone && !is_prefetch(request.priority)) return erase_request(state, worker.index, key), true;
    entry.postponed_sources.emplace(request.priority, source);
    entry.retry_free_bytes = worker.get_free_bytes() + worker.capacity_bytes / 64;
    return schedule_retry(entry, source), false;
  }
  const SourceChoice choice = choose_source(state, job.job, get_index(key), worker);
  if (choice.source == kNone) {
    entry.next_retry_at = 0;
    return schedule_retry(entry, source), false;
  }
  const bool is_pair_full =
      !is_window_open(entry.get_source_load(choice.source), kPairStreamCount) &&
      (has_open_source(state, worker) || !is_window_open(worker.incoming, count_streams(worker) / 2));
  if (is_pair_full || !is_upload_window_open(state.core.get_worker(choice.source))) {
    if (choice.source != source) {
      edit_request(state, worker.index, key, [&](FetchRequest& edited) { edited.source = choice.source; });
      if (SourceQueue& queue = entry.sources.at(choice.source); queue.open_priority == priority)
        queue.open_priority = SourceQueue::kUnlisted;
    }
    if (!is_pair_full) await_upload_window(state, worker.index, choice.source, priority);
    return schedule_retry(entry, choice.source), false;
  }
  const WorkerIndex download_source = choice.source == worker.index ? kStoreSource : choice.source;
  if (!state.commands.start_fetch(key, worker.index, download_source, request.task == kNone))
    return schedule_retry(entry, source), false;
  mark_started(state, worker, key, choice);
  return true;
}

bool can_start_download(const PolicyState& state, const WorkerEntry& worker) {
  return state.workers[worker.index].is_usable && is_window_open(worker.incoming, count_streams(worker));
}

// Returns false if `budget` is spent before the end. If the most urgent postponed requests must still wait, the others
// almost always must too, so they are left to retry_transfers.
bool start_downloads(PolicyState& state, const WorkerEntry& worker, const WorkBudget& budget) {
  constexpr size_t kRetryCount = 2;
  constexpr size_t kPreloadInterval = 3;
  WorkerState& entry = state.workers[worker.index];
  auto& postponed_sources = entry.postponed_sources;
  // An interrupted pass goes on where it was. Otherwise one that exceeds the budget would never end.
  const bool should_retry = !std::exchange(entry.was_interrupted, false) &&
                            (worker.get_free_bytes() >= entry.retry_free_bytes || worker.incoming.transfer_count == 0);
  for (bool has_progressed = true; has_progressed;) {
    const size_t postponed_count = postponed_sources.size();
    for (size_t count = 0; should_retry && count < std::min(postponed_count, kRetryCount); ++count)
      open_source(state, worker.index, postponed_sources.extract(postponed_sources.begin()).value().second);
    for (size_t count = 0; can_start_download(state, worker) && has_open_source(state, worker); ++count) {
      entry.was_interrupted = budget.is_spent();
      if (entry.was_interrupted) return false;
      if (count % kPreloadInterval == 0) preload_requests(state, worker);
      const auto [priority, source] = entry.open_sources.pop_first();
      entry.sources.at(source).open_priority = SourceQueue::kUnlisted;
      start_request(state, worker, source, priority);
    }
    has_progressed = postponed_sources.size() < postponed_count && !has_open_source(state, worker);
  }
  return true;
}

// Updates the request and the model after a report of progress or of the end.
void record_progress(PolicyState& state, const WorkerEntry& worker, const Change& change, uint64_t remaining_bytes) {
  // Progress comes in bursts, and is reported at different times.
  constexpr double kBurstSeconds = 0.2;
  const double burst_bytes =
      kBurstSeconds * state.cluster.get_link_rate(worker.index) / std::max(worker.incoming.transfer_count, 1U);
  const TimeUs now = state.core.get_time();
  edit_request(state, worker.index, change.key, [&](FetchRequest& request) {
    const auto bytes =
        static_cast<double>(request.remaining_bytes - std::min(request.remaining_bytes, remaining_bytes));
    request.remaining_bytes = remaining_bytes;
    state.workers[worker.index].incoming.carried_bytes += bytes;
    if (change.source == kStoreSource) return;  // The store's rate says nothing about the links between workers.
    state.workers[request.source].outgoing.carried_bytes += bytes;
    // A download that keeps up with its relay says nothing about the two links, and ends when the relay does.
    const auto& relays = state.workers[request.source].requests;
    const auto relay = request.has_relay ? relays.find(change.key) : relays.end();
    if (relay != relays.end() &&
        static_cast<double>(remaining_bytes) <=
            static_cast<double>(relay->second.remaining_bytes) + static_cast<double>(change.bytes) + 2 * burst_bytes) {
      request.expected_end = relay->second.expected_end;
      request.follows_relay = true;
      return start_sample(state, worker, request);
    }
    if (std::exchange(request.follows_relay, false) && remaining_bytes == 0) return;
    if (change.bytes == 0 && change.duration_us < 4 * kMinSampleUs) return;
    request.expected_end =
        now + static_cast<TimeUs>(static_cast<double>(change.duration_us) * static_cast<double>(remaining_bytes) /
                                  (static_cast<double>(change.bytes) + burst_bytes / 16));
    if (remaining_bytes > 0 && now < request.sampled_at + kMinSampleUs) return;
    std::array<LinkSample, 2> links = read_link_counters(state, worker, request.source);
    for (const int end : {0, 1}) {
      links[end].bytes -= request.sampled_links[end].bytes;
      links[end].transfer_count =
          std::max(1.0, (links[end].transfer_count + request.sampled_links[end].transfer_count) / 2);
    }
    // The model holds the rates within a zone. A slow path between zones is no evidence of a slow link.
    const double pair_bytes =
        static_cast<double>(request.sampled_bytes - std::min(request.sampled_bytes, remaining_bytes)) *
        (1 + state.workers[worker.index].get_source_load(request.source).transfer_count) *
        state.zones.get_time_factor(request.source, worker.index);
    // The other transfers may have yet to report.
    for (LinkSample& link : links) link.bytes = std::max(link.bytes, pair_bytes);
    state.cluster.add_transfer_sample(links, pair_bytes, to_seconds(now - request.sampled_at));
    if (std::min(now - request.sampled_at, request.expected_end - now) > 4 * kMinSampleUs)
      start_sample(state, worker, request);
  });
}

// Returns the time after which a download's rate says something about its source.
double get_trial_seconds(const PolicyState& state, const WorkerEntry& worker) {
  constexpr double kTrialBytes = 32e6;
  return std::max(1.0, kTrialBytes * worker.incoming.transfer_count / state.cluster.get_link_rate(worker.index));
}

void redirect_slow_download(PolicyState& state, const WorkerEntry& worker, Key key, double elapsed_seconds) {
  constexpr double kMinGainFactor = 2;
  constexpr double kMinGainSeconds = 0.3;
  const Job& job = state.get_job(key).job;
  if (job.objects[get_index(key)].holders.size() <= 2) return;
  const FetchRequest& request = state.workers[worker.index].requests.at(key);
  if (to_seconds(request.expected_end - state.core.get_time()) < kMinGainSeconds) return;
  // The buffers of the old stream may hold the rest already, which would then be sent twice.
  if (request.remaining_bytes < kStreamBytes && request.expected_end < state.core.get_time() + 5 * kSecond) return;
  // Only the first download after a slow relay moves, and takes the others with it.
  const auto relay = state.workers[request.source].requests.find(key);
  if (relay != state.workers[request.source].requests.end() && request.follows_relay) {
    if (relay->second.follows_relay) return;
  } else if (elapsed_seconds < get_trial_seconds(state, worker) * (1 << request.redirect_count)) {
    return;
  }
  const SourceChoice choice = choose_source(state, job, get_index(key), worker);
  const double own_seconds = static_cast<double>(request.remaining_bytes) * worker.incoming.transfer_count /
                             state.cluster.get_link_rate(worker.index);
  // The rates may still be guesses, and then every download would move to the first holder.
  if (choice.source != kNone && state.core.get_worker(choice.source).replicas.at(key).upload_count < 2 &&
      to_seconds(request.expected_end - state.core.get_time()) >
          kMinGainFactor * std::max(choice.seconds, own_seconds) + kMinGainSeconds &&
      state.commands.start_fetch(key, worker.index, choice.source, false)) {
    edit_request(state, worker.index, key, [](FetchRequest& edited) { ++edited.redirect_count; });
    mark_started(state, worker, key, choice);
  }
}

// Each relay adds a delay that choose_source can only guess. So a new holder, whose link is free again, takes over a
// download that its relays have not reached yet. That bounds a broadcast by a logarithmic number of transfer times.
void shorten_relay_chain(PolicyState& state, const WorkerEntry& holder, Key key) {
  constexpr int kSampleCount = 4;
  const Object& object = state.get_job(key).job.objects[get_index(key)];
  for (int sample = 0; sample < kSampleCount && object.holders.size() > object.present_count + 1; ++sample) {
    const WorkerEntry& worker = state.core.get_worker(object.holders[state.draw_index(object.holders.size())]);
    const Download* download = worker.find_download(key);
    if (download != nullptr && download->depth > 1 && download->received_bytes == 0 &&
        state.core.get_time() > download->changed_at + kMinSampleUs &&
        state.workers[worker.index].requests.contains(key) &&
        state.commands.start_fetch(key, worker.index, holder.index, false))
      return mark_started(state, worker, key, {holder.index, 0});
  }
}

}  // namespace

bool has_open_source(PolicyState& state, const WorkerEntry& worker) {
  const auto first = find_first_open_source(state.workers[worker.index]);
  return first && !(is_prefetch(first->first) && should_delay_prefetches(state, worker));
}

void release_destinations(PolicyState& state, WorkerIndex source) {
  while (!state.workers[source].waiting_destinations.empty()) {
    if (const WorkerIndex worker = take_waiting_destination(state, source); worker != kNone)
      open_source(state, worker, source);
  }
}

void start_transfers(PolicyState& state) {
  const WorkBudget budget = state.make_budget(WorkBudget::kTransfers);
  for (; !state.transfer_workers.empty(); state.transfer_workers.pop_front()) {
    preload_next_worker(state, state.transfer_workers);
    const WorkerEntry& worker = state.core.get_worker(state.transfer_workers.front());
    WorkerState& entry = state.workers[worker.index];
    // With a full window this goes on while the destinations find other sources, such as the one that has just started.
    for (bool has_started = false;
         !entry.waiting_destinations.empty() && (has_started || is_upload_window_open(worker));) {
      const WorkerIndex index = take_waiting_destination(state, worker.index);
      if (index == kNone) continue;
      if (const WorkerEntry& destination = state.core.get_worker(index); can_start_download(state, destination)) {
        has_started = start_request(state, destination, worker.index, SourceQueue::kUnlisted);
      } else {
        open_source(state, index, worker.index);
      }
    }
    if (!start_downloads(state, worker, budget)) return;
    entry.needs_transfers = false;
  }
}

void handle_download_change(PolicyState& state, const Change& change) {
  const WorkerEntry& worker = state.core.get_worker(change.worker);
  WorkerState& entry = state.workers[change.worker];
  const auto request = entry.requests.find(change.key);
  if (request == entry.requests.end()) return;
  const Download* download = worker.find_download(change.key);
  const bool is_tracked =
      request->second.is_started && request->second.source == get_request_source(worker, change.source);
  if (worker.has_present_replica(change.key)) {
    if (change.kind == Change::kDownloadAdvanced) return;
    if (is_tracked) record_progress(state, worker, change, 0);
    finish_fetch(state, change.worker, change.key);
    shorten_relay_chain(state, worker, change.key);
  } else if (download == nullptr || download->source == kNone) {
    edit_request(state, change.worker, change.key, [&](FetchRequest& edited) {
      edited.is_started = false;
      if (download == nullptr) edited.remaining_bytes = state.get_job(change.key).job.get_size(get_index(change.key));
    });
    open_source(state, change.worker, request->second.source);
  } else if (is_tracked) {
    record_progress(state, worker, change, worker.replicas.at(change.key).size_bytes - download->received_bytes);
    const JobState& job = state.get_job(change.key);
    if (request->second.task != kNone &&
        job.job.objects[get_index(change.key)].reference_count < state.usable_worker_count &&
        find_consumer(state, job, change.key, worker.index, request->second.task) == kNone) {
      state.commands.evict_replica(change.key, worker.index);
    } else if (download->source != kStoreSource) {
      redirect_slow_download(state, worker, change.key, to_seconds(change.duration_us));
    }
  }
}

void retry_transfers(PolicyState& state, WorkerIndex worker) {
  constexpr TimeUs kPausePerSourceUs = 20 * kMillisecond;
  WorkerState& entry = state.workers[worker];
  const TimeUs now = state.core.get_time();
  // A plan or a claim may have ended the delay of its prefetches.
  if (!entry.open_sources.empty()) state.request_transfers(worker);
  if (now < entry.next_retry_at || entry.retried_sources.empty()) return;
  // It differs between workers, so that they do not all retry in one tick.
  const TimeUs max_pause_us = kSecond + static_cast<TimeUs>(mix_bits(worker) % kSecond);
  entry.next_retry_at = now + std::min(max_pause_us, kPausePerSourceUs * std::ssize(entry.sources));
  entry.postponed_sources.clear();
  state.commands.count_lookups(entry.retried_sources.size());
  for (const WorkerIndex source : std::exchange(entry.retried_sources, {})) {
    if (const auto queue = entry.sources.find(source); queue != entry.sources.end()) queue->second.awaits_retry = false;
    open_source(state, worker, source);
  }
}

}  // namespace handoff::policy
