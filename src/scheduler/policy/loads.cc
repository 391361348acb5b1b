#include "scheduler/policy/loads.h"

#include "scheduler/policy/fetch_requests.h"

namespace handoff::policy {

InputCost estimate_input_cost(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker,
                              WorkerIndex peer, absl::flat_hash_set<ObjectIndex>* counted_inputs) {
  constexpr double kNoSourceSeconds = 1e6;
  const auto& requests = state.workers[worker.index].requests;
  InputCost cost;
  state.commands.count_lookups(job.job.get_inputs(task).size());
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const Key key = job.job.get_key(input);
    if (worker.has_present_replica(key) || (counted_inputs != nullptr && !counted_inputs->insert(input).second))
      continue;
    const auto request = requests.find(key);
    if (request != requests.end() && request->second.is_started) {
      cost.bytes += static_cast<double>(request->second.remaining_bytes);
      cost.arrival_seconds =
          std::max(cost.arrival_seconds, to_seconds(request->second.expected_end - state.core.get_time()));
      continue;
    }
    const Object& object = job.job.objects[input];
    const auto bytes = static_cast<double>(job.job.get_size(input));
    const SourceChoice choice = choose_source(state, job.job, input, worker);
    double seconds = choice.source == kNone ? kNoSourceSeconds : choice.seconds;
    if (choice.source != kNone && object.holders.size() == 1) {
      const double backlog_bytes = static_cast<double>(state.workers[choice.source].outgoing.urgent_bytes) +
                                   (request == requests.end() ? bytes : 0);
      seconds = std::max(seconds, backlog_bytes / state.cluster.get_link_rate(choice.source));
    }
    const double shared_bytes =
        bytes * std::min(1.0, static_cast<double>(state.usable_worker_count) / std::max(object.reference_count, 1U));
    cost.bytes += bytes;
    cost.shared_bytes += shared_bytes;
    cost.bytes_from_peer += choice.source == peer ? shared_bytes : 0;
    cost.arrival_seconds = std::max(cost.arrival_seconds, seconds);
  }
  cost.arrival_seconds = std::max(cost.arrival_seconds, cost.bytes / state.cluster.get_link_rate(worker.index));
  return cost;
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
  return std::max(run_seconds - elapsed_seconds, state.oracle != nullptr ? 0 : elapsed_seconds * TUNE(0.4));
}

Load measure_load(PolicyState& state, const WorkerEntry& worker) {
  const WorkerState& entry = state.workers[worker.index];
  Load load = {.slot_seconds = entry.queued_slot_seconds,
               .incoming_bytes = static_cast<double>(entry.incoming.all_bytes),
               .outgoing_bytes = static_cast<double>(entry.outgoing.all_bytes)};
  for (const auto& [key, attempt] : worker.attempts)
    load.slot_seconds += attempt.slot_count * estimate_remaining_seconds(state, worker, key, attempt);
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
