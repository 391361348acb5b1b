#include "scheduler/core/core.h"

#include "base/status.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/deliveries.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/downloads.h"
#include "scheduler/core/drain.h"
#include "scheduler/core/exports.h"
#include "scheduler/core/health.h"
#include "scheduler/core/invariants.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/journal_conflicts.h"
#include "scheduler/core/loss_evidence.h"
#include "scheduler/core/preloads.h"
#include "scheduler/core/recovery.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retry_delays.h"
#include "scheduler/core/sessions.h"
#include "scheduler/core/shortage.h"
#include "scheduler/core/skips.h"
#include "scheduler/core/stall.h"
#include "scheduler/core/storage_orders.h"
#include "scheduler/core/store_cleanup.h"
#include "scheduler/core/takeover.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/uploads.h"
#include "scheduler/core/worker_environment.h"

namespace handoff {
namespace {

void handle_worker_message(State& state, WorkerEntry& worker, const pb::WorkerMessage& message) {
  switch (message.kind_case()) {
    case pb::WorkerMessage::kReady:
      return handle_ready(state, worker);
    case pb::WorkerMessage::kHeartbeat:
      return handle_heartbeat(state, worker, message.heartbeat());
    case pb::WorkerMessage::kAttemptStarted:
      return handle_attempt_started(state, worker, message.attempt_started());
    case pb::WorkerMessage::kReplicaSynced:
      return handle_replica_synced(state, worker, message.replica_synced());
    case pb::WorkerMessage::kPut:
      return handle_put(state, worker, message.put());
    case pb::WorkerMessage::kAttemptFinished:
      return handle_attempt_finished(state, worker, message.attempt_finished());
    case pb::WorkerMessage::kFetchFinished:
      return handle_fetch_finished(state, worker, message.fetch_finished());
    case pb::WorkerMessage::kFetchFailed:
      return handle_fetch_failed(state, worker, message.fetch_failed());
    case pb::WorkerMessage::kFetchProgress:
      return handle_fetch_progress(state, worker, message.fetch_progress());
    case pb::WorkerMessage::kReplicaLost:
      return handle_replica_lost(state, worker, message.replica_lost());
    case pb::WorkerMessage::kProbeFinished: {
      const pb::ProbeFinished& probe = message.probe_finished();
      if (probe.source() == worker.index) {
        worker.health.has_failed_self_probe = probe.received_bytes() == 0;
        return;
      }
      return state.notify_change({Change::kProbeFinished, 0, worker.index, probe.source(), probe.received_bytes(),
                                  static_cast<TimeUs>(probe.duration_us())});
    }
    case pb::WorkerMessage::kEnvironmentChanged:
      return change_environment(state, worker, message.environment_changed());
    case pb::WorkerMessage::kStorageFinished:
      return handle_storage_finished(state, worker, message.storage_finished());
    case pb::WorkerMessage::kDigestResult:
      return handle_digest_result(state, worker, message.digest_result());
    case pb::WorkerMessage::kDrainRequest:
      return handle_drain_request(state, worker, message.drain_request());
    default:
      return;
  }
}

bool have_workers_had_time_to_report(const State& state) {
  return state.unreported_workers.empty() || state.last_tick_at >= state.no_submit_before;
}

// The consensus passes the journal on complete, so the later leaders of this generation need not wait for the workers.
void record_verified_generation(State& state) {
  const uint64_t id = state.options.generation_id;
  if (id == 0 || state.cluster.verified_generation_id() == id || !have_workers_had_time_to_report(state)) return;
  commit_record(state, [&](pb::JournalRecord& record) {
    (*record.mutable_cluster() = state.cluster).set_verified_generation_id(id);
  });
}

}  // namespace

Core::Core(const SchedulerOptions& options, const PolicyFactory& make_policy) {
  state_.options = options;
  policy_ = make_policy(Commands(state_));
  state_.suggest_copy_target = [this](Key object) { return policy_->suggest_copy_target(object); };
  state_.estimate_copy_value = [this](Key object) { return policy_->estimate_copy_value(object); };
  state_.is_cross_zone = [this](WorkerIndex source, WorkerIndex worker) {
    return policy_->is_cross_zone(source, worker);
  };
}

absl::Status Core::restore_snapshot(std::string_view snapshot, uint64_t journal_position) {
  state_.outbox.set_position(journal_position);
  return replay_records(state_, snapshot);
}

absl::Status Core::replay_batch(std::string_view journal_batch) {
  state_.outbox.set_position(state_.outbox.get_position() + 1);
  return replay_records(state_, journal_batch);
}

absl::Status Core::start(uint64_t new_cluster_id, const GraphLoader& load_graph) {
  HANDOFF_RETURN_IF_ERROR(resolve_journal_conflict(state_));
  state_.started_at = state_.last_tick_at = state_.now;
  state_.losses.history.decode(state_.cluster);
  commit_record(state_, [&](pb::JournalRecord& record) {
    pb::ClusterRecord& cluster = *record.mutable_cluster() = state_.cluster;
    if (cluster.cluster_id() == 0) cluster.set_cluster_id(new_cluster_id);
    cluster.set_format_version(kJournalRecordVersion);
    cluster.set_lease_us(std::max<uint64_t>(cluster.lease_us(), state_.options.lease_us));
  });
  HANDOFF_RETURN_IF_ERROR(restore_jobs(state_, load_graph));
  for (const auto& [id, job] : state_.live_jobs) expected_environments_.add_job(*job);
  restore_sessions(state_);
  restore_absences(state_);
  restore_health(state_);
  restore_store_cleanup(state_);
  return absl::OkStatus();
}

void Core::set_time(TimeUs now, int64_t unix_ms) {
  state_.now = now;
  state_.unix_ms = unix_ms;
}

void Core::handle_tick() {
  check_sessions(state_);
  update_pool(state_);
  expire_absences(state_);
  postpone_missing_deadlines(state_);
  revise_large_orders(state_);
  expire_retry_delays(state_);
  end_holder_waits(state_);
  state_.last_tick_at = state_.now;
  record_verified_generation(state_);
  has_ticked_ = true;
  const TimeUs slow_interval_us = std::max(std::min(state_.options.lease_us / 20, 250 * kMillisecond),
                                           get_worker_scan_interval(state_.options, state_.live_workers.size()));
  if (state_.now - state_.last_slow_tick_at < slow_interval_us) return;
  advance_loss_history(state_, state_.now - std::max(state_.started_at, state_.last_slow_tick_at));
  state_.last_slow_tick_at = state_.now;
  handle_slow_tick();
}

// Rechecks the conditions that no single event announces.
void Core::handle_slow_tick() {
  Worklists& lists = state_.worklists;
  measure_pool(state_);
  record_largest_disks(state_);
  for (const Key key : std::vector(state_.saving_tasks.begin(), state_.saving_tasks.end())) {
    finish_saving(state_, state_.get_job(key), get_index(key));
  }
  review_deferred_reports(state_);
  for (const Key key : std::exchange(lists.unneeded_reruns, {})) {
    if (Job* job = state_.find_live_job(get_job_id(key))) cancel_unneeded_rerun(state_, *job, get_index(key));
  }
  review_retained_objects(state_);
  expire_missing_objects(state_);
  expire_held_jobs(state_);
  schedule_storage_retries(state_);
  check_drains(state_);
  release_object_pages(state_);
  for (const JobId id : std::vector(state_.uploading_jobs.begin(), state_.uploading_jobs.end())) {
    check_submitter(state_, *state_.find_live_job(id));
  }
  std::ranges::copy(std::exchange(lists.unconfirmed_losses, {}), std::back_inserter(lists.lost_objects));
  std::ranges::copy(std::exchange(lists.copy_retries, {}), std::back_inserter(lists.underreplicated_objects));
  for (const WorkerIndex index : state_.live_workers) {
    if (!state_.get_worker(index).waiting_copies.empty()) lists.copy_sources.insert(index);
  }
}

void Core::handle_worker_frame(ConnectionId connection, const pb::WorkerFrame& frame) {
  const auto known = state_.workers_by_connection.find(connection);
  if (known == state_.workers_by_connection.end()) {
    if (frame.messages_size() != 1) return;
    if (frame.messages(0).has_hello()) handle_hello(state_, connection, frame.messages(0).hello());
    if (frame.messages(0).has_worker_exited()) handle_worker_exited(state_, frame.messages(0).worker_exited());
    return;
  }
  WorkerEntry& worker = state_.get_worker(known->second);
  if (frame.session_epoch() != worker.record.session_epoch()) return;
  update_pool(state_);
  record_contact(state_, worker);
  preload_frame(state_, worker, frame);
  for (const pb::WorkerMessage& message : frame.messages()) {
    if (worker.connection != connection) break;
    handle_worker_message(state_, worker, message);
  }
}

void Core::handle_disconnect(ConnectionId connection) {
  const auto known = state_.workers_by_connection.find(connection);
  if (known == state_.workers_by_connection.end()) return;
  WorkerEntry& worker = state_.get_worker(known->second);
  state_.log_line(fmt::format("worker {} disconnected", worker.get_name()));
  disconnect_worker(state_, worker);
}

SnapshotEncoder Core::take_snapshot() { return copy_snapshot(state_); }

absl::Status Core::check_invariants() const { return handoff::check_invariants(state_); }

bool Core::can_submit_job(const std::string& token, const Job& job) const {
  const uint64_t generation_id = state_.options.generation_id;
  const bool is_verified = generation_id != 0 && state_.cluster.verified_generation_id() == generation_id;
  return have_workers_had_time_to_report(state_) || state_.jobs_by_token.contains(token) ||
         (is_verified && job.graph->get_held_job_token().empty());
}

HeldCopyWait Core::check_held_copies(const Job& job) const { return handoff::check_held_copies(state_, job); }

void Core::abandon_submit(const std::string& token) { state_.outbox.get_effects().released_graphs.push_back(token); }

absl::StatusOr<JobId> Core::submit_job(const std::string& token, std::shared_ptr<Job> job) {
  HANDOFF_CHECK(can_submit_job(token, *job), "awaited_worker_count={}", state_.awaited_worker_count);
  update_pool(state_);
  HANDOFF_ASSIGN_OR_RETURN(const JobId id, accept_job(state_, token, std::move(job)));
  if (const Job* live_job = state_.find_live_job(id)) fail_lower_epochs(state_, *live_job);
  if (const Job* live_job = state_.find_live_job(id)) expected_environments_.add_job(*live_job);
  return id;
}

std::string Core::format_worker_environments() const {
  return merge_environments(list_distinct_environments(state_, [](const WorkerEntry&) { return true; })).format_text();
}

uint64_t Core::start_environment_check() { return handoff::start_environment_check(state_); }

bool Core::is_environment_check_complete(uint64_t check_index) const {
  return handoff::is_environment_check_complete(state_, check_index);
}

void Core::cancel_job(JobId id) {
  if (Job* job = state_.find_live_job(id)) end_job(state_, *job, "cancelled");
}

void Core::drain_worker(WorkerIndex worker, std::optional<uint64_t> kill_after_ms) {
  start_drain(state_, state_.get_worker(worker), kill_after_ms);
}

void Core::request_uploads(ConnectionId connection, const pb::UploadRequest& request, pb::ClientReply* reply) {
  update_pool(state_);
  notify_policy();  // It suggests the targets.
  Job* job = state_.find_live_job(request.job());
  if (job != nullptr && !job->is_held()) handle_upload(state_, *job, connection, request, reply);
}

void Core::confirm_deliveries(const pb::CollectRequest& request) {
  if (Job* job = state_.find_live_job(request.job())) handoff::confirm_deliveries(state_, *job, request);
}

bool Core::attach_collector(const pb::CollectRequest& request) {
  Job* job = state_.find_live_job(request.job());
  return job != nullptr && handoff::attach_collector(state_, *job, request);
}

std::string Core::take_delivery_error(const pb::CollectRequest& request) {
  Job* job = state_.find_live_job(request.job());
  return job != nullptr ? handoff::take_delivery_error(state_, *job, request) : "";
}

void Core::add_digests(ConnectionId connection, JobId id, pb::ClientReply* reply) {
  if (Job* job = state_.find_live_job(id)) add_ancestor_digests(*job, connection, reply);
}

void Core::send_reply(ConnectionId connection, pb::ClientReply& reply) {
  reply.set_cluster_id(state_.cluster.cluster_id());
  state_.outbox.add_reply(connection, reply);
}

void Core::notify_policy() {
  delivered_changes_.clear();
  std::swap(delivered_changes_, state_.changes);
  const std::vector<WorkerIndex> workers = std::exchange(state_.changed_workers, {});
  for (const WorkerIndex index : workers) state_.get_worker(index).is_changed = false;
  policy_->handle_changes(delivered_changes_, workers);
  if (observer_) observer_(delivered_changes_);
}

absl::btree_set<JobId> Core::finish_turn() {
  cancel_suspended_downloads(state_);
  aborted_tasks_.fail_tasks(state_);
  expected_environments_.check_jobs(state_);
  if (!state_.worklists.undecided_tasks.empty()) {
    notify_policy();
    decide_tasks(state_);
  }
  update_pool(state_);
  process_object_worklists(state_);
  start_waiting_copies(state_);
  process_storage_queues(state_);
  start_exports(state_);
  absl::btree_set<JobId> changed_jobs = std::exchange(state_.worklists.changed_jobs, {});
  end_completed_jobs(state_, expected_environments_.remove_waiting_jobs(state_, changed_jobs));
  send_store_deletes(state_);
  rebuild_profiles(state_);
  if (state_.admission.dirty_jobs.size() > 2 * state_.live_jobs.size()) get_started_jobs(state_);
  notify_policy();
  turn_result_ = policy_->take_turn(std::exchange(has_ticked_, false));
  resolve_stall(state_);
  notify_policy();
  return changed_jobs;
}

Effects Core::take_effects() {
  if (state_.outbox.has_records()) record_changed_totals(state_);
  const Worklists& lists = state_.worklists;
  const bool has_listed_work =
      !(lists.lost_objects.empty() && lists.released_objects.empty() && lists.finished_components.empty());
  Effects effects = state_.outbox.take_effects();
  effects.has_starving_workers = turn_result_.has_idle_workers;
  effects.has_deferred_work = turn_result_.has_deferred_work || !lists.underreplicated_objects.empty() ||
                              !lists.copy_sources.empty() || !state_.admission.rebuilding_profiles.empty() ||
                              !state_.storage.due_queues.empty() || !state_.storage.unexported_tasks.empty() ||
                              !lists.undecided_tasks.empty() || (has_listed_work && !state_.is_in_grace_period());
  return effects;
}

}  // namespace handoff
