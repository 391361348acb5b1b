#include <fmt/format.h>

#include <ranges>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/job_session.h"
#include "cli/local_cluster.h"
#include "cli/printer.h"
#include "cli/process.h"
#include "cli/progress.h"
#include "client/result_directory.h"
#include "client/resume.h"
#include "job/job_description.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<CompiledJob> compile_job(const JobArguments& arguments, bool hash_files) {
  CompileOptions options;
  options.hash_files = hash_files;
  options.priority = arguments.priority;
  options.max_failed_tasks = arguments.max_failed_tasks;
  if (!arguments.array.empty()) return compile_plain_array(arguments.array, arguments.job, options);
  if (arguments.job.size() != 1)
    return absl::InvalidArgumentError(fmt::format("expected one job file and got {}", arguments.job.size()));
  HANDOFF_ASSIGN_OR_RETURN(CompiledJob job, load_job_file(arguments.job[0], options));
  for (const std::string& warning : job.warnings) print_notice("warning: " + warning);
  return job;
}

void print_resume_plan(const ResumedJob& resumed, const fs::path& directory) {
  print_notice(fmt::format("resuming: {} results are current, {} tasks are skipped and {} remain",
                           resumed.kept_results.size(), resumed.skipped_task_count, resumed.remaining_task_count));
  if (!resumed.unneeded_tasks.empty()) {
    print_notice(fmt::format("{} tasks, such as {}, lead to no result, so --resume never runs them",
                             resumed.unneeded_tasks.size(),
                             resumed.job.graph->get_task_name(resumed.unneeded_tasks.front())));
  }
  if (!resumed.unrelated_results.empty()) {
    print_notice(fmt::format("{} results of earlier jobs, such as {}, are not part of this job and are not removed",
                             resumed.unrelated_results.size(),
                             (directory / resumed.unrelated_results.front()).string()));
  }
}

// Compiles the job and checks it against the results directory. Without --resume, only `job` is set.
absl::StatusOr<ResumedJob> prepare_job(const JobArguments& arguments) {
  const std::jthread notice = schedule_notice(fmt::format("reading the job and computing the checksums of its files{}",
                                                          arguments.resume ? " and results" : ""));
  HANDOFF_ASSIGN_OR_RETURN(CompiledJob job, compile_job(arguments, /*hash_files=*/true));
  if (const fs::path& directory = arguments.results_directory; !directory.empty()) {
    if (!arguments.resume) HANDOFF_RETURN_IF_ERROR(check_results_absent(*job.graph, directory));
    HANDOFF_RETURN_IF_ERROR(ResultDirectory::prepare(directory));
  }
  if (!arguments.resume) return ResumedJob{.job = std::move(job)};
  HANDOFF_ASSIGN_OR_RETURN(ResumedJob resumed, plan_resume(job, arguments.results_directory));
  print_resume_plan(resumed, arguments.results_directory);
  return resumed;
}

int report_invalid_job(const absl::Status& error) {
  print_notice(get_message(error));
  return kExitInvalid;
}

CommandResult report_submit_error(const absl::Status& error) {
  if (absl::IsInvalidArgument(error)) return report_invalid_job(error);
  return error;
}

bool has_results(const JobGraph& graph) {
  return std::ranges::any_of(std::views::iota(0U, graph.get_object_count()),
                             [&](ObjectIndex object) { return graph.is_result(object); });
}

absl::StatusOr<std::unique_ptr<TemporaryCluster>> start_cluster_for(const JobGraph& graph, uint32_t worker_count) {
  // No other worker can join, so every task must fit on these.
  LocalClusterOptions options{.worker_count = worker_count, .cpus = get_cpu_share(worker_count)};
  uint64_t memory_bytes = get_memory_share(worker_count);
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    options.cpus = std::max(options.cpus, graph.get_settings(task).cpus);
    memory_bytes = std::max(memory_bytes, graph.get_settings(task).memory_bytes);
  }
  options.worker_arguments.push_back(fmt::format("--memory={}", memory_bytes));
  return TemporaryCluster::start(options);
}

// Ctrl-C only detaches, so the job that a user resumes is often still running and filling the workers' disks.
void report_live_earlier_jobs(SchedulerClient& client, const ResumedJob& resumed) {
  pb::ClientRequest request;
  request.mutable_jobs();
  const pb::ClientReply reply = client.call(request).value_or(pb::ClientReply());
  for (const pb::JobStatus& job : reply.jobs()) {
    if (has_job_ended(job) || !resumed.earlier_jobs.contains({reply.cluster_id(), job.id()})) continue;
    client.get_observer().on_notice(fmt::format(
        "job {0} has not ended and can no longer replace files in the results directory; `handoff cancel {0}` stops it",
        job.id()));
  }
}

// Returns kInvalidArgument if the scheduler refuses the job.
absl::StatusOr<pb::JobStatus> submit_prepared_job(JobSession& session, const ResumedJob& prepared,
                                                  const JobArguments& arguments) {
  absl::StatusOr<pb::JobStatus> status = session.submit_job(prepared.job);
  if (absl::IsInvalidArgument(status.status()) && prepared.supplied_bytes > 0) {
    return absl::InvalidArgumentError(
        fmt::format("{}\nWith --resume, the input files include {} of current results that the remaining tasks read. "
                    "Add workers, or move those results away so that they are remade",
                    get_message(status.status()), format_size(prepared.supplied_bytes)));
  }
  if (!status.ok() || !arguments.resume) return status;
  SchedulerClient& client = session.get_client();
  const absl::Status claim_status =
      claim_results(prepared, {client.get_cluster_id(), status->id()}, arguments.results_directory);
  if (!claim_status.ok()) session.cancel_incomplete_job(client);
  HANDOFF_RETURN_IF_ERROR(claim_status);
  report_live_earlier_jobs(client, prepared);
  return status;
}

absl::Status start_detached_collector(const CommonArguments& common, JobId job, const fs::path& directory) {
  const fs::path log_path = directory / kMetadataDirectoryName / fmt::format("collect-{}.log", job);
  return spawn_handoff({"collect", fmt::to_string(job), "--results", fs::absolute(directory), "--access",
                        fs::absolute(common.access_path)},
                       log_path, ChildLifetime::kDetached)
      .status();
}

}  // namespace

CommandResult run_validate_command(const CommonArguments& common, const JobArguments& arguments) {
  const absl::StatusOr<CompiledJob> job = compile_job(arguments, /*hash_files=*/false);
  if (!job.ok()) return report_invalid_job(job.status());
  print_output(common.print_json ? describe_job_as_json(*job->graph) : describe_job(*job->graph));
  return kExitSuccess;
}

CommandResult run_run_command(const CommonArguments& common, const JobArguments& arguments) {
  const absl::StatusOr<ResumedJob> prepared = prepare_job(arguments);
  if (!prepared.ok()) return report_invalid_job(prepared.status());
  const CompiledJob& job = prepared->job;
  if (arguments.results_directory.empty() && has_results(*job.graph)) {
    return report_invalid_job(absl::InvalidArgumentError("--results DIR is required, because the job has results"));
  }
  std::unique_ptr<TemporaryCluster> cluster;
  if (arguments.local_worker_count > 0) {
    HANDOFF_ASSIGN_OR_RETURN(cluster, start_cluster_for(*job.graph, arguments.local_worker_count));
  }
  HANDOFF_ASSIGN_OR_RETURN(const Access access, cluster != nullptr ? cluster->get_access() : load_access(common));
  JobSession session(common, access, cluster.get());
  const absl::StatusOr<pb::JobStatus> status = submit_prepared_job(session, *prepared, arguments);
  if (!status.ok()) return report_submit_error(status.status());
  return session.upload_and_follow_job(status->id(), job, arguments.results_directory);
}

CommandResult run_submit_command(const CommonArguments& common, const JobArguments& arguments) {
  const absl::StatusOr<ResumedJob> prepared = prepare_job(arguments);
  if (!prepared.ok()) return report_invalid_job(prepared.status());
  const CompiledJob& job = prepared->job;
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  JobSession session(common, access);
  const absl::StatusOr<pb::JobStatus> status = submit_prepared_job(session, *prepared, arguments);
  if (!status.ok()) return report_submit_error(status.status());
  const fs::path& directory = arguments.results_directory;
  const absl::Status collector_status =
      directory.empty() ? absl::OkStatus() : start_detached_collector(common, status->id(), directory);
  HANDOFF_RETURN_IF_ERROR(session.upload_job_files(session.get_client(), job));
  session.erase_progress();
  print_output(common.print_json ? format_json(*status) : fmt::format("{}\n", status->id()));
  HANDOFF_RETURN_IF_ERROR(add_context(collector_status, "the job is submitted, but its collector did not start"));
  return kExitSuccess;
}

CommandResult run_collect_command(const CommonArguments& common, uint32_t job, const fs::path& results_directory,
                                  bool overwrite) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  JobSession session(common, access);
  if (overwrite) {
    SchedulerClient& client = session.get_client();
    HANDOFF_RETURN_IF_ERROR(client.poll_status(job, 0).status());
    HANDOFF_RETURN_IF_ERROR(ResultDirectory::prepare(results_directory));
    HANDOFF_RETURN_IF_ERROR(ResultDirectory::allow_overwrite(results_directory, {client.get_cluster_id(), job}));
  }
  return session.follow_job(job, results_directory);
}

CommandResult run_wait_command(const CommonArguments& common, uint32_t job) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  return JobSession(common, access).follow_job(job, {});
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
