#include "scheduler/core/worker_environment.h"

#include "base/checksum.h"
#include "scheduler/core/digests.h"

namespace handoff {

void change_environment(State& state, WorkerEntry& worker, const pb::EnvironmentChanged& report) {
  // A higher index answers an earlier scheduler process.
  if (const auto awaited = state.awaited_environments.find(worker.index);
      awaited != state.awaited_environments.end() && report.check_index() <= state.environment_check_index)
    awaited->second.check_index = std::max(awaited->second.check_index, report.check_index() + 1);
  const std::string& environment = report.environment();
  if (environment != worker.environment) {
    for (const Key attempt : worker.list_attempts()) {
      if (Job* job = state.find_live_job(get_job_id(attempt))) record_environment(state, *job, worker);
    }
  }
  worker.environment = environment;
  worker.environment_hash = hash_bytes(environment).low;
}

std::vector<const WorkerEntry*> list_distinct_environments(const State& state,
                                                           absl::FunctionRef<bool(const WorkerEntry&)> is_eligible) {
  std::vector<const WorkerEntry*> workers;
  absl::btree_set<uint64_t> hashes;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (worker.can_serve() && !worker.record.is_draining() && is_eligible(worker) &&
        hashes.insert(worker.environment_hash).second)
      workers.push_back(&worker);
  }
  return workers;
}

EnvironmentDigests merge_environments(std::span<const WorkerEntry* const> workers) {
  EnvironmentDigests environment;
  for (const WorkerEntry* worker : workers)
    environment.add_workers(EnvironmentDigests::parse_text(worker->environment));
  return environment;
}

uint64_t start_environment_check(State& state) {
  const uint64_t check_index = ++state.environment_check_index;
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (!worker.can_serve()) continue;
    state.outbox.add_message(worker)->mutable_check_environment()->set_check_index(check_index);
    AwaitedEnvironment& awaited = state.awaited_environments[index];
    if (awaited.session_epoch != worker.record.session_epoch()) awaited = {worker.record.session_epoch(), check_index};
  }
  return check_index;
}

bool is_environment_check_complete(const State& state, uint64_t check_index) {
  return std::ranges::none_of(state.awaited_environments, [&](const auto& entry) {
    const WorkerEntry& worker = state.get_worker(entry.first);
    return entry.second.check_index <= check_index && entry.second.session_epoch == worker.record.session_epoch() &&
           state.is_source(worker) && !worker.record.is_draining();
  });
}

}  // namespace handoff
