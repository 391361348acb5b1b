#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>

#include <ranges>

#include "base/file.h"
#include "cli/cli.pb.h"
#include "cli/commands.h"
#include "cli/job_preparation.h"
#include "cli/job_session.h"
#include "cli/local_cluster.h"
#include "cli/printer.h"
#include "cli/process.h"
#include "cli/progress.h"
#include "client/external_checks.h"
#include "client/result_directory.h"
#include "client/resume.h"
#include "job/array_selection.h"
#include "job/job_description.h"
#include "job/resumed_graph.h"
#include "storage/url.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// Names the arrays outside --only whose results are older than a change of an ancestor.
void warn_about_changed_ancestors(const PreparedJob& prepared) {
  const CompiledJob& job = prepared.resumed.job;
  if (job.complete_graph == nullptr || prepared.store == nullptr) return;
  const auto list_arrays = [&]() -> absl::StatusOr<std::set<std::string>> {
    Manifest manifest;
    HANDOFF_ASSIGN_OR_RETURN(const auto store,
                             read_result_store(prepared.store->get_location(), /*jobs=*/{}, &manifest));
    return list_arrays_with_changed_ancestors(*job.complete_graph, manifest, *store);
  };
  const absl::StatusOr<std::set<std::string>> names = list_arrays();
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
void date_unselected_results(const PreparedJob& prepared) {
  const CompiledJob& job = prepared.resumed.job;
  if (job.complete_graph == nullptr || prepared.claim == nullptr) return;
  Manifest manifest;
  ResultStore& store = *prepared.store;
  const absl::StatusOr<ResumedJob> resumed = plan_resume(
      {.graph = job.complete_graph, .has_resolved_fingerprints = true}, store, &manifest, {.verifies_results = false});
  const absl::Status status = resumed.ok() ? record_kept_results(*resumed, store, &manifest) : resumed.status();
  if (!status.ok())
    print_notice(fmt::format("warning: cannot date the results outside --only: {}", get_message(status)));
}

bool has_results(const JobGraph& graph) {
  return std::ranges::any_of(std::views::iota(0U, graph.get_object_count()),
                             [&](ObjectIndex object) { return graph.is_result(object); });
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
  HANDOFF_ASSIGN_OR_RETURN(const ResumedJob resumed, plan_dry_run(common, arguments, *job));
  constexpr size_t kOutputBlockBytes = 1 << 20;
  pb::DryRun dry_run;
  dry_run.set_current_result_count(resumed.current_result_count);
  dry_run.set_kept_task_count(resumed.kept_task_count);
  std::string text;
  for (const auto& [task, reason] : resumed.explanations) {
    if (common.print_json) {
      pb::DryRun::Task& entry = *dry_run.add_tasks();
      entry.set_name(job->graph->get_task_name(task));
      entry.set_reason(reason);
    } else {
      text += fmt::format("{}: {}\n", job->graph->get_task_name(task), reason);
      if (text.size() >= kOutputBlockBytes) print_output(std::exchange(text, {}));
    }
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
  const JobId id = prepared.attached_job;
  client.get_observer().on_notice(fmt::format("job {} is the same job and has not ended; attaching to it", id));
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client.poll_status(id, 0));
  if (claim == nullptr) return status;
  HANDOFF_RETURN_IF_ERROR(allow_overwrite_since_submit(*claim));
  HANDOFF_ASSIGN_OR_RETURN(JobBinding binding, bind_claimed_job(client, status, claim, prepared.manifest));
  binding.discards_replaced = prepared.discards_replaced;
  HANDOFF_RETURN_IF_ERROR(session.set_binding(std::move(binding)));
  return status;
}

// Returns kInvalidArgument if the scheduler refuses the job.
absl::StatusOr<pb::JobStatus> submit_prepared_job(JobSession& session, const PreparedJob& prepared) {
  if (prepared.url_store != nullptr)
    session.set_results_url(prepared.url_store->get_location(), prepared.resumed.job.upload_paths);
  if (prepared.attached_job != 0) return attach_to_job(session, prepared);
  if (!prepared.has_connected) HANDOFF_RETURN_IF_ERROR(session.get_client().connect(kFirstConnectDurationUs));
  absl::StatusOr<pb::JobStatus> status = session.submit_job(prepared.resumed.job, prepared.token, prepared.claim.get());
  if (!status.ok()) return status;
  if (!prepared.resumed.job.graph->get_held_job_token().empty()) {
    print_notice(fmt::format("took over {} finished tasks from the held job; their outputs stay on the workers",
                             status->adopted_task_count()));
  }
  if (prepared.claim == nullptr) return status;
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
  if (result.ok() && (*result == kExitSuccess || *result == kExitFailure)) warn_about_changed_ancestors(*prepared);
  date_unselected_results(*prepared);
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
  const bool needs_collector = !arguments.results_directory.empty() && !is_url(arguments.results_directory.native());
  if (std::error_code error; needs_collector && fs::is_other(common.access_path, error)) {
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
  session.erase_progress();
  date_unselected_results(*prepared);
  if (const std::string notice = prepared->store ? describe_replaced_files(*prepared->store) : ""; !notice.empty())
    print_notice(notice);
  const absl::StatusOr<pid_t> collector_id =
      needs_collector ? start_detached_collector(common, status->id(), arguments) : 0;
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
