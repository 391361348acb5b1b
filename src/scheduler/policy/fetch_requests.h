// The downloads that each worker should make, their sources, and the backlogs of the links that follow from them.
#pragma once

#include <absl/functional/function_ref.h>

#include "scheduler/policy/state.h"

namespace handoff::policy {

struct SourceChoice {
  WorkerIndex source = kNone;
  double seconds = 0;  // Until the source has sent the object.
};

// Returns the holder or relay that would deliver the object to `worker` soonest, or no source. Many requests for one
// object form a chain or a tree this way, whichever its size favours.
SourceChoice choose_source(PolicyState& state, const Job& job, ObjectIndex object, const WorkerEntry& worker);

// Adds a request, or gives the present one an earlier priority. Requires that the object has a holder. The result is
// valid until the worker's next request is added or erased.
FetchRequest& request_fetch(PolicyState& state, const Job& job, ObjectIndex object, WorkerIndex worker,
                            Priority priority, TaskIndex task);
// Requests the available inputs of a task that is not ready, for its home.
void request_prefetches(PolicyState& state, const JobState& job, TaskIndex task);
// Returns a pending consumer of the object whose home is `worker`, or kNone.
TaskIndex find_consumer(const PolicyState& state, const JobState& job, Key key, WorkerIndex worker,
                        TaskIndex likely_task);
// Erases the unstarted requests that `worker` had only for `task`, which has left it.
void withdraw_requests(PolicyState& state, const JobState& job, TaskIndex task, WorkerIndex worker);
// The only way to change the priority, the bytes, the source or the start of a request, on which sums and queues
// depend.
void edit_request(PolicyState& state, WorkerIndex worker, Key key, absl::FunctionRef<void(FetchRequest&)> edit);
void erase_request(PolicyState& state, WorkerIndex worker, Key key);
// Has the worker look at its first unstarted request from `source`, if there is one.
void open_source(PolicyState& state, WorkerIndex worker, WorkerIndex source);
// Returns the key of the first unstarted request in `queue`, which is that of `worker` for `source`, or nothing.
std::optional<std::pair<Priority, Key>> find_first_request(const WorkerState& worker, WorkerIndex source,
                                                           SourceQueue& queue);
// Returns the current first entry of worker.open_sources, or nothing.
std::optional<std::pair<Priority, WorkerIndex>> find_first_open_source(WorkerState& worker);

}  // namespace handoff::policy
