// Backup attempts: a task with `speculate` may have a second attempt on another worker.
//
// Only a task's sole attempt commits, fails or is requeued. So whatever ends one of two attempts first drops one of
// them: the other if it has succeeded, and otherwise itself, at no cost to the task. The worker of a dropped attempt
// kills it and deletes its outputs, and the scheduler ignores its messages.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Between two times at which a task is pending. It bounds the failures and losses that do not count against the task.
inline constexpr uint8_t kMaxBackupCount = 3;

// Whether `task` has one attempt, which has started and could commit, and may get a second one.
bool can_have_backup(const State& state, const Job& job, TaskIndex task);
// Requires can_have_backup, and that `worker` has the inputs, `reserved_bytes` of free space and no attempt of `task`.
void start_backup(State& state, Job& job, TaskIndex task, WorkerEntry& worker, uint64_t reserved_bytes);
// If the attempt of `task` on `worker` is one of two, drops it and returns true. `cause` completes the job's event.
bool drop_concurrent_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, std::string_view cause);
// Leaves the task of `report` with one attempt. Returns whether that is the one that has sent it.
bool decide_concurrent_attempts(State& state, Job& job, WorkerEntry& worker, const pb::AttemptFinished& report);

}  // namespace handoff
