#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>

#include <ranges>

#include "base/file.h"
#include "cli/cli.pb.h"
#include "cli/commands.h"
#include "cli/job_session.h"
#include "cli/local_cluster.h"
#include "cli/printer.h"
#include "cli/process.h"
#include "cli/progress.h"
#include "client/collector.h"
#include "client/external_checks.h"
#include "client/external_fingerprints.h"
#include "client/held_job.h"
#include "client/result_directory.h"
#include "client/resume.h"
#include "client/store_check.h"
#include "client/unselected_results.h"
#include "job/array_selection.h"
#include "job/job_description.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

void print_choices(const VariableChoices& choices) {
  for (const auto& [choice, option] :
       {std::pair(VariableChoice::kIgnore, "--ignore-env"), {VariableChoice::kRerun, "--rerun-env"}}) {
    if (const std::vector<std::string> names = list_chosen_variables(choices, choice); !names.empty())
      print_notice(fmt::format("using {} {}", option, fmt::join(names, ",")));
  }
}

void print_definition_changes(const std::map<std::string, uint64_t>& task_counts) {
  constexpr size_t kMaxPrintedCount = 10;
  std::vector<std::pair<std::string, uint64_t>> changes(task_counts.begin(), task_counts.end());
  std::ranges::stable_sort(changes, std::greater(), &std::pair<std::string, uint64_t>::second);
  changes.resize(std::min(changes.size(), kMaxPrintedCount));
  for (const auto& [change, task_count] : changes) {
    const bool is_new_column = change.starts_with("column ") && change.ends_with(" is new");
    print_notice(fmt::format(
        "{} for {} tasks{}", change, task_count,
        is_new_column ? "; if they do not read it, list their other columns in `columns` to keep their results" : ""));
  }
}

void print_resume_plan(const ResumedJob& resumed, const ResultStore& store) {
  print_notice(fmt::format("resuming: {} results are current, {} tasks are skipped and {} remain",
                           resumed.current_result_count, resumed.skipped_task_count, resumed.remaining_task_count));
  print_definition_changes(resumed.definition_change_counts);
  if (!resumed.changed_variables.empty()) {
    print_notice(fmt::format("results are outdated because the workers' environment has changed in {}",
                             fmt::join(resumed.changed_variables, ",")));
  }
  if (!resumed.outside_causes.empty())
    print_notice(fmt::format("results are outdated because {}", *resumed.outside_causes.begin()));
  if (!resumed.unrelated_results.empty()) {
    print_notice(fmt::format("{} results of earlier jobs, such as {}, are not part of this job and are not removed",
                             resumed.unrelated_results.size(), store.locate_result(resumed.unrelated_results.front())));
  }
}

// Names the arrays outside --only whose results are older than a change of an ancestor.
void warn_about_changed_ancestors(const CompiledJob& job, ResultStore& store, Manifest* manifest) {
  if (job.complete_graph == nullptr) return;
  const absl::Status status = store.update_manifest(manifest);
  const absl::StatusOr<std::set<std::string>> names =
      status.ok() ? list_arrays_with_changed_ancestors(*job.complete_graph, *manifest, store) : status;
  if (!names.ok())
    return print_notice(
        fmt::format("warning: cannot check the results outside --only: {}", get_message(names.status())));
  if (names->empty()) return;
  print_notice(
      fmt::format("warning: results of {} are outdated, because a task upstream was recomputed with different "
                  "outputs; run --resume without --only to recompute them",
                  fmt::join(*names, ",")));
}

// Keeps the current results outside --only newer than those that `job` has recomputed or dated later.
void date_unselected_results(const CompiledJob& job, const fs::path& directory) {
  if (job.complete_graph == nullptr || directory.empty()) return;
  Manifest manifest;
  DirectoryStore store(directory);
  const absl::StatusOr<ResumedJob> resumed = plan_resume(
      {.graph = job.complete_graph, .has_resolved_fingerprints = true}, store, &manifest, {.verifies_results = false});
  const absl::Status status = resumed.ok() ? record_kept_results(*resumed, store, &manifest) : resumed.status();
  if (!status.ok())
    print_notice(fmt::format("warning: cannot date the results outside --only: {}", get_message(status)));
}

struct JobComparison {
  absl::Status status;        // From check_live_job_current.
  bool lacks_worker = false;  // The environment could not be compared.
};

struct PreparedJob {
  ResumedJob resumed;  // Without --resume and --only, only `job` is set.
  std::string token = generate_submit_token();
  std::shared_ptr<ResultClaim> claim;  // Null without --results.
  std::unique_ptr<ResultStore> store;  // Likewise.
  bool discards_replaced = false;
  std::shared_ptr<Manifest> manifest = std::make_shared<Manifest>();  // As in JobBinding.
  JobComparison comparison;                                           // If it is attached.
  bool has_connected = false;  // The scheduler has answered, so the submit continues through any outage.

  // Whether `claim` is that of the same job, which is still live.
  bool is_attached() const { return claim != nullptr && claim->get_record().token != shorten_token(token); }
};

bool has_results(const JobGraph& graph) {
  return std::ranges::any_of(std::views::iota(0U, graph.get_object_count()),
                             [&](ObjectIndex object) { return graph.is_result(object); });
}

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

// Returns kUnavailable for any failure.
absl::StatusOr<std::unique_ptr<SchedulerClient>> connect_to_scheduler(
    const CommonArguments& common, TimeUs retry_duration_us = kFirstConnectDurationUs) {
  const absl::StatusOr<Access> access = load_access(common);
  if (!access.ok()) return absl::UnavailableError(access.status().message());
  auto client = std::make_unique<SchedulerClient>(*access, ProgressObserver{.on_notice = print_notice});
  if (const absl::Status status = client->connect(retry_duration_us); !status.ok())
    return absl::UnavailableError(status.message());
  return client;
}

// Returns kUnavailable for any failure to ask the scheduler.
absl::StatusOr<std::vector<pb::JobStatus>> list_jobs(const CommonArguments& common, const JobArguments& arguments) {
  if (arguments.local_worker_count > 0) return std::vector<pb::JobStatus>();
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  absl::StatusOr<std::vector<pb::JobStatus>> jobs = make_job_lister(*client)();
  return jobs.ok() ? jobs : absl::UnavailableError(jobs.status().message());
}

absl::StatusOr<uint64_t> fetch_definition_digest(const CommonArguments& common, JobId job) {
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  pb::ClientRequest request;
  request.set_definition_of_job(job);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client->call_until_answered(request));
  return reply.definition_digest();
}

// Returns the environment of the workers that would run the job, which is unknown if none is connected.
absl::StatusOr<EnvironmentDigests> fetch_environment(const CommonArguments& common, const JobArguments& arguments) {
  // Covers a worker that was started just before this command.
  constexpr TimeUs kFirstWorkerTimeoutUs = 3 * kSecond;
  if (arguments.local_worker_count > 0) return EnvironmentDigests::hash_own_environment();
  HANDOFF_ASSIGN_OR_RETURN(const auto client,
                           connect_to_scheduler(common, arguments.is_dry_run ? 0 : kFirstConnectDurationUs));
  pb::ClientRequest request;
  request.mutable_environment();
  const TimeUs deadline_us = get_time_us() + (arguments.is_dry_run ? 0 : kFirstWorkerTimeoutUs);
  while (true) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply,
                             arguments.is_dry_run ? client->call(request) : client->call_until_answered(request));
    if (!reply.environment().empty() || get_time_us() >= deadline_us)
      return EnvironmentDigests::parse_text(reply.environment());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

// Returns kUnavailable for any failure to ask the scheduler.
absl::StatusOr<std::optional<HeldJob>> fetch_held_job(const CommonArguments& common, const JobArguments& arguments,
                                                      const JobGraph& graph, const Manifest& manifest) {
  if (arguments.local_worker_count > 0 || manifest.directory_id == 0) return std::nullopt;
  HANDOFF_ASSIGN_OR_RETURN(const auto client,
                           connect_to_scheduler(common, arguments.is_dry_run ? 0 : kFirstConnectDurationUs));
  absl::StatusOr<std::optional<HeldJob>> held_job =
      find_held_job(*client, graph, arguments.results_directory, manifest);
  return held_job.ok() || absl::IsAlreadyExists(held_job.status())
             ? held_job
             : absl::UnavailableError(held_job.status().message());
}

// Plans the resume of `job` and prints a summary. Returns kUnavailable for any failure to ask the scheduler. A dry run
// needs neither the scheduler nor a choice for each changed variable.
absl::StatusOr<ResumedJob> resume_job(const CommonArguments& common, const JobArguments& arguments,
                                      const CompiledJob& job, ResultStore& store, Manifest* manifest) {
  ResumeOptions options{.choices = arguments.variable_choices,
                        .explains_tasks = arguments.is_dry_run,
                        .reads_all_results = arguments.verifies_results};
  HANDOFF_RETURN_IF_ERROR(store.update_manifest(manifest));
  const absl::StatusOr<std::optional<HeldJob>> held_job = fetch_held_job(common, arguments, *job.graph, *manifest);
  if (!arguments.is_dry_run) HANDOFF_RETURN_IF_ERROR(held_job.status());
  if (absl::IsAlreadyExists(held_job.status()))
    print_notice(fmt::format("the resume would be refused: {}", get_message(held_job.status())));
  options.held_job = held_job.value_or(std::nullopt);
  if (!manifest->environments.empty() || options.held_job) {
    const absl::StatusOr<EnvironmentDigests> environment = fetch_environment(common, arguments);
    if (!environment.ok() && !arguments.is_dry_run) return absl::UnavailableError(environment.status().message());
    options.environment = environment.value_or(EnvironmentDigests());
  }
  if (options.held_job && options.held_job->environment.is_known() && !options.environment.is_known() &&
      !arguments.is_dry_run) {
    return absl::FailedPreconditionError(fmt::format(
        "job {0} is held, but no worker is connected, so its outputs cannot be checked against the workers' "
        "environment. Start the workers first, or discard those outputs with `handoff cancel {0}`",
        options.held_job->id));
  }
  const std::jthread notice = schedule_notice("computing the checksums of the results");
  HANDOFF_ASSIGN_OR_RETURN(ResumedJob resumed, plan_resume(job, store, manifest, options));
  print_choices(resumed.choices);
  absl::Status choice_status =
      check_external_table(job, resumed.skipped_task_count > 0 || options.held_job, print_notice);
  choice_status.Update(check_variables_chosen(resumed));
  choice_status.Update(check_external_inputs_present(*resumed.job.graph));
  if (!arguments.is_dry_run) HANDOFF_RETURN_IF_ERROR(choice_status);
  print_resume_plan(resumed, store);
  if (options.held_job && arguments.is_dry_run) {
    print_notice(
        fmt::format("job {} is held: of the tasks that remain, those that it has finished and that are unchanged would "
                    "be taken over",
                    options.held_job->id));
  }
  if (!choice_status.ok()) print_notice(fmt::format("the resume would be refused: {}", get_message(choice_status)));
  return resumed;
}

// Plans a job with --only and without --resume, whose results are absent. It uses the current results upstream. One
// that a change outside the job may have outdated is recomputed without a choice, because it is not replaced.
absl::StatusOr<ResumedJob> plan_selection(const CommonArguments& common, const JobArguments& arguments,
                                          const CompiledJob& job, ResultStore& store, Manifest* manifest) {
  ResumeOptions options{.reruns_checks = true};
  HANDOFF_ASSIGN_OR_RETURN(options.environment, fetch_environment(common, arguments));
  const std::jthread notice = schedule_notice("computing the checksums of the results");
  return plan_resume(job, store, manifest, options);
}

absl::StatusOr<JobComparison> compare_attached_job(const CommonArguments& common, const JobArguments& arguments,
                                                   const PreparedJob& prepared) {
  HANDOFF_ASSIGN_OR_RETURN(const auto client, connect_to_scheduler(common));
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client->poll_status(prepared.claim->get_record().job, 0));
  HANDOFF_RETURN_IF_ERROR(check_original_directory(status, arguments.results_directory, *prepared.manifest));
  const CompiledJob& job = prepared.resumed.job;
  ResumeOptions options{.choices = arguments.variable_choices};
  HANDOFF_ASSIGN_OR_RETURN(options.held_job, fetch_job_records(*client, status));
  const bool needs_worker = !prepared.manifest->environments.empty() || options.held_job->environment.is_known();
  if (needs_worker) {
    HANDOFF_ASSIGN_OR_RETURN(options.environment, fetch_environment(common, arguments));
  }
  JobComparison comparison{.lacks_worker = needs_worker && !options.environment.is_known()};
  if (!job.graph->get_data().external_records.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::OutsideState state, fetch_outside_state(*client, status.id()));
    comparison.status = check_live_versions(*job.graph, *prepared.manifest, status.id(), state);
  }
  comparison.status.Update(check_live_job_current(job, *prepared.manifest, options));
  return comparison;
}

// Refuses to attach to the job of `claim` if that has results and `job` does not say what they were made from.
absl::Status check_attached_table(const CompiledJob& job, const ResultClaim& claim, const Manifest& manifest) {
  const uint64_t token = claim.get_record().token;
  const auto is_own_result = [&](const auto& entry) {
    return entry.second.job.token == token || manifest.is_kept(token, entry.second);
  };
  const absl::Status status =
      check_external_table(job, std::ranges::any_of(manifest.results, is_own_result), print_notice);
  return add_context(
      status, fmt::format("job {0} is the same job and has not ended; `handoff collect {0} --results DIR` continues it",
                          claim.get_record().job));
}

// The submitter's claim has excluded other jobs since the submit. The claim of a collector, which has no definition,
// may be newer than the results of a later job, so only `collect --overwrite` lets its job replace files.
absl::Status allow_overwrite_since_submit(ResultClaim& claim) {
  return claim.get_record().definition_digest != 0 ? claim.allow_overwrite() : absl::OkStatus();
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

// Claims the job's result paths and checks it against the results directory.
absl::StatusOr<PreparedJob> prepare_job(const CommonArguments& common, const JobArguments& arguments,
                                        CompiledJob compiled_job) {
  PreparedJob prepared{.resumed = {.job = std::move(compiled_job)}, .discards_replaced = arguments.discards_replaced};
  const CompiledJob& job = prepared.resumed.job;
  HANDOFF_RETURN_IF_ERROR(check_store(job.graph->get_store_url(), print_notice));
  const fs::path& directory = arguments.results_directory;
  if (directory.empty()) HANDOFF_RETURN_IF_ERROR(check_external_inputs_present(*job.graph));
  HANDOFF_RETURN_IF_ERROR(check_external_overlap(job, directory));
  if (directory.empty()) return prepared;
  prepared.store = std::make_unique<DirectoryStore>(directory);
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
  if (prepared.is_attached()) {
    HANDOFF_ASSIGN_OR_RETURN(const bool was_stopped, collect_stopped_job(common, arguments, *prepared.claim));
    if (was_stopped) {
      prepared.claim.reset();
      return prepare_job(common, arguments, std::move(prepared.resumed.job));
    }
    Manifest& manifest = *prepared.manifest;
    HANDOFF_RETURN_IF_ERROR(check_attached_table(job, *prepared.claim, manifest));
    HANDOFF_RETURN_IF_ERROR(resolve_fingerprints(manifest, directory, std::nullopt, &prepared.resumed.job).status());
    HANDOFF_ASSIGN_OR_RETURN(prepared.comparison, compare_attached_job(common, arguments, prepared));
    HANDOFF_RETURN_IF_ERROR(prepared.claim->update_upload_paths(record.upload_paths));
    HANDOFF_RETURN_IF_ERROR(ResultDirectory::append_lines(
        directory, &manifest, [&] { return format_choice_lines(arguments.variable_choices, manifest); }));
    return prepared;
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
  if (arguments.resume || (job.complete_graph != nullptr && !prepared.manifest->results.empty())) {
    const auto plan_job = arguments.resume ? resume_job : plan_selection;
    HANDOFF_ASSIGN_OR_RETURN(prepared.resumed, plan_job(common, arguments, job, store, prepared.manifest.get()));
  } else {
    HANDOFF_ASSIGN_OR_RETURN(prepared.resumed.declaration_lines,
                             resolve_fingerprints(*prepared.manifest, directory, std::nullopt, &prepared.resumed.job));
  }
  HANDOFF_RETURN_IF_ERROR(check_external_inputs_present(*job.graph));
  for (const ClaimRecord& other_claim : other_claims)
    HANDOFF_RETURN_IF_ERROR(check_concurrent_job(job, *prepared.manifest, other_claim));
  HANDOFF_RETURN_IF_ERROR(
      record_submit(prepared.resumed, shorten_token(prepared.token), store, prepared.manifest.get()));
  HANDOFF_RETURN_IF_ERROR(record_kept_results(prepared.resumed, store, prepared.manifest.get()));
  HANDOFF_RETURN_IF_ERROR(prepared.claim->evict_previous_owners());
  return prepared;
}

CommandResult report_submit_error(const absl::Status& error) {
  if (absl::IsInvalidArgument(error)) return report_invalid_job(error);
  return error;
}

CommandResult report_preparation_error(const absl::Status& error) {
  if (absl::IsUnavailable(error)) return error;
  return report_invalid_job(error);
}

CommandResult print_remaining_tasks(const CommonArguments& common, const JobArguments& arguments) {
  const absl::StatusOr<CompiledJob> job = compile_job(arguments, /*hash_files=*/true);
  if (!job.ok()) return report_invalid_job(job.status());
  Manifest manifest;
  DirectoryStore store(arguments.results_directory);
  HANDOFF_ASSIGN_OR_RETURN(const ResumedJob resumed, resume_job(common, arguments, *job, store, &manifest));
  absl::Status path_status =
      check_result_paths(arguments.results_directory, manifest, list_results(*job->graph), list_sources(*job));
  path_status.Update(check_external_overlap(*job, arguments.results_directory));
  if (!path_status.ok()) print_notice(fmt::format("the resume would be refused: {}", get_message(path_status)));
  pb::DryRun dry_run;
  dry_run.set_current_result_count(resumed.current_result_count);
  dry_run.set_skipped_task_count(resumed.skipped_task_count);
  std::string text;
  for (const auto& [task, reason] : resumed.explanations) {
    pb::DryRun::Task& entry = *dry_run.add_tasks();
    entry.set_name(job->graph->get_task_name(task));
    entry.set_reason(reason);
    text += fmt::format("{}: {}\n", entry.name(), reason);
  }
  print_output(common.print_json ? format_json(dry_run) : text);
  return kExitSuccess;
}

absl::StatusOr<std::unique_ptr<TemporaryCluster>> start_cluster_for(const JobGraph& graph, uint32_t worker_count) {
  // No other worker can join, so every task must fit on these.
  LocalClusterOptions options{.worker_count = worker_count, .cpus = get_cpu_share(worker_count)};
  uint64_t memory_bytes = get_memory_share(worker_count);
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    options.cpus = std::max(options.cpus, graph.get_settings(task).cpus);
    memory_bytes = std::max(memory_bytes, graph.get_settings(task).get_memory_bytes(SIZE_MAX));
    for (const auto& [name, count] : graph.get_settings(task).resources)
      options.resources[name] = std::max(options.resources[name], count);
  }
  options.worker_arguments.push_back(fmt::format("--memory={}", memory_bytes));
  return TemporaryCluster::start(options);
}

// Records the submitted job of `status` in its results directory.
absl::Status bind_submitted_job(JobSession& session, const PreparedJob& prepared, const pb::JobStatus& status) {
  HANDOFF_RETURN_IF_ERROR(prepared.claim->record_job(status.id()));
  HANDOFF_ASSIGN_OR_RETURN(JobBinding binding,
                           bind_claimed_job(session.get_client(), status, prepared.claim, prepared.manifest));
  if (prepared.claim->get_record().may_overwrite) {
    HANDOFF_RETURN_IF_ERROR(claim_results(prepared.resumed, binding.job, prepared.claim->get_directory()));
  }
  binding.discards_replaced = prepared.discards_replaced;
  return session.set_binding(std::move(binding));
}

absl::StatusOr<pb::JobStatus> attach_to_job(JobSession& session, const PreparedJob& prepared) {
  const std::shared_ptr<ResultClaim>& claim = prepared.claim;
  SchedulerClient& client = session.get_client();
  const JobId id = claim->get_record().job;
  client.get_observer().on_notice(fmt::format("job {} is the same job and has not ended; attaching to it", id));
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client.poll_status(id, 0));
  HANDOFF_RETURN_IF_ERROR(allow_overwrite_since_submit(*claim));
  HANDOFF_ASSIGN_OR_RETURN(JobBinding binding, bind_claimed_job(client, status, claim, prepared.manifest));
  binding.discards_replaced = prepared.discards_replaced;
  HANDOFF_RETURN_IF_ERROR(session.set_binding(std::move(binding)));
  return status;
}

// Returns kInvalidArgument if the scheduler refuses the job.
absl::StatusOr<pb::JobStatus> submit_prepared_job(JobSession& session, const PreparedJob& prepared) {
  if (prepared.is_attached()) return attach_to_job(session, prepared);
  if (!prepared.has_connected) HANDOFF_RETURN_IF_ERROR(session.get_client().connect(kFirstConnectDurationUs));
  absl::StatusOr<pb::JobStatus> status = session.submit_job(prepared.resumed.job, prepared.token, prepared.claim.get());
  if (!status.ok() || prepared.claim == nullptr) return status;
  if (!prepared.resumed.job.graph->get_held_job_token().empty()) {
    print_notice(fmt::format("took over {} finished tasks from the held job; their outputs stay on the workers",
                             status->adopted_task_count()));
  }
  const absl::Status binding_status = bind_submitted_job(session, prepared, *status);
  if (!binding_status.ok()) session.stop_incomplete_job(session.get_client(), get_message(binding_status));
  HANDOFF_RETURN_IF_ERROR(binding_status);
  return status;
}

fs::path get_collector_log_path(JobId job, const fs::path& directory) {
  return directory / kMetadataDirectoryName / fmt::format("collect-{}.log", job);
}

absl::StatusOr<pid_t> start_detached_collector(const CommonArguments& common, JobId job,
                                               const JobArguments& arguments) {
  const fs::path& directory = arguments.results_directory;
  std::vector<std::string> words = {"collect",   fmt::to_string(job),
                                    "--results", fs::absolute(directory),
                                    "--access",  fs::absolute(common.access_path)};
  if (arguments.discards_replaced) words.emplace_back("--discard-replaced");
  return spawn_handoff(words, get_collector_log_path(job, directory), ChildLifetime::kDetached);
}

// Returns once a collector uses the directory of `claim`, or has finished. The access file is then no longer needed.
absl::Status wait_for_collector_start(pid_t process_id, JobId job, const ResultClaim& claim) {
  constexpr auto kPollInterval = std::chrono::milliseconds(10);
  const fs::path& directory = claim.get_directory();
  const fs::path log_path = get_collector_log_path(job, directory);
  const fs::path staging_path = ResultDirectory::get_staging_path(directory, claim.get_record().token);
  for (bool has_exited = false; !has_entry(staging_path) && claim.is_held();) {
    if (has_exited) return absl::UnavailableError(fmt::format("it has exited; {} has its error", log_path.string()));
    std::this_thread::sleep_for(kPollInterval);
    has_exited = ::waitpid(process_id, nullptr, WNOHANG) != 0;
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<CompiledJob> compile_job(const JobArguments& arguments, bool hash_files) {
  const std::jthread notice =
      schedule_notice(hash_files ? "reading the job and computing the checksums of its files" : "reading the job");
  CompileOptions options;
  options.hash_files = hash_files;
  options.results_directory = arguments.results_directory;
  options.overrides = arguments.overrides;
  options.priority = arguments.priority;
  options.max_failed_tasks = arguments.max_failed_tasks;
  if (!arguments.array.empty()) return compile_plain_array(arguments.array, arguments.job, options);
  if (arguments.job.size() != 1)
    return absl::InvalidArgumentError(fmt::format("expected one job file and got {}", arguments.job.size()));
  HANDOFF_ASSIGN_OR_RETURN(CompiledJob job, load_job_file(arguments.job[0], options));
  for (const std::string& warning : job.warnings) print_notice("warning: " + warning);
  // A resume decides later between the warning and a refusal.
  if (!arguments.resume) HANDOFF_RETURN_IF_ERROR(check_external_table(job, /*keeps_work=*/false, print_notice));
  return select_arrays(std::move(job), arguments.selected_arrays);
}

int report_invalid_job(const absl::Status& error) {
  print_notice(get_message(error));
  return kExitInvalid;
}

CommandResult run_validate_command(const CommonArguments& common, const JobArguments& arguments) {
  const absl::StatusOr<CompiledJob> job = compile_job(arguments, /*hash_files=*/false);
  if (!job.ok()) return report_invalid_job(job.status());
  print_output(common.print_json ? describe_job_as_json(*job->graph) : describe_job(*job->graph));
  return kExitSuccess;
}

CommandResult run_run_command(const CommonArguments& common, const JobArguments& arguments) {
  if (arguments.is_dry_run) return print_remaining_tasks(common, arguments);
  absl::StatusOr<CompiledJob> job = compile_job(arguments, /*hash_files=*/true);
  if (!job.ok()) return report_invalid_job(job.status());
  return run_compiled_job(common, arguments, *std::move(job));
}

CommandResult run_compiled_job(const CommonArguments& common, const JobArguments& arguments, CompiledJob job) {
  absl::StatusOr<PreparedJob> prepared = prepare_job(common, arguments, std::move(job));
  if (!prepared.ok()) return report_preparation_error(prepared.status());
  if (!prepared->comparison.status.ok())
    print_notice(
        fmt::format("warning: this command will exit with code 1: {}", get_message(prepared->comparison.status)));
  if (arguments.local_worker_count > 0) {
    // No larger worker can join, so a retry must neither get nor wait for more memory than the machine has.
    HANDOFF_ASSIGN_OR_RETURN(prepared->resumed.job.graph,
                             limit_retry_memory(prepared->resumed.job.graph, get_memory_share(/*worker_count=*/1)));
  }
  const JobGraph& graph = *prepared->resumed.job.graph;
  if (arguments.results_directory.empty() && has_results(graph)) {
    return report_invalid_job(absl::InvalidArgumentError("--results DIR is required, because the job has results"));
  }
  std::unique_ptr<TemporaryCluster> cluster;
  if (arguments.local_worker_count > 0) {
    if (graph.get_hold_on_failure_ms() > 0)
      print_notice(
          "--local cannot hold a failed job, because its cluster ends with this command; hold_on_failure is ignored");
    HANDOFF_ASSIGN_OR_RETURN(cluster, start_cluster_for(graph, arguments.local_worker_count));
  }
  HANDOFF_ASSIGN_OR_RETURN(const Access access, cluster != nullptr ? cluster->get_access() : load_access(common));
  JobSession session(common, access, cluster.get());
  const absl::StatusOr<pb::JobStatus> status = submit_prepared_job(session, *prepared);
  if (!status.ok()) return report_submit_error(status.status());
  CommandResult result = session.follow_job(status->id());
  // After a signal or an error, the job may still be running.
  if (prepared->store != nullptr && result.ok() && (*result == kExitSuccess || *result == kExitFailure))
    warn_about_changed_ancestors(prepared->resumed.job, *prepared->store, prepared->manifest.get());
  date_unselected_results(prepared->resumed.job, arguments.results_directory);
  if (!result.ok() || *result != kExitSuccess) return result;
  if (prepared->comparison.status.ok() && prepared->comparison.lacks_worker) {
    HANDOFF_ASSIGN_OR_RETURN(prepared->comparison, compare_attached_job(common, arguments, *prepared));
  }
  HANDOFF_RETURN_IF_ERROR(prepared->comparison.status);
  return result;
}

CommandResult run_submit_command(const CommonArguments& common, const JobArguments& arguments) {
  if (arguments.is_dry_run) return print_remaining_tasks(common, arguments);
  absl::StatusOr<CompiledJob> job = compile_job(arguments, /*hash_files=*/true);
  if (!job.ok()) return report_invalid_job(job.status());
  if (std::error_code error; !arguments.results_directory.empty() && fs::is_other(common.access_path, error)) {
    return report_invalid_job(absl::InvalidArgumentError(fmt::format(
        "--access {} is not a regular file, so the detached collector cannot read it", common.access_path.string())));
  }
  const absl::StatusOr<PreparedJob> prepared = prepare_job(common, arguments, *std::move(job));
  if (!prepared.ok()) return report_preparation_error(prepared.status());
  if (!prepared->comparison.status.ok()) return report_invalid_job(prepared->comparison.status);
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  JobSession session(common, access);
  absl::StatusOr<pb::JobStatus> status = submit_prepared_job(session, *prepared);
  if (!status.ok()) return report_submit_error(status.status());
  const fs::path& directory = arguments.results_directory;
  session.erase_progress();
  date_unselected_results(prepared->resumed.job, directory);
  if (const std::string notice = prepared->store ? describe_replaced_files(*prepared->store) : ""; !notice.empty())
    print_notice(notice);
  const absl::StatusOr<pid_t> collector_id =
      directory.empty() ? 0 : start_detached_collector(common, status->id(), arguments);
  HANDOFF_RETURN_IF_ERROR(session.upload_job_files(status->id()));
  status->clear_unsaved_file_count();
  session.erase_progress();
  print_output(common.print_json ? format_json(*status) : fmt::format("{}\n", status->id()));
  const absl::Status collector_status = collector_id.value_or(0) == 0
                                            ? collector_id.status()
                                            : wait_for_collector_start(*collector_id, status->id(), *prepared->claim);
  HANDOFF_RETURN_IF_ERROR(add_context(collector_status, "the job is submitted, but its collector did not start"));
  return kExitSuccess;
}

CommandResult run_collect_command(const CommonArguments& common, uint32_t job, const JobArguments& arguments,
                                  bool overwrite) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  JobSession session(common, access);
  absl::StatusOr<JobBinding> binding = bind_job(session.get_client(), job, arguments.results_directory, overwrite);
  if (absl::IsAlreadyExists(binding.status())) {
    session.erase_progress();
    return report_invalid_job(binding.status());
  }
  HANDOFF_RETURN_IF_ERROR(binding.status());
  binding->discards_replaced = arguments.discards_replaced;
  HANDOFF_RETURN_IF_ERROR(session.set_binding(*std::move(binding)));
  return session.follow_job(job);
}

CommandResult run_wait_command(const CommonArguments& common, uint32_t job) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  return JobSession(common, access).follow_job(job);
}

CommandResult run_cancel_command(const CommonArguments& common, uint32_t job) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, SchedulerClient(access).cancel_job(job));
  if (common.print_json) {
    print_output(format_json(status));
  } else if (status.state() == "cancelled") {
    print_output(fmt::format("job {} is cancelled; {} uncollected results were dropped\n", job,
                             status.uncollected_result_count()));
  } else {
    print_output(fmt::format("job {} had already {}\n", job, status.state()));
  }
  return kExitSuccess;
}

}  // namespace handoff
