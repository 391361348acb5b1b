// Counts the ready tasks of each job by what they request.
#pragma once

#include "scheduler/core/view.h"

namespace handoff {

// Ready tasks of one array that request the same.
struct ReadyGroup {
  Demand demand;
  uint32_t array = 0;
  uint32_t task_count = 0;
};

// A job is indexed from the first query about it, so a scheduler without a pool pays nothing.
class ReadyIndex {
 public:
  // The task's class, its index into the `memory` list, and whether it needs a worker to itself.
  using GroupKey = std::tuple<uint32_t, uint32_t, bool>;
  using Groups = absl::btree_map<GroupKey, ReadyGroup>;

  explicit ReadyIndex(const CoreView& core) : core_(core) {}

  void handle_changes(std::span<const Change> changes);
  // `job` must be live. No group is empty. The first call for a job is linear in its tasks.
  const Groups& get_groups(const Job& job);

 private:
  struct JobIndex {
    Groups groups;
    std::vector<std::optional<GroupKey>> task_keys;  // Of the group in which each task is counted.
  };

  static void update_task(const Job& job, TaskIndex task, JobIndex& index);

  const CoreView core_;
  absl::flat_hash_map<JobId, JobIndex> jobs_;
};

}  // namespace handoff
