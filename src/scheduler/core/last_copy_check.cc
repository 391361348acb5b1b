#include "scheduler/core/last_copy_check.h"

namespace handoff {
namespace {

// Whether a task that satisfies `is_match` reads `object`, or descends from it through tasks that can rerun.
bool has_descendant(const Job& job, ObjectIndex object, const auto& is_match) {
  constexpr size_t kMaxTaskCount = 128;
  std::vector<TaskIndex> tasks;
  const auto add_consumers = [&](ObjectIndex input) {
    std::ranges::copy(job.graph->get_consumers(input) | std::views::take(kMaxTaskCount - tasks.size()),
                      std::back_inserter(tasks));
  };
  add_consumers(object);
  for (size_t index = 0; index < tasks.size(); ++index) {
    const TaskIndex task = tasks[index];
    if (is_match(task)) return true;
    if (job.can_rerun(task) && job.get_row(task).has_committed())
      std::ranges::for_each(job.get_outputs(task) | std::views::take(kMaxTaskCount), add_consumers);
  }
  return false;
}

bool is_needed_by_takeover(const Job& job, ObjectIndex object) {
  const auto is_abandoned = [&](ObjectIndex output) {
    return job.get_object_row(output).delivery == Delivery::kAbandoned;
  };
  const auto has_failed = [&](TaskIndex task) { return job.get_row(task).state == TaskState::kFailed; };
  const auto may_run_again = [&](TaskIndex task) {
    return has_failed(task) || (job.can_rerun(task) && std::ranges::any_of(job.get_outputs(task), is_abandoned));
  };
  if (job.graph->get_hold_on_failure_ms() == 0 && !job.is_held()) return false;
  if (job.get_row(job.graph->get_producer(object)).is_partial) return false;
  return is_abandoned(object) ||
         (job.is_never_output(object) ? has_descendant(job, object, may_run_again)
                                      : std::ranges::any_of(job.graph->get_consumers(object), has_failed));
}

bool can_accept_other_bytes(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  const auto is_final = [&](TaskIndex task) {
    return !job.can_rerun(task) && job.get_row(task).has_committed() && !job.get_row(task).is_skipped();
  };
  if (!job.can_rerun(producer)) return false;
  if (job.graph->get_expected_digest(producer) != 0 && !job.get_row(producer).is_partial) return false;
  return job.graph->get_settings(producer).rerun == RerunMode::kEquivalent || !has_descendant(job, object, is_final);
}

}  // namespace

bool may_delete_last_copy(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.get_row(producer);
  // The client has the original of an upload.
  if (job.is_upload(producer) || !row.has_committed() || row.is_stale) return true;
  const bool is_needed = job.objects[object].reference_count > 0 || is_needed_by_takeover(job, object);
  return !is_needed || can_accept_other_bytes(job, object);
}

}  // namespace handoff
