// The part of the scheduler that every promise rests on. Its state is private: events and checked commands change it.
#pragma once

#include <optional>

#include "base/snapshot_encoder.h"
#include "protocol/client.pb.h"
#include "scheduler/core/aborted_tasks.h"
#include "scheduler/core/expected_environments.h"
#include "scheduler/core/journaled_sessions.h"
#include "scheduler/core/policy.h"
#include "scheduler/core/takeover.h"

namespace handoff {

class Core {
 public:
  Core(const SchedulerOptions& options, const PolicyFactory& make_policy);

  CoreView get_view() const { return CoreView(state_); }
  const Policy& get_policy() const { return *policy_; }
  // `observer` gets the same changes as the policy.
  void set_change_observer(std::function<void(std::span<const Change>)> observer) { observer_ = std::move(observer); }

  // See Scheduler for these.
  absl::Status restore_snapshot(std::string_view snapshot, uint64_t journal_position);
  absl::Status replay_batch(std::string_view journal_batch);
  absl::Status start(uint64_t new_cluster_id, const GraphLoader& load_graph);
  JournaledSessions copy_sessions() const;
  void record_renewal_of_all_leases();
  uint64_t renew_awaited_lease(const pb::Hello& hello);
  void set_time(TimeUs now, int64_t unix_ms);
  void handle_tick();
  void handle_worker_frame(ConnectionId connection, const pb::WorkerFrame& frame);
  void handle_disconnect(ConnectionId connection);
  SnapshotEncoder take_snapshot();
  absl::Status check_invariants() const;

  // What clients may ask. A job id that is not live is ignored.
  // After a restart, a worker that has yet to report may show that this journal has already used the next job id.
  // After a failover only a takeover waits, because it would see no holders.
  bool can_submit_job(const std::string& token, const Job& job) const;
  // Whether `job` would take over from a held job that may yet restore a second copy. Linear in the held job.
  HeldCopyWait check_held_copies(const Job& job) const;
  // Requires can_submit_job.
  absl::StatusOr<JobId> submit_job(const std::string& token, std::shared_ptr<Job> job);
  void abandon_submit(const std::string& token);
  // See worker_environment.h for these three.
  std::string format_worker_environments() const;
  uint64_t start_environment_check();
  bool is_environment_check_complete(uint64_t check_index) const;
  // See expected_environments.h.
  void set_accepts_any_worker(JobId id, bool accepts_any_worker) {
    expected_environments_.set_accepts_any_worker(id, accepts_any_worker);
  }
  void cancel_job(JobId id);
  // Fails a pending task, or an assigned one once its attempt has been killed, without a retry.
  void abort_task(Key task, std::string cause) { aborted_tasks_.add_task(task, std::move(cause)); }
  void drain_worker(WorkerIndex worker, std::optional<uint64_t> kill_after_ms);
  void request_uploads(ConnectionId connection, const pb::UploadRequest& request, pb::ClientReply* reply);
  void confirm_deliveries(const pb::CollectRequest& request);
  // Returns whether `request` is from the job's collector.
  bool attach_collector(const pb::CollectRequest& request);
  std::string take_delivery_error(const pb::CollectRequest& request);
  // Adds the digests that belong to the locations in `reply`.
  void add_digests(ConnectionId connection, JobId id, pb::ClientReply* reply);
  // The reply leaves once every record so far is durable.
  void send_reply(ConnectionId connection, pb::ClientReply& reply);

  // Does the deferred work and lets the policy act. Returns the jobs whose state or collectable results have changed.
  absl::btree_set<JobId> finish_turn();
  Effects take_effects();

 private:
  void handle_slow_tick();
  void notify_policy();

  State state_;
  AbortedTasks aborted_tasks_;
  ExpectedEnvironments expected_environments_;
  std::unique_ptr<Policy> policy_;
  std::function<void(std::span<const Change>)> observer_;
  Policy::TurnResult turn_result_;
  std::vector<Change> delivered_changes_;
  bool has_ticked_ = false;
};

}  // namespace handoff
