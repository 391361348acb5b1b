// The part of PromiseChecker that checks absent outputs and skipped tasks.
#include <algorithm>
#include <ranges>

#include "simulation/promise_checker.h"

namespace handoff::simulation {
namespace {

// Keeps the earlier skips of a task apart from its attempts.
constexpr uint32_t kEarlierSkipOffset = 500'000;
constexpr uint32_t kAbsentFlag = 16;  // In TaskRecord.output_flags.

bool has_absent_entry(const JobHistory& job, TaskIndex task, const ContentMap& inputs) {
  const auto is_absent = [&](ObjectIndex input) { return inputs.contains(input) && inputs.at(input).is_absent; };
  return !job.graph.find_absent_entry(task, is_absent).empty();
}

}  // namespace

// check_inputs then demands a commit that has not written them, which a failed producer lacks.
void PromiseChecker::add_absent_inputs(const JobHistory& job, TaskIndex task, AttemptHistory& attempt) const {
  for (const ObjectIndex input : job.graph.get_inputs(task)) {
    if (!job.may_omit_input(task, input)) attempt.inputs.try_emplace(input, kAbsentContent);
  }
  SIMULATION_EXPECT(!has_absent_entry(job, task, attempt.inputs),
                    "job={} task={} runs although an entry of its inputs matches only absent outputs", job.journaled.id,
                    task);
}

void PromiseChecker::apply_skip(JobHistory& job, TaskIndex task, const TaskRow& previous) {
  const AttemptId id = {job.journaled.id, task, kSkipAttempt};
  auto& attempts = job.attempts[task];
  // A node keeps its address, which the checks of this turn may hold.
  if (auto earlier = attempts.extract(kSkipAttempt)) {
    earlier.key() = kEarlierSkipOffset + attempts.size();
    attempts.insert(std::move(earlier));
  }
  AttemptHistory& skip = attempts[kSkipAttempt] = {.outputs = ContentMap(), .has_processes = false};
  for (const ObjectIndex output : job.list_outputs(task)) (*skip.outputs)[output] = kAbsentContent;
  for (const ObjectIndex input : job.graph.get_inputs(task)) {
    if (job.may_omit_input(task, input)) continue;
    const TaskIndex producer = job.graph.get_producer(input);
    const TaskRow& row = job.journaled.tasks[producer];
    SIMULATION_EXPECT(row.has_committed() && !row.is_stale,
                      "job={} task={} is skipped although its producer={} has no valid commit", id.job, task, producer);
    skip.inputs[input] = job.get_content(input);
  }
  SIMULATION_EXPECT(has_absent_entry(job, task, skip.inputs),
                    "job={} task={} is skipped although each entry of its inputs has an output", id.job, task);
  SIMULATION_EXPECT(job.journaled.tasks[task].attempt_count == previous.attempt_count,
                    "the skip of job={} task={} counts as an attempt", id.job, task);
  if (job.has_final_skip(task)) skip.final_skip_task = task;
  check_inputs(id);
  check_committed_bytes(job, id);
  job.skipped_tasks.insert(task);
}

// The records of the rollback precede that of the commit which causes it.
void PromiseChecker::check_presence_change(JobHistory& job, const pb::TaskRecord& record) {
  if (!job.journaled.tasks[record.task()].has_committed()) return;
  bool has_changed = false;
  std::vector<ObjectIndex> present_outputs;  // Before or after the record.
  for (int index = 0; index < record.output_flags_size(); ++index) {
    const ObjectIndex output = record.first_output() + index;
    const bool is_absent = (record.output_flags(index) & kAbsentFlag) != 0;
    has_changed |= is_absent != job.is_absent(output);
    if (!is_absent || !job.is_absent(output)) present_outputs.push_back(output);
  }
  if (!has_changed) return;
  for (const ObjectIndex output : present_outputs) {
    for (const TaskIndex consumer : job.graph.get_consumers(output)) {
      if (job.has_final_skip(consumer)) continue;  // JobHistory::is_consistent checks that it still has a cause.
      const TaskRow& row = job.journaled.tasks[consumer];
      SIMULATION_EXPECT(
          (row.committed_attempt == 0 || row.is_stale) && (row.state != TaskState::kAssigned || row.is_revoked),
          "promise 1: job={} task={} changes which outputs are present, and consumer={} is not rolled back",
          record.job(), record.task(), consumer);
      for (AttemptHistory& attempt : job.attempts[consumer] | std::views::values)
        attempt.has_superseded_presence = true;
    }
  }
}

}  // namespace handoff::simulation
