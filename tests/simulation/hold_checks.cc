// The part of PromiseChecker that checks hold_on_failure. It matches the tasks of two jobs by name.
#include <algorithm>
#include <functional>
#include <ranges>

#include "simulation/promise_checker.h"

namespace handoff::simulation {
namespace {

// Keeps the other committed attempts of an adopted task apart from those of the new job.
constexpr uint32_t kEarlierAttemptOffset = 1'000'000;

TaskIndex find_task_in(const JobHistory& target, const JobHistory& job, TaskIndex task) {
  return target.graph.find_task(job.graph.get_task_name(task)).value();
}

// Returns `contents`, which are of the objects of `job`, by the object indexes of `target`.
ContentMap map_contents(const JobHistory& target, const JobHistory& job, const ContentMap& contents) {
  ContentMap mapped;
  for (const auto& [object, content] : contents) {
    const TaskIndex producer = job.graph.get_producer(object);
    const ObjectIndex first_output = target.graph.get_first_output(find_task_in(target, job, producer));
    mapped[first_output + object - job.graph.get_first_output(producer)] = content;
  }
  return mapped;
}

// Returns, by task of `job`, whether it and its ancestors are unchanged and have valid commits in `held_job`.
std::vector<bool> find_reusable_tasks(const JobHistory& job, const JobHistory& held_job) {
  std::vector<bool> is_reusable(job.graph.get_task_count(), true);
  for (const TaskIndex task : job.graph.get_topological_order()) {
    if (job.graph.get_settings(task).is_upload) continue;
    const TaskIndex source = find_task_in(held_job, job, task);
    const TaskRow& row = held_job.journaled.tasks[source];
    is_reusable[task] = row.has_committed() && !row.is_stale && !row.is_partial &&
                        job.graph.get_fingerprint(task) == held_job.graph.get_fingerprint(source) &&
                        std::ranges::all_of(job.graph.get_inputs(task), [&](ObjectIndex input) {
                          return is_reusable[job.graph.get_producer(input)];
                        });
  }
  return is_reusable;
}

// A reusable task runs anew only if a producer does, if it has rerun=never and not `has_copies`, or for
// space. In the last case it must have `output_bytes`, and one such task must not fit beside those that are adopted. A
// smaller one might, because a task that runs anew can move the front of the serial order and displace an earlier
// choice.
void check_adopted_tasks(const JobHistory& job, const std::vector<bool>& is_reusable,
                         const std::vector<bool>& has_copies, const std::vector<int64_t>& output_bytes,
                         int64_t adoptable_bytes) {
  // By task, whether it is not adopted and has rerun=never, or descends from such a task.
  std::vector<bool> may_lack_copies(job.graph.get_task_count());
  const auto is_adopted = [&](TaskIndex task) {
    return job.graph.get_settings(task).is_upload ||
           (job.journaled.tasks[task].has_committed() && !job.skipped_tasks.contains(task));
  };
  int64_t admitted_bytes = 0, max_refused_bytes = 0;
  for (const TaskIndex task : job.graph.get_topological_order()) {
    if (job.graph.get_settings(task).is_upload) continue;
    const auto has_producer = [&](const auto& is_matching) {
      return std::ranges::any_of(job.graph.get_inputs(task),
                                 [&](ObjectIndex input) { return is_matching(job.graph.get_producer(input)); });
    };
    const bool can_adopt = is_reusable[task] && !has_producer(std::not_fn(is_adopted));
    SIMULATION_EXPECT(can_adopt || !is_adopted(task), "job={} task={} has is_adopted=true", job.journaled.id, task);
    if (!is_reusable[task]) continue;
    SIMULATION_EXPECT(
        is_adopted(task) || !can_adopt || job.get_rerun_mode(task) != RerunMode::kNever || !has_copies[task],
        "job={} task={} has rerun=never and its outputs have copies, but it is not adopted", job.journaled.id, task);
    may_lack_copies[task] =
        (!is_adopted(task) && job.get_rerun_mode(task) == RerunMode::kNever && !has_copies[task]) ||
        (!is_adopted(task) && job.held_job->rejected_tasks.contains(find_task_in(*job.held_job, job, task))) ||
        has_producer([&](TaskIndex producer) -> bool { return may_lack_copies[producer]; });
    if (is_adopted(task) || may_lack_copies[task]) {
      admitted_bytes += output_bytes[task];
    } else if (can_adopt) {
      SIMULATION_EXPECT(output_bytes[task] > 0, "job={} task={} has is_adopted=false, but stores no output",
                        job.journaled.id, task);
      max_refused_bytes = std::max(max_refused_bytes, output_bytes[task]);
    }
  }
  SIMULATION_EXPECT(max_refused_bytes == 0 || admitted_bytes + max_refused_bytes > adoptable_bytes,
                    "job={} adopts too few tasks: max_refused_bytes={} and admitted_bytes={} fit adoptable_bytes={}",
                    job.journaled.id, max_refused_bytes, admitted_bytes, adoptable_bytes);
}

// Whether an abandoned result descends from `object` through tasks that can rerun.
bool leads_to_abandoned_result(const JobHistory& job, ObjectIndex object) {
  std::vector<bool> is_derived(job.graph.get_object_count());
  is_derived[object] = true;
  for (const TaskIndex task : job.graph.get_topological_order()) {
    if (job.get_rerun_mode(task) == RerunMode::kNever ||
        std::ranges::none_of(job.graph.get_inputs(task), [&](ObjectIndex input) -> bool { return is_derived[input]; }))
      continue;
    for (const ObjectIndex output : job.graph.get_outputs(task)) {
      if (job.journaled.objects[output].delivery == Delivery::kAbandoned) return true;
      is_derived[output] = true;
    }
  }
  return false;
}

}  // namespace

void PromiseChecker::apply_hold(JobHistory& job) {
  SIMULATION_EXPECT(job.graph.get_hold_on_failure_ms() > 0 && !job.hold_time,
                    "job={} is held without the key, or twice", job.journaled.id);
  job.hold_time = first_event_time_;
  check_failure_cause(job);
  batch_end_checks_.push_back([&job] {
    SIMULATION_EXPECT(std::ranges::none_of(job.journaled.tasks, [](const TaskRow& row) { return is_open(row.state); }),
                      "the held job={} has an open task", job.journaled.id);
  });
}

// The hold closes each open task: it discards unsaved outputs, keeps a valid earlier commit, and cancels the rest.
// A closed task changes only if it derives from a rollback that can no longer finish.
void PromiseChecker::check_held_task(JobHistory& job, TaskIndex task, const TaskRow& previous) {
  const TaskRow& row = job.journaled.tasks[task];
  const auto is_outdated = [&](ObjectIndex input) {
    return job.journaled.tasks[job.graph.get_producer(input)].is_stale;
  };
  bool is_expected = row.committed_attempt == previous.committed_attempt;
  if (job.graph.get_settings(task).is_upload) {
    is_expected = row.state == TaskState::kDone;
  } else if (previous.state == TaskState::kSaving) {
    const bool is_kept = job.get_rerun_mode(task) == RerunMode::kNever;
    is_expected = is_kept ? is_expected && row.state == TaskState::kDone
                          : row.state == TaskState::kPending && row.committed_attempt == 0;
  } else if (is_open(previous.state)) {
    is_expected &=
        row.is_stale == previous.is_stale &&
        (previous.has_committed() && !previous.is_stale ? row.state == TaskState::kDone : row.is_cancelled());
  } else {
    is_expected &=
        row.state == TaskState::kFailed && row.is_stale && std::ranges::any_of(job.graph.get_inputs(task), is_outdated);
  }
  SIMULATION_EXPECT(
      is_expected &&
          row.attempt_count == std::max(previous.attempt_count, row.is_skipped() ? 0 : row.committed_attempt) &&
          row.failure_count == previous.failure_count,
      "the held job={} changes task={} from state {} to {}", job.journaled.id, task, static_cast<int>(previous.state),
      static_cast<int>(row.state));
  if (previous.state == TaskState::kAssigned) job.dropped_tasks.insert(task);
  if (previous.has_backup()) job.dropped_attempts[{task, previous.attempt_count}] = world_.get_time();
  if (job.graph.get_settings(task).is_upload || (previous.state == TaskState::kSaving && row.has_committed()))
    get_attempt({job.journaled.id, task, std::max(row.committed_attempt, 1U)}).is_committed = true;
  for (const ObjectIndex input : job.graph.get_inputs(task)) job.record_release_if_unneeded(input, turn_time_);
}

void PromiseChecker::check_hold_end(const JobHistory& job) const {
  const TimeUs deadline = *job.hold_time + static_cast<TimeUs>(job.graph.get_hold_on_failure_ms() - 1) * kMillisecond;
  const auto is_successor = [&](const JobHistory& other) { return other.held_job == &job; };
  SIMULATION_EXPECT(turn_time_ >= deadline || std::ranges::any_of(jobs_ | std::views::values, is_successor),
                    "the held job={} ends before time_us={} without a takeover", job.journaled.id, deadline);
}

std::vector<int64_t> PromiseChecker::count_held_output_bytes(const JobHistory& job) const {
  const JobHistory& held_job = *job.held_job;
  std::vector<int64_t> bytes(job.graph.get_task_count());
  for (ObjectIndex object = 0; object < held_job.graph.get_object_count(); ++object) {
    const TaskIndex source = held_job.graph.get_producer(object);
    const ObjectContent content = held_job.get_content(object);
    if (held_job.graph.get_settings(source).is_upload || held_job.graph.get_consumers(object).empty() ||
        held_job.is_in_store(object) ||
        !(replicas_.has_listed_copy(held_job.journaled.id, object, content, /*accepts_cache=*/true) ||
          replicas_.has_reported_copy(held_job.journaled.id, object, content))) {
      continue;
    }
    const int64_t copy_count = held_job.get_rerun_mode(source) == RerunMode::kNever ? 2 : 1;
    bytes[find_task_in(job, held_job, source)] += copy_count * static_cast<int64_t>(content.size_bytes);
  }
  return bytes;
}

void PromiseChecker::apply_takeover_record(const pb::TakeoverRecord& record) {
  JobHistory& job = get_job(record.job());
  const JobHistory& held_job = *(job.held_job = &get_job(record.held_job()));
  SIMULATION_EXPECT(held_job.hold_time && held_job.is_live() && job.scenario.predecessor_index &&
                        &held_job.scenario == &world_.scenario.jobs[*job.scenario.predecessor_index],
                    "job={} takes over job={}, which is not its held predecessor", record.job(), record.held_job());
  job.is_adopting = true;
  job.collected_results = map_contents(job, held_job, held_job.collected_results);
  const std::vector<int64_t> output_bytes = count_held_output_bytes(job);
  const int64_t adoptable_bytes = count_adoptable_bytes(job);
  std::vector<bool> has_copies(job.graph.get_task_count());
  for (TaskIndex task = 0; task < has_copies.size(); ++task) {
    if (job.graph.get_settings(task).is_upload) continue;
    has_copies[task] =
        std::ranges::all_of(held_job.graph.get_outputs(find_task_in(held_job, job, task)), [&](ObjectIndex output) {
          return (held_job.graph.get_consumers(output).empty() && !held_job.graph.is_result(output)) ||
                 held_job.is_in_store(output) || held_job.is_absent(output) || find_healthy_holder(held_job, output);
        });
  }
  for (int index = 0; index < record.objects_size(); ++index) {
    const ObjectIndex held_object = record.held_objects(index);
    if (held_job.protected_objects.contains(held_object) &&
        !job.graph.get_settings(job.graph.get_producer(record.objects(index))).is_upload)
      job.protected_objects[record.objects(index)] = held_job.protected_objects.at(held_object);
    replicas_.rename_object(record.held_job(), record.held_objects(index),
                            held_job.get_content(record.held_objects(index)), {record.job(), record.objects(index), 1});
  }
  batch_end_checks_.push_back([=, &job, &held_job, is_reusable = find_reusable_tasks(job, held_job)] {
    SIMULATION_EXPECT(!held_job.is_live(), "job={} stays held after its takeover", held_job.journaled.id);
    check_adopted_tasks(job, is_reusable, has_copies, output_bytes, adoptable_bytes);
  });
}

// The adopted attempts keep the inputs that they have really read, so the checks of promise 1 cover both jobs.
void PromiseChecker::apply_adoption(JobHistory& job, TaskIndex task) {
  SIMULATION_EXPECT(job.held_job, "job={} task={} commits without an attempt", job.journaled.id, task);
  const JobHistory& held_job = *job.held_job;
  job.has_adopted_never_task |= job.get_rerun_mode(task) == RerunMode::kNever;
  const TaskIndex source = find_task_in(held_job, job, task);
  for (const auto& [number, attempt] : held_job.attempts[source]) {
    if (!attempt.is_committed) continue;
    const bool is_last = number == held_job.journaled.tasks[source].committed_attempt;
    job.attempts[task][!is_last                 ? kEarlierAttemptOffset + number
                       : number == kSkipAttempt ? kSkipAttempt
                                                : 1] = {.inputs = map_contents(job, held_job, attempt.inputs),
                                                        .outputs = map_contents(job, held_job, *attempt.outputs),
                                                        .has_processes = false,
                                                        .is_committed = true,
                                                        .has_superseded_presence = attempt.has_superseded_presence};
  }
  const AttemptId id = {job.journaled.id, task, job.journaled.tasks[task].committed_attempt};
  const AttemptHistory& attempt = check_committed_bytes(job, id);
  const TaskRow& held_row = held_job.journaled.tasks[source];
  SIMULATION_EXPECT(
      held_row.has_committed() && !held_row.is_stale && job.journaled.tasks[task].state == TaskState::kDone,
      "promise 1: {} adopts an unsaved or outdated commit", id);
  if (held_job.has_final_skip(source)) {
    job.attempts[task].at(kSkipAttempt).final_skip_task = task;
    const auto is_absent = [&](ObjectIndex input) {
      const TaskIndex producer = job.graph.get_producer(input);
      return job.graph.get_settings(producer).is_upload ? job.graph.get_upload_content(input).is_absent
                                                        : job.is_absent(input);
    };
    SIMULATION_EXPECT(!job.graph.find_absent_entry(task, is_absent).empty(),
                      "promise 1: {} is adopted without an absent input", id);
    return;
  }
  for (const ObjectIndex input : job.graph.get_inputs(task)) {
    SIMULATION_EXPECT(attempt.inputs.contains(input), "promise 3: {} adopts a commit without object={}", id, input);
    // Only with rerun=equivalent does a commit outlive the bytes that it has read.
    const TaskIndex producer = job.graph.get_producer(input);
    const ObjectContent& content = attempt.inputs.at(input);
    const bool is_valid = job.graph.get_settings(producer).is_upload ? content == job.graph.get_upload_content(input)
                          : job.get_rerun_mode(producer) == RerunMode::kEquivalent
                              ? job.is_from_one_commit(producer, attempt.inputs)
                              : content == job.get_content(input);
    SIMULATION_EXPECT(is_valid, "promise 1: {} is adopted with superseded bytes of object={}", id, input);
  }
  for (const auto& [object, content] : map_contents(held_job, job, *attempt.outputs)) {
    SIMULATION_EXPECT(
        content.is_absent || synced_contents_.contains({held_job.journaled.id, object, content.checksum}) ||
            held_job.unneeded_unsynced_objects.contains(object),
        "promise 1: {} adopts object={} of job={}, which was never synced", id, object, held_job.journaled.id);
  }
}

bool PromiseChecker::must_keep_for_takeover(const JobHistory& job, ObjectIndex object) const {
  const auto has_failed = [&](TaskIndex consumer) { return job.journaled.tasks[consumer].has_omitted_outputs(); };
  const bool has_large_disks = world_.scenario.workers[0].disk_limit_bytes == WorkerSettings().disk_limit_bytes;
  if (job.graph.get_hold_on_failure_ms() == 0 || job.journaled.tasks[job.graph.get_producer(object)].is_partial)
    return false;
  if (job.is_never_output(object) && leads_to_abandoned_result(job, object)) return true;
  return std::ranges::any_of(job.graph.get_consumers(object), has_failed) &&
         (has_large_disks || job.is_never_output(object));
}

}  // namespace handoff::simulation
