#include "scheduler/requests.h"

#include <absl/container/flat_hash_set.h>

#include "base/status.h"
#include "base/units.h"
#include "scheduler/digests.h"
#include "scheduler/directory.h"
#include "scheduler/drain.h"
#include "scheduler/jobs.h"
#include "scheduler/missing_objects.h"
#include "scheduler/persistence.h"
#include "scheduler/queries.h"
#include "scheduler/replication.h"
#include "scheduler/status.h"
#include "scheduler/tasks.h"
#include "scheduler/transfers.h"

namespace handoff {
namespace {

constexpr size_t kMaxUploadsInFlight = 64;
constexpr TimeUs kUploadTimeoutUs = 60 * kSecond;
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

pb::ObjectLocation* add_location(const Job& job, ObjectIndex object, pb::ClientReply* reply) {
  pb::ObjectLocation* location = reply->add_locations();
  to_proto(ObjectId{job.get_id(), object, job.ledger.objects[object].attempt}, location->mutable_id());
  to_proto(job.ledger.objects[object].get_content(), location->mutable_content());
  location->set_path(job.graph->get_object_name(object));
  location->set_fingerprint(job.graph->get_fingerprint(job.graph->get_producer(object)));
  return location;
}

// Requires that the upload of `object` is in flight.
WorkerEntry& find_upload_target(const State& state, const Job& job, ObjectIndex object) {
  return state.get_worker(*std::ranges::find_if(job.objects[object].holders, [&](WorkerIndex holder) {
    const auto& downloads = state.get_worker(holder).transfers.downloads;
    const auto download = downloads.find(make_key(job.get_id(), object));
    return download != downloads.end() && download->second.source == kClientSource;
  }));
}

void place_uploads(State& state, Job& job) {
  JobUploads& uploads = job.uploads;
  for (; !uploads.unplaced.empty() && uploads.in_flight.size() < kMaxUploadsInFlight; uploads.unplaced.pop_front()) {
    const ObjectIndex object = uploads.unplaced.front();
    if (!job.objects[object].holders.empty() || !job.objects[object].is_needed()) continue;
    WorkerEntry* target = choose_copy_target(state, job, object, true);
    if (target == nullptr) return;
    add_incoming_replica(state, job, object, *target);
    attach_download(state, *target, make_key(job.get_id(), object), kClientSource);
    uploads.in_flight[object] = 0;
  }
}

// Once a holder has returned with the object, the submitter may leave without completing its push.
void drop_redundant_uploads(State& state, Job& job) {
  for (const auto& [object, connection] : absl::btree_map(job.uploads.in_flight)) {
    if (job.objects[object].present_count > 0)
      delete_replica(state, job, object, find_upload_target(state, job, object));
  }
}

// Makes the submitter push `object` again if it is a saved upload that is needed and has lost every replica.
void reopen_lost_upload(State& state, Job& job, ObjectIndex object) {
  const TaskIndex task = job.graph->get_producer(object);
  if (state.is_in_grace_period() || !job.is_upload(task) || job.ledger.tasks[task].state != TaskState::kDone ||
      !job.objects[object].is_needed() || job.objects[object].present_count > 0) {
    return;
  }
  set_task_state(state, job, task, TaskState::kSaving);
  for (const ObjectIndex output : job.get_outputs(task)) {
    end_missing_wait(state, job, output);
    state.worklists.lost_objects.push_back(make_key(job.get_id(), output));
  }
}

// Reopens lost uploads, and returns for how many the submitter must stay: those that are not saved, and those whose
// holders are all disconnected and may be lost next.
uint32_t review_uploads(State& state, Job& job) {
  std::vector<ObjectIndex> missing_objects;
  for (const auto& [key, deadline] : get_missing_objects(state, job)) missing_objects.push_back(get_index(key));
  for (const ObjectIndex object : missing_objects) reopen_lost_upload(state, job, object);
  // The scan of all uploads runs only when the submitter would otherwise leave.
  if (job.uploads.open_task_count > 0) return job.uploads.open_task_count;
  uint32_t remaining_count = 0;
  for (const UploadRecord& upload : job.graph->get_uploads()) {
    const auto can_serve_upload = [&](WorkerIndex holder) {
      const WorkerEntry& worker = state.get_worker(holder);
      return worker.can_serve() && worker.has_present_replica(make_key(job.get_id(), upload.object));
    };
    const Object& entry = job.objects[upload.object];
    if (!entry.is_needed() || std::ranges::any_of(entry.holders, can_serve_upload)) continue;
    reopen_lost_upload(state, job, upload.object);
    ++remaining_count;
  }
  return remaining_count;
}

void handle_upload(State& state, Job& job, ConnectionId connection, const pb::UploadRequest& request,
                   pb::ClientReply* reply) {
  JobUploads& uploads = job.uploads;
  uploads.last_request_at = state.now;
  for (const pb::ObjectId& id : request.failed()) {
    const auto upload = uploads.in_flight.find(id.object());
    if (upload == uploads.in_flight.end() || upload->second == 0) continue;
    WorkerEntry& target = find_upload_target(state, job, id.object());
    target.transfers.avoided_until = state.now + 6 * state.options.lease_us;
    delete_replica(state, job, id.object(), target);
  }
  place_uploads(state, job);
  // A push that the submitter completed may have gone to an earlier Fetch, whose replica was then deleted.
  const bool is_stalled = state.now - uploads.last_progress_at > state.options.lease_us;
  for (auto& [object, informed_connection] : uploads.in_flight) {
    if (std::exchange(informed_connection, connection) == connection && !is_stalled) continue;
    uploads.last_progress_at = state.now;
    add_location(job, object, reply)->add_addresses(find_upload_target(state, job, object).data_address);
  }
  reply->set_remaining_upload_count(review_uploads(state, job));
}

bool is_current_result(const Job& job, const pb::ObjectId& id) {
  return id.job() == job.get_id() && id.object() < job.objects.size() && job.is_pending_result(id.object()) &&
         id.attempt() != 0 && job.ledger.objects[id.object()].attempt == id.attempt();
}

void apply_deliveries(State& state, Job& job, const pb::CollectRequest& request) {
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
    if (request.has_collect()) {
      job->last_collect_at = state.now;
      const bool is_batch_due =
          state.now >= pending.received_at + kCollectIntervalUs || job->counts.open_task_count == 0 ||
          job->collectable_results.size() >= kResultBatchSize + request.collect().skipped_objects_size();
      if ((is_due || is_batch_due) && !job->collectable_results.empty())
        list_results(state, *job, request.collect(), &reply);
    }
    if (!is_due && reply.locations().empty()) return false;
    if (request.collect().include_digests()) add_ancestor_digests(*job, connection, &reply);
  }
  if (job != nullptr) *reply.mutable_job_status() = build_job_status(state, *job);
  send_reply(state, connection, reply);
  return true;
}

}  // namespace

void handle_submit(State& state, ConnectionId connection, const std::string& token, std::shared_ptr<Job> job) {
  pb::ClientReply reply;
  if (const absl::StatusOr<JobId> id = accept_job(state, token, std::move(job)); id.ok()) {
    *reply.mutable_job_status() = build_job_status(state, *state.jobs.at(*id));
  } else {
    reply.set_error(std::string(get_message(id.status())));
  }
  send_reply(state, connection, reply);
}

void handle_request(State& state, ConnectionId connection, const pb::ClientRequest& request) {
  pb::ClientReply reply;
  if (request.protocol_version() != kProtocolVersion) {
    reply.set_error(fmt::format("the client has protocol_version={}, and the scheduler has {}",
                                request.protocol_version(), kProtocolVersion));
  } else if (request.cluster_id() != 0 && request.cluster_id() != state.cluster.cluster_id()) {
    reply.set_error(fmt::format("the request is for cluster_id={:016x}", request.cluster_id()));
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

void expire_uploads(State& state) {
  for (Job* job : std::vector(state.live_jobs)) {
    drop_redundant_uploads(state, *job);
    const JobUploads& uploads = job->uploads;
    const TimeUs last_contact_at = std::max({uploads.last_request_at, uploads.last_progress_at, state.no_loss_before});
    if (state.now < last_contact_at + kUploadTimeoutUs) continue;
    const auto unplaced = std::ranges::find_if(uploads.unplaced, [&](ObjectIndex object) {
      return job->objects[object].holders.empty() && job->objects[object].is_needed();
    });
    if (uploads.in_flight.empty() && unplaced == uploads.unplaced.end()) continue;
    const ObjectIndex object = uploads.in_flight.empty() ? *unplaced : uploads.in_flight.begin()->first;
    add_job_error(
        state, *job,
        fmt::format("{} input files were not uploaded, such as {}: the submitter was silent for {}",
                    uploads.open_task_count, job->graph->get_object_name(object), format_duration(kUploadTimeoutUs)));
    end_job(state, *job, "failed");
  }
}

}  // namespace handoff
