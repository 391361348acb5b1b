#include "cli/job_preparation.h"

#include <fmt/format.h>

#include "base/file.h"
#include "base/sleep.h"
#include "cli/printer.h"
#include "cli/resume_planning.h"
#include "client/collector.h"
#include "client/exported_results.h"
#include "client/external_checks.h"
#include "client/external_fingerprints.h"
#include "client/held_job.h"
#include "client/result_directory.h"
#include "client/store_check.h"
#include "client/unselected_results.h"
#include "client/url_paths.h"
#include "job/resumed_graph.h"
#include "job/summary_task.h"
#include "storage/url.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

ClaimRecord make_claim_record(const CompiledJob& job, const std::string& token, bool resume) {
  ClaimRecord record{.token = shorten_token(token),
                     .definition_digest = hash_job_definition(*job.graph),
                     .may_overwrite = resume,
                     .result_paths = list_results(*job.graph)};
  for (const auto& [object, path] : job.upload_paths) record.upload_paths[object] = fs::absolute(path);
  return record;
}

JobSources list_sources(const CompiledJob& job) {
  JobSources sources;
  sources.add_paths(job.graph->get_data().source_paths);
  return sources;
}

// The job's own results and metadata would change the content of such an upload.
absl::Status check_directory_outside_uploads(const CompiledJob& job, const fs::path& directory) {
  std::error_code error;
  const fs::path location = fs::weakly_canonical(fs::absolute(directory, error), error);
  for (const auto& [object, path] : job.upload_paths) {
    if (!fs::is_directory(path, error)) continue;
    for (fs::path ancestor = location; ancestor.has_relative_path(); ancestor = ancestor.parent_path()) {
      if (!fs::equivalent(ancestor, path, error)) continue;
      return absl::InvalidArgumentError(
          fmt::format("--results {} lies in {}, the directory of {}, which must not change; choose a --results "
                      "directory outside it",
                      directory.string(), path, job.graph->get_object_name(object)));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> fetch_definition_digest(const CommonArguments& common, JobId job) {
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  pb::ClientRequest request;
  request.set_definition_of_job(job);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client->call_until_answered(request));
  return reply.definition_digest();
}

// Compares the job with the live one that has `id`, `token` and the same definition. Fails if that has results and the
// job does not say what they were made from.
absl::Status prepare_attach(const CommonArguments& common, const JobArguments& arguments, JobId id, uint64_t token,
                            PreparedJob& prepared) {
  const Manifest& manifest = *prepared.manifest;
  CompiledJob& job = prepared.resumed.job;
  const auto is_own_result = [&](const auto& entry) {
    return entry.second.job.token == token || manifest.is_kept(token, entry.second);
  };
  HANDOFF_RETURN_IF_ERROR(
      add_context(check_external_table(job, std::ranges::any_of(manifest.results, is_own_result), print_notice),
                  fmt::format("job {0} is the same job and has not ended; `handoff {1}` continues it", id,
                              fmt::format(fmt::runtime(prepared.claim ? "collect {} --results DIR" : "wait {}"), id))));
  HANDOFF_RETURN_IF_ERROR(resolve_fingerprints(manifest, std::nullopt, /*choices=*/{}, &job).status());
  prepared.attached_job = id;
  HANDOFF_ASSIGN_OR_RETURN(prepared.comparison, compare_attached_job(common, arguments, prepared));
  return absl::OkStatus();
}

// Reduces the job to the tasks that have to run, and records that in its store.
absl::Status plan_submit(const CommonArguments& common, const JobArguments& arguments,
                         const std::vector<ClaimRecord>& other_claims, PreparedJob& prepared) {
  const CompiledJob& job = prepared.resumed.job;
  ResultStore& store = *prepared.store;
  if (arguments.resume || (job.complete_graph != nullptr && !prepared.manifest->results.empty())) {
    const auto plan_job = arguments.resume ? resume_job : plan_selection;
    HANDOFF_ASSIGN_OR_RETURN(prepared.resumed, plan_job(common, arguments, job, store, prepared.manifest.get()));
  } else {
    // Such a job keeps no result, so it needs no choice.
    HANDOFF_ASSIGN_OR_RETURN(
        ResolvedDeclarations declarations,
        resolve_fingerprints(*prepared.manifest, std::nullopt, /*choices=*/{}, &prepared.resumed.job));
    prepared.resumed.declarations.lines = std::move(declarations.lines);
  }
  HANDOFF_RETURN_IF_ERROR(check_external_inputs_present(*job.graph));
  for (const ClaimRecord& other_claim : other_claims)
    HANDOFF_RETURN_IF_ERROR(check_concurrent_job(job, *prepared.manifest, other_claim));
  HANDOFF_RETURN_IF_ERROR(
      record_submit(prepared.resumed, shorten_token(prepared.token), store, prepared.manifest.get()));
  return record_kept_results(prepared.resumed, store, prepared.manifest.get());
}

// A job whose submit was incomplete runs no further task, and ends once its results are collected. Returns whether the
// job of `claim` is such a job, which has then ended or is held.
absl::StatusOr<bool> collect_stopped_job(const CommonArguments& common, const JobArguments& arguments,
                                         const ResultClaim& claim) {
  const JobId id = claim.get_record().job;
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client->poll_status(id, 0));
  if (status.upload_error().empty() || status.state() != "collecting") return false;
  print_notice(fmt::format("job {} was not completely submitted; collecting its results before the resume", id));
  raise_descriptor_limit();
  HANDOFF_ASSIGN_OR_RETURN(JobBinding binding, bind_job(*client, id, claim.get_directory(), /*overwrite=*/false));
  binding.discards_replaced = arguments.discards_replaced;
  HANDOFF_RETURN_IF_ERROR(allow_overwrite_since_submit(*binding.claim));
  HANDOFF_RETURN_IF_ERROR(collect_results(*client, binding).status());
  return true;
}

// Claims the job's result paths and checks it against the results directory. Returns false if it must be called again.
absl::StatusOr<bool> prepare_directory(const CommonArguments& common, const JobArguments& arguments,
                                       PreparedJob& prepared) {
  const CompiledJob& job = prepared.resumed.job;
  const fs::path& directory = arguments.results_directory;
  prepared.store = std::make_shared<DirectoryStore>(directory);
  ResultStore& store = *prepared.store;
  HANDOFF_RETURN_IF_ERROR(check_directory_outside_uploads(job, directory));
  // A directory of an unknown version must stay unchanged.
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory, prepared.manifest.get()));
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::prepare(directory));
  const ClaimRecord record = make_claim_record(job, prepared.token, arguments.resume);
  const ClaimOptions claim_options{arguments.resume, [&] { return list_jobs(common, arguments); }, print_notice,
                                   [&](JobId id) { return fetch_definition_digest(common, id); }};
  HANDOFF_ASSIGN_OR_RETURN(prepared.claim, ResultClaim::acquire(directory, record, claim_options));
  HANDOFF_RETURN_IF_ERROR(
      ResultDirectory::check_claimed_paths(*prepared.claim, list_sources(job), prepared.manifest.get()));
  if (const ClaimRecord& claimed = prepared.claim->get_record(); claimed.token != record.token) {
    HANDOFF_ASSIGN_OR_RETURN(const bool was_stopped, collect_stopped_job(common, arguments, *prepared.claim));
    if (was_stopped) {
      prepared.claim.reset();
      return false;
    }
    Manifest& manifest = *prepared.manifest;
    HANDOFF_RETURN_IF_ERROR(prepare_attach(common, arguments, claimed.job, claimed.token, prepared));
    HANDOFF_RETURN_IF_ERROR(prepared.claim->update_upload_paths(record.upload_paths));
    HANDOFF_RETURN_IF_ERROR(ResultDirectory::append_lines(
        directory, &manifest, [&] { return format_choice_lines(arguments.variable_choices, manifest); }));
    return true;
  }
  // A job that is not among these has recorded its results, or sees this claim.
  std::vector<ClaimRecord> other_claims;
  if (job.complete_graph != nullptr) {
    HANDOFF_ASSIGN_OR_RETURN(other_claims, prepared.claim->list_other_live_claims(claim_options));
    HANDOFF_RETURN_IF_ERROR(update_manifest(directory, prepared.manifest.get()));
  }
  if (arguments.local_worker_count == 0 && (arguments.resume || prepared.manifest->directory_id != 0)) {
    HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
    prepared.has_connected = true;
    HANDOFF_RETURN_IF_ERROR(check_unclaimed_jobs(*client, *prepared.claim, *prepared.manifest));
    HANDOFF_RETURN_IF_ERROR(record_ended_jobs(*client, directory, prepared.manifest));
  }
  if (!arguments.resume) HANDOFF_RETURN_IF_ERROR(check_results_absent(*job.graph, store));
  HANDOFF_RETURN_IF_ERROR(plan_submit(common, arguments, other_claims, prepared));
  HANDOFF_RETURN_IF_ERROR(prepared.claim->evict_previous_owners());
  return true;
}

// Fails if a result at `results_url` would replace something other than its earlier version.
absl::Status check_url_paths(const CompiledJob& job, const std::string& results_url, Manifest manifest) {
  HANDOFF_ASSIGN_OR_RETURN(const Url url, parse_url(results_url));
  if (url.scheme == UrlScheme::kFile) HANDOFF_RETURN_IF_ERROR(check_directory_outside_uploads(job, url.path));
  return check_url_result_paths(*job.graph, list_sources(job), results_url, std::move(manifest));
}

// Returns whether the live job of `status` had an incomplete submit, in which case it has ended by now.
absl::StatusOr<bool> wait_for_stopped_job(const CommonArguments& common, const pb::JobStatus& status) {
  if (status.upload_error().empty()) return false;
  print_notice(
      fmt::format("job {} was not completely submitted; waiting for its exports before the resume", status.id()));
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  HANDOFF_RETURN_IF_ERROR(client->wait_for_job(status.id()).status());
  return true;
}

// A restarted scheduler creates no job until its workers have reported. A new epoch would supersede such a job.
absl::Status wait_for_pending_submits(const CommonArguments& common, const std::string& results_url) {
  constexpr TimeUs kPollIntervalUs = 200 * kMillisecond;
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  pb::ClientRequest request;
  request.mutable_jobs();
  for (bool is_first = true;; is_first = false) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client->call_until_answered(request));
    if (std::ranges::count(reply.pending_results_urls(), results_url) == 0) return absl::OkStatus();
    if (is_first) print_notice(fmt::format("another command is submitting a job for {}; waiting for it", results_url));
    sleep_unless_stopped({}, kPollIntervalUs);
  }
}

// Obtains an epoch of the results URL, or attaches to its job. Returns false if it must be called again.
absl::StatusOr<bool> prepare_url(const CommonArguments& common, const JobArguments& arguments, PreparedJob& prepared) {
  const CompiledJob& job = prepared.resumed.job;
  if (arguments.local_worker_count == 0)
    HANDOFF_RETURN_IF_ERROR(wait_for_pending_submits(common, arguments.results_directory));
  HANDOFF_ASSIGN_OR_RETURN(prepared.url_store, UrlStore::open(arguments.results_directory));
  prepared.store = prepared.url_store;
  UrlStore& store = *prepared.url_store;
  Manifest& manifest = *prepared.manifest = {};
  HANDOFF_RETURN_IF_ERROR(store.update_manifest(&manifest));
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, list_jobs(common, arguments));
  prepared.has_connected = arguments.local_worker_count == 0;
  const uint64_t definition_digest = hash_job_definition(*job.graph);
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus* live_job,
                           find_live_job(jobs, store, manifest, definition_digest, arguments.resume));
  if (live_job != nullptr) {
    HANDOFF_ASSIGN_OR_RETURN(const bool was_stopped, wait_for_stopped_job(common, *live_job));
    if (was_stopped) return false;
    HANDOFF_RETURN_IF_ERROR(store.read_receipts(jobs, &manifest));
    HANDOFF_RETURN_IF_ERROR(prepare_attach(common, arguments, live_job->id(), store.get_last_job().token, prepared));
    return true;
  }
  // A new epoch stops a job of another cluster, so the refusals that need no plan precede it.
  Manifest recorded;
  HANDOFF_RETURN_IF_ERROR(UrlStore(store).read_receipts(jobs, &recorded));
  HANDOFF_RETURN_IF_ERROR(check_url_paths(job, store.get_location(), std::move(recorded)));
  if (!arguments.resume) HANDOFF_RETURN_IF_ERROR(check_results_absent(*job.graph, store));
  const absl::Status status = store.begin_update(jobs, &manifest);
  if (absl::IsAlreadyExists(status)) return false;
  HANDOFF_RETURN_IF_ERROR(status);
  HANDOFF_RETURN_IF_ERROR(check_url_letter_case(*job.graph, store.get_location()));
  HANDOFF_RETURN_IF_ERROR(plan_submit(common, arguments, /*other_claims=*/{}, prepared));
  HANDOFF_RETURN_IF_ERROR(check_replaced_s3_files(*job.graph, store.get_location(), manifest));
  // The job is about to replace the results that an earlier summary describes.
  std::vector<std::string> summary_paths = list_results(*job.graph);
  std::erase_if(summary_paths, [&](const std::string& path) {
    return !is_summary_result(path) || std::ranges::count(prepared.resumed.kept_results, path) != 0;
  });
  HANDOFF_RETURN_IF_ERROR(store.remove_summary(std::move(summary_paths), prepared.token, arguments.discards_replaced));
  const bool runs_tasks = prepared.resumed.kept_task_count == 0 || prepared.resumed.remaining_task_count > 0;
  HANDOFF_RETURN_IF_ERROR(store.commit_update(shorten_token(prepared.token), definition_digest, runs_tasks));
  HANDOFF_ASSIGN_OR_RETURN(prepared.resumed.job.graph, add_results_url(*job.graph, store.get_location(),
                                                                       store.get_epoch(), arguments.discards_replaced));
  return true;
}

}  // namespace

absl::Status allow_overwrite_since_submit(ResultClaim& claim) {
  return claim.get_record().definition_digest != 0 ? claim.allow_overwrite() : absl::OkStatus();
}

absl::StatusOr<JobComparison> compare_attached_job(const CommonArguments& common, const JobArguments& arguments,
                                                   const PreparedJob& prepared) {
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client->poll_status(prepared.attached_job, 0));
  HANDOFF_RETURN_IF_ERROR(check_original_directory(status, arguments.results_directory, *prepared.manifest));
  const CompiledJob& job = prepared.resumed.job;
  ResumeOptions options{.choices = arguments.variable_choices};
  HANDOFF_ASSIGN_OR_RETURN(options.held_job, fetch_job_records(*client, status));
  const bool needs_worker = !prepared.manifest->environments.empty() || options.held_job->environment.is_known();
  if (needs_worker) {
    HANDOFF_ASSIGN_OR_RETURN(WorkerEnvironment environment, fetch_environment(common, arguments));
    options.environment = std::move(environment.digests);
  }
  JobComparison comparison{.lacks_worker = needs_worker && !options.environment.is_known()};
  if (!job.graph->get_data().external_records.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::OutsideState state, fetch_outside_state(*client, status.id()));
    comparison.status = check_live_versions(*job.graph, *prepared.manifest, status.id(), state);
  }
  comparison.status.Update(check_live_job_current(job, *prepared.manifest, options));
  return comparison;
}

absl::StatusOr<PreparedJob> prepare_job(const CommonArguments& common, const JobArguments& arguments, CompiledJob job) {
  const fs::path& location = arguments.results_directory;
  HANDOFF_RETURN_IF_ERROR(check_store(job.graph->get_store_url(), print_notice));
  if (location.empty()) HANDOFF_RETURN_IF_ERROR(check_external_inputs_present(*job.graph));
  HANDOFF_RETURN_IF_ERROR(check_external_overlap(job, location));
  PreparedJob prepared{.resumed = {.job = std::move(job)}, .discards_replaced = arguments.discards_replaced};
  const auto prepare_location = is_url(location.native()) ? prepare_url : prepare_directory;
  for (bool is_prepared = location.empty(); !is_prepared;) {
    HANDOFF_ASSIGN_OR_RETURN(is_prepared, prepare_location(common, arguments, prepared));
  }
  return prepared;
}

absl::StatusOr<ResumedJob> plan_dry_run(const CommonArguments& common, const JobArguments& arguments,
                                        const CompiledJob& job) {
  const fs::path& location = arguments.results_directory;
  Manifest manifest;
  std::vector<pb::JobStatus> jobs;
  if (is_url(location.native())) jobs = list_jobs(common, arguments).value_or(jobs);
  HANDOFF_ASSIGN_OR_RETURN(const auto store, read_result_store(location, jobs, &manifest));
  HANDOFF_ASSIGN_OR_RETURN(ResumedJob resumed, resume_job(common, arguments, job, *store, &manifest));
  absl::Status status = is_url(location.native())
                            ? check_url_paths(job, location, manifest)
                            : check_result_paths(location, manifest, list_results(*job.graph), list_sources(job));
  status.Update(check_external_overlap(job, location));
  if (!status.ok()) print_notice(fmt::format("the resume would be refused: {}", get_message(status)));
  return resumed;
}

}  // namespace handoff
