#include "runtime/task_runner.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>

#include "base/file.h"
#include "base/shortage.h"
#include "protocol/attempt_exit.h"
#include "runtime/background_processes.h"
#include "runtime/container_command.h"
#include "runtime/machine_limits.h"
#include "runtime/put_socket.h"
#include "runtime/reaper/processes.h"
#include "runtime/temporary_directory.h"
#include "runtime/undeclared_outputs.h"
#include "runtime/wrapped_command.h"
#include "worker/context.h"

namespace handoff::worker {
namespace {

constexpr char kJavaOptionsVariable[] = "JAVA_TOOL_OPTIONS";
// A longer task gains nothing from a reused sandbox.
constexpr TimeUs kMaxRunTimeForReuseUs = kSecond;
constexpr int kTimeoutProgramExitCode = 124;  // Of timeout(1).
constexpr size_t kSuccessTailBytes = 1 << 10;

bool is_termination_signal(int signal_number) {
  return signal_number == SIGTERM || signal_number == SIGINT || signal_number == SIGHUP || signal_number == SIGKILL;
}

void add_variable(std::map<std::string, std::string>& environment, std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) return;
  environment[std::string(assignment.substr(0, separator))] = assignment.substr(separator + 1);
}

std::vector<std::string> list_program_paths(const std::string& program, const std::string& search_path) {
  if (program.find('/') != std::string::npos) return {program};
  std::vector<std::string> paths = absl::StrSplit(search_path, ':');
  for (std::string& path : paths) path = path.empty() ? program : path + "/" + program;
  return paths;
}

bool is_resource_error(int error_number) {
  return error_number == EAGAIN || error_number == ENOMEM || error_number == EMFILE || error_number == ENFILE ||
         error_number == EIO;
}

}  // namespace

TaskRunner::TaskRunner(ProcessLauncher& launcher, const DisturbanceCheck& disturbance_check,
                       const std::filesystem::path& worker_directory, const Config& config)
    : launcher_(launcher),
      disturbance_check_(disturbance_check),
      incarnation_(config.incarnation),
      worker_name_(config.name),
      put_socket_path_(worker_directory / kPutSocketName),
      own_program_path_(worker_directory / "bin" / "handoff"),
      older_oom_kill_count_(read_oom_kill_count()),
      recent_oom_kill_count_(older_oom_kill_count_.load()) {
  Environment inherited = {{"PATH", "/usr/local/bin:/usr/bin:/bin"}};
  for (char** variable = environ; *variable != nullptr; ++variable) add_variable(inherited, *variable);
  // The worker may itself run in a task. TMOUT is meant for login shells, and makes a script's `read` return early.
  std::erase_if(inherited, [](const auto& variable) {
    const std::string& name = variable.first;
    return name == "HANDOFF_ACCESS" || name == "HANDOFF_MEMORY" || name == "HANDOFF_TASK_INDEX" || name == "TMOUT" ||
           name.starts_with("HANDOFF_RESOURCE_");
  });
  inherited_search_path_ = inherited["PATH"];
  inherited_java_options_ = inherited[kJavaOptionsVariable];
  for (const auto& [name, value] : inherited) inherited_assignments_.emplace_back(name, name + "=" + value);
}

TaskRunner::Environment TaskRunner::make_environment(const Sandbox& sandbox, const Environment& unit_variables) const {
  const pb::TaskSpec& spec = sandbox.get_spec();
  Environment environment = {{"PATH", inherited_search_path_}, {kJavaOptionsVariable, inherited_java_options_}};
  environment["TMPDIR"] = choose_temporary_directory(sandbox);
  for (const auto& [name, value] : unit_variables) environment[name] = value;
  for (const std::string& assignment : spec.environment()) add_variable(environment, assignment);
  environment["PATH"].insert(0, sandbox.program_directory + ":");
  environment[kJavaOptionsVariable] = format_java_options(environment["TMPDIR"], environment[kJavaOptionsVariable]);
  environment["PWD"] = sandbox.get_task_path(sandbox.get_working_directory());
  for (auto& [name, value] : list_task_variables(spec, sandbox.assign->id())) environment[name] = std::move(value);
  environment["HANDOFF_INPUTS"] = sandbox.get_task_path(sandbox.get_input_list_path());
  environment["HANDOFF_OUTPUTS"] = sandbox.get_task_path(sandbox.get_output_list_path());
  environment["HANDOFF_WORKER"] = worker_name_;
  environment[kPutSocketVariable] =
      spec.has_container() ? sandbox.get_task_path(sandbox.path + "/" + kPutSocketName) : put_socket_path_;
  environment[kPutDirectoryVariable] = spec.has_container() ? get_constant_path(spec) : sandbox.path;
  environment[kPutTokenVariable] = std::to_string(sandbox.id + incarnation_);
  return environment;
}

std::vector<std::string> TaskRunner::list_container_prefix(const Sandbox& sandbox) const {
  std::vector<SandboxMount> mounts = {{put_socket_path_, kPutSocketName}};
  // The program may have been deleted since the worker's start, which must fail only a put.
  if (::access(own_program_path_.c_str(), X_OK) == 0) mounts.push_back({own_program_path_, "bin/handoff"});
  return list_container_arguments(sandbox.get_spec(), sandbox.image_path, mounts);
}

AttemptExited TaskRunner::run_task(Sandbox& sandbox, const Environment& unit_variables) {
  const ShortageScope shortage;
  const pb::TaskSpec& spec = sandbox.get_spec();
  const std::string program = spec.arguments().empty() ? "" : spec.arguments(0);
  Environment environment = make_environment(sandbox, unit_variables);
  Command command{.program_paths = list_program_paths(program, environment["PATH"]),
                  .working_directory = environment["PWD"],
                  .stdout_path = sandbox.get_stdout_path(),
                  .stderr_path = sandbox.get_stderr_path()};
  if (sandbox.task_namespace) command.namespace_descriptors = sandbox.task_namespace->list_descriptors();
  for (const std::string& argument : spec.arguments()) command.arguments.push_back(argument.c_str());
  WrappedCommand wrapped_command(sandbox);
  if (const absl::Status status = wrapped_command.insert_reaper(environment, command.arguments); !status.ok()) {
    return {.sandbox = sandbox.id, .exit = make_error_exit(status)};
  }
  std::vector<std::string> container_prefix;
  if (spec.has_container()) {
    container_prefix = list_container_prefix(sandbox);
    for (const std::string& word : container_prefix)
      command.arguments.insert(command.arguments.end() - 1, word.c_str());
    if (!spec.has_wrapper()) command.program_paths = {find_container_program().value_or(kContainerProgram)};
    command.working_directory = sandbox.get_working_directory();
    // The task's variables describe the container, so only the reaper sets them.
    environment = filter_site_binds(spec);
    environment["PWD"] = command.working_directory;
  }
  command.arguments.push_back(nullptr);
  for (const auto& [name, assignment] : inherited_assignments_) {
    if (!environment.contains(name)) command.environment.push_back(assignment.c_str());
  }
  for (auto& [name, value] : environment) command.environment.push_back(value.insert(0, name + "=").c_str());
  command.environment.push_back(nullptr);

  absl::StatusOr<std::unique_ptr<LogWatcher::Watch>> log_watch = nullptr;
  if (spec.keep_logs()) log_watch = log_watcher_.watch_logs(command);
  if (!log_watch.ok()) return {.sandbox = sandbox.id, .exit = make_error_exit(log_watch.status())};

  sandbox.started_at_us = get_time_us();
  // Under a wrapper, this verdict covers the wrapper's own processes, and the reaper's those of the command.
  reaper::Verdict verdict;
  ProcessExit process_exit = launcher_.run_command(
      command, sandbox.process, [&] { verdict = wait_for_background_processes(launcher_, sandbox); });
  std::optional<TaskError> error = wrapped_command.apply_report(process_exit);
  if (std::optional<TaskError> verdict_error = make_verdict_error(sandbox, verdict)) error = std::move(verdict_error);
  if (!error && process_exit.exit_code == 0 && process_exit.signal_number == 0) {
    error = find_undeclared_outputs(sandbox);
    if (!error && *log_watch) error = (*log_watch)->find_reopened_log();
  }
  AttemptExited event{.sandbox = sandbox.id, .exit = classify_exit(sandbox, process_exit, error)};
  if (process_exit.unkillable_process != 0) {
    // This outcome allows no retry, which would run beside the process.
    event.exit.set_outcome(pb::OUTCOME_BACKGROUND_TIMEOUT);
    reaper::ProcessNames name;
    reaper::append_process_name(process_exit.unkillable_process, name);
    event.exit.set_message(fmt::format("the worker is not permitted to kill {}, which still runs; end it as its user",
                                       name.size > 0 ? name.get_view() : "a process"));
    return event;
  }
  if (process_exit.has_short_write) {
    event.exit.MergeFrom(
        make_error_exit(absl::AbortedError("a pause has cut short a write or a read, which many programs ignore")));
  } else if (process_exit.exit_code == kTimeoutProgramExitCode &&
             launcher_.get_supervisor().were_tasks_frozen_since(sandbox.started_at_us)) {
    event.exit.MergeFrom(make_error_exit(absl::AbortedError("a pause has counted towards a `timeout` in the command")));
  } else if (!shortage.get_status().ok()) {
    event.exit.MergeFrom(
        make_error_exit(add_context(shortage.get_status(), "cannot check the command's processes and outputs")));
  }
  const bool has_terminated_process =
      is_termination_signal(get_fatal_signal(process_exit.exit_code, process_exit.signal_number)) ||
      verdict.has_termination_signal || wrapped_command.has_termination_signal();
  disturbance_check_.check_exit(sandbox, has_terminated_process, event.exit);
  const bool succeeded = event.exit.outcome() == pb::OUTCOME_SUCCEEDED;
  sandbox.may_reuse_directory = succeeded && !process_exit.may_have_left_processes &&
                                get_time_us() - sandbox.started_at_us < kMaxRunTimeForReuseUs;
  event.cpu_time_us = process_exit.cpu_time_us;
  // The samples miss short peaks, and the kernel's own figure is for one process and includes its mapped files.
  event.peak_memory_bytes = std::max<uint64_t>(
      sandbox.peak_memory_bytes, subtract_saturating(process_exit.max_resident_bytes, sandbox.peak_mapped_file_bytes));
  return event;
}

pb::AttemptExit TaskRunner::classify_exit(const Sandbox& sandbox, const ProcessExit& process_exit,
                                          const std::optional<TaskError>& error) {
  if (process_exit.setup_error != 0 || is_resource_error(process_exit.exec_error)) {
    const int error_number = std::max(process_exit.setup_error, process_exit.exec_error);
    return make_error_exit(make_errno_status(error_number, "cannot start the command"));
  }
  const bool succeeded = process_exit.exit_code == 0 && process_exit.signal_number == 0 && !error;
  pb::AttemptExit exit;
  exit.set_outcome(succeeded ? pb::OUTCOME_SUCCEEDED : pb::OUTCOME_FAILED);
  exit.set_exit_code(process_exit.exit_code);
  exit.set_signal(process_exit.signal_number);
  read_logs(sandbox, &exit);
  if (process_exit.exec_error != 0) {
    const pb::TaskSpec& spec = sandbox.get_spec();
    const std::string program = spec.has_container() && !spec.has_wrapper() ? kContainerProgram
                                : spec.arguments().empty()                  ? ""
                                                                            : spec.arguments(0);
    exit.set_message(std::string(get_message(make_errno_status(process_exit.exec_error, "cannot execute " + program))));
  } else if (error) {
    exit.set_outcome(error->outcome);
    exit.set_message(error->message);
  } else if (!succeeded) {
    exit.set_message(describe_fatal_signal(exit));
    if (get_fatal_signal(exit.exit_code(), exit.signal()) == SIGKILL && read_oom_kill_count() > older_oom_kill_count_) {
      exit.set_outcome(pb::OUTCOME_OUT_OF_MEMORY);
      exit.set_message("the command was killed by signal 9 just as the kernel killed a process for lack of memory");
    }
  }
  return exit;
}

void TaskRunner::age_oom_kills() { older_oom_kill_count_ = recent_oom_kill_count_.exchange(read_oom_kill_count()); }

absl::Status link_own_program(const std::filesystem::path& worker_directory) {
  const std::filesystem::path link_path = worker_directory / "bin" / "handoff";
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_errno_status(error.value(), "/proc/self/exe");
  if (std::filesystem::equivalent(program, link_path, error)) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(link_path.parent_path()));
  // Any other file is the user's, and makes the next call fail.
  if (std::filesystem::is_symlink(link_path, error)) ::unlink(link_path.c_str());
  return ::symlink(program.c_str(), link_path.c_str()) == 0 ? absl::OkStatus()
                                                            : make_errno_status(errno, link_path.string());
}

void read_logs(const Sandbox& sandbox, pb::AttemptExit* exit) {
  const bool succeeded = exit->outcome() == pb::OUTCOME_SUCCEEDED;
  const size_t head_bytes = succeeded ? 0 : kFullLogBytes / 4;
  const size_t tail_bytes = succeeded ? kSuccessTailBytes : kFullLogBytes - head_bytes;
  exit->set_stdout_tail(read_log(sandbox.get_stdout_path(), head_bytes, tail_bytes));
  exit->set_stderr_tail(read_log(sandbox.get_stderr_path(), head_bytes, tail_bytes));
}

pb::AttemptExit make_error_exit(const absl::Status& status) {
  const int error_number = get_errno(status);
  pb::AttemptExit exit;
  exit.set_outcome(error_number == ENOSPC || error_number == EDQUOT ? pb::OUTCOME_DISK_FULL : pb::OUTCOME_WORKER_ERROR);
  exit.set_was_file_system_full(error_number == EDQUOT);
  exit.set_message(std::string(get_message(status)));
  return exit;
}

}  // namespace handoff::worker
