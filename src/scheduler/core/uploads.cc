#include "scheduler/core/uploads.h"

#include "base/units.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/health.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/locations.h"
#include "scheduler/core/missing_objects.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

constexpr size_t kMaxUploadsInFlight = 64;
constexpr TimeUs kUploadTimeoutUs = 60 * kSecond;

bool needs_push(const Job& job, ObjectIndex upload) {
  const Object& entry = job.objects[upload];
  return entry.holders.size() == entry.silent_count && entry.is_needed() && !job.has_stored_copy(upload);
}

uint32_t count_open_files(const Job& job) { return job.counts.open_upload_count - job.counts.open_kept_result_count; }

// Requires that the upload of `object` is in flight.
WorkerEntry& find_upload_target(const State& state, const Job& job, ObjectIndex object) {
  return state.get_worker(*std::ranges::find_if(job.objects[object].holders, [&](WorkerIndex holder) {
    const auto& downloads = state.get_worker(holder).downloads;
    const auto download = downloads.find(job.get_key(object));
    return download != downloads.end() && download->second.source == kClientSource;
  }));
}

// An upload takes its turn in the serial order, like the output of a task.
WorkerEntry* choose_upload_target(State& state, Job& job, ObjectIndex object, bool has_lasting_failure) {
  const auto bytes =
      static_cast<int64_t>(job.get_size(object)) * job.get_booked_copy_count(job.graph->get_producer(object));
  const bool may_start = state.activity_count == 0 && state.stall.is_exhausted && state.stall.is_forcing;
  if (!may_start && !is_admitted(state, job, job.graph->get_producer(object), bytes)) return nullptr;
  WorkerEntry* target = choose_copy_target(state, job, object);
  if (!has_lasting_failure || target == nullptr || target->health.push_failed_until == 0) return target;
  WorkerEntry* alternative = choose_target_for_client(state, job, object);
  return alternative != nullptr ? alternative : target;
}

std::optional<ObjectIndex> find_unplaced_upload(const Job& job) {
  for (const auto& [rank, object] : job.uploads.unplaced) {
    if (needs_push(job, object)) return object;
  }
  return std::nullopt;
}

void place_uploads(State& state, Job& job, bool has_lasting_failure) {
  JobUploads& uploads = job.uploads;
  auto& unplaced = uploads.unplaced;
  for (; !unplaced.empty() && uploads.in_flight.size() < kMaxUploadsInFlight; unplaced.erase(unplaced.begin())) {
    const ObjectIndex object = unplaced.begin()->second;
    if (!needs_push(job, object)) continue;
    WorkerEntry* target = choose_upload_target(state, job, object, has_lasting_failure);
    if (target == nullptr) return;
    start_download(state, job, object, *target, kClientSource, true);
    uploads.in_flight[object] = 0;
    state.uploading_jobs.insert(job.get_id());
  }
}

// Reopens lost uploads if `has_submitter`. Returns for how many [files] the submitter must stay: those that are not
// saved, and those that are lost or whose holders are all disconnected.
uint32_t review_uploads(State& state, Job& job, bool has_submitter, bool stays_attached) {
  if (has_submitter) {
    std::vector<ObjectIndex> missing_objects;
    for (const auto& [key, deadline] : get_missing_objects(state, job)) missing_objects.push_back(get_index(key));
    for (const ObjectIndex object : missing_objects) reopen_lost_upload(state, job, object);
  }
  // The scan of all uploads runs only when the submitter would otherwise leave.
  if (count_open_files(job) > 0 || stays_attached) return count_open_files(job);
  uint32_t remaining_count = 0;
  for (const UploadRecord& upload : job.graph->get_uploads()) {
    const auto can_serve_upload = [&](WorkerIndex holder) {
      const WorkerEntry& worker = state.get_worker(holder);
      return worker.can_serve() && worker.has_present_replica(job.get_key(upload.object));
    };
    const Object& entry = job.objects[upload.object];
    if (job.can_recompute(upload.object) || job.uploads.unavailable.contains(upload.object)) continue;
    if (!entry.is_needed() || job.has_stored_copy(upload.object) ||
        std::ranges::any_of(entry.holders, can_serve_upload))
      continue;
    if (has_submitter) reopen_lost_upload(state, job, upload.object);
    ++remaining_count;
  }
  return remaining_count;
}

void cancel_all_pushes(State& state, Job& job) {
  while (!job.uploads.in_flight.empty()) cancel_push(state, job, job.uploads.in_flight.begin()->first);
}

// Undoes reopen_lost_upload for the [files] that have not arrived again.
void close_reopened_uploads(State& state, Job& job) {
  std::vector<ObjectIndex> objects;
  std::ranges::copy(job.uploads.in_flight | std::views::keys, std::back_inserter(objects));
  std::ranges::copy(job.uploads.unplaced | std::views::values, std::back_inserter(objects));
  for (const ObjectIndex object : objects) {
    const TaskIndex task = job.graph->get_producer(object);
    if (!was_upload_reopened(job, object) || job.is_kept(task) || job.get_row(task).state != TaskState::kSaving)
      continue;
    cancel_push(state, job, object);
    job.uploads.unplaced.erase({job.get_rank(task), object});
    mark_saved(state, job, task);
    state.worklists.lost_objects.push_back(job.get_key(object));
  }
}

// end_completed_jobs stops the job's tasks, and fails it once its results are collected.
void abort_submit(State& state, Job& job, const std::string& error) {
  if (!job.totals.submit_error().empty()) return;
  state.change_totals(job).set_submit_error(error);
  record_changed_totals(state);
  cancel_all_pushes(state, job);
  state.worklists.changed_jobs.insert(job.get_id());
}

// Stops and holds the job if its pushes have long failed, and no other worker can help. That would end its
// running tasks, so the timeout does not run while it has any.
void check_failing_upload(State& state, Job& job, ObjectIndex object, const WorkerEntry& target, uint64_t duration_us) {
  if (job.assigned_cpus > 0) {
    job.uploads.failures = {};
    return;
  }
  const TimeUs timeout_us = get_client_transfer_timeout(state);
  if (extend_failure_streak(state, job.uploads.failures) < timeout_us || std::cmp_less(duration_us, timeout_us)) return;
  if (has_untried_worker(state, job, object, job.uploads.failures)) return;
  state.change_totals(job).set_has_blocked_upload(job.counts.attempt_count > 0);
  // A resume finds a held job by its results directory.
  const std::string resume_hint =
      job.counts.attempt_count > 0 && job.totals.results_directory().id() == 0
          ? fmt::format(". To keep its finished tasks, run `handoff collect {} --results DIR` before the resume",
                        job.get_id())
          : "";
  abort_submit(state, job,
               fmt::format("cannot upload {}: transfers to worker {} at {} have failed for {}, and no worker that the "
                           "client reaches has space for it. Open that port to the client, or add a worker{}",
                           job.graph->get_object_name(object), target.get_name(), target.data_address,
                           format_duration(timeout_us), resume_hint));
}

// Whether bytes of any push have arrived that its worker still has.
bool has_advancing_push(const State& state, const Job& job) {
  return std::ranges::any_of(job.uploads.in_flight | std::views::keys, [&](ObjectIndex object) {
    return find_upload_target(state, job, object).downloads.at(job.get_key(object)).received_bytes > 0;
  });
}

}  // namespace

void reopen_lost_upload(State& state, Job& job, ObjectIndex object) {
  const TaskIndex task = job.graph->get_producer(object);
  if (state.is_in_grace_period() || !job.is_upload(task) || job.get_row(task).state != TaskState::kDone ||
      !job.objects[object].is_needed() || job.has_copy(object) || job.has_kept_exports(task) ||
      job.uploads.unavailable.contains(object)) {
    return;
  }
  TaskRow row = job.get_row(task);
  row.state = TaskState::kSaving;
  ++row.loss_count;
  update_task(state, job, task, row);
  for (const ObjectIndex output : job.get_outputs(task)) {
    end_missing_wait(state, job, output);
    state.worklists.lost_objects.push_back(job.get_key(output));
  }
}

void await_attached_client(const State& state, Job& job) { job.uploads.attached_until = state.now + kUploadTimeoutUs; }

void handle_upload(State& state, Job& job, ConnectionId connection, const pb::UploadRequest& request,
                   pb::ClientReply* reply) {
  if (!request.submit_error().empty()) abort_submit(state, job, request.submit_error());
  if (!job.totals.submit_error().empty()) return;
  JobUploads& uploads = job.uploads;
  uploads.last_request_at = state.now;
  if (request.stays_attached()) {
    await_attached_client(state, job);
    if (!job.totals.has_attached_client()) {
      state.change_totals(job).set_has_attached_client(true);
      record_changed_totals(state);
    }
  }
  for (const pb::UnavailableUpload& upload : request.unavailable()) {
    if (!uploads.in_flight.contains(upload.object())) continue;
    uploads.unavailable[upload.object()] = upload.cause();
    cancel_push(state, job, upload.object());
    state.worklists.lost_objects.push_back(job.get_key(upload.object()));
  }
  for (const pb::ObjectId& id : request.failed()) {
    const auto upload = uploads.in_flight.find(id.object());
    if (upload == uploads.in_flight.end() || upload->second == 0) continue;
    WorkerEntry& target = find_upload_target(state, job, id.object());
    record_push_failure(state, target);
    delete_replica(state, job, id.object(), target, DeleteReason::kIncomplete);
    if (has_advancing_push(state, job)) uploads.failures = {};
    check_failing_upload(state, job, id.object(), target, request.failure_duration_us());
    if (!job.totals.submit_error().empty()) return;
  }
  place_uploads(state, job, std::cmp_greater_equal(request.failure_duration_us(), 3 * state.options.lease_us / 2));
  // A push that the submitter completed may have gone to an earlier Fetch, whose replica was then deleted.
  const bool is_stalled = state.now - uploads.last_progress_at > state.options.lease_us;
  for (auto& [object, informed_connection] : uploads.in_flight) {
    if (std::exchange(informed_connection, connection) == connection && !is_stalled) continue;
    uploads.last_progress_at = state.now;
    add_location(job, object, reply)->add_addresses(find_upload_target(state, job, object).data_address);
  }
  // A request on an abandoned connection can arrive after the submitter has left. Each connection has at most one such
  // request, so only a second request in a row on one connection shows that the submitter is still there.
  reply->set_remaining_upload_count(
      review_uploads(state, job, uploads.polling_connection == connection, request.stays_attached()));
  reply->set_remaining_kept_result_count(job.counts.open_kept_result_count);
  uploads.polling_connection = reply->remaining_upload_count() > 0 || request.stays_attached() ? connection : 0;
}

void cancel_push(State& state, Job& job, ObjectIndex object) {
  if (job.uploads.in_flight.contains(object))
    delete_replica(state, job, object, find_upload_target(state, job, object), DeleteReason::kIncomplete);
}

void check_submitter(State& state, Job& job) {
  const JobUploads& uploads = job.uploads;
  // A push can outlast its upload, if the silent holder that it was to replace has returned.
  if (job.counts.open_upload_count == 0 && uploads.in_flight.empty()) state.uploading_jobs.erase(job.get_id());
  const TimeUs last_contact_at = std::max({uploads.last_request_at, uploads.last_progress_at, state.no_loss_before});
  if (state.now < last_contact_at + kUploadTimeoutUs || !job.totals.submit_error().empty()) return;
  if (count_open_files(job) > 0) close_reopened_uploads(state, job);
  if (count_open_files(job) == 0) return cancel_all_pushes(state, job);
  const std::optional<ObjectIndex> object =
      uploads.in_flight.empty() ? find_unplaced_upload(job) : uploads.in_flight.begin()->first;
  if (!object) return;
  abort_submit(state, job,
               fmt::format("{} input files were not uploaded, such as {}: the submitter was silent for {}",
                           job.counts.open_upload_count, job.graph->get_object_name(*object),
                           format_duration(kUploadTimeoutUs)));
}

void summarize_uploads(const Job& job, bool is_ending, pb::JobStatus* status) {
  status->set_unsaved_file_count(count_open_files(job));
  status->set_upload_error(job.totals.submit_error());
  // An unavailable upload is not open, so that its consumers can fail.
  for (const auto& [object, cause] : job.uploads.unavailable) {
    if (!status->upload_error().empty()) return;
    if (!job.can_recompute(object) && !was_upload_reopened(job, object))
      status->set_upload_error("the client " + cause);
  }
  if (is_ending && status->upload_error().empty() && count_open_files(job) > 0)
    status->set_upload_error(fmt::format("the job ended before the upload of {} input files", count_open_files(job)));
}

}  // namespace handoff
