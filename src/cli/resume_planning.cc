#include "cli/resume_planning.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "cli/printer.h"
#include "cli/progress.h"
#include "client/external_checks.h"
#include "client/held_job.h"
#include "client/input_layouts.h"
#include "client/result_claim.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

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
  print_notice(fmt::format("resuming: {} results are current, {} tasks are kept and {} remain",
                           resumed.current_result_count, resumed.kept_task_count, resumed.remaining_task_count));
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

// If the plan of `resumed` has assumed an environment, says so, and with `expects_worker` makes the job wait for a
// worker that confirms it.
absl::Status require_assumed_environment(bool expects_worker, ResumedJob* resumed) {
  if (!resumed->assumed_environment.is_known()) return absl::OkStatus();
  print_notice(fmt::format("no worker is connected, so the environment of the latest results is assumed{}",
                           expects_worker ? "; the job fails before any task if its workers have another" : ""));
  if (!expects_worker) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(resumed->job.graph,
                           add_expected_environment(*resumed->job.graph, resumed->assumed_environment.format_text(),
                                                    format_choices(resumed->choices)));
  return absl::OkStatus();
}

// Makes the job fail unless the workers for its tasks have the environment of the results that `resumed` keeps.
absl::Status require_kept_environment(const Manifest& manifest, ResumedJob* resumed) {
  std::set<uint64_t> tokens;
  for (const std::string& path : resumed->kept_results) tokens.insert(manifest.results.at(path).job.token);
  EnvironmentDigests environment;
  for (const uint64_t token : tokens) environment.add_workers(manifest.get_environment(token).digests);
  if (!environment.is_known()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(resumed->job.graph, add_expected_environment(*resumed->job.graph, environment.format_text(),
                                                                        format_choices(resumed->choices)));
  return absl::OkStatus();
}

// Returns kUnavailable for any failure to ask the scheduler.
absl::StatusOr<std::optional<HeldJob>> fetch_held_job(const CommonArguments& common, const JobArguments& arguments,
                                                      const JobGraph& graph, const ResultStore& store,
                                                      const Manifest& manifest) {
  if (arguments.local_worker_count > 0 || (manifest.directory_id == 0 && !store.get_directory().empty()))
    return std::nullopt;
  HANDOFF_ASSIGN_OR_RETURN(const auto client,
                           connect_to_scheduler(common, arguments.is_dry_run ? 0 : kFirstConnectDurationUs));
  absl::StatusOr<std::optional<HeldJob>> held_job = find_held_job(*client, graph, store, manifest);
  return held_job.ok() || absl::IsAlreadyExists(held_job.status())
             ? held_job
             : absl::UnavailableError(held_job.status().message());
}

}  // namespace

absl::StatusOr<std::unique_ptr<SchedulerClient>> connect_to_scheduler(const CommonArguments& common,
                                                                      TimeUs retry_duration_us) {
  const absl::StatusOr<Access> access = load_access(common);
  if (!access.ok()) return absl::UnavailableError(access.status().message());
  auto client = std::make_unique<SchedulerClient>(*access, ProgressObserver{.on_notice = print_notice});
  if (const absl::Status status = client->connect(retry_duration_us); !status.ok())
    return absl::UnavailableError(status.message());
  return client;
}

absl::StatusOr<std::vector<pb::JobStatus>> list_jobs(const CommonArguments& common, const JobArguments& arguments) {
  if (arguments.local_worker_count > 0) return std::vector<pb::JobStatus>();
  HANDOFF_ASSIGN_OR_RETURN(const auto client,
                           connect_to_scheduler(common, arguments.is_dry_run ? 0 : kFirstConnectDurationUs));
  absl::StatusOr<std::vector<pb::JobStatus>> jobs = make_job_lister(*client)();
  return jobs.ok() ? jobs : absl::UnavailableError(jobs.status().message());
}

absl::StatusOr<WorkerEnvironment> fetch_environment(const CommonArguments& common, const JobArguments& arguments,
                                                    bool waits_for_pool) {
  // Covers a worker that was started just before this command.
  constexpr TimeUs kFirstWorkerTimeoutUs = 3 * kSecond;
  if (arguments.local_worker_count > 0) return WorkerEnvironment{EnvironmentDigests::hash_own_environment()};
  HANDOFF_ASSIGN_OR_RETURN(const auto client,
                           connect_to_scheduler(common, arguments.is_dry_run ? 0 : kFirstConnectDurationUs));
  pb::ClientRequest request;
  request.mutable_environment()->set_requests_worker(waits_for_pool);
  TimeUs deadline_us = get_time_us() + (arguments.is_dry_run ? 0 : kFirstWorkerTimeoutUs);
  for (bool has_printed_notice = false;;) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply,
                             arguments.is_dry_run ? client->call(request) : client->call_until_answered(request));
    if (reply.environment().empty() && waits_for_pool && reply.has_pool()) {
      // Covers the reconnect of the pool to a restarted scheduler.
      constexpr TimeUs kPoolTimeoutUs = 30 * kSecond;
      deadline_us = get_time_us() + kPoolTimeoutUs;
      if (!std::exchange(has_printed_notice, true))
        print_notice("waiting for a pool to start a worker, whose environment decides which outputs are kept");
    }
    if (!reply.environment().empty() || get_time_us() >= deadline_us)
      return WorkerEnvironment{EnvironmentDigests::parse_text(reply.environment()), reply.has_pool()};
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

absl::StatusOr<ResumedJob> resume_job(const CommonArguments& common, const JobArguments& arguments,
                                      const CompiledJob& job, ResultStore& store, Manifest* manifest) {
  ResumeOptions options{.choices = arguments.variable_choices,
                        .entry_choices = arguments.entry_choices,
                        .explains_tasks = arguments.is_dry_run,
                        .reads_all_results = arguments.verifies_results};
  HANDOFF_RETURN_IF_ERROR(store.update_manifest(manifest));
  const absl::StatusOr<std::optional<HeldJob>> held_job =
      fetch_held_job(common, arguments, *job.graph, store, *manifest);
  if (!arguments.is_dry_run) HANDOFF_RETURN_IF_ERROR(held_job.status());
  if (absl::IsAlreadyExists(held_job.status()))
    print_notice(fmt::format("the resume would be refused: {}", get_message(held_job.status())));
  options.held_job = held_job.value_or(std::nullopt);
  // These two cannot be planned on an assumption: a takeover discards outputs, and --rerun-env expects a change.
  const bool has_rerun_choice =
      !list_chosen_variables(merge_choices(options.choices, manifest->choices), VariableChoice::kRerun).empty();
  const bool needs_worker = has_rerun_choice || (options.held_job && options.held_job->environment.is_known());
  WorkerEnvironment environment;
  if (!manifest->environments.empty() || options.held_job) {
    const absl::StatusOr<WorkerEnvironment> fetched =
        fetch_environment(common, arguments, /*waits_for_pool=*/needs_worker && !arguments.is_dry_run);
    if (!fetched.ok() && !arguments.is_dry_run) return absl::UnavailableError(fetched.status().message());
    environment = fetched.value_or(environment);
    options.environment = environment.digests;
  }
  if (options.held_job && options.held_job->environment.is_known() && !options.environment.is_known() &&
      !arguments.is_dry_run) {
    return absl::FailedPreconditionError(fmt::format(
        "job {0} is held, but no worker is connected, so its outputs cannot be checked against the workers' "
        "environment. Start the workers first, or discard those outputs with `handoff cancel {0}`",
        options.held_job->id));
  }
  const std::jthread notice = schedule_notice("comparing the results with their records");
  HANDOFF_ASSIGN_OR_RETURN(ResumedJob resumed, plan_resume(job, store, manifest, options));
  print_choices(resumed.choices);
  absl::Status choice_status = check_external_table(job, resumed.kept_task_count > 0 || options.held_job, print_notice);
  choice_status.Update(check_input_layouts(job, *manifest, arguments.entry_choices));
  choice_status.Update(check_entries_chosen(resumed.declarations.undecided_entries));
  choice_status.Update(check_variables_chosen(resumed));
  choice_status.Update(check_external_inputs_present(*resumed.job.graph));
  if (!arguments.is_dry_run) HANDOFF_RETURN_IF_ERROR(choice_status);
  print_resume_plan(resumed, store);
  const bool has_rerun_option = !list_chosen_variables(options.choices, VariableChoice::kRerun).empty();
  HANDOFF_RETURN_IF_ERROR(require_assumed_environment(
      !arguments.is_dry_run && (resumed.remaining_task_count > 0 || environment.has_pool || has_rerun_option),
      &resumed));
  // The plan has compared with all workers, including those that fit no task. With --only, a kept task may never have
  // run, so the values of its workers may be unrecorded.
  const bool expects_worker = resumed.remaining_task_count > 0 || environment.has_pool;
  const bool needs_check = job.complete_graph ? has_rerun_choice && environment.has_pool : expects_worker;
  if (needs_check && arguments.local_worker_count == 0 && options.environment.is_known() && !options.held_job &&
      !arguments.is_dry_run)
    HANDOFF_RETURN_IF_ERROR(require_kept_environment(*manifest, &resumed));
  if (options.held_job && arguments.is_dry_run) {
    print_notice(
        fmt::format("job {} is held: of the tasks that remain, those that it has finished and that are unchanged would "
                    "be taken over",
                    options.held_job->id));
  }
  if (!choice_status.ok()) print_notice(fmt::format("the resume would be refused: {}", get_message(choice_status)));
  return resumed;
}

absl::StatusOr<ResumedJob> plan_selection(const CommonArguments& common, const JobArguments& arguments,
                                          const CompiledJob& job, ResultStore& store, Manifest* manifest) {
  HANDOFF_RETURN_IF_ERROR(check_input_layouts(job, *manifest, arguments.entry_choices));
  ResumeOptions options{.reruns_checks = true};
  HANDOFF_ASSIGN_OR_RETURN(WorkerEnvironment environment, fetch_environment(common, arguments));
  options.environment = std::move(environment.digests);
  const std::jthread notice = schedule_notice("comparing the results with their records");
  HANDOFF_ASSIGN_OR_RETURN(ResumedJob resumed, plan_resume(job, store, manifest, options));
  if (!resumed.kept_results.empty())
    HANDOFF_RETURN_IF_ERROR(require_assumed_environment(/*expects_worker=*/true, &resumed));
  return resumed;
}

}  // namespace handoff
