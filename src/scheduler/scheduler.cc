#include "scheduler/scheduler.h"

#include "base/status.h"
#include "scheduler/attempts.h"
#include "scheduler/commit.h"
#include "scheduler/dispatch.h"
#include "scheduler/drain.h"
#include "scheduler/groups.h"
#include "scheduler/invariants.h"
#include "scheduler/jobs.h"
#include "scheduler/missing_objects.h"
#include "scheduler/parts.h"
#include "scheduler/persistence.h"
#include "scheduler/queries.h"
#include "scheduler/queues.h"
#include "scheduler/recovery.h"
#include "scheduler/replication.h"
#include "scheduler/requests.h"
#include "scheduler/sessions.h"
#include "scheduler/sources.h"
#include "scheduler/stall.h"
#include "scheduler/stealing.h"
#include "scheduler/stragglers.h"
#include "scheduler/transfers.h"
#include "scheduler/uploads.h"

namespace handoff {
namespace {

void handle_worker_message(State& state, WorkerEntry& worker, const pb::WorkerMessage& message) {
  switch (message.kind_case()) {
    case pb::WorkerMessage::kReady:
      return handle_ready(state, worker);
    case pb::WorkerMessage::kHeartbeat:
      return handle_heartbeat(state, worker, message.heartbeat());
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
    case pb::WorkerMessage::kDigestResult:
      return handle_digest_result(state, worker, message.digest_result());
    case pb::WorkerMessage::kDrainRequest:
      return start_drain(state, worker, message.drain_request().kill_after_ms());
    default:
      return;
  }
}

bool has_listed_work(const Worklists& lists) {
  return !(lists.lost_objects.empty() && lists.unreferenced_objects.empty() && lists.finished_components.empty() &&
           lists.under_replicated.empty() && lists.dispatch_workers.empty() && lists.transfer_workers.empty());
}

// Rechecks the conditions that no single event announces.
void handle_slow_tick(State& state) {
  for (Job* job : state.live_jobs) {
    for (const TaskIndex task : std::vector(job->saving_tasks.begin(), job->saving_tasks.end())) {
      finish_saving(state, *job, task);
    }
    for (uint32_t array = 0; array < job->arrays.size(); ++array) release_throttled_task(state, *job, array);
    review_retained_objects(state, *job);
  }
  for (const WorkerIndex index : state.live_workers) state.request_dispatch(state.get_worker(index));
  expire_missing_objects(state);
  check_absent_workers(state);
  expire_uploads(state);
  check_drains(state);
  retry_downloads(state);
}

}  // namespace

Scheduler::Scheduler(const SchedulerOptions& options) : state_(std::make_unique<State>()) {
  state_->options = options;
  state_->snapshot_due_bytes = options.snapshot_interval_bytes;
}

Scheduler::~Scheduler() = default;

absl::Status Scheduler::restore_snapshot(std::string_view snapshot, uint64_t journal_position) {
  state_->outbox.set_position(journal_position);
  return apply_journal_batch(*state_, snapshot);
}

absl::Status Scheduler::replay_batch(std::string_view journal_batch) {
  state_->outbox.set_position(state_->outbox.get_position() + 1);
  state_->bytes_since_snapshot += journal_batch.size();
  return apply_journal_batch(*state_, journal_batch);
}

absl::Status Scheduler::start(uint64_t new_cluster_id, const GraphLoader& load_graph) {
  State& state = *state_;
  if (!state.cluster.outdated_error().empty()) return absl::FailedPreconditionError(state.cluster.outdated_error());
  state.started_at = state.last_tick_at = state.now;
  if (state.cluster.cluster_id() == 0) state.cluster.set_cluster_id(new_cluster_id);
  state.cluster.set_format_version(kJournalRecordVersion);
  state.cluster.set_lease_us(std::max<uint64_t>(state.cluster.lease_us(), state.options.lease_us));
  record_cluster(state);
  HANDOFF_RETURN_IF_ERROR(restore_jobs(state, load_graph));
  restore_sessions(state);
  return absl::OkStatus();
}

void Scheduler::set_time(TimeUs now, int64_t unix_ms) {
  state_->now = now;
  state_->unix_ms = unix_ms;
}

void Scheduler::handle_tick() {
  State& state = *state_;
  check_sessions(state);
  advance_replication(state, state.now - state.last_tick_at);
  postpone_missing_deadlines(state);
  state.last_tick_at = state.now;
  if (state.now - state.last_slow_tick_at >= std::min(state.options.lease_us / 20, 250 * kMillisecond)) {
    state.last_slow_tick_at = state.now;
    handle_slow_tick(state);
  }

  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (worker.disk_blocked_at == 0) continue;
    share_blocked_root(state, worker);
    state.request_dispatch(worker);
  }
  state.has_new_shared_work = true;  // Some claims become possible with time.
  dispatch_tasks(state);
  resolve_stall(state);
}

void Scheduler::handle_worker_frame(ConnectionId connection, const pb::WorkerFrame& frame) {
  State& state = *state_;
  const auto known = state.workers_by_connection.find(connection);
  if (known == state.workers_by_connection.end()) {
    if (frame.messages_size() == 1 && frame.messages(0).has_hello())
      handle_hello(state, connection, frame.messages(0).hello());
    return;
  }
  WorkerEntry& worker = state.get_worker(known->second);
  if (frame.session_epoch() != worker.record.session_epoch()) return;
  record_contact(state, worker);
  for (const pb::WorkerMessage& message : frame.messages()) {
    if (worker.connection != connection) break;
    handle_worker_message(state, worker, message);
  }
}

void Scheduler::handle_client_request(ConnectionId connection, const pb::ClientRequest& request) {
  handle_request(*state_, connection, request);
}

void Scheduler::handle_submit(ConnectionId connection, const std::string& token, std::shared_ptr<Job> job) {
  handoff::handle_submit(*state_, connection, token, std::move(job));
}

void Scheduler::handle_disconnect(ConnectionId connection) {
  State& state = *state_;
  drop_pending_requests(state, connection);
  if (const auto known = state.workers_by_connection.find(connection); known != state.workers_by_connection.end()) {
    WorkerEntry& worker = state.get_worker(known->second);
    state.log_line(fmt::format("worker {} disconnected", worker.get_name()));
    disconnect_worker(state, worker);
  }
}

Effects Scheduler::take_effects() {
  State& state = *state_;
  answer_pending_submits(state);
  process_object_worklists(state);
  end_completed_jobs(state);
  for (Job* job : state.live_jobs) replan_if_outdated(state, *job);
  dispatch_tasks(state);
  steal_tasks(state);
  dispatch_tasks(state);
  advance_stalled_jobs(state);
  start_replication(state);
  start_transfers(state);
  answer_pending_requests(state);
  if (state.outbox.has_records()) record_dirty_totals(state);
  Effects effects = state.outbox.take_effects();
  effects.has_starving_workers = !state.starving_workers.empty();
  effects.has_deferred_work = !state.is_in_grace_period() && has_listed_work(state.worklists);
  state.bytes_since_snapshot += effects.journal_batch.size();
  return effects;
}

bool Scheduler::is_snapshot_due() const { return state_->bytes_since_snapshot >= state_->snapshot_due_bytes; }

std::function<std::string()> Scheduler::take_snapshot() {
  // About what a snapshot needs per row, so that snapshots write no more than the journal does.
  constexpr uint64_t kRowBytes = 24;
  State& state = *state_;
  uint64_t row_count = 0;
  for (const auto& [id, job] : state.jobs) row_count += job->ledger.tasks.size() + job->ledger.objects.size();
  state.snapshot_due_bytes = std::max(state.options.snapshot_interval_bytes, row_count * kRowBytes / 2);
  state.bytes_since_snapshot = 0;
  return copy_snapshot(state);
}

pb::ClientReply Scheduler::answer_query(const pb::ClientRequest& request) const {
  pb::ClientReply reply;
  handoff::answer_query(*state_, request, &reply);
  return reply;
}

uint64_t Scheduler::get_cluster_id() const { return state_->cluster.cluster_id(); }

const SchedulerMetrics& Scheduler::get_metrics() const { return state_->metrics; }

absl::Status Scheduler::check_invariants() const { return handoff::check_invariants(*state_); }

}  // namespace handoff
