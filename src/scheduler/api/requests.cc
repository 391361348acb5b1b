#include "scheduler/api/requests.h"

#include <absl/container/flat_hash_set.h>

#include "base/status.h"
#include "scheduler/api/queries.h"
#include "scheduler/api/status.h"
#include "scheduler/core/locations.h"

namespace handoff {
namespace {

constexpr uint32_t kMaxResultsPerReply = 4096;
constexpr int kMaxResultAddresses = 4;
constexpr uint32_t kMaxWaitMs = 60000;
// While tasks still run, results are listed at most this often, which batches the collector's syncs and requests.
constexpr TimeUs kCollectIntervalUs = 100 * kMillisecond;
constexpr size_t kResultBatchSize = 64;

void list_results(const CoreView& core, const Job& job, const pb::CollectRequest& request, pb::ClientReply* reply) {
  const absl::flat_hash_set<uint32_t> skipped(request.skipped_objects().begin(), request.skipped_objects().end());
  const uint32_t max_count =
      request.max_count() == 0 ? kMaxResultsPerReply : std::min(request.max_count(), kMaxResultsPerReply);
  for (const ObjectIndex object : job.collectable_results) {
    if (static_cast<uint32_t>(reply->locations_size()) == max_count) return;
    if (skipped.contains(object)) continue;
    if (job.is_absent(object)) add_location(job, object, reply);
    auto holders = job.objects[object].holders;
    std::ranges::stable_sort(holders, {},
                             [&](WorkerIndex holder) { return core.get_worker(holder).health.push_failed_until; });
    pb::ObjectLocation* location = nullptr;
    for (const WorkerIndex holder : holders) {
      const WorkerEntry& worker = core.get_worker(holder);
      if (!core.is_source(worker) || !worker.has_present_replica(job.get_key(object))) continue;
      if (location == nullptr) location = add_location(job, object, reply);
      if (location->addresses_size() < kMaxResultAddresses) location->add_addresses(worker.data_address);
    }
  }
}

}  // namespace

void RequestHandler::handle_submit(ConnectionId connection, const std::string& token, std::shared_ptr<Job> job) {
  // The client waits 60 s for the reply.
  const TimeUs timeout_us = std::min(3 * view_.get_options().lease_us, 40 * kSecond);
  PendingSubmit submit = {connection, token, std::move(job), view_.get_time() + timeout_us};
  if (is_submit_due(submit)) return answer_submit(std::move(submit));
  pending_submits_.push_back(std::move(submit));
}

bool RequestHandler::is_submit_due(PendingSubmit& submit) const {
  constexpr TimeUs kCheckIntervalUs = 200 * kMillisecond;
  const TimeUs now = view_.get_time();
  if (!core_.can_submit_job(submit.token, *submit.job) || now < submit.next_check_at) return false;
  submit.next_check_at = now + kCheckIntervalUs;
  return now >= submit.takeover_deadline || !core_.check_held_copies(*submit.job).is_repairing;
}

void RequestHandler::answer_pending_submits() {
  if (pending_submits_.empty()) return;
  for (PendingSubmit& submit : std::exchange(pending_submits_, {})) {
    if (is_submit_due(submit)) {
      answer_submit(std::move(submit));
    } else {
      pending_submits_.push_back(std::move(submit));
    }
  }
}

void RequestHandler::answer_environment_requests() {
  absl::erase_if(environment_requests_, [&](const auto& entry) {
    const auto& [connection, pending] = entry;
    const bool is_complete = core_.is_environment_check_complete(pending.check_index);
    if (!is_complete && view_.get_time() < pending.deadline) return false;
    pb::ClientReply reply;
    if (is_complete) {
      answer_query(core_, pending.request, &reply);
      reply.set_has_pool(pools_.has_active_pool());
      if (reply.environment().empty() && pending.request.environment().requests_worker()) pools_.request_worker();
    } else {
      reply.set_error(
          "a worker has not reported its environment in time, so the results cannot be compared with it. The worker is "
          "paused or unreachable, or a directory of its PATH hangs; repeat the command once it answers or is lost");
    }
    core_.send_reply(connection, reply);
    return true;
  });
}

void RequestHandler::answer_submit(PendingSubmit submit) {
  pb::ClientReply reply;
  if (std::string absence = core_.check_held_copies(*submit.job).absence; !absence.empty()) {
    core_.abandon_submit(submit.token);
    reply.set_submit_wait(std::move(absence));
  } else if (const absl::StatusOr<JobId> id = core_.submit_job(submit.token, std::move(submit.job)); !id.ok()) {
    reply.set_error(std::string(get_message(id.status())));
  } else if (const Job* job = view_.find_job(*id)) {
    *reply.mutable_job_status() = build_job_status(core_, *job);
  } else {
    reply.set_removed_job(*id);
  }
  core_.send_reply(submit.connection, reply);
}

void RequestHandler::handle_request(ConnectionId connection, const pb::ClientRequest& request) {
  pb::ClientReply reply;
  if (request.protocol_version() != kProtocolVersion) {
    reply.set_error(fmt::format("the client has protocol_version={}, and the scheduler has {}",
                                request.protocol_version(), kProtocolVersion));
  } else if (request.cluster_id() != 0 && request.cluster_id() != view_.get_cluster_id()) {
    reply.set_error(fmt::format("the request is for cluster_id={:016x}", request.cluster_id()));
  } else if (view_.has_other_token(request.job_token())) {
    reply.set_error(
        fmt::format("job {} is now another job: the scheduler was restored from an outdated copy of its "
                    "--state-directory, which does not have the job with token={}",
                    request.job_token().job(), request.job_token().token()));
  } else if (const Job* collected = request.has_collect() ? view_.find_live_job(request.collect().job()) : nullptr;
             collected != nullptr && collected->exports_results()) {
    reply.set_error(fmt::format("job {} needs no collector: its workers write the results to {}", collected->get_id(),
                                collected->graph->get_results_url()));
  } else if (request.has_status() || request.has_collect()) {
    if (request.has_collect()) core_.confirm_deliveries(request.collect());
    return add_pending_request(connection, request);
  } else if (request.has_cancel() || request.has_upload()) {
    const JobId id = request.has_cancel() ? request.cancel().job() : request.upload().job();
    if (request.has_cancel()) core_.cancel_job(id);
    if (request.has_upload()) core_.request_uploads(connection, request.upload(), &reply);
    if (const Job* job = find_requested_job(view_, id, &reply))
      *reply.mutable_job_status() = build_job_status(core_, *job);
  } else if (request.has_environment()) {
    // For a worker whose search path is on a hung file system. A client waits at least 10 s for the reply.
    constexpr TimeUs kCheckTimeoutUs = 5 * kSecond;
    environment_requests_[connection] = {request, core_.start_environment_check(), view_.get_time() + kCheckTimeoutUs};
    return;
  } else if (request.has_drain_worker()) {
    handle_drain(request.drain_worker(), &reply);
  } else if (request.has_pool()) {
    pools_.handle_request(connection, request.pool(), &reply);
  } else {
    answer_query(core_, request, &reply);
    for (const PendingSubmit& submit : pending_submits_) {
      if (request.has_jobs() && submit.job->exports_results())
        reply.add_pending_results_urls(submit.job->graph->get_results_url());
    }
  }
  pools_.add_notes(&reply);
  core_.send_reply(connection, reply);
}

void RequestHandler::handle_drain(const pb::DrainWorkerRequest& request, pb::ClientReply* reply) {
  auto& workers = *reply->mutable_draining_workers() = request.followed_workers();
  if (workers.empty()) {
    const auto kill_after_ms = request.has_kill_after_ms() ? std::optional(request.kill_after_ms()) : std::nullopt;
    const auto add_worker = [&](const WorkerEntry& worker) {
      pb::DrainingWorker* draining = workers.Add();
      draining->set_index(worker.index);
      draining->set_loss_count(worker.record.loss_count());
    };
    std::vector<const WorkerEntry*> departed_holders;
    const WorkerEntry* departed = nullptr;  // A lost one if any, because the name does not tell which is meant.
    for (WorkerIndex index = 0; index < view_.get_worker_count(); ++index) {
      const WorkerEntry& worker = view_.get_worker(index);
      if (worker.get_name() != request.name()) continue;
      if (worker.is_live()) {
        core_.drain_worker(index, kill_after_ms);
        add_worker(worker);
      } else if (!worker.record.is_replaced()) {
        if (departed == nullptr || departed->record.is_drained()) departed = &worker;
        if (worker.record.may_have_replicas()) departed_holders.push_back(&worker);
      }
    }
    if (workers.empty() && departed == nullptr)
      return reply->set_error(fmt::format("there is no worker named {}", request.name()));
    if (workers.empty() && !departed->record.is_drained()) {
      return reply->set_error(
          fmt::format("worker {} is lost, so it cannot be drained; repeat the command if it returns", request.name()));
    }
    if (workers.empty() && departed_holders.empty()) add_worker(*departed);
    for (const WorkerEntry* holder : departed_holders) add_worker(*holder);
  }
  for (const pb::DrainingWorker& draining : workers) {
    if (draining.index() >= view_.get_worker_count())
      return reply->set_error(fmt::format("there is no worker with index={}", draining.index()));
    const WorkerEntry& worker = view_.get_worker(draining.index());
    pb::WorkerStatus& status = *reply->add_workers() = describe_worker(worker, core_.get_policy());
    // The worker has restarted, or the journal is from before the drain. Either way, its directory is in use.
    if (worker.is_live() && (worker.record.loss_count() != draining.loss_count() || !worker.record.is_draining()))
      status.set_state("lost");
  }
}

void RequestHandler::handle_disconnect(ConnectionId connection) {
  remove_pending_request(connection);
  environment_requests_.erase(connection);
  pools_.handle_disconnect(connection);
  const auto submit = std::ranges::find(pending_submits_, connection, &PendingSubmit::connection);
  if (submit == pending_submits_.end()) return;
  core_.abandon_submit(submit->token);
  pending_submits_.erase(submit);
}

void RequestHandler::add_pending_request(ConnectionId connection, const pb::ClientRequest& request) {
  remove_pending_request(connection);
  const uint32_t wait_ms = request.has_collect() ? request.collect().wait_ms() : request.status().wait_ms();
  const JobId job = request.has_collect() ? request.collect().job() : request.status().job();
  const TimeUs now = view_.get_time();
  pending_requests_[connection] = {request, job, now, now + std::min(wait_ms, kMaxWaitMs) * kMillisecond, now};
  requests_by_job_.emplace(job, connection);
  requests_by_time_.emplace(now, connection);
}

void RequestHandler::remove_pending_request(ConnectionId connection) {
  const auto node = pending_requests_.extract(connection);
  if (!node) return;
  requests_by_job_.erase({node.mapped().job, connection});
  requests_by_time_.erase({node.mapped().check_at, connection});
}

bool RequestHandler::try_answer(ConnectionId connection, const PendingRequest& pending) {
  const pb::CollectRequest& collect = pending.request.collect();
  const bool is_due = view_.get_time() >= pending.deadline;
  pb::ClientReply reply;
  const Job* job = find_requested_job(view_, pending.job, &reply);
  if (job != nullptr && job->is_live() && !job->is_held()) {
    const bool is_collector = pending.request.has_collect() && core_.attach_collector(collect);
    const bool is_batch_due = view_.get_time() >= pending.received_at + kCollectIntervalUs ||
                              job->counts.open_task_count == 0 ||
                              job->collectable_results.size() >= kResultBatchSize + collect.skipped_objects_size();
    if (is_collector && (is_due || is_batch_due) && !job->collectable_results.empty()) {
      list_results(view_, *job, collect, &reply);
    }
    if (!is_due && reply.locations().empty()) return false;
    if (is_collector && collect.max_count() > 0) reply.set_delivery_error(core_.take_delivery_error(collect));
    if (is_collector && collect.include_digests()) core_.add_digests(connection, pending.job, &reply);
  }
  if (job != nullptr) *reply.mutable_job_status() = build_job_status(core_, *job);
  pools_.add_notes(&reply);
  core_.send_reply(connection, reply);
  return true;
}

void RequestHandler::answer_pending_requests(const absl::btree_set<JobId>& changed_jobs) {
  absl::btree_set<ConnectionId> connections;
  for (const JobId job : changed_jobs) {
    for (auto entry = requests_by_job_.lower_bound({job, 0}); entry != requests_by_job_.end() && entry->first == job;
         ++entry) {
      connections.insert(entry->second);
    }
  }
  for (const auto& [check_at, connection] : requests_by_time_) {
    if (check_at > view_.get_time()) break;
    connections.insert(connection);
  }
  for (const ConnectionId connection : connections) {
    PendingRequest& pending = pending_requests_.at(connection);
    if (try_answer(connection, pending)) {
      remove_pending_request(connection);
    } else if (pending.check_at <= view_.get_time()) {
      requests_by_time_.erase({pending.check_at, connection});
      pending.check_at = pending.request.has_collect()
                             ? std::min(view_.get_time() + kCollectIntervalUs, pending.deadline)
                             : pending.deadline;
      requests_by_time_.emplace(pending.check_at, connection);
    }
  }
}

}  // namespace handoff
