#include "scheduler/api/ready_index.h"

namespace handoff {

void ReadyIndex::update_task(const Job& job, TaskIndex task, JobIndex& index) {
  std::optional<GroupKey>& key = index.task_keys[task];
  if (key && --index.groups.at(*key).task_count == 0) index.groups.erase(*key);
  key.reset();
  if (!job.tasks[task].is_ready || job.is_upload(task)) return;
  key = {job.plan->task_classes[task], job.get_row(task).next_memory_step, job.tasks[task].is_exclusive};
  const ReadyGroup group = {.demand = job.get_demand(task), .array = job.graph->get_settings(task).array};
  ++index.groups.try_emplace(*key, group).first->second.task_count;
}

void ReadyIndex::handle_changes(std::span<const Change> changes) {
  if (jobs_.empty()) return;
  for (const Change& change : changes) {
    const JobId id = get_job_id(change.key);
    if (change.kind == Change::kJobEnded) jobs_.erase(id);
    if (change.kind != Change::kTaskChanged) continue;
    const auto entry = jobs_.find(id);
    if (const Job* job = core_.find_live_job(id); job != nullptr && entry != jobs_.end())
      update_task(*job, get_index(change.key), entry->second);
  }
}

const ReadyIndex::Groups& ReadyIndex::get_groups(const Job& job) {
  const auto [entry, is_new] = jobs_.try_emplace(job.get_id());
  JobIndex& index = entry->second;
  if (is_new) {
    index.task_keys.resize(job.tasks.size());
    for (TaskIndex task = 0; task < job.tasks.size(); ++task) update_task(job, task, index);
  }
  return index.groups;
}

}  // namespace handoff
