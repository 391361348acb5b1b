#include "scheduler/policy/loads.h"

namespace handoff::policy {

InputCost estimate_input_cost(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker,
                              WorkerIndex peer, absl::flat_hash_set<ObjectIndex>* counted_inputs) {
  constexpr size_t kMaxHolderCount = 3;
  constexpr double kNoSourceSeconds = 1e6;
  const auto& requests = state.workers[worker.index].requests;
  InputCost cost;
  state.commands.count_lookups(2 * job.job.get_inputs(task).size());
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const Key key = job.job.get_key(input);
    if (worker.has_present_replica(key) || (counted_inputs != nullptr && !counted_inputs->insert(input).second))
      continue;
    const Object& object = job.job.objects[input];
    const auto request = requests.find(key);
    const bool is_started = request != requests.end() && request->second.is_started;
    const auto bytes = static_cast<double>(is_started ? request->second.remaining_bytes : job.job.get_size(input));
    // The same rule holds for a download that has started. Its observed rate may be due to its source, and then it
    // would make any other worker look better than it is.
    double seconds = is_started ? to_seconds(request->second.expected_end - state.core.get_time()) : kNoSourceSeconds;
    for (const WorkerIndex holder : object.holders | std::views::take(kMaxHolderCount)) {
      if (object.holders.size() > 1 && !state.core.get_worker(holder).has_present_replica(key)) continue;
      const double backlog_bytes =
          static_cast<double>(state.workers[holder].outgoing.urgent_bytes) + (request == requests.end() ? bytes : 0);
      seconds = std::min(seconds, backlog_bytes / state.cluster.get_link_rate(holder));
    }
    if (object.present_count > kMaxHolderCount) seconds = 0;
    cost.bytes += bytes;
    cost.arrival_seconds = std::max({cost.arrival_seconds, seconds, bytes / state.cluster.get_pair_rate()});
    if (is_started) continue;
    const double shared_bytes =
        bytes * std::min(1.0, static_cast<double>(state.usable_worker_count) / std::max(object.reference_count, 1U));
    cost.shared_bytes += shared_bytes;
    if (peer != kNone && state.core.get_worker(peer).has_present_replica(key))
      cost.bytes_from_peer += shared_bytes / std::max(object.present_count, 1U);
  }
  cost.arrival_seconds = std::max(cost.arrival_seconds, cost.bytes / state.cluster.get_link_rate(worker.index));
  return cost;
}

double estimate_exported_bytes(PolicyState& state, const JobState& job, TaskIndex task) {
  constexpr uint32_t kMaxOutputCount = 16;
  constexpr size_t kMaxConsumerCount = 4;
  const uint32_t output_count = job.job.graph->get_output_count(task);
  const auto is_remote = [&](TaskIndex consumer) {
    const WorkerIndex home = job.tasks[consumer].home;
    return home != kNone && home != job.tasks[task].home && !job.may_follow(consumer, task);
  };
  double bytes = 0;
  for (const ObjectIndex output : job.job.get_outputs(task) | std::views::take(kMaxOutputCount)) {
    state.commands.count_lookups(1);
    if (std::ranges::any_of(job.job.graph->get_consumers(output) | std::views::take(kMaxConsumerCount), is_remote))
      bytes += job.model.estimate_size(output);
  }
  return bytes * std::max(1.0, static_cast<double>(output_count) / kMaxOutputCount);
}

double estimate_remaining_seconds(PolicyState& state, const WorkerEntry& worker, Key task, const Attempt& attempt) {
  JobState& job = state.get_job(task);
  const double run_seconds = job.model.get_run_seconds(get_index(task));
  if (attempt.started_at == 0) return run_seconds;
  const double elapsed_seconds =
      to_seconds(state.core.get_time() - attempt.started_at) / state.cluster.get_slowdown(worker.index);
  job.model.add_lower_bound(get_index(task), elapsed_seconds - state.cluster.get_report_seconds());
  if (job.model.is_outdated()) state.outdated_jobs.insert(get_job_id(task));
  // Run times have long tails: the longer an attempt has run, the longer it is likely to go on.
  return std::max(run_seconds - elapsed_seconds, state.oracle != nullptr ? 0 : elapsed_seconds * 0.4);
}

Load measure_load(PolicyState& state, const WorkerEntry& worker) {
  const WorkerState& entry = state.workers[worker.index];
  Load load = {.slot_seconds = entry.queued_slot_seconds,
               .incoming_bytes = static_cast<double>(entry.incoming.all_bytes),
               .outgoing_bytes = static_cast<double>(entry.outgoing.all_bytes)};
  for (const auto& [key, attempt] : worker.attempts) {
    load.slot_seconds += attempt.slot_count * estimate_remaining_seconds(state, worker, key, attempt);
    load.outgoing_bytes += estimate_exported_bytes(state, state.get_job(key), get_index(key));
  }
  state.commands.count_lookups(1 + worker.attempts.size());
  return load;
}

double estimate_task_seconds(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker) {
  const InputCost cost = estimate_input_cost(state, job, task, worker);
  return state.cluster.estimate_finish_seconds(worker, {.run_seconds = job.model.get_run_seconds(task),
                                                        .incoming_bytes = cost.bytes,
                                                        .arrival_seconds = cost.arrival_seconds});
}

}  // namespace handoff::policy
