#include "scheduler/policy/preloads.h"

namespace handoff::policy {
namespace {

constexpr size_t kMaxConsumerCount = 8;

void preload_placement(const JobState& job, TaskIndex task) {
  preload_task(job.job, task);
  preload_value(job.tasks[task]);
}

void preload_request(const WorkerState& worker, Key key) {
  if (const auto request = worker.requests.find(key); request != worker.requests.end()) preload_value(*request);
}

void preload_link(const PolicyState& state, WorkerIndex worker, WorkerIndex source) {
  if (source >= state.workers.size()) return;
  preload_slot(state.workers[worker].sources, source);
  preload_value(state.workers[source].outgoing);
  preload_source(state.core.get_worker(source));
  state.cluster.preload_worker(source);
}

auto get_first_consumers(const JobState& job, const Change& change) {
  return job.job.graph->get_consumers(get_index(change.key)) | std::views::take(kMaxConsumerCount);
}

}  // namespace

void preload_changes(const PolicyState& state, std::span<const Change> changes) {
  const JobState* job = state.find_job(get_job_id(changes.front().key));
  // The job's tables are freed when it ends.
  if (job == nullptr || state.core.find_live_job(get_job_id(changes.front().key)) == nullptr) return;
  const auto for_job = [&](auto stage) {
    return [job, stage](const Change& change) {
      if (get_job_id(change.key) == job->job.get_id()) stage(change, get_index(change.key));
    };
  };
  preload_in_stages(changes.first(std::min(changes.size(), kPreloadBatchSize)),
                    for_job([&](const Change& change, uint32_t index) {
                      if (change.kind == Change::kTaskChanged) {
                        preload_placement(*job, index);
                      } else if (change.kind == Change::kObjectAvailable) {
                        preload_object(job->job, index);
                        for (const TaskIndex task : get_first_consumers(*job, change)) preload_placement(*job, task);
                      } else if (change.kind == Change::kDownloadFinished) {
                        preload_object(job->job, index);
                        preload_slot(state.workers[change.worker].requests, change.key);
                        preload_slot(state.core.get_worker(change.worker).replicas, change.key);
                        preload_slot(state.core.get_worker(change.worker).downloads, change.key);
                        preload_link(state, change.worker, change.source);
                      }
                    }),
                    for_job([&](const Change& change, uint32_t index) {
                      if (change.kind == Change::kDownloadFinished)
                        preload_request(state.workers[change.worker], change.key);
                      if (change.kind != Change::kObjectAvailable || job->job.objects[index].holders.empty()) return;
                      const WorkerIndex holder = job->job.objects[index].holders.front();
                      for (const TaskIndex task : get_first_consumers(*job, change)) {
                        const WorkerIndex home = job->tasks[task].home;
                        if (home == kNone || home == holder) continue;
                        preload_slot(state.core.get_worker(home).replicas, change.key);
                        preload_slot(state.workers[home].requests, change.key);
                        preload_slot(state.workers[home].sources, holder);
                        job->model.preload_task(task);
                      }
                    }));
}

void preload_inputs(const PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex worker) {
  const Job& core_job = job.job;
  preload_in_stages(
      core_job.get_inputs(task),
      [&](ObjectIndex input) {
        preload_object(core_job, input);
        if (worker == kNone) return;
        preload_slot(state.core.get_worker(worker).replicas, core_job.get_key(input));
        preload_slot(state.workers[worker].requests, core_job.get_key(input));
      },
      [&](ObjectIndex input) {
        preload_value(job.tasks[core_job.graph->get_producer(input)]);
        const auto& holders = core_job.objects[input].holders;
        if (worker == kNone || holders.empty() || holders.front() == worker) return;
        preload_request(state.workers[worker], core_job.get_key(input));
        preload_slot(state.workers[worker].sources, holders.front());
        preload_value(state.workers[holders.front()].outgoing);
      });
}

void preload_requests(const PolicyState& state, const WorkerEntry& worker) {
  constexpr size_t kSourceCount = 3;
  constexpr size_t kRequestsPerSource = 2;
  const WorkerState& entry = state.workers[worker.index];
  absl::InlinedVector<std::pair<WorkerIndex, Key>, kSourceCount * kRequestsPerSource> requests;
  preload_in_stages(
      entry.open_sources.get_early_entries(kSourceCount) | std::views::values,
      [&](WorkerIndex source) { preload_link(state, worker.index, source); },
      [&](WorkerIndex source) {
        const auto queue = entry.sources.find(source);
        if (queue == entry.sources.end()) return;
        for (const auto& [priority, key] : queue->second.unstarted_requests.get_early_entries(kRequestsPerSource))
          requests.emplace_back(source, key);
      });
  preload_in_stages(
      requests,
      [&](const auto& request) {
        const auto [source, key] = request;
        preload_slot(entry.requests, key);
        for (const WorkerEntry* end : {&worker, &state.core.get_worker(source)}) {
          preload_slot(end->replicas, key);
          preload_slot(end->downloads, key);
        }
        if (const JobState* job = state.find_job(get_job_id(key))) preload_object(job->job, get_index(key));
      },
      [&](const auto& request) { preload_request(entry, request.second); });
}

void preload_next_worker(const PolicyState& state, const std::deque<WorkerIndex>& workers) {
  if (workers.size() < 2) return;
  preload_value(state.workers[workers[1]]);
  preload_source(state.core.get_worker(workers[1]));
}

}  // namespace handoff::policy
