// Decides how far imports run ahead of their readers. An import takes no CPU slot, so nothing else would hold it back
// until the disks are full.
#pragma once

#include <vector>

#include "scheduler/policy/state.h"

namespace handoff::policy {

// A worker imports for as many readers as fill its CPUs twice: one wave that runs, and the next.
class ImportPacer {
 public:
  explicit ImportPacer(PolicyState& state) : state_(state) {}

  // Call when a job starts and when one has ended, so that a cluster without imports spends no time on them.
  void add_job(const Job& job) {
    if (!job.graph->get_data().imports.empty()) importing_jobs_.insert(job.get_id());
  }
  void forget_job(JobId id) { importing_jobs_.erase(id); }
  bool has_imports() const { return !importing_jobs_.empty(); }

  // Whether `worker` should start the import `task` now, or claim it.
  bool should_start_import(const JobState& job, TaskIndex task, const WorkerEntry& worker);
  // Call when `worker` has been assigned the import `task`.
  void record_import(const JobState& job, TaskIndex task, const WorkerEntry& worker);

 private:
  // The first reader of an import that a worker has started.
  struct Reader {
    Key task = 0;
    uint32_t slot_count = 0;  // Also for the import's other readers.
  };

  // Returns the readers of `worker` that have not started yet.
  std::vector<Reader>& get_waiting_readers(WorkerIndex worker);

  PolicyState& state_;
  absl::flat_hash_set<JobId> importing_jobs_;
  std::vector<std::vector<Reader>> readers_;  // By worker.
};

}  // namespace handoff::policy
