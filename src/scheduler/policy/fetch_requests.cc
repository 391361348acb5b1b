#include "scheduler/policy/fetch_requests.h"

namespace handoff::policy {
namespace {

void count_request(PolicyState& state, WorkerIndex index, Key key, const FetchRequest& request, int sign) {
  WorkerState& worker = state.workers[index];
  const int64_t bytes = sign * static_cast<int64_t>(request.remaining_bytes);
  state.workers[request.source].outgoing.requested_bytes += bytes;
  SourceQueue& queue = worker.sources[request.source];
  queue.requested_bytes += bytes;
  if (request.is_started) {
    worker.broadcast_count += request.is_broadcast ? sign : 0;
    queue.load.active_bytes += bytes;
    queue.load.transfer_count += sign;
  } else if (sign > 0) {
    const auto entry = queue.unstarted_requests.emplace(request.priority, key).first;
    if (entry != queue.unstarted_requests.begin()) return;
    worker.open_sources.emplace(request.priority, request.source);
    state.request_transfers(index);
  } else {
    queue.unstarted_requests.erase({request.priority, key});
  }
  if (queue.load.transfer_count == 0 && queue.unstarted_requests.empty()) worker.sources.erase(request.source);
}

}  // namespace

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

void request_fetch(PolicyState& state, const Job& job, ObjectIndex object, WorkerIndex worker, Priority priority,
                   TaskIndex task) {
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
    count_request(state, worker, key, request, -1);
  } else {
    return;
  }
  request.priority = priority;
  request.task = task;
  count_request(state, worker, key, request, 1);
}

void request_prefetches(PolicyState& state, const JobState& job, TaskIndex task) {
  const auto inputs = job.job.get_inputs(task);
  if (job.job.tasks[task].missing_input_count == inputs.size()) return;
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
  const auto& waiters = state.workers[worker].waiters;
  if (const auto waiter = waiters.lower_bound({key, 0}); waiter != waiters.end() && waiter->first == key)
    return waiter->second;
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
  FetchRequest& request = state.workers[worker].requests.at(key);
  const WorkerIndex source = request.source;
  count_request(state, worker, key, request, -1);
  edit(request);
  count_request(state, worker, key, request, 1);
  if (request.source != source) open_source(state, worker, source);
}

void erase_request(PolicyState& state, WorkerIndex worker, Key key) {
  const auto node = state.workers[worker].requests.extract(key);
  if (!node) return;
  if (JobState* job = state.find_job(get_job_id(key))) --job->request_count;
  count_request(state, worker, key, node.mapped(), -1);
  open_source(state, worker, node.mapped().source);
}

void open_source(PolicyState& state, WorkerIndex worker, WorkerIndex source) {
  const auto first = state.workers[worker].find_first_unstarted_request(source);
  if (!first) return;
  state.workers[worker].open_sources.emplace(first->first, source);
  state.request_transfers(worker);
}

}  // namespace handoff::policy
