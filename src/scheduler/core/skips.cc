#include "scheduler/core/skips.h"

#include "scheduler/core/commit.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// `report` is only a buffer, whose outputs are all absent.
void skip_task(State& state, Job& job, TaskIndex task, pb::AttemptFinished& report) {
  const auto output_count = static_cast<int>(job.graph->get_output_count(task));
  to_proto(AttemptId{job.get_id(), task, kSkipAttempt}, report.mutable_id());
  while (report.outputs_size() > output_count) report.mutable_outputs()->RemoveLast();
  while (report.outputs_size() < output_count) to_proto(kAbsentContent, report.add_outputs());
  if (!has_partial_inputs(job, task) && !matches_expected_digest(job, task, report))
    return fail_unreproduced_task(state, job, task, std::nullopt);
  commit_skip(state, job, task, report);
}

void decide_task(State& state, Job& job, TaskIndex task, pb::AttemptFinished& report) {
  // A record in the journal costs about as much as this many lookups.
  constexpr uint32_t kRecordLookupCount = 4;
  if (!job.tasks[task].is_undecided || !has_available_inputs(job, task)) return;
  state.metrics.lookup_count +=
      kRecordLookupCount + job.graph->get_inputs(task).size() + job.graph->get_output_count(task);
  // A skipped task stays undecided, because a rollback may reopen it.
  if (!job.graph->find_absent_entry(task, [&](ObjectIndex input) { return job.is_absent(input); }).empty())
    return skip_task(state, job, task, report);
  reduce_inputs(job, task);
  job.tasks[task].is_undecided = false;
  update_readiness(state, job, task);
}

}  // namespace

void record_available_input(Job& job, TaskIndex task, ObjectIndex input) {
  // A large gather is scanned only for some of its inputs, so that the total time stays linear.
  constexpr size_t kScannedCountPerInput = 256;
  Task& entry = job.tasks[task];
  // An input that an earlier decision has left out may be present now.
  entry.is_undecided |= job.is_absent(input) || job.reduced_inputs.contains(task);
  if (!entry.may_be_skipped || job.is_absent(input)) return;
  const size_t period = 1 + job.graph->get_data().get_skip_conditions(task).size() / kScannedCountPerInput;
  if (entry.missing_input_count % period != 0) return;
  const auto may_be_absent = [&](ObjectIndex other) {
    return !job.objects[other].is_available || job.is_absent(other);
  };
  entry.may_be_skipped = !job.graph->find_absent_entry(task, may_be_absent).empty();
}

void activate_absent_objects(State& state, Job& job) {
  for (ObjectIndex object = 0; job.graph->has_optional_outputs() && object < job.objects.size(); ++object) {
    if (job.is_absent(object)) update_availability(state, job, object);
  }
}

void decide_tasks(State& state) {
  std::deque<Key>& tasks = state.worklists.undecided_tasks;
  pb::AttemptFinished report;
  for (const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist);
       !tasks.empty() && !budget.is_spent(); ++state.metrics.lookup_count) {
    const Key key = tasks.front();
    tasks.pop_front();
    if (Job* job = state.find_live_job(get_job_id(key))) decide_task(state, *job, get_index(key), report);
  }
}

void record_absent_objects(State& state, Job& job) {
  if (!job.graph->has_optional_outputs()) return;
  auto& words = *state.change_totals(job).mutable_absent_objects();
  words.Resize(static_cast<int>(job.objects.size() / 64 + 1), 0);
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    if (job.is_absent(object)) words[static_cast<int>(object / 64)] |= uint64_t{1} << object % 64;
  }
}

}  // namespace handoff
