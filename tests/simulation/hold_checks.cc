// The part of PromiseChecker that checks hold_on_failure. It matches the tasks of two jobs by name.
#include <algorithm>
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

}  // namespace

bool PromiseChecker::is_held_in_turn(const JobHistory& job) const {
  return std::ranges::any_of(turn_events_, [&](const pb::JournalRecord& record) {
    return record.event().job() == job.journaled.id && record.event().event().kind() == "held";
  });
}

void PromiseChecker::apply_hold(JobHistory& job) {
  SIMULATION_EXPECT(job.graph.get_hold_on_failure_ms() > 0 && !job.hold_time,
                    "job={} is held without the key, or twice", job.journaled.id);
  job.hold_time = first_event_time_;
  check_failure_cause(job);
}

void PromiseChecker::check_hold_end(const JobHistory& job) const {
  const TimeUs deadline = *job.hold_time + static_cast<TimeUs>(job.graph.get_hold_on_failure_ms() - 1) * kMillisecond;
  const auto is_successor = [&](const JobHistory& other) { return other.held_job == &job; };
  SIMULATION_EXPECT(turn_time_ >= deadline || std::ranges::any_of(jobs_ | std::views::values, is_successor),
                    "the held job={} ends before time_us={} without a takeover", job.journaled.id, deadline);
}

void PromiseChecker::apply_takeover_record(const pb::TakeoverRecord& record) {
  JobHistory& job = get_job(record.job());
  const JobHistory& held_job = *(job.held_job = &get_job(record.held_job()));
  SIMULATION_EXPECT(held_job.hold_time && held_job.is_live() && job.scenario.predecessor_index &&
                        &held_job.scenario == &world_.scenario.jobs[*job.scenario.predecessor_index],
                    "job={} takes over job={}, which is not its held predecessor", record.job(), record.held_job());
  job.collected_results = map_contents(job, held_job, held_job.collected_results);
  for (int index = 0; index < record.objects_size(); ++index) {
    replicas_.rename_object(record.held_job(), record.held_objects(index),
                            held_job.get_content(record.held_objects(index)), {record.job(), record.objects(index), 1});
  }
  batch_end_checks_.push_back([&job, &held_job, is_reusable = find_reusable_tasks(job, held_job)] {
    SIMULATION_EXPECT(!held_job.is_live(), "job={} stays held after its takeover", held_job.journaled.id);
    const auto is_command = [&](TaskIndex task) { return !job.graph.get_settings(task).is_upload; };
    auto tasks = job.graph.get_topological_order() | std::views::filter(is_command);
    const bool can_rerun_all =
        std::ranges::none_of(tasks, [&](TaskIndex task) { return job.get_rerun_mode(task) == RerunMode::kNever; });
    for (const TaskIndex task : tasks) {
      const bool is_adopted = job.journaled.tasks[task].has_committed();
      SIMULATION_EXPECT(is_adopted == is_reusable[task] || (!is_adopted && !can_rerun_all),
                        "job={} task={} has is_adopted={}", job.journaled.id, task, is_adopted);
    }
  });
}

// The adopted attempts keep the inputs that they have really read, so the checks of promise 1 cover both jobs.
void PromiseChecker::apply_adoption(JobHistory& job, TaskIndex task) {
  SIMULATION_EXPECT(job.held_job, "job={} task={} commits without an attempt", job.journaled.id, task);
  const JobHistory& held_job = *job.held_job;
  const TaskIndex source = find_task_in(held_job, job, task);
  for (const auto& [number, attempt] : held_job.attempts[source]) {
    if (!attempt.is_committed) continue;
    const bool is_last = number == held_job.journaled.tasks[source].committed_attempt;
    job.attempts[task][is_last ? 1 : kEarlierAttemptOffset + number] = {
        .inputs = map_contents(job, held_job, attempt.inputs),
        .outputs = map_contents(job, held_job, *attempt.outputs),
        .has_processes = false,
        .is_committed = true};
  }
  for (const auto& [object, content] : *get_attempt({job.journaled.id, task, 1}).outputs) {
    SIMULATION_EXPECT(job.get_content(object) == content, "promise 1: job={} adopts other bytes for object={}",
                      job.journaled.id, object);
  }
}

bool PromiseChecker::must_keep_for_takeover(const JobHistory& job, ObjectIndex object) const {
  const auto has_failed = [&](TaskIndex consumer) { return job.journaled.tasks[consumer].has_omitted_outputs(); };
  const bool has_large_disks = world_.scenario.workers[0].disk_limit_bytes == WorkerSettings().disk_limit_bytes;
  // A drained worker may have had no peer.
  return job.graph.get_hold_on_failure_ms() > 0 && has_large_disks &&
         count_faults({FaultKind::kDrain, FaultKind::kDrainRequest}) == 0 &&
         !job.journaled.tasks[job.graph.get_producer(object)].is_partial &&
         std::ranges::any_of(job.graph.get_consumers(object), has_failed);
}

}  // namespace handoff::simulation
