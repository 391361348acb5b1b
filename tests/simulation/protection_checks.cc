// The part of PromiseChecker that checks the copies of input files and of the outputs of rerun=never. It shares no code
// with the scheduler's protection.
#include "simulation/promise_checker.h"
#include "simulation/protection_mode.h"
#include "simulation/violation.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {
namespace {

// Whether a task or the collector has to read `object`, or the loss of a consumer's output would make it so.
bool is_certainly_retained(const JobHistory& job, ObjectIndex object) {
  return job.is_needed(object) || std::ranges::any_of(job.graph.get_consumers(object), [&](TaskIndex consumer) {
           return job.get_rerun_mode(consumer) != RerunMode::kNever &&
                  std::ranges::any_of(job.graph.get_outputs(consumer),
                                      [&](ObjectIndex output) { return job.is_needed(output); });
         });
}

bool has_two_workers(const std::vector<uint32_t>& workers) {
  return std::ranges::any_of(workers, [&](uint32_t worker) { return worker != workers.front(); });
}

}  // namespace

bool PromiseChecker::is_protecting(const std::vector<uint32_t>& workers, bool uses_zones) const {
  const ProtectionMode mode = get_protection_mode(world_.scenario);
  if (mode == ProtectionMode::kNone) return !workers.empty();
  return std::ranges::any_of(workers, [&](uint32_t first_index) {
    const WorkerSettings& first = world_.scenario.workers[first_index];
    return !first.is_ephemeral && std::ranges::any_of(workers, [&](uint32_t second_index) {
      const WorkerSettings& second = world_.scenario.workers[second_index];
      if (mode == ProtectionMode::kWorker || first_index == second_index) return first_index != second_index;
      return uses_zones ? first.zone != second.zone : first.machine_id == 0 || first.machine_id != second.machine_id;
    });
  });
}

bool PromiseChecker::has_two_healthy_zones() const {
  const std::vector<uint32_t> workers = replicas_.list_healthy_workers(turn_time_);
  return world_.scenario.has_stated_zones && std::ranges::any_of(workers, [&](uint32_t worker) {
           return world_.scenario.workers[worker].zone != world_.scenario.workers[workers.front()].zone &&
                  std::max(first_lease_times_[worker], first_lease_times_[workers.front()]) < first_event_time_;
         });
}

void PromiseChecker::check_protection(JobHistory& job, TaskIndex task) {
  const bool has_large_disks = world_.scenario.workers[0].disk_limit_bytes == WorkerSettings().disk_limit_bytes;
  for (const ObjectIndex output : job.list_outputs(task)) {
    if (!job.is_live() || job.hold_time || !is_certainly_retained(job, output) || job.is_in_store(output) ||
        job.is_absent(output))
      continue;
    const std::vector<uint32_t> holders =
        replicas_.list_durable_holders(job.journaled.id, output, job.get_content(output));
    // No task can read a lost output whose consumers have failed without a commit, so its task is not repeated for it.
    const auto has_failed = [&](TaskIndex consumer) {
      const TaskRow& row = job.journaled.tasks[consumer];
      return row.state == TaskState::kFailed && row.committed_attempt == 0;
    };
    if (holders.empty() && job.is_never_output(output) && !job.is_needed(output) &&
        std::ranges::all_of(job.graph.get_consumers(output), has_failed))
      continue;
    // An input file waits only for a copy that can be made at once.
    const auto is_certain_peer = [&](uint32_t worker) {
      return first_lease_times_[worker].value_or(first_event_time_) < first_event_time_;
    };
    std::vector<uint32_t> peers = replicas_.list_healthy_workers(turn_time_);
    std::erase_if(peers, std::not_fn(is_certain_peer));
    const bool must_wait =
        job.is_never_output(output) || (job.is_input_file(output) && has_large_disks && is_protecting(peers, false));
    SIMULATION_EXPECT(!must_wait || is_protecting(holders, has_two_healthy_zones()),
                      "promise 3: job={} object={} counts as saved with unprotected copies on the workers {}",
                      job.journaled.id, output, fmt::join(holders, ","));
  }
}

void PromiseChecker::check_protected_delete(uint64_t worker_id, const ObjectId& id, const ObjectContent& content,
                                            bool is_shutdown) {
  const JobHistory& job = get_job(id.job);
  const ObjectIndex object = id.object;
  // The drain of a worker whose peers cannot take an input file leaves it with fewer copies.
  const bool is_protected = job.is_never_output(object) || (job.is_input_file(object) && !is_shutdown);
  if (!is_protected || !job.is_live() || !job.journaled.tasks[job.graph.get_producer(object)].has_committed() ||
      job.get_content(object) != content || job.is_in_store(object) ||
      !(is_certainly_retained(job, object) || (job.is_never_output(object) && must_keep_for_takeover(job, object))))
    return;
  const std::vector<uint32_t> holders = replicas_.list_durable_holders(id.job, object, content);
  std::vector<uint32_t> earlier_holders = holders;
  earlier_holders.push_back(replicas_.get_worker_index(worker_id));
  const bool uses_zones = has_two_healthy_zones();
  const bool needs_two_copies = get_protection_mode(world_.scenario) != ProtectionMode::kNone;
  SIMULATION_EXPECT(is_protecting(holders, uses_zones) == is_protecting(earlier_holders, uses_zones) &&
                        (!needs_two_copies || has_two_workers(holders) == has_two_workers(earlier_holders)),
                    "promise 3: the scheduler deletes {} on w{}, which leaves unprotected copies on the workers {}", id,
                    earlier_holders.back(), fmt::join(holders, ","));
}

void PromiseChecker::check_repeat_of_never_task(JobHistory& job, TaskIndex task, uint32_t attempt_number) {
  const AttemptId id = {job.journaled.id, task, attempt_number};
  const AttemptHistory& attempt = get_attempt(id);
  const auto& files = world_.workers[attempt.worker]->disk.files;
  const bool is_intact = std::ranges::all_of(job.list_outputs(task), [&](ObjectIndex output) {
    const auto file = files.find(ObjectId{id.job, output, attempt_number});
    return !job.is_needed(output) || (file != files.end() && !file->second.is_corrupt);
  });
  const bool has_waited = turn_time_ >= attempt.exit_time + world_.scenario.scheduler_options.missing_input_timeout_us;
  if (has_waited && !(is_intact && is_live_[attempt.worker_id])) return;
  // The record of a rollback's cause follows in the same batch.
  batch_end_checks_.push_back([this, &job, id] {
    const bool has_stale_input = std::ranges::any_of(job.graph.get_inputs(id.task), [&](ObjectIndex input) {
      return job.journaled.tasks[job.graph.get_producer(input)].is_stale;
    });
    SIMULATION_EXPECT(has_stale_input || job.has_superseded_input(get_attempt(id)),
                      "promise 5: {} has rerun=never and is discarded although its worker may have the outputs", id);
  });
}

void PromiseChecker::record_protected_objects(JobHistory& job) const {
  for (ObjectIndex object = 0; job.is_live() && object < job.graph.get_object_count(); ++object) {
    if (!(job.is_never_output(object) || job.is_input_file(object)) ||
        !job.journaled.tasks[job.graph.get_producer(object)].has_committed())
      continue;
    std::vector<uint32_t> holders = replicas_.list_durable_holders(job.journaled.id, object, job.get_content(object));
    if (job.is_in_store(object) ||
        (get_protection_mode(world_.scenario) != ProtectionMode::kNone && has_two_workers(holders)))
      job.protected_objects[object] = {std::move(holders), job.is_in_store(object)};
  }
}

bool PromiseChecker::is_irreplaceable(const JobHistory& job, ObjectIndex object) {
  if (job.is_never_output(object) || job.is_input_file(object)) return true;
  const TaskIndex producer = job.graph.get_producer(object);
  if (job.get_rerun_mode(producer) != RerunMode::kConsistent || job.graph.get_settings(producer).is_upload)
    return false;
  std::vector<bool> is_descendant(job.graph.get_task_count());
  is_descendant[producer] = true;
  for (const TaskIndex task : job.graph.get_topological_order()) {
    const auto is_derived = [&](ObjectIndex input) -> bool { return is_descendant[job.graph.get_producer(input)]; };
    if (!job.journaled.tasks[task].has_committed() || job.has_final_skip(task) ||
        std::ranges::none_of(job.graph.get_inputs(task), is_derived))
      continue;
    if (job.get_rerun_mode(task) == RerunMode::kNever) return true;
    is_descendant[task] = true;
  }
  return false;
}

bool PromiseChecker::has_awaited_holder(const JobHistory& job, ObjectIndex object) const {
  // An earlier copy of a directory may have a file that the scheduler does not know.
  if (!job.protected_objects.contains(object) || count_faults({FaultKind::kStaleDisk}) > 0) return false;
  return std::ranges::any_of(job.protected_objects.at(object).holders, [&](uint32_t worker) {
    const uint64_t worker_id = replicas_.get_worker_id(worker);
    const auto is_intact_copy = [&](const auto& file) {
      return file.first.job == job.journaled.id && file.first.object == object && !file.second.is_corrupt;
    };
    return !world_.scenario.workers[worker].is_ephemeral && loss_times_.contains(worker_id) &&
           !is_live_.at(worker_id) &&
           turn_time_ < loss_times_.at(worker_id) + 30 * world_.scenario.scheduler_options.missing_input_timeout_us &&
           std::ranges::any_of(world_.workers[worker]->disk.files, is_intact_copy);
  });
}

bool PromiseChecker::contradicts_never_task(const JobHistory& job, TaskIndex task,
                                            const AttemptHistory& attempt) const {
  const TaskRow& row = job.journaled.tasks[task];
  if (!attempt.outputs || !row.has_committed()) return false;
  const bool has_new_presence = std::ranges::any_of(
      *attempt.outputs, [&](const auto& output) { return output.second.is_absent != job.is_absent(output.first); });
  if (job.get_rerun_mode(task) == RerunMode::kEquivalent && !row.is_stale && !has_new_presence) return false;
  std::vector<bool> is_changed(job.graph.get_object_count());
  for (const auto& [object, content] : *attempt.outputs)
    is_changed[object] = content != job.get_content(object) || (has_new_presence && !content.is_absent);
  for (const TaskIndex other : job.graph.get_topological_order()) {
    if (!job.journaled.tasks[other].has_committed() ||
        std::ranges::none_of(job.graph.get_inputs(other), [&](ObjectIndex input) -> bool { return is_changed[input]; }))
      continue;
    const auto stays_absent = [&](ObjectIndex input) { return job.is_absent(input) && !is_changed[input]; };
    // During another rollback, an absent input may be about to change.
    if (job.has_final_skip(other) && !job.graph.find_absent_entry(other, stays_absent).empty() &&
        std::ranges::none_of(job.journaled.tasks, &TaskRow::is_stale))
      continue;
    if (job.get_rerun_mode(other) == RerunMode::kNever) return true;
    for (const ObjectIndex output : job.graph.get_outputs(other)) is_changed[output] = true;
  }
  return false;
}

uint64_t PromiseChecker::find_protecting_disk(const JobHistory& job) const {
  const auto objects = std::views::iota(ObjectIndex{0}, job.graph.get_object_count());
  if (std::ranges::none_of(objects, [&](ObjectIndex object) { return job.is_never_output(object); })) return UINT64_MAX;
  const std::vector<WorkerSettings>& settings = world_.scenario.workers;
  const bool uses_zones = has_two_healthy_zones();
  const std::vector<uint32_t> workers = replicas_.list_healthy_workers(turn_time_);
  uint64_t size_bytes = 0;
  for (const uint32_t first : workers) {
    for (const uint32_t second : workers) {
      if (!is_protecting({first, second}, uses_zones)) continue;
      size_bytes = std::max(size_bytes, std::min(settings[first].disk_limit_bytes, settings[second].disk_limit_bytes));
    }
  }
  return size_bytes;
}

}  // namespace handoff::simulation
