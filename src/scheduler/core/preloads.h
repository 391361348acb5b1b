// Preloads the table entries that the core's frequent steps are about to visit. See base/preload.h.
#pragma once

#include "base/preload.h"
#include "scheduler/core/state.h"

namespace handoff {

// A loop over a worklist preloads this many entries at a time.
inline constexpr size_t kPreloadBatchSize = 32;

inline void preload_object(const Job& job, ObjectIndex object) {
  preload_value(job.objects[object]);
  preload_value(job.get_object_row(object));
  preload_value(job.booking.release_ranks[object]);
}

inline void preload_task(const Job& job, TaskIndex task) {
  preload_value(job.tasks[task]);
  preload_value(job.get_row(task));
  preload_value(job.plan->task_ranks[task]);
  preload_value(job.graph->get_settings(task).rerun);
}

// Preloads the fields of a worker that the start and the end of a download from it read.
void preload_source(const WorkerEntry& worker);
// For the reports of attempts and downloads in `frame`, whose ids may be invalid.
void preload_frame(const State& state, const WorkerEntry& worker, const pb::WorkerFrame& frame);
// For the first kPreloadBatchSize objects of a worklist.
void preload_listed_objects(const State& state, const std::deque<Key>& keys);
void preload_assignment(const Job& job, TaskIndex task, const WorkerEntry& worker);

}  // namespace handoff
