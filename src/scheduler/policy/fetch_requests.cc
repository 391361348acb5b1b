#include "scheduler/policy/fetch_requests.h"

namespace handoff::policy {
namespace {

bool is_queued(const WorkerState& worker, WorkerIndex source, const std::pair<Priority, Key>& entry) {
  const auto request = worker.requests.find(entry.second);
  return request != worker.requests.end() && !request->second.is_started && request->second.source == source &&
         request->second.priority == entry.first;
}

bool is_open(const WorkerState& worker, const std::pair<Priority, WorkerIndex>& entry) {
  const auto queue = worker.sources.find(entry.second);
  return queue != worker.sources.end() && queue->second.open_priority == entry.first;
}

void open_queue(PolicyState& state, WorkerIndex index, WorkerIndex source, SourceQueue& queue, Priority priority) {
  if (queue.open_priority <= priority) return;
  WorkerState& worker = state.workers[index];
  queue.open_priority = priority;
  worker.open_sources.push_entry({priority, source});
  worker.open_sources.prune_entries(worker.sources.size(), [&](const auto& entry) { return !is_open(worker, entry); });
  state.request_transfers(index);
}

void count_request(PolicyState& state, WorkerState& worker, SourceQueue& queue, const FetchRequest& request, int sign) {
  const int64_t bytes = sign * static_cast<int64_t>(request.remaining_bytes);
  state.workers[request.source].outgoing.requested_bytes += bytes;
  queue.requested_bytes += bytes;
  if (request.is_started) {
    worker.broadcast_count += request.is_broadcast ? sign : 0;
    queue.load.active_bytes += bytes;
    queue.load.transfer_count += sign;
    return;
  }
  queue.unstarted_count += sign;
  if (queue.unstarted_count > 0) return;
  queue.unstarted_requests.clear();
  queue.open_priority = queue.waiting_priority = SourceQueue::kUnlisted;
}

void add_to_queue(PolicyState& state, WorkerIndex index, Key key, const FetchRequest& request) {
  WorkerState& worker = state.workers[index];
  SourceQueue& queue = worker.sources[request.source];
  count_request(state, worker, queue, request, 1);
  if (request.is_started) return;
  const std::pair entry(request.priority, key);
  queue.unstarted_requests.push_entry(entry);
  queue.unstarted_requests.prune_entries(queue.unstarted_count,
                                         [&](const auto& other) { return !is_queued(worker, request.source, other); });
  if (queue.open_priority > request.priority &&
      (queue.unstarted_count == 1 || find_first_request(worker, request.source, queue) == entry))
    open_queue(state, index, request.source, queue, request.priority);
}

// Call when a request has left the queue of `source`. A queue that awaits an upload window stays closed if that request
// had started, because the end of that download wakes the first destination of `source`.
void review_queue(PolicyState& state, WorkerIndex index, WorkerIndex source, bool was_started) {
  WorkerState& worker = state.workers[index];
  const auto entry = worker.sources.find(source);
  SourceQueue& queue = entry->second;
  if (queue.unstarted_count == 0) {
    if (queue.load.transfer_count == 0) worker.sources.erase(entry);
  } else if (queue.open_priority == SourceQueue::kUnlisted &&
             (!was_started || queue.waiting_priority == SourceQueue::kUnlisted)) {
    open_queue(state, index, source, queue, find_first_request(worker, source, queue)->first);
  }
}

}  // namespace

std::optional<std::pair<Priority, Key>> find_first_request(const WorkerState& worker, WorkerIndex source,
                                                           SourceQueue& queue) {
  if (queue.unstarted_count == 0) return std::nullopt;
  while (!is_queued(worker, source, queue.unstarted_requests.get_first())) queue.unstarted_requests.pop_first();
  return queue.unstarted_requests.get_first();
}

std::optional<std::pair<Priority, WorkerIndex>> find_first_open_source(WorkerState& worker) {
  for (; !worker.open_sources.empty(); worker.open_sources.pop_first()) {
    if (is_open(worker, worker.open_sources.get_first())) return worker.open_sources.get_first();
  }
  return std::nullopt;
}

SourceChoice choose_source(PolicyState& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  constexpr size_t kSampleCount = 4;
  constexpr size_t kMaxScannedCount = 256;
  constexpr double kRelayDelaySeconds = 0.01;
  constexpr double kFailedSourceSeconds = 60;
  const Key key = job.get_key(object);
  const auto& holders = job.objects[object].holders;
  const Download* download = worker.find_download(key);
  const auto bytes = static_cast<double>(job.get_size(object) - (download == nullptr ? 0 : download->received_bytes));
  SourceChoice best;
  double best_cost = 0;
  // Among many holders it tries the latest ones, which have sent the least, and some random ones. A download with a
  // slow relay may also bypass it.
  absl::InlinedVector<WorkerIndex, 2 * kSampleCount + 1> candidates(
      holders.rbegin(), holders.rbegin() + std::min<ptrdiff_t>(std::ssize(holders), 2 * kSampleCount));
  for (size_t index = kSampleCount; holders.size() > 2 * kSampleCount && index < candidates.size(); ++index)
    candidates[index] = holders[state.draw_index(holders.size())];
  const auto is_in_zone = [&](WorkerIndex index) {
    return index != worker.index && state.zones.get_time_factor(index, worker.index) == 1;
  };
  if (std::ranges::none_of(candidates, is_in_zone)) {
    const auto latest_holders = holders | std::views::reverse | std::views::take(kMaxScannedCount);
    if (const auto holder = std::ranges::find_if(latest_holders, is_in_zone); holder != latest_holders.end())
      candidates.push_back(*holder);
  }
  if (download != nullptr && download->source < state.workers.size()) {
    const Download* relay = state.core.get_worker(download->source).find_download(key);
    if (relay != nullptr && relay->source < state.workers.size()) candidates.push_back(relay->source);
  }
  for (const WorkerIndex index : candidates) {
    const WorkerEntry& holder = state.core.get_worker(index);
    if (&holder == &worker || (download != nullptr && download->source == holder.index)) continue;
    const double rate = state.cluster.get_link_rate(holder.index);
    // Sharing the link delays this transfer, and the others by as much.
    const double shared_bytes =
        std::min(static_cast<double>(holder.outgoing.active_bytes), bytes * holder.outgoing.transfer_count);
    const auto pair_bytes = static_cast<double>(state.workers[worker.index].get_source_load(index).active_bytes);
    double seconds = std::max((bytes + pair_bytes) / state.cluster.get_pair_rate() + shared_bytes / rate / 8,
                              (bytes + shared_bytes) / rate);
    const double crossing_seconds = seconds * (state.zones.get_time_factor(index, worker.index) - 1);
    seconds += crossing_seconds;
    if (holders.size() > 1 && !holder.has_present_replica(key)) {
      const auto& requests = state.workers[holder.index].requests;
      const auto relay = requests.find(key);
      const double relay_seconds =
          relay == requests.end() ? 2 * seconds : to_seconds(relay->second.expected_end - state.core.get_time());
      seconds = std::max(seconds, relay_seconds) + kRelayDelaySeconds;
    }
    if (worker.health.failed_sources.contains(holder.index)) seconds += kFailedSourceSeconds;
    // A crossing delays the other crossings too. So a relay in the own zone wins, although it ends no sooner.
    const double cost = seconds + crossing_seconds;
    if ((best.source == kNone || cost < best_cost) && state.core.can_download(key, worker, holder)) {
      best = {holder.index, seconds};
      best_cost = cost;
    }
  }
  state.commands.count_lookups(candidates.size());
  const bool has_working_source = (download != nullptr && download->source != kNone) ||
                                  (best.source != kNone && !worker.health.failed_sources.contains(best.source));
  if (!has_working_source && state.core.can_download_stored_copy(key, worker))
    return {worker.index, bytes / state.cluster.get_link_rate(worker.index)};
  return best;
}

FetchRequest& request_fetch(PolicyState& state, const Job& job, ObjectIndex object, WorkerIndex worker,
                            Priority priority, TaskIndex task) {
  const Key key = job.get_key(object);
  const auto [entry, is_new] = state.workers[worker].requests.try_emplace(key);
  FetchRequest& request = entry->second;
  if (is_new) {
    ++state.get_job(key).request_count;
    const auto& holders = job.objects[object].holders;
    if (holders.size() > 1) request.source = choose_source(state, job, object, state.core.get_worker(worker)).source;
    if (request.source == kNone) request.source = holders.empty() ? worker : holders.front();
    request.remaining_bytes = job.get_size(object);
    request.is_broadcast = job.objects[object].reference_count > std::max(2 * state.usable_worker_count, 16U);
  } else if (task == kNone ? priority < request.priority && is_prefetch(request.priority)
                           : priority < request.priority || (request.task == kNone && !is_prefetch(priority))) {
    // A ready task's request replaces that of a second copy, which has less right to disk space, and never the reverse.
    count_request(state, state.workers[worker], state.workers[worker].sources.at(request.source), request, -1);
  } else {
    return request;
  }
  request.priority = priority;
  request.task = task;
  add_to_queue(state, worker, key, request);
  return request;
}

void request_prefetches(PolicyState& state, const JobState& job, TaskIndex task) {
  const auto inputs = job.job.get_inputs(task);
  if (job.job.tasks[task].missing_input_count == inputs.size() || job.job.tasks[task].may_be_skipped) return;
  const WorkerEntry& home = state.core.get_worker(job.tasks[task].home);
  state.commands.count_lookups(inputs.size());
  for (const ObjectIndex input : inputs) {
    if (!job.job.can_prefetch(input) || home.has_present_replica(job.job.get_key(input))) continue;
    request_fetch(state, job.job, input, home.index, job.model.get_priority(task) + kPrefetchOffset, task);
  }
}

TaskIndex find_consumer(const PolicyState& state, const JobState& job, Key key, WorkerIndex worker,
                        TaskIndex likely_task) {
  constexpr size_t kMaxConsumerCount = 64;
  const auto is_consumer = [&](TaskIndex task) {
    return job.tasks[task].home == worker && job.job.get_row(task).state == TaskState::kPending;
  };
  if (likely_task != kNone && is_consumer(likely_task)) return likely_task;
  const auto& requests = state.workers[worker].requests;
  if (const auto request = requests.find(key); request != requests.end() && !request->second.waiters.empty())
    return request->second.waiters.front();
  const auto consumers = job.job.graph->get_consumers(get_index(key)) | std::views::take(kMaxConsumerCount);
  const auto consumer = std::ranges::find_if(consumers, is_consumer);
  return consumer == consumers.end() ? kNone : *consumer;
}

void withdraw_requests(PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex worker) {
  const auto& requests = state.workers[worker].requests;
  if (requests.empty() || job.job.tasks[task].missing_input_count == job.job.get_inputs(task).size()) return;
  state.commands.count_lookups(job.job.get_inputs(task).size());
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const Key key = job.job.get_key(input);
    const auto request = requests.find(key);
    if (request != requests.end() && !request->second.is_started && request->second.task != kNone &&
        find_consumer(state, job, key, worker, request->second.task) == kNone)
      erase_request(state, worker, key);
  }
}

void edit_request(PolicyState& state, WorkerIndex worker, Key key, absl::FunctionRef<void(FetchRequest&)> edit) {
  WorkerState& entry = state.workers[worker];
  FetchRequest& request = entry.requests.at(key);
  const WorkerIndex source = request.source;
  const bool was_started = request.is_started;
  count_request(state, entry, entry.sources.at(source), request, -1);
  edit(request);
  add_to_queue(state, worker, key, request);
  if (request.source != source || !was_started || !request.is_started) review_queue(state, worker, source, was_started);
}

void erase_request(PolicyState& state, WorkerIndex worker, Key key) {
  WorkerState& entry = state.workers[worker];
  const auto request = entry.requests.find(key);
  if (request == entry.requests.end()) return;
  if (JobState* job = state.find_job(get_job_id(key))) --job->request_count;
  const WorkerIndex source = request->second.source;
  const bool was_started = request->second.is_started;
  count_request(state, entry, entry.sources.at(source), request->second, -1);
  entry.requests.erase(request);
  review_queue(state, worker, source, was_started);
}

void open_source(PolicyState& state, WorkerIndex worker, WorkerIndex source) {
  WorkerState& entry = state.workers[worker];
  const auto queue = entry.sources.find(source);
  if (queue == entry.sources.end() || queue->second.open_priority != SourceQueue::kUnlisted) return;
  if (const auto first = find_first_request(entry, source, queue->second))
    open_queue(state, worker, source, queue->second, first->first);
}

}  // namespace handoff::policy
