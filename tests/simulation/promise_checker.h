// Checks the promises of docs/guarantees.md against what happens in the simulated world.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "protocol/journal.pb.h"
#include "simulation/job_history.h"
#include "simulation/observer.h"
#include "simulation/replica_history.h"
#include "simulation/world.h"

namespace handoff::simulation {

// Its sources are the tasks, the disks, the messages and the durable journal, never the scheduler's memory.
// Every method throws Violation.
class PromiseChecker : public Observer {
 public:
  // Workers hold nothing of a job after this long.
  static constexpr TimeUs kCleanupTimeoutUs = 30 * kSecond;

  explicit PromiseChecker(World& world);

  void observe_turn(const SchedulerTurn& turn) override;
  void observe_contact(uint32_t worker) override { contact_times_[worker] = world_.get_time(); }
  void observe_fault(const Fault& fault) override { replicas_.record_fault(fault); }
  void observe_worker_exit(uint32_t worker) override;
  void observe_attempt_start(uint32_t worker, const pb::Assign& assign,
                             const std::vector<ObjectContent>& inputs) override;
  void observe_put_return(const AttemptId& id, uint32_t output_index, const ObjectContent& content) override;
  void observe_attempt_exit(const AttemptId& id, std::optional<int> exit_code) override;
  void observe_disk_error(const AttemptId& id) override { get_attempt(id).has_worker_fault = true; }
  void observe_sync(const ObjectId& id, const ObjectContent& content) override {
    synced_contents_.emplace(id.job, id.object, content.checksum);
  }
  void observe_outputs(const AttemptId& id, const std::vector<ObjectContent>& outputs) override;
  void observe_lease(uint32_t worker, TimeUs deadline) override;
  void observe_delete(uint32_t worker, const ObjectId& id) override;
  void observe_job_status(uint32_t job_index, const pb::JobStatus& status) override;
  void observe_refused_submit(uint32_t job_index, TimeUs request_time) override;
  void observe_space_wait(JobId id) override;
  int64_t count_allowed_absence_timeouts() const override;
  void observe_result(const ObjectId& id, const ObjectContent& content) override;
  void observe_store_write(uint32_t worker, const std::string& url, const ObjectContent& content) override;
  void observe_store_delete(uint32_t worker, const std::string& url) override;
  void observe_export(uint32_t worker, const pb::ExportResults& request) override;

 private:
  // promise_checker.cc: what workers and clients do.
  JobHistory& get_job(JobId job);
  AttemptHistory& get_attempt(const AttemptId& id);
  void check_inputs(const AttemptId& id);
  void check_memory(const AttemptId& id, const pb::TaskSpec& spec);
  void check_single_execution(JobId job, TaskIndex task);
  void check_cleanup();

  // journal_checks.cc: what the scheduler decides.
  void apply_record(const pb::JournalRecord& record);
  void apply_worker_record(const pb::WorkerRecord& record);
  // Call when a Shutdown lets the worker keep its replicas.
  void check_kept_replicas(uint64_t worker_id);
  void apply_task_record(const pb::TaskRecord& record);
  void apply_delivery_record(const pb::DeliveryRecord& record);
  // Covers the job's own commits and the adopted ones. Returns the attempt.
  const AttemptHistory& check_committed_bytes(const JobHistory& job, const AttemptId& id);
  void check_commit(JobHistory& job, TaskIndex task, const TaskRow& previous);
  // Call when a task that can rerun leaves TaskState::kSaving.
  void check_end_of_sync(JobHistory& job, TaskIndex task);
  // Call before `record` is applied.
  void check_speculation(JobHistory& job, const pb::TaskRecord& record);
  // Returns the shortest silence of a worker whose replica of the needed `object` the scheduler must still list.
  std::optional<TimeUs> find_holder_silence(const JobHistory& job, ObjectIndex object) const;
  void check_rerun(JobHistory& job, TaskIndex task);
  void check_retry_delay(const JobHistory& job, TaskIndex task) const;
  void check_discarded_attempt(JobHistory& job, TaskIndex task, uint32_t attempt_number);
  void check_failure(JobHistory& job, TaskIndex task);
  void apply_error_record(const pb::ErrorRecord& record);
  // Call when the job fails or becomes held.
  void check_failure_cause(const JobHistory& job) const;
  void check_job_end(JobHistory& job, const pb::JobStatus& status);
  void check_delete_order(const ObjectId& id, const ObjectContent& content, bool is_cache);
  std::optional<uint32_t> find_healthy_holder(const JobHistory& job, ObjectIndex object) const;
  // Whether `task` has committed, and each needed output has a listed copy on a worker that is not silent.
  bool is_rerun_unneeded(const JobHistory& job, TaskIndex task) const;
  bool may_be_unrecoverable(const JobHistory& job, ObjectIndex object) const;
  size_t count_faults(std::initializer_list<FaultKind> kinds) const;

  // protection_checks.cc.
  // Whether copies on `workers` meet --protect. With `uses_zones`, they must be in two zones.
  bool is_protecting(const std::vector<uint32_t>& workers, bool uses_zones) const;
  // Whether the scheduler certainly knows workers of two stated zones.
  bool has_two_healthy_zones() const;
  // Call when a task with rerun=never or an upload counts as saved.
  void check_protection(JobHistory& job, TaskIndex task);
  // Call after the turn in which the scheduler has ordered `worker_id` to delete a durable replica of `id`.
  void check_protected_delete(uint64_t worker_id, const ObjectId& id, const ObjectContent& content, bool is_shutdown);
  // Call when the outputs of `attempt_number` of a task with rerun=never are discarded before they are protected.
  void check_repeat_of_never_task(JobHistory& job, TaskIndex task, uint32_t attempt_number);
  void record_protected_objects(JobHistory& job) const;
  // Whether `object` cannot be produced again, or a finished task with rerun=never would reject its other bytes.
  static bool is_irreplaceable(const JobHistory& job, ObjectIndex object);
  // Whether a worker that was lost within the absence timeout had a protecting copy of `object`, and still has it.
  bool has_awaited_holder(const JobHistory& job, ObjectIndex object) const;
  // Whether the commit of `attempt` would roll back a finished task with rerun=never.
  bool contradicts_never_task(const JobHistory& job, TaskIndex task, const AttemptHistory& attempt) const;
  // Returns the largest size for which healthy workers can hold the two copies of an output of `job` with rerun=never.
  uint64_t find_protecting_disk(const JobHistory& job) const;

  // backup_checks.cc.
  // Call after a record of `task` that has a backup attempt, or that follows one with it.
  void check_backup_change(JobHistory& job, TaskIndex task, const TaskRow& previous);
  // Checks that the dropped attempts of the live `job` have ended, and that their outputs are gone.
  void check_dropped_attempts(JobHistory& job);

  // skip_checks.cc.
  // Adds the inputs that a starting attempt does not get, and that no failure explains, as absent ones.
  void add_absent_inputs(const JobHistory& job, TaskIndex task, AttemptHistory& attempt) const;
  // Call after the record with which `task` is skipped.
  void apply_skip(JobHistory& job, TaskIndex task, const TaskRow& previous);
  // Call before `record` is applied.
  void check_presence_change(JobHistory& job, const pb::TaskRecord& record);

  // store_checks.cc.
  void check_store_order(const pb::StoreCopy& order);
  void apply_stored_copy_record(const pb::StoredCopyRecord& record);
  // Requires that `job` has finished.
  void check_exported_results(const JobHistory& job) const;
  // Requires that `job` has ended.
  void check_store_cleanup(const JobHistory& job) const;

  // hold_checks.cc.
  void apply_hold(JobHistory& job);
  // Call after a record of a held job has changed `task`.
  void check_held_task(JobHistory& job, TaskIndex task, const TaskRow& previous);
  void check_hold_end(const JobHistory& job) const;
  // Returns, by task of `job`, the bytes of the held job's stored outputs that it would adopt and that have a consumer.
  std::vector<int64_t> count_held_output_bytes(const JobHistory& job) const;
  void apply_takeover_record(const pb::TakeoverRecord& record);
  // Call after the record with which `task` commits without an attempt.
  void apply_adoption(JobHistory& job, TaskIndex task);
  // Whether a failed task reads `object`, and it is irreplaceable or no job can lack its space. Also true for an output
  // of rerun=never from which an abandoned result is computed.
  bool must_keep_for_takeover(const JobHistory& job, ObjectIndex object) const;

  // admission_checks.cc.
  // Returns why the job must not fail for space, or an empty string if it may.
  std::string describe_fit(const JobHistory& job) const;
  // Returns the largest disk limit of a healthy worker that can run each of `tasks`.
  uint64_t find_largest_disk(const JobHistory& job, std::span<const TaskIndex> tasks) const;
  uint64_t sum_over_live_jobs(uint64_t (*count_bytes)(const JobHistory&)) const;
  // Whether this turn journals an event of `task` whose message contains `text`.
  bool has_event(const JobHistory& job, TaskIndex task, std::string_view text) const;
  // Whether `task` may fail alone for space.
  bool may_be_oversized(const JobHistory& job, TaskIndex task) const;
  // Call when the job deletes the outputs that a rerun replaces.
  void check_space_shortage(const JobHistory& job) const;
  // Returns the bytes that `job` can certainly adopt and still leave the space for it and the other jobs to finish.
  int64_t count_adoptable_bytes(const JobHistory& job) const;
  // Call when admission discards the outputs of `attempt`.
  void check_unadmitted_attempt(JobHistory& job, TaskIndex task, const AttemptHistory& attempt);
  // Returns, by task, whether it has yet to run or rerun. Adds the existing objects that those read to `is_stored`.
  std::vector<bool> find_remaining_tasks(const JobHistory& job, std::vector<bool>& is_stored) const;

  World& world_;
  const TimeUs min_silence_us_;  // After this long, the outputs of a worker may be recomputed.
  ReplicaHistory replicas_;
  std::map<JobId, JobHistory> jobs_;
  std::set<std::tuple<JobId, ObjectIndex, Checksum>> synced_contents_;
  std::map<std::string, ObjectContent> written_contents_;  // The last write to each URL.
  std::set<std::string> journaled_prefixes_;
  std::vector<TimeUs> contact_times_;
  std::vector<TimeUs> lease_deadlines_;
  std::vector<std::optional<TimeUs>> first_lease_times_;  // By worker, for its current process.
  std::vector<std::set<AttemptId>> running_attempts_;     // By worker; frozen ones too.
  std::map<uint64_t, uint64_t> session_epochs_;           // By worker_id.
  std::map<uint32_t, int64_t> finished_drain_counts_;     // By worker, for its current process.
  TimeUs turn_time_ = 0;
  TimeUs first_event_time_ = 0;
  TimeUs last_event_time_ = 0;
  std::vector<pb::JournalRecord> turn_events_;
  std::map<uint64_t, bool> is_live_;             // By worker id, as journaled.
  std::map<uint64_t, TimeUs> loss_times_;        // By worker id, the last that the journal has.
  std::map<uint64_t, uint32_t> absent_workers_;  // By worker id, as journaled.
  std::map<uint64_t, uint32_t> lost_holders_;    // Likewise, those that may have irreplaceable objects.
  bool has_replaced_absent_worker_ = false;
  bool has_replaced_lost_holder_ = false;
  std::set<std::string> irreplaceable_urls_;  // The journal has at some time listed these for an irreplaceable object.
  std::vector<Action> batch_end_checks_;
  std::vector<Action> turn_end_updates_;  // Run after those checks.
};

}  // namespace handoff::simulation
