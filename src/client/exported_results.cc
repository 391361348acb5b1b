#include "client/exported_results.h"

#include <fmt/format.h>

#include "client/receipt_replay.h"
#include "client/result_check.h"
#include "client/scheduler_client.h"
#include "storage/url.h"

namespace handoff {

absl::StatusOr<const pb::JobStatus*> find_live_job(std::span<const pb::JobStatus> jobs, const UrlStore& store,
                                                   const Manifest& manifest, uint64_t definition_digest,
                                                   bool attaches) {
  const ExportingJob& last_job = store.get_last_job();
  const auto is_last = [&](const pb::JobStatus& status) { return shorten_token(status.token()) == last_job.token; };
  // The manifest also names a job that reaches this location by another URL, or through a collector.
  const auto is_writer = [&](const pb::JobStatus& status) {
    return !has_job_ended(status) &&
           (is_last(status) || normalize_url(status.results_url()) == store.get_location() ||
            (manifest.directory_id != 0 && status.results_directory().id() == manifest.directory_id));
  };
  auto job =
      std::ranges::find_if(jobs, [&](const pb::JobStatus& status) { return is_writer(status) && is_last(status); });
  if (job == jobs.end()) job = std::ranges::find_if(jobs, is_writer);
  if (job == jobs.end()) return nullptr;
  const bool has_same_url = normalize_url(job->results_url()) == store.get_location();
  const bool is_same_job = is_last(*job) && has_same_url && last_job.definition_digest == definition_digest;
  if (is_same_job && attaches) return &*job;
  return absl::AlreadyExistsError(fmt::format(
      "{0} {1} job {2} ({3}), which has not ended; {4}, `handoff cancel {2}` stops it, or choose another --results URL",
      store.get_location(),
      has_same_url ? "belongs to"
                   : fmt::format("is, or is a copy of, {}, which has the results of",
                                 job->results_url().empty() ? job->results_directory().path() : job->results_url()),
      job->id(), job->name(),
      is_same_job ? "--resume attaches to it" : fmt::format("`handoff wait {}` waits for it", job->id())));
}

absl::Status record_exported_job(UrlStore& store, const pb::JobStatus& status) {
  const ExportingJob job = store.get_last_job();
  // A later job has recorded these results. One that has run nothing has just compared them.
  if (job.token != shorten_token(status.token()) ||
      status.attempt_count() + status.adopted_task_count() + status.task_counts().skipped() == 0)
    return absl::OkStatus();
  Manifest manifest;
  // Any other client that has created an epoch records the receipts itself.
  const absl::Status update_status =
      store.get_epoch() == job.epoch ? store.begin_update({&status, 1}, &manifest) : absl::AlreadyExistsError("");
  HANDOFF_RETURN_IF_ERROR(absl::IsAlreadyExists(update_status) ? store.read_receipts({&status, 1}, &manifest)
                                                               : update_status);
  absl::Status result;
  if (status.state() == "finished" && store.get_last_job().token == job.token)
    result = check_results_complete(store, &manifest, make_export_key(job.epoch, job.token), status);
  if (!update_status.ok()) return result;
  const absl::Status commit_status = store.commit_update();
  if (!absl::IsAlreadyExists(commit_status)) result.Update(commit_status);
  return result;
}

}  // namespace handoff
