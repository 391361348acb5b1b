#include "scheduler/core/worker_environment.h"

#include "base/checksum.h"
#include "scheduler/core/digests.h"

namespace handoff {

void change_environment(State& state, WorkerEntry& worker, const std::string& environment) {
  if (environment != worker.environment) {
    for (const Key attempt : worker.list_attempts()) {
      if (Job* job = state.find_live_job(get_job_id(attempt))) record_environment(state, *job, worker);
    }
  }
  worker.environment = environment;
  worker.environment_hash = hash_bytes(environment).low;
}

}  // namespace handoff
