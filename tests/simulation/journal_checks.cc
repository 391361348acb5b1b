// The part of PromiseChecker that demands a cause in the simulated world for each decision of the scheduler.
#include <algorithm>
#include <ranges>

#include "simulation/journal_reader.h"
#include "simulation/promise_checker.h"
#include "simulation/worker_host.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {
namespace {

// The minute after which a job fails without its submitter, less the time between two of its requests.
constexpr TimeUs kUploadTimeoutUs = 55 * kSecond;

// Returns the longest time before `end_time` for which the clients were down without interruption. A process that
// crashes within a second of its start may not have sent a request.
TimeUs get_longest_client_outage(const Scenario& scenario, TimeUs end_time) {
  TimeUs longest_us = 0, outage_start = 0, restart_time = 0;
  for (const Fault& fault : scenario.faults) {
    if (fault.kind != FaultKind::kClientCrash || fault.time > end_time) continue;
    if (fault.time > restart_time + kSecond) outage_start = fault.time;
    restart_time = fault.time + fault.duration_us;
    longest_us = std::max(longest_us, std::min(restart_time, end_time) - outage_start);
  }
  return longest_us;
}

bool has_reached_max_failed_tasks(const JobHistory& job) {
  const uint32_t max_failed_tasks = job.graph.get_max_failed_tasks();
  return max_failed_tasks > 0 &&
         std::ranges::count(job.journaled.tasks, TaskState::kFailed, &TaskRow::state) >= max_failed_tasks;
}

}  // namespace

void PromiseChecker::observe_turn(const SchedulerTurn& turn) {
  turn_time_ = turn.time;
  first_event_time_ = turn.first_event_time;
  last_event_time_ = turn.last_event_time;
  for (JobHistory& job : jobs_ | std::views::values) job.reopened_objects.clear();
  const auto record_disconnects = [&] {
    for (const ConnectionId connection : turn.closed_connections) replicas_.record_disconnect(connection, turn.time);
  };
  record_disconnects();
  for (const ReceivedFrame& received : turn.received_frames) replicas_.apply_arrivals(received, turn.time);
  if (!turn.journal_batch.empty()) {
    const pb::JournalBatch batch = parse_batch(turn.journal_batch);
    std::ranges::copy_if(batch.records(), std::back_inserter(turn_events_), &pb::JournalRecord::has_event);
    for (const pb::JournalRecord& record : batch.records()) apply_record(record);
    turn_events_.clear();
  }
  for (const auto& [worker_id, worker] : absent_workers_)
    has_replaced_absent_worker_ |= replicas_.get_worker_id(worker) != worker_id;
  for (const auto& [worker_id, worker] : lost_holders_)
    has_replaced_lost_holder_ |= replicas_.get_worker_id(worker) != worker_id;
  for (const auto& [worker_id, frame] : turn.sent_frames) {
    for (const pb::SchedulerMessage& message : frame.messages()) {
      if (message.has_store_copy()) check_store_order(message.store_copy());
    }
    const bool is_shutdown = std::ranges::any_of(frame.messages(), &pb::SchedulerMessage::has_shutdown);
    replicas_.apply_orders(worker_id, frame, [&](const ObjectId& id, const ObjectContent& content, bool is_cache) {
      batch_end_checks_.push_back([=, this] {
        check_delete_order(id, content, is_cache);
        if (!is_cache) check_protected_delete(worker_id, id, content, is_shutdown);
      });
    });
    if (std::ranges::any_of(frame.messages(), [](const auto& message) { return message.shutdown().keeps_replicas(); }))
      check_kept_replicas(worker_id);
  }
  for (const Action& check : std::exchange(batch_end_checks_, {})) check();
  for (const Action& update : std::exchange(turn_end_updates_, {})) update();
  for (const ReceivedFrame& received : turn.received_frames) replicas_.apply_losses(received.worker_id);
  for (JobHistory& job : jobs_ | std::views::values) record_protected_objects(job);
  record_disconnects();  // A session may have started and ended in this turn.
}

int64_t PromiseChecker::count_allowed_absence_timeouts() const {
  const bool awaits_worker = has_replaced_absent_worker_ || has_replaced_lost_holder_;
  const auto is_irreplaceable = [&](const std::string& url) { return irreplaceable_urls_.contains(url); };
  return (awaits_worker ? 1 : 0) + std::ranges::count_if(world_.object_store.damaged_urls, is_irreplaceable);
}

void PromiseChecker::apply_record(const pb::JournalRecord& record) {
  if (record.has_job()) {
    const JobScenario& scenario = world_.scenario.jobs[parse_submit_token(record.job().token())];
    SIMULATION_EXPECT(jobs_.try_emplace(record.job().job(), scenario, record.job().job()).second,
                      "job={} is journaled twice", record.job().job());
    get_job(record.job().job()).journaled.token = record.job().token();
  } else if (record.has_worker()) {
    apply_worker_record(record.worker());
  } else if (record.has_task()) {
    apply_task_record(record.task());
  } else if (record.has_delivery()) {
    apply_delivery_record(record.delivery());
  } else if (record.has_stored_copy()) {
    apply_stored_copy_record(record.stored_copy());
  } else if (record.has_store_prefix()) {
    journaled_prefixes_.insert(record.store_prefix().url());
  } else if (record.has_put()) {
    const AttemptId id = from_proto(record.put().id());
    const ObjectIndex object = get_job(id.job).graph.get_first_output(id.task) + record.put().output_index();
    const ObjectContent content = from_proto(record.put().content());
    SIMULATION_EXPECT(get_attempt(id).journaled_puts.try_emplace(object, content).first->second == content,
                      "promise 2: {} has two different puts of object={}", id, object);
  } else if (record.event().event().message().starts_with("the rerun needs the space")) {
    JobHistory& job = get_job(record.event().job());
    job.rewritten_tasks.insert(job.graph.find_task(record.event().event().task()).value());
    check_space_shortage(job);
  } else if (record.has_event() && record.event().event().kind() == "held") {
    apply_hold(get_job(record.event().job()));
  } else if (record.event().event().kind() == "takeover") {
    get_job(record.event().job()).is_adopting = false;
  } else if (record.has_takeover()) {
    apply_takeover_record(record.takeover());
  } else if (record.has_error()) {
    apply_error_record(record.error());
  } else if (record.has_job_ended()) {
    check_job_end(get_job(record.job_ended().id()), record.job_ended());
  }
}

void PromiseChecker::check_kept_replicas(uint64_t worker_id) {
  // The checker does not know the reservations, so only a large disk certainly has the space for a copy.
  const bool has_large_disks = world_.scenario.workers[0].disk_limit_bytes == WorkerSettings().disk_limit_bytes;
  const std::vector<uint32_t> peers = replicas_.list_healthy_workers(turn_time_);
  SIMULATION_EXPECT(!has_large_disks || !is_protecting(peers, world_.scenario.has_stated_zones),
                    "worker_id={} is told to keep its replicas, but peer_count={} can take them", worker_id,
                    peers.size());
  const auto needs_replica = [&](const ObjectId& id) {
    const JobHistory& job = get_job(id.job);
    // The job may have ended later in this turn.
    return job.end_time.value_or(world_.get_time()) == world_.get_time() &&
           (job.is_never_output(id.object) || job.is_input_file(id.object)) &&
           !is_protecting(replicas_.list_healthy_holders(id.job, id.object, job.get_content(id.object), turn_time_),
                          world_.scenario.has_stated_zones);
  };
  SIMULATION_EXPECT(replicas_.has_listed_replica(worker_id, needs_replica),
                    "worker_id={} is told to keep its replicas, but each can be recomputed or is protected without it",
                    worker_id);
}

void PromiseChecker::apply_worker_record(const pb::WorkerRecord& record) {
  const uint64_t worker_id = record.worker_id();
  session_epochs_[worker_id] = record.session_epoch();
  absent_workers_.erase(worker_id);
  lost_holders_.erase(worker_id);
  if (record.is_absent()) absent_workers_[worker_id] = world_.get_worker(record.name() + ":1").index;
  if (record.may_have_replicas()) lost_holders_[worker_id] = world_.get_worker(record.name() + ":1").index;
  if (!std::exchange(is_live_[worker_id], record.is_live()) || record.is_live()) return;
  replicas_.record_loss(worker_id);
  loss_times_[worker_id] = first_event_time_;
  if (record.is_drained()) loss_times_.erase(worker_id);
  const uint32_t worker = world_.get_worker(record.name() + ":1").index;
  // Other faults can delay a drain beyond its timeout. Each drain requested of the current process ends one session.
  const WorkerHost* host = world_.workers[worker]->get_host();
  const bool is_drained =
      record.is_drained() && host && ++finished_drain_counts_[worker] <= host->requested_drain_count;
  SIMULATION_EXPECT(replicas_.get_worker_id(worker) != worker_id || !first_lease_times_[worker] || is_drained ||
                        !replicas_.is_healthy(worker, turn_time_),
                    "promise 5: the healthy worker w{} is declared lost", worker);
  SIMULATION_EXPECT(
      replicas_.get_worker_id(worker) != worker_id || record.is_draining() || lease_deadlines_[worker] <= turn_time_,
      "promise 5: w{} is declared lost during its lease", worker);
  turn_end_updates_.push_back([this, worker_id, epoch = record.session_epoch()] {
    if (session_epochs_[worker_id] == epoch) replicas_.unlist_worker(worker_id);
  });
}

void PromiseChecker::apply_task_record(const pb::TaskRecord& record) {
  constexpr uint32_t kMaxWorkerErrors = 10;  // Further ones use the task's retries.
  JobHistory& job = get_job(record.job());
  const TaskIndex task = record.task();
  const TaskRow previous = job.journaled.tasks[task];
  check_speculation(job, record);
  check_presence_change(job, record);
  for (const ObjectIndex input : job.graph.get_inputs(task)) job.record_reuse_if_unneeded(input, turn_time_);
  SIMULATION_EXPECT(record.loss_count() <= previous.loss_count || job.find_attempt(task, previous.get_attempt()),
                    "a lost worker counts against job={} task={}, which had not started", record.job(), task);
  const bool is_oversized = static_cast<TaskState>(record.state()) == TaskState::kFailed && may_be_oversized(job, task);
  SIMULATION_EXPECT(job.is_live() && job.journaled.apply_task(record), "invalid record: {}", record.ShortDebugString());
  const TaskRow row = job.journaled.tasks[task];
  SIMULATION_EXPECT(job.hold_time || job.get_rerun_mode(task) != RerunMode::kNever ||
                        job.graph.get_settings(task).is_upload || previous.state != TaskState::kDone ||
                        (row.state == TaskState::kDone && !row.is_stale),
                    "promise 3: the commit of job={} task={} with rerun=never is undone", record.job(), task);
  if (job.hold_time) return check_held_task(job, task, previous);
  if (previous.has_backup() || row.has_backup()) return check_backup_change(job, task, previous);
  if (job.is_adopting && !job.graph.get_settings(task).is_upload) {
    apply_adoption(job, task);
  } else if (row.is_skipped() && !row.is_stale && (!previous.is_skipped() || previous.is_stale)) {
    apply_skip(job, task, previous);
  } else if (row.committed_attempt != 0 && row.committed_attempt != previous.committed_attempt) {
    check_commit(job, task, previous);
    job.reopened_objects.clear();
    if (row.rerun_count > 0) job.rerun_commit_times[task] = world_.get_time();
  } else if (previous.state == TaskState::kAssigned && !previous.is_revoked &&
             (row.state != TaskState::kAssigned || row.is_revoked)) {
    check_discarded_attempt(job, task, previous.get_attempt());
  }
  if (row.has_committed()) get_attempt({record.job(), task, row.committed_attempt}).is_committed = true;
  // No later record may put the bytes of another attempt among those of the committed one.
  if (row.has_committed() && row.committed_attempt == previous.committed_attempt && record.output_sizes_size() > 0)
    check_committed_bytes(job, {record.job(), task, row.committed_attempt});
  if (row.state == previous.state) return;
  if (previous.state == TaskState::kSaving && row.committed_attempt == 0) job.discard_times[task] = turn_time_;
  if (row.state == TaskState::kDone && job.get_rerun_mode(task) == RerunMode::kNever && previous.attempt_count > 0)
    batch_end_checks_.push_back([this, &job, task] { check_protection(job, task); });
  if (previous.state == TaskState::kSaving && job.get_rerun_mode(task) != RerunMode::kNever) {
    check_end_of_sync(job, task);
  } else if (previous.state == TaskState::kSaving && row.state == TaskState::kPending) {
    check_repeat_of_never_task(job, task, previous.committed_attempt);
  }
  if (row.failure_count > previous.failure_count) {
    const AttemptHistory* attempt = job.find_attempt(task, row.get_attempt());
    SIMULATION_EXPECT(attempt || (row.attempt_count > kMaxWorkerErrors && count_faults({FaultKind::kFailingDisk}) > 0),
                      "{} uses a retry although it did not start", AttemptId{record.job(), task, row.get_attempt()});
    job.failure_times[task].push_back(attempt ? attempt->exit_time : first_event_time_);
  }
  if (previous.state == TaskState::kPending) job.rewritten_tasks.erase(task);
  if (row.state == TaskState::kAssigned) check_retry_delay(job, task);
  for (const ObjectIndex input : job.graph.get_inputs(task)) job.record_release_if_unneeded(input, turn_time_);
  if (row.state == TaskState::kFailed && !is_oversized) {
    batch_end_checks_.push_back([this, &job, task] { check_failure(job, task); });
  }
  const bool is_reopened = row.state == TaskState::kPending && previous.state == TaskState::kDone;
  if (is_reopened || (row.state == TaskState::kAssigned && row.has_committed())) check_rerun(job, task);
}

const AttemptHistory& PromiseChecker::check_committed_bytes(const JobHistory& job, const AttemptId& id) {
  const AttemptHistory& attempt = get_attempt(id);
  SIMULATION_EXPECT(attempt.outputs && !attempt.has_failed, "promise 1: {} is committed without a success", id);
  for (const auto& [object, content] : *attempt.outputs) {
    SIMULATION_EXPECT(job.get_content(object) == content, "promise 1: {} did not write the journaled object={}", id,
                      object);
  }
  return attempt;
}

void PromiseChecker::check_commit(JobHistory& job, TaskIndex task, const TaskRow& previous) {
  const AttemptId id = {job.journaled.id, task, job.journaled.tasks[task].committed_attempt};
  const AttemptHistory& attempt = check_committed_bytes(job, id);
  SIMULATION_EXPECT(job.graph.get_settings(task).is_upload ||
                        (previous.state == TaskState::kAssigned && previous.get_attempt() == id.attempt),
                    "promise 1: {} is committed, but it is not the current attempt", id);
  SIMULATION_EXPECT(!job.is_dropped(id), "promise 1: the dropped {} is committed", id);
  SIMULATION_EXPECT(!job.has_superseded_input(attempt), "promise 1: {} is committed with a superseded input", id);
  for (const auto& [object, content] : *attempt.outputs) {
    job.record_release_if_unneeded(object, turn_time_);
    if (previous.state != TaskState::kAssigned || content.is_absent) continue;
    replicas_.list_replica(attempt.worker_id, {id.job, object, id.attempt}, content);
    if (job.journaled.tasks[task].state == TaskState::kSaving && job.get_rerun_mode(task) != RerunMode::kNever) {
      replicas_.mark_unsynced(attempt.worker_id, {id.job, object, id.attempt});
    } else {
      SIMULATION_EXPECT(synced_contents_.contains({id.job, object, content.checksum}),
                        "promise 1: {} is committed before the sync of object={}", id, object);
    }
  }
}

void PromiseChecker::check_end_of_sync(JobHistory& job, TaskIndex task) {
  const TaskRow& row = job.journaled.tasks[task];
  const AttemptId id = {job.journaled.id, task, row.get_attempt()};
  for (const ObjectIndex output : job.list_outputs(task)) {
    if (!job.is_needed(output)) {
      job.unneeded_unsynced_objects.insert(output);
      continue;
    }
    if (row.state == TaskState::kPending && !find_healthy_holder(job, output)) return;
    SIMULATION_EXPECT(row.state == TaskState::kPending ||
                          synced_contents_.contains({id.job, output, job.get_content(output).checksum}),
                      "promise 1: {} counts as saved before the sync of object={}", id, output);
  }
  if (row.state == TaskState::kPending) check_discarded_attempt(job, task, id.attempt);
}

std::optional<uint32_t> PromiseChecker::find_healthy_holder(const JobHistory& job, ObjectIndex object) const {
  return replicas_.find_healthy_holder(job.journaled.id, object, job.get_content(object), turn_time_);
}

std::optional<TimeUs> PromiseChecker::find_holder_silence(const JobHistory& job, ObjectIndex object) const {
  const TimeUs last_delete_time =
      std::max(job.get_last_unneeded_time(object), job.get_discard_time(job.graph.get_producer(object)));
  const std::optional<TimeUs> time =
      replicas_.find_last_certain_contact(job.journaled.id, object, job.get_content(object), last_delete_time);
  return time ? std::optional(last_event_time_ - *time) : std::nullopt;
}

void PromiseChecker::check_speculation(JobHistory& job, const pb::TaskRecord& record) {
  const TaskIndex task = record.task();
  const TaskRow& previous = job.journaled.tasks[task];
  if (!previous.has_committed() || previous.is_stale) return;
  const AttemptId id = {record.job(), task, previous.get_attempt()};
  const auto is_changed = [&](const auto& output) { return output.second != job.get_content(output.first); };
  const AttemptHistory* commit = record.committed_attempt() > previous.committed_attempt ? &get_attempt(id) : nullptr;
  const bool changes_outputs = commit && commit->outputs && std::ranges::any_of(*commit->outputs, is_changed);
  if (!changes_outputs && record.failure_count() == previous.failure_count) return;
  // The records of the rollback that a commit causes precede its own, and cannot justify it.
  const auto is_lost = [&](ObjectIndex output) {
    return job.is_needed(output) && !job.reopened_objects.contains(output) && !find_holder_silence(job, output);
  };
  SIMULATION_EXPECT(std::ranges::any_of(job.list_outputs(task), is_lost),
                    "promise 5: the speculative {} uses a retry or changes an output", id);
}

void PromiseChecker::check_rerun(JobHistory& job, TaskIndex task) {
  const TaskRow& row = job.journaled.tasks[task];
  const AttemptId id = {job.journaled.id, task, row.committed_attempt};
  SIMULATION_EXPECT(job.get_rerun_mode(task) != RerunMode::kNever, "{} reruns with rerun=never", id);
  if (row.is_stale) {
    // The producer's record follows in the same batch.
    return batch_end_checks_.push_back([&job, id, &attempt = get_attempt(id)] {
      SIMULATION_EXPECT(job.has_superseded_input(attempt), "promise 5: {} is rolled back with unchanged inputs", id);
    });
  }
  // A rerun that has started in an ancestor outlasts the exclusion of an unreachable holder.
  const auto continues_rerun = [&](ObjectIndex output) {
    return row.state == TaskState::kAssigned && std::ranges::any_of(job.graph.get_inputs(task), [&](ObjectIndex input) {
             const auto commit = job.rerun_commit_times.find(job.graph.get_producer(input));
             return commit != job.rerun_commit_times.end() &&
                    !replicas_.has_reachable_copy(id.job, output, job.get_content(output), commit->second);
           });
  };
  const auto is_lost = [&](ObjectIndex output) {
    if (!job.is_needed(output) || job.has_stored_copy(output)) return false;
    if (continues_rerun(output)) return true;
    return find_holder_silence(job, output).value_or(min_silence_us_) >= min_silence_us_ &&
           !replicas_.find_healthy_holder(id.job, output, job.get_content(output), turn_time_,
                                          job.get_release_time(output));
  };
  SIMULATION_EXPECT(std::ranges::any_of(job.list_outputs(task), is_lost),
                    "promise 5: {} reruns although no needed output is lost", id);
}

void PromiseChecker::check_retry_delay(const JobHistory& job, TaskIndex task) const {
  TimeUs delay_us = job.graph.get_settings(task).retry_delay_us;
  for (const TimeUs failure_time : job.failure_times[task]) {
    SIMULATION_EXPECT(turn_time_ >= failure_time + delay_us,
                      "job={} task={} is retried before its delay_us={} has passed", job.journaled.id, task, delay_us);
    delay_us *= 2;
  }
}

void PromiseChecker::check_discarded_attempt(JobHistory& job, TaskIndex task, uint32_t attempt_number) {
  const AttemptHistory* attempt = job.find_attempt(task, attempt_number);
  if (attempt && attempt->outputs && has_event(job, task, "earlier tasks need the disk space"))
    return check_unadmitted_attempt(job, task, *attempt);
  if (attempt && job.journaled.tasks[task].state == TaskState::kFailed && contradicts_never_task(job, task, *attempt)) {
    job.rejected_tasks.insert(task);
    return;
  }
  if (!attempt || attempt->has_failed || attempt->has_worker_fault) return;
  const WorkerMachine& machine = *world_.workers[attempt->worker];
  // A worker kills an attempt for lack of space only if one has exceeded its reservation on a disk that is nearly full.
  const bool may_lack_disk = machine.statistics.overrun_count > 0 &&
                             machine.statistics.peak_allocated_bytes > machine.settings.disk_limit_bytes / 2;
  if (may_lack_disk || !replicas_.is_healthy(attempt->worker, turn_time_) || job.has_superseded_input(*attempt) ||
      is_rerun_unneeded(job, task)) {
    return;
  }
  // The record that changes an input, or the Welcome of a returned holder, may follow in the same turn.
  batch_end_checks_.push_back([=, this, &job] {
    SIMULATION_EXPECT(job.has_superseded_input(*attempt) || is_rerun_unneeded(job, task),
                      "promise 5: {} is discarded on the healthy worker w{}",
                      AttemptId{job.journaled.id, task, attempt_number}, attempt->worker);
  });
}

bool PromiseChecker::is_rerun_unneeded(const JobHistory& job, TaskIndex task) const {
  const TaskRow& row = job.journaled.tasks[task];
  return row.has_committed() && !row.is_stale && std::ranges::all_of(job.list_outputs(task), [&](ObjectIndex output) {
           return !job.is_needed(output) || job.has_stored_copy(output) ||
                  replicas_.find_last_contact(job.journaled.id, output, job.get_content(output)) >
                      first_event_time_ - min_silence_us_;
         });
}

size_t PromiseChecker::count_faults(std::initializer_list<FaultKind> kinds) const {
  return std::ranges::count_if(world_.scenario.faults, [&](const Fault& fault) {
    return fault.time <= turn_time_ && std::ranges::count(kinds, fault.kind) > 0;
  });
}

bool PromiseChecker::may_be_unrecoverable(const JobHistory& job, ObjectIndex object) const {
  const TaskIndex producer = job.graph.get_producer(object);
  const TaskRow& row = job.journaled.tasks[producer];
  if ((job.has_stored_copy(object) || job.is_absent(object)) && !row.is_stale) return false;
  if (row.state == TaskState::kFailed) return !row.has_committed() || row.is_stale || !find_healthy_holder(job, object);
  if (job.graph.get_settings(producer).is_kept) return false;
  if (job.get_rerun_mode(producer) != RerunMode::kNever || find_healthy_holder(job, object)) return false;
  // Only faults of all of its copies destroy a protected object. check_protection says which objects must become one.
  const auto entry = job.protected_objects.find(object);
  if (entry == job.protected_objects.end()) return true;
  return !entry->second.has_intact_stored_copy && !has_awaited_holder(job, object) &&
         std::ranges::all_of(entry->second.holders, [&](uint32_t worker) { return replicas_.is_affected(worker); });
}

void PromiseChecker::check_failure(JobHistory& job, TaskIndex task) {
  const TaskRow& row = job.journaled.tasks[task];
  const TaskSettings& settings = job.graph.get_settings(task);
  const auto uses_retry = [&](const auto& entry) {
    return entry.second.has_failed && !job.is_dropped({job.journaled.id, task, entry.first});
  };
  const bool is_out_of_retries = std::ranges::count_if(job.attempts[task], uses_retry) > settings.retries;
  const bool lacks_input = std::ranges::any_of(job.graph.get_inputs(task), [&](ObjectIndex input) {
    return !job.may_omit_input(task, input) && may_be_unrecoverable(job, input);
  });
  const bool has_lost_workers = row.loss_count >= world_.scenario.scheduler_options.max_worker_losses;
  const bool has_disk_errors = row.failure_count > settings.retries && count_faults({FaultKind::kFailingDisk}) > 0;
  SIMULATION_EXPECT(
      is_out_of_retries || lacks_input || job.rejected_tasks.contains(task) || has_lost_workers || has_disk_errors,
      "job={} task={} fails without a cause", job.journaled.id, task);
}

void PromiseChecker::apply_delivery_record(const pb::DeliveryRecord& record) {
  JobHistory& job = get_job(record.job());
  const ObjectIndex object = record.object();
  const auto delivery = job.journaled.objects.get_mutable(object).delivery = static_cast<Delivery>(record.delivery());
  job.record_release_if_unneeded(object, turn_time_);
  SIMULATION_EXPECT(delivery != Delivery::kDelivered || job.collected_results.contains(object),
                    "job={} object={} is delivered, but the collector does not have it", record.job(), object);
  SIMULATION_EXPECT(delivery != Delivery::kAbandoned || job.hold_time || may_be_unrecoverable(job, object),
                    "promise 3: the result job={} object={} is abandoned without a cause", record.job(), object);
}

void PromiseChecker::apply_error_record(const pb::ErrorRecord& record) {
  JobHistory& job = get_job(record.job());
  job.journaled.add_error(record.message());
  if (job.journaled.errors.size() > 1 || !is_disk_space_error(record.message())) return;
  const std::string fit = describe_fit(job);
  SIMULATION_EXPECT(fit.empty(), "admission: job={} fails for space, but {}", record.job(), fit);
}

void PromiseChecker::check_failure_cause(const JobHistory& job) const {
  const std::vector<std::string>& errors = job.journaled.errors;
  SIMULATION_EXPECT(!errors.empty(), "promise 3: job={} fails without an error message", job.journaled.id);
  const auto has_failed = [](const TaskRow& row) { return row.state == TaskState::kFailed; };
  const auto has_delivery = [&](Delivery delivery) {
    return std::ranges::any_of(std::views::iota(0U, job.graph.get_object_count()), [&](ObjectIndex object) {
      return job.graph.is_result(object) && job.journaled.objects[object].delivery == delivery;
    });
  };
  const auto is_open_task = [](const TaskRow& row) { return is_open(row.state); };
  const bool is_complete = std::ranges::none_of(job.journaled.tasks, is_open_task) && !has_delivery(Delivery::kPending);
  const bool is_stopped = has_reached_max_failed_tasks(job);
  const bool has_lost_submitter = errors.back().find("were not uploaded") != std::string::npos &&
                                  !job.scenario.has_kept_results &&
                                  get_longest_client_outage(world_.scenario, turn_time_) >= kUploadTimeoutUs;
  // Without one of the first three causes, the other branches of the job must run to their ends.
  const bool has_cause =
      has_lost_submitter || is_stopped || (job.scenario.may_exceed_disks && is_disk_space_error(errors.back())) ||
      (is_complete && (std::ranges::any_of(job.journaled.tasks, has_failed) || has_delivery(Delivery::kAbandoned)));
  SIMULATION_EXPECT(has_cause, "job={} fails without a cause: {}", job.journaled.id, fmt::join(errors, "; "));
}

void PromiseChecker::check_job_end(JobHistory& job, const pb::JobStatus& status) {
  SIMULATION_EXPECT(job.is_live(), "job={} ends twice", status.id());
  job.end_time = world_.get_time();
  job.journaled.final_status = status;
  if (status.state() == "cancelled") {
    SIMULATION_EXPECT(job.awaits_larger_disks || (job.scenario.cancel_time && job.scenario.cancel_time <= job.end_time),
                      "job={} is cancelled without a request", status.id());
    return;
  }
  if (status.state() == "failed") {
    SIMULATION_EXPECT(job.hold_time || job.graph.get_hold_on_failure_ms() == 0, "job={} fails without being held",
                      status.id());
    SIMULATION_EXPECT(std::ranges::equal(status.errors(), job.journaled.errors),
                      "job={} ends with other errors than the journal has", status.id());
    job.hold_time ? check_hold_end(job) : check_failure_cause(job);
    return;
  }
  SIMULATION_EXPECT(!job.hold_time, "the held job={} ends as {}", status.id(), status.state());
  check_exported_results(job);
  for (TaskIndex task = 0; task < job.graph.get_task_count(); ++task) {
    if (job.graph.get_settings(task).is_upload) continue;
    const TaskRow& row = job.journaled.tasks[task];
    SIMULATION_EXPECT(row.has_committed() && job.is_consistent(*job.find_attempt(task, row.committed_attempt)),
                      "promise 1: job={} finishes, but task={} has no commit with consistent inputs", status.id(),
                      task);
    for (const ObjectIndex output : job.list_outputs(task)) {
      if (!job.graph.is_result(output)) continue;
      const auto result = job.collected_results.find(output);
      SIMULATION_EXPECT(result != job.collected_results.end() && job.is_consistent(output, result->second),
                        "promise 1: job={} finishes with a missing or outdated result object={}", status.id(), output);
    }
  }
}

void PromiseChecker::check_delete_order(const ObjectId& id, const ObjectContent& content, bool is_cache) {
  JobHistory& job = get_job(id.job);
  const TaskRow& producer = job.journaled.tasks[job.graph.get_producer(id.object)];
  if (!job.is_live() || !producer.has_committed() || producer.is_stale || job.get_content(id.object) != content) return;
  if (job.is_in_store(id.object)) return;
  if (job.rewritten_tasks.contains(job.graph.get_producer(id.object)) && !is_irreplaceable(job, id.object)) return;
  if (job.has_stored_copy(id.object) && !job.is_never_output(id.object)) return;
  SIMULATION_EXPECT(!(job.is_needed(id.object) || must_keep_for_takeover(job, id.object)) ||
                        replicas_.has_listed_copy(id.job, id.object, content, /*accepts_cache=*/is_cache),
                    "promise 3: the scheduler deletes {}, the last {}copy of a needed object", id,
                    is_cache ? "" : "durable ");
}

}  // namespace handoff::simulation
