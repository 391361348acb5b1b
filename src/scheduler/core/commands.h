// What a policy may ask of the core. Every argument is checked, and a command that would break a promise or the
// admission rule is refused and changes nothing. So a policy can cost time, and nothing else.
#pragma once

#include "scheduler/core/view.h"

namespace handoff {

enum class Refusal : uint8_t {
  kNone,
  kInvalid,  // The task is not ready, or the worker is not usable, is too small or must first end or start an attempt.
  kThrottled,
  kMissingInput,
  kNotAdmitted,
  kNoSpace,
};

class Commands {
 public:
  // `state` must outlive the object.
  explicit Commands(State& state) : state_(state) {}

  CoreView get_view() const { return CoreView(state_); }
  // While the core moves objects to resolve a stall, it refuses every command that takes or frees disk space.
  bool is_paused() const { return state_.stall.is_making_space && !state_.stall.is_concurrent; }

  // Starts an attempt on a worker that has the task's inputs.
  Refusal assign_task(Key task, WorkerIndex worker);
  // Starts a second attempt of a running task with `speculate`, on another worker that has its inputs. The first of
  // the two to succeed ends the other.
  Refusal assign_backup(Key task, WorkerIndex worker);
  // Whether assign_backup could succeed for some worker.
  bool can_have_backup(Key task) const;
  // Makes an assigned task pending again, unless its command has started by the time that the worker hears of it.
  bool retract_task(Key task);
  // Starts a download, or gives one another source, which may be kStoreSource. A copy that is not durable costs no
  // sync.
  bool start_fetch(Key object, WorkerIndex worker, WorkerIndex source, bool is_durable);
  // Measures the rate from `source` to `worker`. The result is a Change, unless the worker loses its connection.
  bool start_probe(WorkerIndex worker, WorkerIndex source, uint64_t size_bytes, TimeUs max_duration_us);
  // Deletes a replica, complete or not. This and the next succeed once per replica between two starts of attempts.
  bool evict_replica(Key object, WorkerIndex worker);
  // Works towards a further durable copy of a stored object, after which the one on `worker` may be evicted.
  bool move_replica(Key object, WorkerIndex worker);
  // Works towards a copy of a retained object in its job's store. Promise 6 refuses that while the object would leave
  // some worker without a time limit under half full. Idempotent.
  bool store_object(Key object);

  // Whether admission would let `task` start now, after other tasks have taken `extra_bytes`. These refresh caches,
  // and so are not in the view.
  bool is_admitted(Key task, int64_t extra_bytes = 0);
  // Returns the started job that needs the least further disk space, or 0.
  JobId find_leading_job();
  // Returns the bytes that all jobs will hold once the tasks before `task` in its serial order have finished.
  int64_t predict_held_bytes(Key task);

  // Adds to the counters. `entry_count` is the number of table entries that the policy has examined.
  void count_lookups(uint64_t entry_count) { state_.metrics.lookup_count += entry_count; }
  void count_moved_tasks(uint64_t task_count) { state_.metrics.moved_task_count += task_count; }
  void run_in_background(BackgroundWork work) {
    state_.outbox.get_effects().background_work.push_back(std::move(work));
  }

 private:
  Job* find_task_job(Key task) const;
  Job* find_object_job(Key object) const;
  WorkerEntry* find_worker(WorkerIndex index) const;

  State& state_;
};

}  // namespace handoff
