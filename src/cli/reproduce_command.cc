#include <fmt/format.h>

#include <csignal>
#include <set>

#include "base/archive.h"
#include "base/file.h"
#include "base/file_time.h"
#include "cli/cli.pb.h"
#include "cli/commands.h"
#include "cli/printer.h"
#include "client/external_checks.h"
#include "client/manifest.h"
#include "client/reproduction.h"
#include "client/result_claim.h"
#include "client/scheduler_client.h"
#include "job/absent_entry.h"
#include "job/local_files.h"
#include "protocol/task_spec.h"
#include "runtime/constant_path.h"
#include "runtime/container_command.h"
#include "runtime/reaper/protocol.h"
#include "storage/container_image.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr char kDownloadDirectoryName[] = ".recomputed";
constexpr mode_t kScriptMode = 0777;
constexpr std::string_view kPutScript = R"script(#!/bin/sh
# Replaces `handoff put`, which needs a worker.
[ "$1" = put ] && [ $# = 3 ] || { echo "only 'handoff put NAME FILE' works here" >&2; exit 2; }
target=${0%/*}/../work/out/$2
if [ "$3" = - ]; then cat > "$target"; elif ! [ "$3" -ef "$target" ]; then cp -RHT -- "$3" "$target"; fi
)script";

// Inserts env(1) after the wrapper, to restore the task's variables as the reaper does on a worker.
pb::TaskSpec restore_variables_in_wrapper(pb::TaskSpec spec, const pb::AttemptId& id) {
  if (spec.wrapper_length() == 0) return spec;
  std::vector<std::string> words = {"env", "--"};
  for (const std::string& assignment : spec.environment()) {
    if (reaper::is_restored_variable(assignment.substr(0, assignment.find('=')))) words.push_back(assignment);
  }
  for (const auto& [name, value] : list_task_variables(spec, id)) words.push_back(fmt::format("{}={}", name, value));
  words.insert(words.begin(), spec.arguments().begin(), spec.arguments().begin() + spec.wrapper_length());
  words.insert(words.end(), spec.arguments().begin() + spec.wrapper_length(), spec.arguments().end());
  spec.mutable_arguments()->Assign(words.begin(), words.end());
  return spec;
}

// Returns the end of the run script, which executes its arguments in the container with the task's variables.
std::string format_container_start(const pb::TaskSpec& spec, const pb::AttemptId& id) {
  const std::string directory = worker::get_constant_path(spec);
  std::vector<std::string> words = worker::list_container_arguments(spec, format_pinned_image(spec.container()));
  const auto command_begin = spec.arguments().begin() + spec.wrapper_length();
  words.insert(words.begin(), spec.arguments().begin(), command_begin);
  for (const auto& [name, value] : worker::filter_site_binds(spec))
    words.insert(words.begin(), {"env", fmt::format("{}={}", name, value)});
  pb::TaskSpec inner_spec;
  inner_spec.mutable_arguments()->Assign(command_begin, spec.arguments().end());
  // The shell precedes env(1), because it would drop the variables whose names it cannot export.
  words.insert(words.end(),
               {"/bin/sh", "-c", "PATH=" + directory + "/bin:$PATH; exec env -- \"$@\"", "sh",
                "HANDOFF_WORKER=reproduce", "TMPDIR=/tmp", "HANDOFF_INPUTS=" + directory + "/work/.handoff/inputs.tsv",
                "HANDOFF_OUTPUTS=" + directory + "/work/.handoff/outputs.tsv"});
  words.insert(words.end(), spec.environment().begin(), spec.environment().end());
  for (const auto& [name, value] : list_task_variables(spec, id)) words.push_back(fmt::format("{}={}", name, value));
  if (const std::optional<std::string> search_path = worker::find_task_variable(spec, "PATH"))
    words.push_back(fmt::format("PATH={}/bin:{}", directory, *search_path));
  std::string text = fmt::format("mkdir -p ../{}\n[ $# -gt 0 ] || set -- {}\nexec",
                                 fmt::join(worker::kContainerDirectories, " ../"), format_command(inner_spec));
  for (const std::string& word : words) text += fmt::format(" {} \\\n ", quote_for_shell(word));
  return text + " \"$@\"\n";
}

std::string format_run_script(const pb::TaskSpec& spec, const pb::AttemptId& id) {
  std::set<std::string> output_directories;
  for (int index = 0; index < count_declared_outputs(spec); ++index) {
    output_directories.insert((fs::path("out") / spec.output_names(index)).parent_path());
  }
  std::string script =
      "#!/bin/sh\n"
      "# Runs the task's command in work/. With arguments, such as bash, runs those instead and keeps work/out.\n"
      "set -e\n"
      "cd \"$(dirname \"$0\")/work\"\n"
      "[ $# -gt 0 ] || rm -rf out\n"
      "mkdir -p out";
  output_directories.erase("out");
  for (const std::string& directory : output_directories) script += " " + quote_for_shell(directory);
  script += "\n";
  if (spec.has_container()) return script + format_container_start(spec, id);
  // The shell cannot export every name that a column may have, such as 16s_run or UID, so env(1) sets them.
  std::string assignments;
  for (const std::string& assignment : spec.environment()) {
    if (assignment.starts_with("PATH=")) {
      script += fmt::format("export {}\n", quote_for_shell(assignment));
    } else {
      assignments += fmt::format("  {} \\\n", quote_for_shell(assignment));
    }
  }
  for (const auto& [name, value] : list_task_variables(spec, id)) {
    script += fmt::format("export {}={}\n", name, quote_for_shell(value));
  }
  script +=
      "export HANDOFF_INPUTS=\"$PWD/.handoff/inputs.tsv\" HANDOFF_OUTPUTS=\"$PWD/.handoff/outputs.tsv\"\n"
      "export HANDOFF_WORKER=reproduce TMPDIR=\"${TMPDIR:-/tmp}\" PATH=\"${PWD%/*}/bin:$PATH\"\n";
  script += fmt::format("[ $# -gt 0 ] || set -- {}\n", format_command(restore_variables_in_wrapper(spec, id)));
  return script + fmt::format("exec env -- \\\n{}  \"$@\"\n", assignments);
}

// Goes through an archive, which gives the links, modes and times that a worker's copy has.
absl::Status copy_directory(const fs::path& source, const fs::path& target, int64_t modified_at_ns) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor archive, open_file(target, O_RDWR | O_CREAT | O_EXCL));
  HANDOFF_RETURN_IF_ERROR(remove_recursively(target));
  HANDOFF_RETURN_IF_ERROR(pack_directory(source, archive.get()));
  if (::lseek(archive.get(), 0, SEEK_SET) != 0) return make_errno_status(errno, "cannot copy " + source.string());
  return unpack_directory(archive.get(), target, modified_at_ns).status();
}

// Keeps the modification time, which tools compare with that of an index file.
absl::Status copy_input(const fs::path& source, const fs::path& target) {
  if (struct stat status; ::stat(source.c_str(), &status) == 0 && S_ISDIR(status.st_mode)) {
    return copy_directory(source, target, get_modification_time(status));
  }
  std::error_code error;
  fs::copy_file(source, target, error);
  if (!error) fs::last_write_time(target, fs::last_write_time(source, error), error);
  return error ? make_errno_status(error.value(), "cannot copy " + source.string()) : absl::OkStatus();
}

class Reproducer {
 public:
  Reproducer(const CommonArguments& common, const JobArguments& job_arguments, const ReproduceArguments& arguments,
             const CompiledJob& job, TaskIndex task)
      : common_(common), job_arguments_(job_arguments), arguments_(arguments), job_(job), task_(task) {}

  CommandResult run() {
    if (arguments_.failed_job != 0) HANDOFF_RETURN_IF_ERROR(fetch_report());
    HANDOFF_ASSIGN_OR_RETURN(reproduction_, make_plan());
    while (reproduction_.task_count > 0) {
      HANDOFF_ASSIGN_OR_RETURN(const int exit_code, recompute_inputs());
      if (exit_code == kExitInvalid) return exit_code;
      if (exit_code == kExitSuccess) break;
      HANDOFF_RETURN_IF_ERROR(check_job_not_stopped());
      HANDOFF_ASSIGN_OR_RETURN(Reproduction next, make_plan());
      if (next.task_count <= reproduction_.task_count) break;
      print_notice(
          "a task upstream has given other outputs than before, so the results that descend from it are recomputed "
          "too");
      reproduction_ = std::move(next);
    }
    // While the download directory exists and the script does not, the same command may replace what this one writes.
    HANDOFF_RETURN_IF_ERROR(make_directories(get_download_directory()));
    HANDOFF_RETURN_IF_ERROR(remove_recursively(arguments_.directory / "work"));
    HANDOFF_RETURN_IF_ERROR(install_inputs());
    HANDOFF_RETURN_IF_ERROR(link_external_inputs());
    HANDOFF_RETURN_IF_ERROR(write_scripts());
    HANDOFF_RETURN_IF_ERROR(remove_recursively(get_download_directory()));
    pb::ReproducedTask reproduced;
    reproduced.set_script(fs::absolute(arguments_.directory / "run"));
    reproduced.set_recomputed_task_count(reproduction_.task_count);
    HANDOFF_ASSIGN_OR_RETURN(*reproduced.mutable_inputs(), compare_inputs());
    print_output(common_.print_json ? format_json(reproduced) : reproduced.script() + "\n");
    return kExitSuccess;
  }

 private:
  fs::path get_download_directory() const { return arguments_.directory / kDownloadDirectoryName; }
  fs::path get_input_path(int index) const { return arguments_.directory / "work/in" / spec_.input_paths(index); }

  absl::Status fetch_report() {
    HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common_));
    SchedulerClient client(access);
    HANDOFF_ASSIGN_OR_RETURN(report_, fetch_failure_report(client, arguments_.failed_job, arguments_.task));
    return absl::OkStatus();
  }

  absl::StatusOr<Reproduction> make_plan() const {
    return plan_reproduction(job_, task_, job_arguments_.results_directory, get_download_directory());
  }

  // Only after a job that has run every task that it could does a missing optional input mean a failed task.
  absl::Status check_job_not_stopped() const {
    if (job_arguments_.local_worker_count > 0) return absl::OkStatus();
    HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(get_download_directory()));
    HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common_));
    SchedulerClient client(access);
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, make_job_lister(client)());
    for (const pb::JobStatus& status : jobs) {
      if (shorten_token(status.token()) == manifest.last_token && status.state() == "failed") return absl::OkStatus();
    }
    return absl::AbortedError("the job that recomputes the inputs was stopped; repeat the command to continue");
  }

  // With `resume`, the same command continues after an interruption.
  CommandResult recompute_inputs() const {
    const bool is_repeated = has_entry(get_download_directory());
    HANDOFF_RETURN_IF_ERROR(prepare_download_directory(reproduction_, get_download_directory()));
    print_notice(
        fmt::format("running {} tasks to recompute the inputs of {}", reproduction_.task_count, arguments_.task));
    sigset_t signal_mask;
    pthread_sigmask(SIG_SETMASK, nullptr, &signal_mask);
    CommandResult result = run_compiled_job({.access_path = common_.access_path},
                                            {.results_directory = get_download_directory(),
                                             .resume = is_repeated,
                                             .local_worker_count = job_arguments_.local_worker_count},
                                            reproduction_.job);
    pthread_sigmask(SIG_SETMASK, &signal_mask, nullptr);  // The job leaves SIGINT and SIGTERM blocked.
    return result;
  }

  absl::Status install_inputs() {
    const JobGraph& graph = *job_.graph;
    const std::map<ObjectIndex, std::string>& local_paths = reproduction_.job.upload_paths;
    const auto get_download_path = [&](ObjectIndex input) {
      return get_download_directory() / graph.get_object_name(input);
    };
    HANDOFF_ASSIGN_OR_RETURN(const std::set<ObjectIndex> absent_inputs,
                             list_absent_inputs(reproduction_, get_download_directory()));
    const auto is_absent = [&](ObjectIndex input) { return absent_inputs.contains(input); };
    const auto is_left_out = [&](ObjectIndex input) {
      return is_absent(input) || (!local_paths.contains(input) && !has_entry(get_download_path(input)));
    };
    for (const ObjectIndex input : graph.get_inputs(task_)) {
      if (is_absent(input) || !is_left_out(input)) continue;
      const std::string message = fmt::format("input {} could not be recomputed", graph.get_object_name(input));
      if (!graph.is_optional_input(task_, input)) return absl::FailedPreconditionError(message);
      print_notice(fmt::format("the optional {} and is left out", message));
    }
    if (const std::span<const ObjectIndex> entry = graph.find_absent_entry(task_, is_absent); !entry.empty())
      return absl::FailedPreconditionError(
          fmt::format("task {} is skipped, because {}", arguments_.task, describe_absent_entry(graph, entry)));
    google::protobuf::RepeatedField<uint32_t> inputs;
    graph.build_task_spec(task_, &spec_, &inputs, is_left_out);
    if (report_.has_spec()) spec_.set_memory_bytes(report_.spec().memory_bytes());
    HANDOFF_RETURN_IF_ERROR(make_directories(arguments_.directory / "work/in"));
    // The downloads move last, so that an interrupted copy does not cost their recomputation.
    std::map<ObjectIndex, fs::path> moved_paths;
    for (int index = 0; index < inputs.size(); ++index) {
      const fs::path target = get_input_path(index);
      HANDOFF_RETURN_IF_ERROR(make_directories(target.parent_path()));
      if (const auto source = local_paths.find(inputs[index]); source != local_paths.end()) {
        HANDOFF_RETURN_IF_ERROR(copy_input(source->second, target));
      } else if (!moved_paths.try_emplace(inputs[index], target).second) {
        HANDOFF_RETURN_IF_ERROR(copy_input(get_download_path(inputs[index]), target));
      }
    }
    for (const auto& [input, target] : moved_paths) {
      if (::rename(get_download_path(input).c_str(), target.c_str()) != 0)
        return make_errno_status(errno, "cannot create " + target.string());
    }
    for (int index = 0; index < inputs.size(); ++index) {
      const fs::path target = get_input_path(index);
      // In a sandbox, every input file is executable.
      std::error_code error;
      fs::permissions(target, fs::perms::owner_exec, fs::perm_options::add, error);
      if (error) return make_errno_status(error.value(), "chmod " + target.string());
    }
    return absl::OkStatus();
  }

  absl::Status link_external_inputs() const {
    for (const pb::ExternalInput& input : spec_.external_inputs()) {
      if (!has_link(input)) continue;
      const fs::path path = arguments_.directory / "work" / get_link_path(input);
      HANDOFF_RETURN_IF_ERROR(make_directories(path.parent_path()));
      if (::symlink(worker::get_external_path(spec_, input).c_str(), path.c_str()) != 0)
        return make_errno_status(errno, "cannot create " + path.string());
    }
    return absl::OkStatus();
  }

  absl::Status write_scripts() const {
    const fs::path& directory = arguments_.directory;
    pb::AttemptId id;
    id.set_job(arguments_.failed_job);
    id.set_attempt(std::max(report_.attempt(), 1U));
    HANDOFF_RETURN_IF_ERROR(make_directories(directory / "work/.handoff"));
    HANDOFF_RETURN_IF_ERROR(
        write_file(directory / "work/.handoff/inputs.tsv", format_input_list(spec_), kUserFileMode));
    HANDOFF_RETURN_IF_ERROR(
        write_file(directory / "work/.handoff/outputs.tsv", format_output_list(spec_), kUserFileMode));
    if (spec_.has_container()) HANDOFF_RETURN_IF_ERROR(worker::make_constant_path_tree(spec_, directory));
    HANDOFF_RETURN_IF_ERROR(make_directories(directory / "bin"));
    HANDOFF_RETURN_IF_ERROR(write_file(directory / "bin/handoff", kPutScript, kScriptMode));
    return write_file(directory / "run", format_run_script(spec_, id), kScriptMode);
  }

  // Describes an image or an external input whose version is not that of the failed attempt.
  std::optional<std::string> find_changed_source() const {
    if (!report_.has_spec()) return std::nullopt;
    const pb::TaskSpec& earlier_spec = report_.spec();
    if (spec_.container().version() != earlier_spec.container().version()) return "the container's image";
    std::map<std::string, std::string> earlier_versions;
    for (const pb::ExternalInput& input : earlier_spec.external_inputs())
      earlier_versions[input.name()] = input.source().version();
    for (const pb::ExternalInput& input : spec_.external_inputs()) {
      const auto earlier = earlier_versions.extract(input.name());
      if (!earlier || earlier.mapped() != input.source().version()) return "input external/" + input.name();
    }
    if (earlier_versions.empty()) return std::nullopt;
    return "input external/" + earlier_versions.begin()->first;
  }

  // Returns ReproducedTask.inputs.
  absl::StatusOr<std::string> compare_inputs() const {
    if (arguments_.failed_job == 0) return "unknown";
    const std::string attempt = fmt::format("attempt {} in job {}", report_.attempt(), arguments_.failed_job);
    if (const std::optional<std::string> source = find_changed_source()) {
      print_notice(fmt::format("warning: the inputs differ from those of {}: {} has changed", attempt, *source));
      return "different";
    }
    if (report_.input_digest() == 0) {
      print_notice(fmt::format("the report of {} is from an earlier release and has no input checksums", attempt));
      return "unknown";
    }
    std::vector<std::string> paths(spec_.input_paths_size());
    for (int index = 0; index < spec_.input_paths_size(); ++index) paths[index] = get_input_path(index);
    InputDigest digest;
    for (const absl::StatusOr<ObjectContent>& content : hash_uploads(paths)) {
      HANDOFF_RETURN_IF_ERROR(content.status());
      digest.add_input(content->checksum);
    }
    if (digest.get_value() == report_.input_digest()) {
      print_notice(fmt::format("the inputs are identical to those of {}", attempt));
      return "identical";
    }
    print_notice(fmt::format(
        "warning: the inputs differ from those of {}: the job has changed, or a task upstream is not deterministic",
        attempt));
    return "different";
  }

  const CommonArguments& common_;
  const JobArguments& job_arguments_;
  const ReproduceArguments& arguments_;
  const CompiledJob& job_;
  const TaskIndex task_;
  pb::AttemptReport report_;
  Reproduction reproduction_;
  pb::TaskSpec spec_;
};

}  // namespace

CommandResult run_reproduce_command(const CommonArguments& common, const JobArguments& job_arguments,
                                    const ReproduceArguments& arguments) {
  if (has_entry(arguments.directory)) {
    HANDOFF_ASSIGN_OR_RETURN(std::vector<std::string> names, list_directory(arguments.directory));
    if (std::erase(names, kDownloadDirectoryName) > 0)
      std::erase_if(names, [](const std::string& name) { return name == "work" || name == "bin"; });
    if (!names.empty()) {
      return report_invalid_job(
          absl::AlreadyExistsError(fmt::format("--directory {} is not empty", arguments.directory.string())));
    }
  }
  const absl::StatusOr<CompiledJob> job = compile_job(job_arguments, /*hash_files=*/true);
  if (!job.ok()) return report_invalid_job(job.status());
  const std::optional<TaskIndex> task = job->graph->find_task(arguments.task);
  if (!task || job->graph->get_settings(*task).is_upload || job->graph->get_settings(*task).is_import) {
    return report_invalid_job(
        absl::NotFoundError(fmt::format("{} has no task named {}", job_arguments.job[0], arguments.task)));
  }
  if (const absl::Status status = check_external_inputs_present(*job->graph, *task); !status.ok())
    return report_invalid_job(status);
  return Reproducer(common, job_arguments, arguments, *job, *task).run();
}

}  // namespace handoff
