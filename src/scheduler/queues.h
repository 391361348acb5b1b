// Where each ready task waits: at the worker that is planned for it, or in a queue of its job.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Returns the worker that is planned for `task`, or kNone.
WorkerIndex get_planned_worker(const Job& job, TaskIndex task);
ReadyQueue& get_ready_queue(Job& job, WorkerIndex worker);
// Whether `worker` accepts work, fits `task`, and is no worse a choice for it than the others.
bool is_eligible(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker);

// Requires that `task` is ready and in no queue. It stays in none until its group is open and its part is claimed.
void queue_task(State& state, Job& job, TaskIndex task);
void unqueue_task(Job& job, TaskIndex task);
// `queue` is a worker index or one of the constants in job.h.
void move_task(State& state, Job& job, TaskIndex task, uint32_t queue);
// Moves `task` to the eligible worker with the shortest queue, or to the unfit queue.
void move_to_eligible_worker(State& state, Job& job, TaskIndex task);
// Queues every task of `queue` anew.
void requeue_tasks(State& state, Job& job, const RankQueue& queue);
// Queues one more task of `array` if its max_concurrent allows.
void release_throttled_task(State& state, Job& job, uint32_t array);

// If `task` ran away from its part's worker, makes its consumers reconsider their workers.
void follow_producer(Job& job, TaskIndex task, const WorkerEntry& worker);
// Queues an early transfer of `object` to the worker of each pending consumer.
void send_to_planned_consumers(State& state, Job& job, ObjectIndex object);
void queue_early_transfer(State& state, Job& job, ObjectIndex object, TaskIndex consumer);

// Whether `worker` accepts work and has the CPUs and the memory for `task`.
bool is_usable(const Job& job, TaskIndex task, const WorkerEntry& worker);

}  // namespace handoff
