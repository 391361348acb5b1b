#include "scheduler/scheduler.h"

#include "scheduler/api/failures.h"
#include "scheduler/api/queries.h"
#include "scheduler/api/requests.h"
#include "scheduler/core/core.h"
#include "scheduler/policy/default_policy.h"

namespace handoff {

Scheduler::Scheduler(const SchedulerOptions& options)
    : core_(std::make_unique<Core>(
          options, options.make_policy ? options.make_policy
                                       : [](const Commands& commands) { return make_default_policy(commands); })),
      requests_(std::make_unique<RequestHandler>(*core_)),
      snapshot_due_bytes_(options.snapshot_interval_bytes) {}

Scheduler::~Scheduler() = default;

absl::Status Scheduler::restore_snapshot(std::string_view snapshot, uint64_t journal_position) {
  return core_->restore_snapshot(snapshot, journal_position);
}

absl::Status Scheduler::replay_batch(std::string_view journal_batch) {
  bytes_since_snapshot_ += journal_batch.size();
  return core_->replay_batch(journal_batch);
}

absl::Status Scheduler::start(uint64_t new_cluster_id, const GraphLoader& load_graph) {
  return core_->start(new_cluster_id, load_graph);
}

JournaledSessions Scheduler::copy_sessions() const { return core_->copy_sessions(); }

void Scheduler::record_renewal_of_all_leases() { core_->record_renewal_of_all_leases(); }

uint64_t Scheduler::renew_awaited_lease(const pb::Hello& hello) { return core_->renew_awaited_lease(hello); }

void Scheduler::set_time(TimeUs now, int64_t unix_ms) { core_->set_time(now, unix_ms); }

void Scheduler::handle_tick() { core_->handle_tick(); }

void Scheduler::handle_worker_frame(ConnectionId connection, const pb::WorkerFrame& frame) {
  core_->handle_worker_frame(connection, frame);
}

void Scheduler::handle_client_request(ConnectionId connection, const pb::ClientRequest& request) {
  requests_->handle_request(connection, request);
}

void Scheduler::handle_submit(ConnectionId connection, const std::string& token, std::shared_ptr<Job> job) {
  requests_->handle_submit(connection, token, std::move(job));
}

void Scheduler::handle_disconnect(ConnectionId connection) {
  requests_->handle_disconnect(connection);
  core_->handle_disconnect(connection);
}

Effects Scheduler::take_effects() {
  requests_->answer_pending_submits();
  requests_->answer_environment_requests();
  requests_->answer_pending_requests(core_->finish_turn());
  Effects effects = core_->take_effects();
  bytes_since_snapshot_ += effects.journal_batch.size();
  return effects;
}

SnapshotEncoder Scheduler::take_snapshot() {
  // About what a snapshot needs per row, so that snapshots write no more than the journal does.
  constexpr uint64_t kRowBytes = 24;
  const CoreView view = core_->get_view();
  uint64_t size_bytes = 0;
  for (const Job& job : view.get_jobs()) {
    size_bytes += (job.journaled.tasks.size() + job.journaled.objects.size()) * kRowBytes;
    size_bytes += job.journaled.get_history_bytes();
  }
  snapshot_due_bytes_ = std::max(view.get_options().snapshot_interval_bytes, size_bytes / 2);
  bytes_since_snapshot_ = 0;
  return core_->take_snapshot();
}

pb::ClientReply Scheduler::answer_query(const pb::ClientRequest& request) const {
  pb::ClientReply reply;
  handoff::answer_query(*core_, request, &reply);
  requests_->get_pools().add_notes(&reply);
  return reply;
}

std::vector<pb::TaskFailure> Scheduler::list_failures(uint32_t job_id) const {
  const Job* job = core_->get_view().find_job(job_id);
  return job == nullptr ? std::vector<pb::TaskFailure>() : select_failures(*job);
}

bool Scheduler::has_waited_for_workers() const {
  const CoreView view = core_->get_view();
  return view.get_awaited_worker_count() == 0 &&
         view.get_time() - view.get_start_time() > 2 * view.get_options().lease_us;
}

uint64_t Scheduler::get_cluster_id() const { return core_->get_view().get_cluster_id(); }

const SchedulerMetrics& Scheduler::get_metrics() const { return core_->get_view().get_metrics(); }

absl::Status Scheduler::check_invariants() const { return core_->check_invariants(); }

}  // namespace handoff
