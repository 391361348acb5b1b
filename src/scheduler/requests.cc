#include "scheduler/requests.h"

#include <absl/container/flat_hash_set.h>

#include "base/status.h"
#include "scheduler/digests.h"
#include "scheduler/drain.h"
#include "scheduler/jobs.h"
#include "scheduler/locations.h"
#include "scheduler/persistence.h"
#include "scheduler/queries.h"
#include "scheduler/status.h"
#include "scheduler/tasks.h"
#include "scheduler/transfers.h"
#include "scheduler/uploads.h"

namespace handoff {
namespace {

constexpr uint32_t kMaxResultsPerReply = 4096;
constexpr int kMaxResultAddresses = 4;
constexpr uint32_t kMaxWaitMs = 60000;
// While tasks still run, results are listed at most this often, which batches the collector's syncs and requests.
constexpr TimeUs kCollectIntervalUs = 100 * kMillisecond;
constexpr size_t kResultBatchSize = 64;

void send_reply(State& state, ConnectionId connection, pb::ClientReply& reply) {
  reply.set_cluster_id(state.cluster.cluster_id());
  state.outbox.add_reply(connection, reply);
}

bool is_current_result(const Job& job, const pb::ObjectId& id) {
  return id.job() == job.get_id() && id.object() < job.objects.size() && job.is_pending_result(id.object()) &&
         id.attempt() != 0 && job.ledger.objects[id.object()].attempt == id.attempt();
}

bool has_job_directory(const Job& job, const pb::CollectRequest& request) {
  return job.ledger.totals.results_directory().id() == request.directory().id();
}

void bind_directory(State& state, Job& job, const pb::CollectRequest& request) {
  if (has_job_directory(job, request)) return;
  pb::ResultsDirectory& directory = *job.ledger.totals.mutable_results_directory();
  const bool is_in_use =
      job.graph->get_kept_result_count() + job.counts.delivered_result_count > 0 || has_collector(state, job);
  if (directory.id() != 0 && is_in_use && !request.moves_directory()) return;
  directory = request.directory();
  job.are_totals_dirty = true;
  record_dirty_totals(state);
}

void apply_deliveries(State& state, Job& job, const pb::CollectRequest& request) {
  bind_directory(state, job, request);
  if (!has_job_directory(job, request)) return;
  job.last_collect_at = state.now;
  for (const pb::ObjectId& id : request.delivered()) {
    if (is_current_result(job, id)) set_delivery(state, job, id.object(), Delivery::kDelivered);
  }
  for (const pb::ObjectId& id : request.corrupt()) {
    if (!is_current_result(job, id)) continue;
    for (const WorkerIndex holder : job.objects[id.object()].holders) {
      request_verification(state, state.get_worker(holder), make_key(id.job(), id.object()));
    }
  }
}

void list_results(const State& state, const Job& job, const pb::CollectRequest& request, pb::ClientReply* reply) {
  const absl::flat_hash_set<uint32_t> skipped(request.skipped_objects().begin(), request.skipped_objects().end());
  const uint32_t max_count =
      request.max_count() == 0 ? kMaxResultsPerReply : std::min(request.max_count(), kMaxResultsPerReply);
  for (const ObjectIndex object : job.collectable_results) {
    if (static_cast<uint32_t>(reply->locations_size()) == max_count) return;
    if (skipped.contains(object)) continue;
    pb::ObjectLocation* location = nullptr;
    for (const WorkerIndex holder : job.objects[object].holders) {
      const WorkerEntry& worker = state.get_worker(holder);
      if (!worker.can_serve() || !state.is_responsive(worker) ||
          !worker.has_present_replica(make_key(job.get_id(), object))) {
        continue;
      }
      if (location == nullptr) location = add_location(job, object, reply);
      if (location->addresses_size() < kMaxResultAddresses) location->add_addresses(worker.data_address);
    }
  }
}

void handle_drain(State& state, const pb::DrainWorkerRequest& request, pb::ClientReply* reply) {
  const auto kill_after_ms = request.kill_after_ms() > 0 ? std::optional(request.kill_after_ms()) : std::nullopt;
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (worker.get_name() != request.name()) continue;
    start_drain(state, worker, kill_after_ms);
  }
  pb::ClientReply all;
  list_workers(state, &all);
  for (const pb::WorkerStatus& worker : all.workers()) {
    if (worker.name() == request.name()) *reply->add_workers() = worker;
  }
  if (reply->workers().empty()) reply->set_error(fmt::format("there is no worker named {}", request.name()));
}

// Returns whether it sent the reply.
bool try_answer(State& state, ConnectionId connection, const PendingRequest& pending) {
  const pb::ClientRequest& request = pending.request;
  const bool is_due = state.now >= pending.deadline;
  pb::ClientReply reply;
  Job* job =
      find_requested_job(state, request.has_collect() ? request.collect().job() : request.status().job(), &reply);
  if (job != nullptr && job->is_live()) {
    if (request.has_collect() && has_job_directory(*job, request.collect())) {
      job->last_collect_at = state.now;
      const bool is_batch_due =
          state.now >= pending.received_at + kCollectIntervalUs || job->counts.open_task_count == 0 ||
          job->collectable_results.size() >= kResultBatchSize + request.collect().skipped_objects_size();
      if ((is_due || is_batch_due) && !job->collectable_results.empty())
        list_results(state, *job, request.collect(), &reply);
    }
    if (!is_due && reply.locations().empty()) return false;
    if (request.collect().include_digests() && has_job_directory(*job, request.collect()))
      add_ancestor_digests(*job, connection, &reply);
  }
  if (job != nullptr) *reply.mutable_job_status() = build_job_status(state, *job);
  send_reply(state, connection, reply);
  return true;
}

void answer_submit(State& state, ConnectionId connection, const std::string& token, std::shared_ptr<Job> job) {
  pb::ClientReply reply;
  if (const absl::StatusOr<JobId> id = accept_job(state, token, std::move(job)); id.ok()) {
    // A repeated submit shows that the submitter is still there.
    if (Job* live_job = state.find_live_job(*id)) live_job->uploads.last_request_at = state.now;
    *reply.mutable_job_status() = build_job_status(state, *state.jobs.at(*id));
  } else {
    reply.set_error(std::string(get_message(id.status())));
  }
  send_reply(state, connection, reply);
}

// A worker that has not reported yet may show that this journal is outdated and has already used the next job id.
bool must_defer_submits(const State& state) { return state.is_in_grace_period() && state.now < state.no_submit_before; }

}  // namespace

void handle_submit(State& state, ConnectionId connection, const std::string& token, std::shared_ptr<Job> job) {
  const auto has_token = [&](const auto& entry) { return entry.second->ledger.token == token; };
  if (must_defer_submits(state) && std::ranges::none_of(state.jobs, has_token)) {
    state.pending_submits.push_back({connection, token, std::move(job)});
  } else {
    answer_submit(state, connection, token, std::move(job));
  }
}

void answer_pending_submits(State& state) {
  if (state.pending_submits.empty() || must_defer_submits(state)) return;
  for (PendingSubmit& submit : std::exchange(state.pending_submits, {})) {
    answer_submit(state, submit.connection, submit.token, std::move(submit.job));
  }
}

void drop_pending_requests(State& state, ConnectionId connection) {
  state.pending_requests.erase(connection);
  const auto submit = std::ranges::find(state.pending_submits, connection, &PendingSubmit::connection);
  if (submit == state.pending_submits.end()) return;
  state.outbox.get_effects().released_graphs.push_back(submit->token);
  state.pending_submits.erase(submit);
}

void handle_request(State& state, ConnectionId connection, const pb::ClientRequest& request) {
  pb::ClientReply reply;
  if (request.protocol_version() != kProtocolVersion) {
    reply.set_error(fmt::format("the client has protocol_version={}, and the scheduler has {}",
                                request.protocol_version(), kProtocolVersion));
  } else if (request.cluster_id() != 0 && request.cluster_id() != state.cluster.cluster_id()) {
    reply.set_error(fmt::format("the request is for cluster_id={:016x}", request.cluster_id()));
  } else if (state.has_other_token(request.job_token())) {
    reply.set_error(
        fmt::format("job {} is now another job: the scheduler was restored from an outdated copy of its "
                    "--state-directory, which does not have the job with token={}",
                    request.job_token().job(), request.job_token().token()));
  } else if (request.has_status() || request.has_collect()) {
    Job* job = request.has_collect() ? state.find_live_job(request.collect().job()) : nullptr;
    if (job != nullptr) apply_deliveries(state, *job, request.collect());
    const uint32_t wait_ms = request.has_collect() ? request.collect().wait_ms() : request.status().wait_ms();
    state.pending_requests[connection] = {request, state.now, state.now + std::min(wait_ms, kMaxWaitMs) * kMillisecond};
    return;
  } else if (request.has_cancel() || request.has_upload()) {
    const JobId id = request.has_cancel() ? request.cancel().job() : request.upload().job();
    if (Job* job = find_requested_job(state, id, &reply)) {
      if (job->is_live() && request.has_cancel()) {
        end_job(state, *job, "cancelled");
      } else if (job->is_live()) {
        handle_upload(state, *job, connection, request.upload(), &reply);
      }
      *reply.mutable_job_status() = build_job_status(state, *state.jobs.at(id));
    }
  } else if (request.has_drain_worker()) {
    handle_drain(state, request.drain_worker(), &reply);
  } else {
    answer_query(state, request, &reply);
  }
  send_reply(state, connection, reply);
}

void answer_pending_requests(State& state) {
  absl::erase_if(state.pending_requests,
                 [&](const auto& entry) { return try_answer(state, entry.first, entry.second); });
}

}  // namespace handoff
