#include <fmt/format.h>

#include <atomic>
#include <ranges>
#include <thread>

#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/printer.h"
#include "cli/process.h"
#include "cli/progress.h"
#include "client/collector.h"
#include "client/result_directory.h"
#include "client/resume.h"
#include "client/submitter.h"
#include "job/job_description.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// What shells report for a command that a signal has ended.
constexpr int kExitSignalBase = 128;

absl::StatusOr<CompiledJob> compile_job(const JobArguments& arguments, bool hash_files) {
  CompileOptions options;
  options.hash_files = hash_files;
  options.priority = arguments.priority;
  options.max_failed_tasks = arguments.max_failed_tasks;
  if (!arguments.array.empty()) return compile_plain_array(arguments.array, arguments.job, options);
  if (arguments.job.size() == 1) return load_job_file(arguments.job[0], options);
  return absl::InvalidArgumentError(fmt::format("expected one job file and got {}", arguments.job.size()));
}

// Compiles the job and checks it against the results directory.
absl::StatusOr<CompiledJob> prepare_job(const JobArguments& arguments) {
  HANDOFF_ASSIGN_OR_RETURN(CompiledJob job, compile_job(arguments, /*hash_files=*/true));
  const fs::path& directory = arguments.results_directory;
  if (directory.empty()) return job;
  if (!arguments.resume) HANDOFF_RETURN_IF_ERROR(check_results_absent(*job.graph, directory));
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::prepare(directory));
  if (!arguments.resume) return job;
  HANDOFF_ASSIGN_OR_RETURN(ResumedJob resumed, plan_resume(job, directory));
  print_notice(fmt::format("resuming: {} results are current, {} tasks are skipped and {} remain",
                           resumed.current_result_count, resumed.skipped_task_count, resumed.remaining_task_count));
  return std::move(resumed.job);
}

int report_invalid_job(const absl::Status& error) {
  print_notice(get_message(error));
  return kExitInvalid;
}

bool has_results(const JobGraph& graph) {
  return std::ranges::any_of(std::views::iota(0U, graph.get_object_count()),
                             [&](ObjectIndex object) { return graph.is_result(object); });
}

absl::StatusOr<std::unique_ptr<TemporaryCluster>> start_cluster_for(const JobGraph& graph, uint32_t worker_count) {
  // No other worker can join, so every task must fit on these.
  LocalClusterOptions options{.worker_count = worker_count, .cpus = get_cpu_share(worker_count)};
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    options.cpus = std::max(options.cpus, graph.get_settings(task).cpus);
  }
  return TemporaryCluster::start(options);
}

// A command that submits or follows one job, with its progress display and its response to Ctrl-C.
class JobSession {
 public:
  // `cluster` is null unless the job runs on a temporary cluster.
  JobSession(const CommonArguments& common, const Access& access, const TemporaryCluster* cluster = nullptr)
      : common_(common),
        access_(access),
        cluster_(cluster),
        client_(access, display_.make_observer()),
        interrupt_handler_([this](int signal_number) { return handle_interrupt(signal_number); }) {}

  SchedulerClient& get_client() { return client_; }
  void erase_progress() { display_.erase_status(); }

  // Returns once the job is journaled. Until its files are uploaded, Ctrl-C cancels it.
  absl::StatusOr<pb::JobStatus> submit_job(const CompiledJob& job, const JobArguments& arguments) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, submit_graph(client_, *job.graph));
    uploading_job_ = status.id();
    if (!arguments.resume) return status;
    const absl::Status outcome =
        ResultDirectory::allow_overwrite(arguments.results_directory, {client_.get_cluster_id(), status.id()});
    if (!outcome.ok()) cancel_incomplete_job(client_);
    HANDOFF_RETURN_IF_ERROR(outcome);
    return status;
  }

  // Cancels the submitted job if its files cannot be uploaded.
  absl::Status upload_job_files(SchedulerClient& client, const CompiledJob& job, const std::stop_token& stop = {}) {
    const absl::Status status = upload_files(client, uploading_job_, job, stop);
    if (!status.ok()) cancel_incomplete_job(client);
    uploading_job_ = 0;
    return status;
  }

  // Collects during the upload, because the results of the first files may fill the space that the last ones need.
  CommandResult upload_and_follow_job(JobId id, const CompiledJob& job, const fs::path& results_directory) {
    absl::Status upload_status;
    set_detach_message(id, results_directory);
    std::jthread uploader([&, client = client_](const std::stop_token& stop) mutable {
      upload_status = upload_job_files(client, job, stop);
      if (upload_status.ok() && cluster_ == nullptr) display_.show_notice(fmt::format("submitted job {}", id));
    });
    const absl::StatusOr<pb::JobStatus> status = wait_for_end(id, results_directory);
    if (!status.ok()) uploader.request_stop();
    uploader.join();
    HANDOFF_RETURN_IF_ERROR(status.status());
    HANDOFF_RETURN_IF_ERROR(upload_status);
    return report_end(*status);
  }

  CommandResult follow_job(JobId id, const fs::path& results_directory) {
    set_detach_message(id, results_directory);
    HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, wait_for_end(id, results_directory));
    return report_end(status);
  }

 private:
  void set_detach_message(JobId id, const fs::path& results_directory) {
    const std::string command = results_directory.empty()
                                    ? fmt::format("wait {}", id)
                                    : fmt::format("collect {} --results {}", id, quote_for_shell(results_directory));
    detach_message_ = fmt::format(
        "detached from job {0}, which continues: `handoff {1}` attaches again and "
        "`handoff cancel {0}` cancels it",
        id, command);
    is_following_ = true;
  }

  // Collects the job's results unless `results_directory` is empty.
  absl::StatusOr<pb::JobStatus> wait_for_end(JobId id, const fs::path& results_directory) {
    return results_directory.empty() ? client_.wait_for_job(id) : collect_results(client_, id, results_directory);
  }

  // Returns the exit code.
  int report_end(const pb::JobStatus& status) {
    if (cluster_ != nullptr) show_first_failure(status);
    display_.show_summary(status);
    if (cluster_ == nullptr && status.task_counts().failed() > 0) {
      display_.show_notice(fmt::format(
          "`handoff tasks {0} --state failed` lists the failed tasks, and `handoff logs {0} TASK` shows one",
          status.id()));
    }
    if (common_.print_json) print_output(format_json(status));
    return status.state() == "finished" ? kExitSuccess : kExitFailure;
  }

  // `handoff logs` cannot be used once a temporary cluster is gone.
  void show_first_failure(const pb::JobStatus& status) {
    if (status.task_counts().failed() == 0) return;
    if (const auto report = describe_first_failure(client_, status.id()); report.ok()) display_.show_notice(*report);
  }

  void cancel_incomplete_job(SchedulerClient& client) {
    const absl::Status status = client.cancel_job(uploading_job_).status();
    display_.show_notice(fmt::format("job {} lacks some of its files and {}", uploading_job_.load(),
                                     status.ok() ? "was cancelled" : "should be cancelled"));
  }

  int handle_interrupt(int signal_number) {
    if (cluster_ != nullptr) {
      display_.show_last_notice(fmt::format("{}\nThe job is cancelled. Results so far are kept for --resume",
                                            cluster_->read_failure().value_or("interrupted")));
      cluster_->stop();
      return kExitFailure;
    }
    if (uploading_job_ != 0) {
      SchedulerClient client(access_);
      cancel_incomplete_job(client);
      return kExitFailure;
    }
    display_.show_last_notice(is_following_ ? detach_message_
                                            : "interrupted: `handoff jobs` shows whether the job was submitted");
    return kExitSignalBase + signal_number;
  }

  const CommonArguments& common_;
  const Access access_;
  const TemporaryCluster* const cluster_;
  ProgressDisplay display_;
  SchedulerClient client_;
  std::atomic<JobId> uploading_job_ = 0;
  std::atomic<bool> is_following_ = false;  // Set after `detach_message_`.
  std::string detach_message_;
  InterruptHandler interrupt_handler_;
};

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
  const absl::StatusOr<CompiledJob> job = prepare_job(arguments);
  if (!job.ok()) return report_invalid_job(job.status());
  if (arguments.results_directory.empty() && has_results(*job->graph)) {
    return report_invalid_job(absl::InvalidArgumentError("--results DIR is required, because the job has results"));
  }
  std::unique_ptr<TemporaryCluster> cluster;
  if (arguments.local_worker_count > 0) {
    HANDOFF_ASSIGN_OR_RETURN(cluster, start_cluster_for(*job->graph, arguments.local_worker_count));
  }
  HANDOFF_ASSIGN_OR_RETURN(const Access access, cluster != nullptr ? cluster->get_access() : load_access(common));
  JobSession session(common, access, cluster.get());
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, session.submit_job(*job, arguments));
  return session.upload_and_follow_job(status.id(), *job, arguments.results_directory);
}

CommandResult run_submit_command(const CommonArguments& common, const JobArguments& arguments) {
  const absl::StatusOr<CompiledJob> job = prepare_job(arguments);
  if (!job.ok()) return report_invalid_job(job.status());
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  JobSession session(common, access);
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, session.submit_job(*job, arguments));
  const fs::path& directory = arguments.results_directory;
  const absl::Status collector_status =
      directory.empty() ? absl::OkStatus() : start_detached_collector(common, status.id(), directory);
  HANDOFF_RETURN_IF_ERROR(session.upload_job_files(session.get_client(), *job));
  session.erase_progress();
  print_output(common.print_json ? format_json(status) : fmt::format("{}\n", status.id()));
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
