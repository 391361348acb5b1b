#include "client/job_binding.h"

#include <fmt/format.h>

#include <thread>

#include "base/utf8.h"
#include "client/result_directory.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// Longer than the scheduler takes to conclude that the collector of an empty directory is gone.
constexpr TimeUs kMoveTimeoutUs = 4 * kSecond;
constexpr auto kMoveRetryDelay = std::chrono::milliseconds(200);

bool has_results_in_directory(const pb::JobStatus& status) {
  return status.delivered_result_count() + status.kept_result_count() > 0;
}

absl::Status describe_other_directory(const pb::JobStatus& status) {
  const std::string& path = status.results_directory().path();
  return absl::FailedPreconditionError(
      fmt::format("job {} delivers its results to {}, and each of them only once; collect it there. If that directory "
                  "is lost, --overwrite fetches the remaining results",
                  status.id(), path.empty() ? "another directory" : path));
}

JobBinding make_binding(const SchedulerClient& client, const pb::JobStatus& status, const fs::path& directory,
                        const std::shared_ptr<Manifest>& manifest) {
  JobBinding binding{.job = {client.get_cluster_id(), status.id(), shorten_token(status.token())},
                     .manifest = manifest};
  std::error_code error;
  binding.directory.set_id(manifest->directory_id);
  binding.directory.set_path(replace_invalid_utf8(fs::absolute(directory, error).string()));
  return binding;
}

absl::Status register_directory(SchedulerClient& client, const JobBinding& binding, bool moves_directory) {
  pb::ClientRequest request = binding.make_collect_request();
  request.mutable_collect()->set_moves_directory(moves_directory);
  request.mutable_collect()->set_updates_path(true);
  for (const TimeUs deadline_us = get_time_us() + kMoveTimeoutUs;; std::this_thread::sleep_for(kMoveRetryDelay)) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call_until_answered(request));
    absl::Status status = binding.check_status(reply.job_status());
    if (status.ok() || has_results_in_directory(reply.job_status()) || get_time_us() > deadline_us) return status;
  }
}

// Fails if the job of `status`, which has no claim in `directory`, should not get one.
absl::Status check_unclaimed_job(const pb::JobStatus& status, JobKey job, const fs::path& directory,
                                 const Manifest& manifest) {
  const auto& jobs = manifest.is_superseded;
  if (!jobs.contains(job) && manifest.current_tokens.contains(job.without_token())) {
    return absl::FailedPreconditionError(
        fmt::format("{} has the results of another job {}: the scheduler was restored from an outdated copy of its "
                    "--state-directory and has reused the number. Continue the earlier job with `run --resume`",
                    directory.string(), job.job));
  }
  if (has_job_ended(status)) return absl::OkStatus();
  // A job of release 0.2.0 has lines without a token, and has never had a claim.
  const auto entry = jobs.find(job.without_token());
  if (jobs.contains(job) || (entry != jobs.end() && entry->second)) return describe_lost_claim(directory, job.job);
  return entry == jobs.end() && has_results_in_directory(status) ? describe_other_directory(status) : absl::OkStatus();
}

// Calls `add_page` with each page of a listing of `job`. `select_request` selects the listing.
absl::Status fetch_listing(SchedulerClient& client, JobId job, pb::ListRequest* (pb::ClientRequest::*select_request)(),
                           absl::FunctionRef<void(const pb::ClientReply&)> add_page) {
  pb::ClientRequest request;
  pb::ListRequest& listing = *(request.*select_request)();
  listing.set_job(job);
  do {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call_until_answered(request));
    add_page(reply);
    listing.set_offset(reply.next_offset());
  } while (listing.offset() != 0);
  return absl::OkStatus();
}

absl::Status check_overwritten_paths(SchedulerClient& client, const JobBinding& binding) {
  pb::ClientRequest request;
  request.set_source_paths_of_job(binding.job.job);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call_until_answered(request));
  JobSources sources;
  sources.add_paths(reply.source_paths());
  // These may have moved since the submit, and a graph of release 0.4.0 has no source paths.
  for (const auto& [object, path] : binding.claim->get_record().upload_paths) sources.paths.push_back(path);
  return ResultDirectory::check_claimed_paths(*binding.claim, sources, binding.manifest.get());
}

// For a job that was submitted without a results directory.
absl::Status record_outside_state(SchedulerClient& client, const pb::JobStatus& status, const fs::path& directory,
                                  Manifest* manifest) {
  const uint64_t token = shorten_token(status.token());
  if (manifest->outside.submits.contains(token)) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const pb::OutsideState state, fetch_outside_state(client, status.id()));
  return ResultDirectory::append_lines(directory, manifest, [&] {
    return manifest->outside.format_submit_lines(token, status.submitted_at_unix_ms() * 1'000'000, state);
  });
}

// Fails if the job of `status` is live and has a path of `claim`. It has lost its own claim, because the directory was
// restored to a time before the job, or the scheduler to a time before its end.
absl::Status check_unrecorded_job(SchedulerClient& client, const pb::JobStatus& status, const ResultClaim& claim,
                                  const Manifest& manifest) {
  if (has_job_ended(status) || manifest.directory_id == 0 || status.results_directory().id() != manifest.directory_id ||
      !check_original_directory(status, claim.get_directory(), manifest).ok()) {
    return absl::OkStatus();
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_result_paths(client, status.id()));
  const std::optional<std::string> shared_path = claim.find_overlapping_path(paths);
  if (!shared_path) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("job {0} ({1}) has not ended and also delivers {2} to {3}, which has no claim of it; `handoff "
                  "collect {0} --results DIR --overwrite` continues it, and `handoff cancel {0}` stops it",
                  status.id(), status.name(), *shared_path, claim.get_directory().string()));
}

absl::StatusOr<std::unique_ptr<ResultClaim>> claim_result_paths(SchedulerClient& client, JobKey job,
                                                                const fs::path& directory, bool may_overwrite) {
  ClaimRecord record{.token = job.token, .job = job.job, .may_overwrite = may_overwrite};
  HANDOFF_ASSIGN_OR_RETURN(record.result_paths, list_result_paths(client, job.job));
  return ResultClaim::acquire(directory, std::move(record),
                              {/*attaches=*/true, make_job_lister(client), client.get_observer().on_notice});
}

}  // namespace

absl::Status check_original_directory(const pb::JobStatus& status, const fs::path& directory,
                                      const Manifest& manifest) {
  const pb::ResultsDirectory& original = status.results_directory();
  std::error_code error;
  if ((has_job_ended(status) && !is_job_held(status)) || original.id() == 0 || original.id() != manifest.directory_id ||
      fs::equivalent(original.path(), directory, error)) {
    return absl::OkStatus();
  }
  const absl::StatusOr<Manifest> original_manifest = load_manifest(original.path());
  if (!original_manifest.ok() || original_manifest->directory_id != original.id()) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("{0} is a copy of {1}, the results directory of job {2}, which is {3}. Continue there, rename or "
                  "delete {1} to continue in the copy, or end the job with `handoff cancel {2}`",
                  directory.string(), original.path(), status.id(), status.state()));
}

absl::StatusOr<std::vector<std::string>> list_result_paths(SchedulerClient& client, JobId job) {
  std::vector<std::string> paths;
  HANDOFF_RETURN_IF_ERROR(
      fetch_listing(client, job, &pb::ClientRequest::mutable_results, [&](const pb::ClientReply& page) {
        paths.insert(paths.end(), page.result_paths().begin(), page.result_paths().end());
      }));
  return paths;
}

absl::StatusOr<pb::OutsideState> fetch_outside_state(SchedulerClient& client, JobId job) {
  pb::OutsideState state;
  HANDOFF_RETURN_IF_ERROR(fetch_listing(client, job, &pb::ClientRequest::mutable_outside_state,
                                        [&](const pb::ClientReply& page) { state.MergeFrom(page.outside_state()); }));
  return state;
}

pb::ClientRequest JobBinding::make_collect_request() const {
  pb::ClientRequest request;
  request.mutable_collect()->set_job(job.job);
  request.mutable_collect()->set_max_count(1);  // 0 would mean no limit.
  *request.mutable_collect()->mutable_directory() = directory;
  return request;
}

absl::Status JobBinding::check_status(const pb::JobStatus& status) const {
  const bool is_bound = has_job_ended(status) || status.results_directory().id() == directory.id();
  return is_bound ? absl::OkStatus() : describe_other_directory(status);
}

absl::Status check_unclaimed_jobs(SchedulerClient& client, const ResultClaim& claim, const Manifest& manifest) {
  pb::ClientRequest request;
  request.mutable_jobs();
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call_until_answered(request));
  for (const pb::JobStatus& status : reply.jobs()) {
    HANDOFF_RETURN_IF_ERROR(check_unrecorded_job(client, status, claim, manifest));
    // A job that a collector has bound to a directory has a claim there.
    if (std::ranges::count(reply.legacy_jobs(), status.id()) == 0 || status.results_directory().id() != 0) continue;
    const bool is_in_manifest = manifest.is_superseded.contains({client.get_cluster_id(), status.id()});
    if (!is_in_manifest && has_results_in_directory(status)) continue;
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_result_paths(client, status.id()));
    const std::optional<std::string> shared_path = claim.find_overlapping_path(paths);
    if (!shared_path) continue;
    return absl::AlreadyExistsError(
        fmt::format("job {0} ({1}), which an earlier release submitted, has not ended and also has the result {2}; "
                    "`handoff collect {0} --results DIR` continues it, and `handoff cancel {0}` stops it",
                    status.id(), status.name(), *shared_path));
  }
  return absl::OkStatus();
}

absl::StatusOr<JobBinding> bind_claimed_job(SchedulerClient& client, const pb::JobStatus& status,
                                            std::shared_ptr<ResultClaim> claim,
                                            const std::shared_ptr<Manifest>& manifest) {
  const fs::path& directory = claim->get_directory();
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::update_identified_manifest(directory, manifest.get()));
  JobBinding binding = make_binding(client, status, directory, manifest);
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::record_job(directory, binding.job));
  HANDOFF_RETURN_IF_ERROR(register_directory(client, binding, /*moves_directory=*/false));
  binding.claim = std::move(claim);
  return binding;
}

absl::StatusOr<JobBinding> bind_job(SchedulerClient& client, JobId job, const fs::path& directory, bool overwrite) {
  HANDOFF_ASSIGN_OR_RETURN(pb::JobStatus status, client.poll_status(job, 0));
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::prepare(directory));
  const auto manifest = std::make_shared<Manifest>();
  // A claim exists before the manifest names its job, and is released only after the job's end.
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::update_identified_manifest(directory, manifest.get()));
  if (!overwrite) HANDOFF_RETURN_IF_ERROR(check_original_directory(status, directory, *manifest));
  JobBinding binding = make_binding(client, status, directory, manifest);
  absl::StatusOr<std::unique_ptr<ResultClaim>> claim = ResultClaim::open(directory, binding.job.token);
  const bool is_unclaimed = absl::IsNotFound(claim.status());
  if (is_unclaimed) {
    HANDOFF_ASSIGN_OR_RETURN(status, client.poll_status(job, 0));
    if (!overwrite) HANDOFF_RETURN_IF_ERROR(check_unclaimed_job(status, binding.job, directory, *manifest));
  }
  HANDOFF_RETURN_IF_ERROR(register_directory(client, binding, overwrite));
  if (is_unclaimed) {
    claim =
        claim_result_paths(client, binding.job, directory, manifest->overwriting_job == binding.job.without_token());
  }
  HANDOFF_ASSIGN_OR_RETURN(binding.claim, std::move(claim));
  // Only the submitter's claim has a definition. A held job can now be taken over from this directory.
  if (binding.claim->get_record().definition_digest == 0 &&
      (!has_job_ended(status) || (is_job_held(status) && !manifest->is_superseded.contains(binding.job))))
    HANDOFF_RETURN_IF_ERROR(record_outside_state(client, status, directory, manifest.get()));
  binding.is_read_only = is_unclaimed && has_job_ended(status);
  if (has_job_ended(status)) return binding;
  if (overwrite) HANDOFF_RETURN_IF_ERROR(check_overwritten_paths(client, binding));
  HANDOFF_RETURN_IF_ERROR(binding.claim->evict_previous_owners());
  if (overwrite) HANDOFF_RETURN_IF_ERROR(binding.claim->allow_overwrite());
  HANDOFF_RETURN_IF_ERROR(overwrite ? ResultDirectory::allow_overwrite(directory, binding.job)
                                    : ResultDirectory::record_job(directory, binding.job));
  return binding;
}

}  // namespace handoff
