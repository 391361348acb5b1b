// What really happened in one job: the attempts that ran, and what the durable journal says about them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "scheduler/core/journaled_job.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

using ContentMap = std::map<ObjectIndex, ObjectContent>;

// An attempt whose command was started, or a skip.
struct AttemptHistory {
  uint32_t worker = 0;
  uint64_t worker_id = 0;
  ContentMap inputs;                  // Including the absent ones.
  std::optional<ContentMap> outputs;  // Set once they are stored after a success.
  ContentMap journaled_puts;
  bool has_processes = true;
  bool has_failed = false;  // By its own exit code.
  TimeUs exit_time = 0;
  bool is_committed = false;
  bool has_worker_fault = false;             // Its worker process has ended, or could not store its outputs.
  bool has_superseded_presence = false;      // A producer has since changed which of its outputs are present.
  std::optional<TaskIndex> final_skip_task;  // Set for the skip of a task with rerun=never, which outlasts rollbacks.
};

struct JobHistory {
  JobHistory(const JobScenario& scenario, JobId id);

  bool is_live() const { return !end_time.has_value(); }
  RerunMode get_rerun_mode(TaskIndex task) const { return graph.get_settings(task).rerun; }
  bool is_in_store(ObjectIndex object) const { return journaled.store_urls.contains(object); }
  bool has_stored_copy(ObjectIndex object) const {
    return is_in_store(object) || journaled.objects[object].is_exported;
  }
  bool is_never_output(ObjectIndex object) const {
    const TaskSettings& settings = graph.get_settings(graph.get_producer(object));
    return settings.rerun == RerunMode::kNever && !settings.is_upload;
  }
  bool is_input_file(ObjectIndex object) const {
    const TaskSettings& settings = graph.get_settings(graph.get_producer(object));
    return settings.is_upload && !settings.is_kept;
  }
  ObjectContent get_content(ObjectIndex object) const { return journaled.objects[object].get_content(); }
  bool is_absent(ObjectIndex object) const {
    return journaled.objects[object].attempt != 0 && journaled.objects[object].is_absent;
  }
  // Null if the attempt has not started.
  AttemptHistory* find_attempt(TaskIndex task, uint32_t attempt);
  bool has_final_skip(TaskIndex task) const {
    return get_rerun_mode(task) == RerunMode::kNever && journaled.tasks[task].is_skipped();
  }
  bool is_dropped(const AttemptId& id) const { return dropped_attempts.contains({id.task, id.attempt}); }
  std::vector<ObjectIndex> list_outputs(TaskIndex task) const;

  // Whether a consumer that has neither committed nor failed, or the collector, still has to read `object`, which is
  // not absent.
  bool is_needed(ObjectIndex object) const;
  void record_release_if_unneeded(ObjectIndex object, TimeUs time) {
    if (!is_needed(object)) release_times[object] = time;
  }
  // No message shows the delete of a released object on a holder that has been disconnected since this time.
  TimeUs get_release_time(ObjectIndex object) const {
    return release_times.contains(object) ? release_times.at(object) : -1;
  }
  // Call before a record that may make `object` needed again.
  void record_reuse_if_unneeded(ObjectIndex object, TimeUs time);
  // Requires that `object` is needed. Returns -1 if it always was.
  TimeUs get_last_unneeded_time(ObjectIndex object) const {
    return reuse_times.contains(object) ? reuse_times.at(object) : -1;
  }
  // When the last unsaved attempt of `task` was discarded, which deletes its replicas. Returns -1 if none was.
  TimeUs get_discard_time(TaskIndex task) const { return discard_times.contains(task) ? discard_times.at(task) : -1; }
  // Whether a committed attempt of `producer` wrote all of those `inputs` that are its outputs.
  bool is_from_one_commit(TaskIndex producer, const ContentMap& inputs) const;
  bool has_superseded_input(const AttemptHistory& attempt) const;
  // Whether `input` is optional for `task`, and its producer has failed without ever having committed.
  bool may_omit_input(TaskIndex task, ObjectIndex input) const;
  // Whether one execution of the graph, with the final outputs of every task that is not rerun=equivalent, could have
  // produced these bytes.
  bool is_consistent(ObjectIndex object, const ObjectContent& content);
  bool is_consistent(const AttemptHistory& attempt);

  const JobScenario& scenario;
  const JobGraph& graph;
  JournaledJob journaled;
  std::vector<std::map<uint32_t, AttemptHistory>> attempts;  // By task and attempt number.
  // By task, the time of each failure that the journal counts, including those of attempts that did not start.
  std::vector<std::vector<TimeUs>> failure_times;
  // By task and attempt number, the time at which the journal has ended one of two concurrent attempts.
  std::map<std::pair<TaskIndex, uint32_t>, TimeUs> dropped_attempts;
  ContentMap collected_results;
  std::map<TaskIndex, TimeUs> rerun_commit_times;  // When each task's latest rerun was committed.
  std::map<TaskIndex, TimeUs> discard_times;
  std::map<ObjectIndex, TimeUs> release_times;     // When each object last stopped being needed.
  std::map<ObjectIndex, TimeUs> reuse_times;       // When it was needed again.
  std::set<ObjectIndex> reopened_objects;          // Unneeded after the turn's last commit, or at its start.
  std::map<TaskIndex, uint64_t> unadmitted_bytes;  // Of the task's last outputs that were discarded for space.
  std::set<TaskIndex> rewritten_tasks;             // Their stored outputs have yielded to their reruns.
  // The irreplaceable objects that have had two copies or a stored one, in this job or in the one that it took over.
  // Each has the copies of the last turn in which that was so.
  struct Copies {
    std::vector<uint32_t> holders;
    bool has_intact_stored_copy = false;  // False once the scheduler has found that a fault has destroyed it.
  };
  std::map<ObjectIndex, Copies> protected_objects;
  std::set<TaskIndex> rejected_tasks;  // A rerun has contradicted a finished task with rerun=never.
  bool has_adopted_never_task = false;
  bool awaits_larger_disks = false;
  std::set<ObjectIndex> unneeded_unsynced_objects;  // Nothing needed them when their task was saved.
  std::optional<TimeUs> hold_time;
  std::set<TaskIndex> dropped_tasks;     // They were assigned when the job became held.
  bool is_adopting = false;              // The records of its takeover are being applied.
  std::set<TaskIndex> skipped_tasks;     // By this job, at any time.
  const JobHistory* held_job = nullptr;  // The one that it has taken over.
  std::optional<TimeUs> end_time;

 private:
  std::map<const AttemptHistory*, bool> consistency_cache_;
};

}  // namespace handoff::simulation
