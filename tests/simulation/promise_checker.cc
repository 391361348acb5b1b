// The checks of this file and of the *_checks.cc files, by the promise or the rule that they cover:
//
// - Promise 1: An attempt starts only on bytes of one committed attempt per producer, and commits only if it succeeded
//   on current inputs. A put returns only once it is durable, and a task is done only once its needed outputs were
//   synced. A finished job's results fit one execution of the graph.
// - Promise 2: The journal never has two different puts of one output in one attempt.
// - Promise 3: No order deletes the last reported copy of a needed object, or its last durable one, and no worker
//   deletes without an order. A task fails only for a cause that really occurred. A task with rerun=never is done only
//   once its outputs are protected, no order lowers that protection or an input file's, and its commit is never undone.
//   Its unprotected outputs are discarded only by a rollback, or once their worker has lacked them or been lost for
//   --missing-input-timeout. One faulty worker cannot destroy an object that has been protected. A lost worker has the
//   absence timeout to return with it. The outputs of a rerun may yield to it on disks that the job overfills, unless
//   a finished task with rerun=never descends from that task.
// - Promise 4: 30 s after a job ends and the faults are over, no worker has its directory. A returning worker cleans up
//   before it runs or serves.
// - Promise 5: Two attempts of a task never run at once, and no lease ends later than one --lease after the scheduler
//   last heard its worker. No task reruns while a healthy worker has its needed outputs, unless that worker was
//   unreachable when a producer of its inputs finished a rerun, and has served no peer since. No healthy worker is
//   declared lost or has an attempt discarded; faults of the scheduler excuse neither. Only a rerun whose needed
//   outputs all have a copy on a worker that is not silent may be cancelled.
// - Drains: Only a worker that got a signal keeps its files, and only for an irreplaceable object that is not protected
//   without it. On large disks, it keeps none beside healthy peers that could protect it.
// - Backup attempts: Only a task with `speculate` has two attempts, on two workers. One is dropped only after the
//   other's success, or for a cause that ends any attempt. It uses no retry and never commits, and its processes and
//   outputs go.
// - Silent workers: Nothing reruns before 0.7 leases of silence. While a task's needed outputs all have a holder, its
//   rerun uses no retry and changes no bytes. A loss counts only against a task that had started.
// - Promise 6: Every transfer address is a worker's data port.
// - Storage: The journal lists a stored copy only after a write of the object's bytes, and drops a needed one only
//   after a fault. No listed copy is deleted, and nothing reruns for an output that has one. On a stable fleet with
//   enough disk, nothing that can be recomputed goes to the store, unless a disk is half full before all workers have
//   joined. 30 s after a job's end and the faults, its prefix and its incomplete uploads are gone. A finished job has a
//   receipt for each task without results or consumers, and its keys have the bytes of their last receipts.
// - Job keys: An attempt lacks an optional input only if its producer failed without ever committing. It gets the value
//   of a `memory` list that its failures select, and no retry precedes its `retry_delay`.
// - Held jobs: A held job runs nothing, ends only at its deadline, by a cancel or by a takeover, and on large disks
//   keeps the inputs of its failed tasks. A takeover adopts exactly the unchanged tasks. It may omit, with its
//   descendants, a task with rerun=never of which an output lacks a healthy holder or whose ancestor's rerun was
//   rejected, and tasks with stored outputs if one of them may not fit beside the adopted ones. The checks of promise 1
//   span both jobs.
// - Disk limit: A worker admits no attempt or download beyond its limit, and exceeds it only after a task wrote more
//   than its reservation.
// - Admission: A submit is refused only if its input files fit no healthy worker. The scheduler discards a task's
//   finished outputs at most once, never within its `disk` hint, and only if over half of a disk is held. A task fails
//   alone only if its outputs take over half of a disk and do not fit beside the needed objects.
// - Liveness: Once the faults are over, every job ends within a bound, which includes one absence timeout if a fault
//   has replaced the directory of a worker that the job may await, and one for each damaged stored copy of an
//   irreplaceable object. Only a job that does not fit may still wait for the space to keep two copies. A job or a task
//   may fail for space only if the depth-first order, which the checker computes itself, does not fit.
// - State: `Scheduler::check_invariants` holds, and no digest comparison finds a difference.
//
// A worker counts as unhealthy from a fault on it until 7 s after that fault. The scheduler cannot tell which end
// corrupts a transfer, so after that fault it may suspect any worker.
#include "simulation/promise_checker.h"

#include <algorithm>
#include <ranges>

#include "simulation/task_command.h"
#include "simulation/worker_host.h"

namespace handoff::simulation {

PromiseChecker::PromiseChecker(World& world)
    : world_(world),
      min_silence_us_(world.scenario.scheduler_options.lease_us * 7 / 10),
      replicas_(world,
                [this](const ObjectId& id, const pb::Welcome& welcome) {
                  JobHistory& job = get_job(id.job);
                  const TaskIndex producer = job.graph.get_producer(id.object);
                  // The turn of the Welcome may have dropped the attempt after resuming it.
                  const AttemptId attempt = {id.job, producer, id.attempt};
                  const auto is_attempt = [&](const pb::AttemptId& other) { return from_proto(other) == attempt; };
                  if (job.is_dropped(attempt) && std::ranges::any_of(welcome.resumed_attempts(), is_attempt))
                    return false;
                  const TaskRow& row = job.journaled.tasks[producer];
                  const bool is_dropped = job.hold_time && row.committed_attempt != id.attempt;
                  const bool is_current =
                      id.attempt == row.get_attempt() || (id.attempt == row.attempt_count && row.has_backup());
                  return (row.state != TaskState::kAssigned && !is_dropped) || !is_current;
                }),
      contact_times_(world.workers.size()),
      lease_deadlines_(world.workers.size()),
      first_lease_times_(world.workers.size()),
      running_attempts_(world.workers.size()) {
  check_cleanup();
}

JobHistory& PromiseChecker::get_job(JobId job) {
  const auto entry = jobs_.find(job);
  SIMULATION_EXPECT(entry != jobs_.end(), "job={} is in use before its journal record is durable", job);
  return entry->second;
}

AttemptHistory& PromiseChecker::get_attempt(const AttemptId& id) {
  AttemptHistory* attempt = get_job(id.job).find_attempt(id.task, id.attempt);
  SIMULATION_EXPECT(attempt, "promise 1: {} has outputs, but it never started", id);
  return *attempt;
}

void PromiseChecker::observe_attempt_start(uint32_t worker, const pb::Assign& assign,
                                           const std::vector<ObjectContent>& inputs) {
  const AttemptId id = from_proto(assign.id());
  JobHistory& job = get_job(id.job);
  const TaskRow& row = job.journaled.tasks[id.task];
  // An assignment may be in transit when its job becomes held, or when it is dropped in favour of another attempt.
  const bool is_assigned =
      (row.state == TaskState::kAssigned || job.dropped_tasks.contains(id.task)) && row.attempt_count == id.attempt;
  SIMULATION_EXPECT(!job.is_live() || is_assigned || job.is_dropped(id),
                    "promise 5: w{} starts {}, which the journal does not assign", worker, id);
  const auto [entry, is_new] =
      job.attempts[id.task].try_emplace(id.attempt, AttemptHistory{worker, replicas_.get_worker_id(worker)});
  SIMULATION_EXPECT(is_new, "promise 5: w{} starts {} for the second time", worker, id);
  AttemptHistory& attempt = entry->second;
  for (size_t index = 0; index < inputs.size(); ++index) attempt.inputs[assign.input_objects(index)] = inputs[index];
  add_absent_inputs(job, id.task, attempt);
  check_inputs(id);
  if (!job.is_dropped(id)) check_memory(id, assign.spec());
  running_attempts_[worker].insert(id);
  check_single_execution(id.job, id.task);
}

void PromiseChecker::check_inputs(const AttemptId& id) {
  const JobHistory& job = get_job(id.job);
  const ContentMap& inputs = get_attempt(id).inputs;
  bool is_partial = false;
  for (const ObjectIndex input : job.graph.get_inputs(id.task)) {
    const TaskIndex producer = job.graph.get_producer(input);
    is_partial |= !inputs.contains(input) || job.journaled.tasks[producer].is_partial;
    if (inputs.contains(input)) {
      SIMULATION_EXPECT(job.is_from_one_commit(producer, inputs),
                        "promise 1: {} does not get one committed attempt's bytes for object={}", id, input);
    } else {
      SIMULATION_EXPECT(job.may_omit_input(id.task, input), "promise 3: {} runs without object={}", id, input);
    }
  }
  SIMULATION_EXPECT(job.journaled.tasks[id.task].is_partial == is_partial || job.is_dropped(id),
                    "{} has is_partial={}, unlike its journal record", id, is_partial);
}

void PromiseChecker::check_memory(const AttemptId& id, const pb::TaskSpec& spec) {
  const JobHistory& job = get_job(id.job);
  // Every simulated worker offers every value of a list.
  const size_t count = job.failure_times[id.task].size();
  SIMULATION_EXPECT(spec.memory_bytes() == job.graph.get_settings(id.task).get_memory_bytes(count),
                    "{} gets memory_bytes={} after failure_count={}", id, spec.memory_bytes(), count);
}

void PromiseChecker::check_single_execution(JobId job, TaskIndex task) {
  const JobHistory& history = get_job(job);
  const auto executing_count = std::ranges::count_if(history.attempts[task], [&](const auto& entry) {
    return entry.second.has_processes && world_.get_time() < lease_deadlines_[entry.second.worker] &&
           !history.is_dropped({job, task, entry.first});
  });
  SIMULATION_EXPECT(executing_count <= (history.journaled.tasks[task].has_backup() ? 2 : 1),
                    "promise 5: two attempts of job={} task={} run at once", job, task);
}

void PromiseChecker::observe_lease(uint32_t worker, TimeUs deadline) {
  SIMULATION_EXPECT(deadline <= contact_times_[worker] + world_.scenario.scheduler_options.lease_us,
                    "promise 5: w{} has a lease until time_us={} after a last contact at time_us={}", worker, deadline,
                    contact_times_[worker]);
  lease_deadlines_[worker] = deadline;
  if (deadline > world_.get_time() && !first_lease_times_[worker]) first_lease_times_[worker] = world_.get_time();
  for (const AttemptId& id : running_attempts_[worker]) check_single_execution(id.job, id.task);
}

void PromiseChecker::observe_worker_exit(uint32_t worker) {
  lease_deadlines_[worker] = 0;
  first_lease_times_[worker].reset();
  finished_drain_counts_.erase(worker);
  for (JobHistory& job : jobs_ | std::views::values) {
    for (AttemptHistory& attempt : job.attempts | std::views::join | std::views::values) {
      attempt.has_worker_fault |= attempt.worker == worker;
    }
  }
}

void PromiseChecker::observe_put_return(const AttemptId& id, uint32_t output_index, const ObjectContent& content) {
  const ContentMap& puts = get_attempt(id).journaled_puts;
  const auto put = puts.find(get_job(id.job).graph.get_first_output(id.task) + output_index);
  SIMULATION_EXPECT(put != puts.end() && put->second == content,
                    "promise 1: the put of output_index={} by {} returns before it is journaled", output_index, id);
}

void PromiseChecker::observe_attempt_exit(const AttemptId& id, std::optional<int> exit_code) {
  AttemptHistory& attempt = get_attempt(id);
  attempt.has_processes = false;
  attempt.exit_time = world_.get_time();
  attempt.has_failed = exit_code.value_or(0) != 0;
  running_attempts_[attempt.worker].erase(id);
}

void PromiseChecker::observe_outputs(const AttemptId& id, const std::vector<ObjectContent>& outputs) {
  ContentMap& stored_outputs = get_attempt(id).outputs.emplace();
  ObjectIndex object = get_job(id.job).graph.get_first_output(id.task);
  for (const ObjectContent& content : outputs) stored_outputs[object++] = content;
}

void PromiseChecker::observe_delete(uint32_t worker, const ObjectId& id) {
  const auto& files = world_.workers[worker]->disk.files;
  const auto file = files.find(id);
  if (file == files.end() || !file->second.is_complete || file->second.is_corrupt) return;
  SIMULATION_EXPECT(!replicas_.is_listed(replicas_.get_worker_id(worker), id) || !get_job(id.job).is_live(),
                    "promise 3: w{} deletes {} without an order", worker, id);
}

void PromiseChecker::observe_job_status(uint32_t job_index, const pb::JobStatus& status) {
  const JobHistory& job = get_job(status.id());
  SIMULATION_EXPECT(&job.scenario == &world_.scenario.jobs[job_index], "job={} has another submit token", status.id());
  SIMULATION_EXPECT(status.state() == "running" || status.state() == "collecting" ||
                        (status.state() == "held" ? job.hold_time.has_value() : !job.is_live()),
                    "a client sees job={} as {} before that is journaled", status.id(), status.state());
}

void PromiseChecker::observe_result(const ObjectId& id, const ObjectContent& content) {
  JobHistory& job = get_job(id.job);
  SIMULATION_EXPECT(job.is_from_one_commit(job.graph.get_producer(id.object), {{id.object, content}}),
                    "promise 1: the collector gets {}, which is not committed", id);
  job.collected_results[id.object] = content;
  if (job.is_live() || job.journaled.final_status->state() != "finished") return;
  SIMULATION_EXPECT(job.is_consistent(id.object, content), "the collector replaces {} after the job has finished", id);
}

void PromiseChecker::check_cleanup() {
  world_.events.schedule_action(kSecond, [this] { check_cleanup(); });
  for (auto& [id, job] : jobs_) {
    if (job.is_live()) {
      check_dropped_attempts(job);
      continue;
    }
    check_store_cleanup(job);
    for (const auto& machine : world_.workers) {
      const TimeUs start_time = std::max(*job.end_time, replicas_.get_recovery_time(machine->index));
      if (world_.get_time() < start_time + kCleanupTimeoutUs) continue;
      SIMULATION_EXPECT(!machine->disk.job_directories.contains(id),
                        "promise 4: {} holds the directory of job={}, which ended at time_us={}", machine->name, id,
                        *job.end_time);
    }
  }
}

}  // namespace handoff::simulation
