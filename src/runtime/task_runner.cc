#include "runtime/task_runner.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>

#include "base/file.h"
#include "runtime/process_tree.h"
#include "runtime/put_socket.h"

namespace handoff::worker {
namespace {

// A longer task gains nothing from a reused sandbox.
constexpr TimeUs kMaxRunTimeForReuseUs = kSecond;
constexpr size_t kFailureTailBytes = 4 << 10;
constexpr size_t kSuccessTailBytes = 1 << 10;
// A command that reports ENOSPC may have removed its partial output, so it is believed below this much free space.
constexpr uint64_t kNearlyFullFileSystemBytes = 1 << 30;
constexpr TimeUs kFullDiskMemoryUs = 5 * kSecond;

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

TaskRunner::TaskRunner(ProcessLauncher& launcher, FreeSpace& free_space, const std::filesystem::path& worker_directory,
                       const Config& config)
    : launcher_(launcher),
      free_space_(free_space),
      worker_directory_(worker_directory.string()),
      incarnation_(config.incarnation),
      older_oom_kill_count_(read_oom_kill_count()),
      recent_oom_kill_count_(older_oom_kill_count_.load()) {
  base_environment_["PATH"] = "/usr/local/bin:/usr/bin:/bin";
  for (char** variable = environ; *variable != nullptr; ++variable) add_variable(base_environment_, *variable);
  base_environment_.erase("HANDOFF_ACCESS");
  base_environment_["HANDOFF_WORKER"] = config.name;
  base_environment_[kPutSocketVariable] = (worker_directory / kPutSocketName).string();
}

TaskRunner::Environment TaskRunner::make_environment(const Sandbox& sandbox) const {
  const pb::TaskSpec& spec = sandbox.get_spec();
  Environment environment = base_environment_;
  for (const std::string& assignment : spec.environment()) add_variable(environment, assignment);
  environment["PATH"].insert(0, worker_directory_ + "/bin:");
  environment["PWD"] = sandbox.get_working_directory();
  environment["HANDOFF_JOB_ID"] = std::to_string(sandbox.assign->id().job());
  environment["HANDOFF_TASK_NAME"] = spec.name();
  environment["HANDOFF_TASK_INDEX"] = std::to_string(spec.index());
  environment["HANDOFF_ATTEMPT"] = std::to_string(sandbox.assign->id().attempt());
  environment["HANDOFF_CPUS"] = std::to_string(std::max(spec.cpus(), 1U));
  environment["HANDOFF_INPUTS"] = sandbox.get_input_list_path();
  environment["HANDOFF_OUTPUTS"] = sandbox.get_output_list_path();
  environment[kPutDirectoryVariable] = sandbox.path;
  environment[kPutTokenVariable] = std::to_string(sandbox.id + incarnation_);
  return environment;
}

pb::AttemptExit TaskRunner::run_task(Sandbox& sandbox) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  const std::string program = spec.arguments().empty() ? "" : spec.arguments(0);
  Environment environment = make_environment(sandbox);
  Command command{.program_paths = list_program_paths(program, environment["PATH"]),
                  .working_directory = sandbox.get_working_directory(),
                  .stdout_path = sandbox.get_stdout_path(),
                  .stderr_path = sandbox.get_stderr_path()};
  for (const std::string& argument : spec.arguments()) command.arguments.push_back(argument.c_str());
  command.arguments.push_back(nullptr);
  for (auto& [name, value] : environment) command.environment.push_back(value.insert(0, name + "=").c_str());
  command.environment.push_back(nullptr);

  sandbox.started_at_us = get_time_us();
  const ProcessExit process_exit = launcher_.run_command(command, sandbox.process);
  if (process_exit.setup_error != 0 || is_resource_error(process_exit.exec_error)) {
    const int error_number = std::max(process_exit.setup_error, process_exit.exec_error);
    return make_error_exit(make_errno_status(error_number, "cannot start the command"));
  }
  const bool succeeded = process_exit.exit_code == 0 && process_exit.signal_number == 0;
  sandbox.may_reuse_directory = succeeded && !process_exit.may_have_left_processes &&
                                get_time_us() - sandbox.started_at_us < kMaxRunTimeForReuseUs;
  pb::AttemptExit exit;
  exit.set_outcome(succeeded ? pb::OUTCOME_SUCCEEDED : pb::OUTCOME_FAILED);
  exit.set_exit_code(process_exit.exit_code);
  exit.set_signal(process_exit.signal_number);
  const size_t tail_bytes = succeeded ? kSuccessTailBytes : kFailureTailBytes;
  exit.set_stdout_tail(read_tail(command.stdout_path, tail_bytes));
  exit.set_stderr_tail(read_tail(command.stderr_path, tail_bytes));
  if (process_exit.exec_error != 0) {
    exit.set_message(std::string(get_message(make_errno_status(process_exit.exec_error, "cannot execute " + program))));
  } else if (!succeeded && sandbox.was_killed_at_disk_limit) {
    exit.set_outcome(pb::OUTCOME_DISK_FULL);
    exit.set_message(fmt::format("the sandbox reached the disk limit with {} bytes", sandbox.reported_bytes.load()));
  } else if (!succeeded) {
    // A shell reports the signal that killed its child as an exit code.
    const bool was_killed = exit.signal() == SIGKILL || exit.exit_code() == 128 + SIGKILL;
    if (was_killed && read_oom_kill_count() > older_oom_kill_count_) {
      exit.set_outcome(pb::OUTCOME_OUT_OF_MEMORY);
      exit.set_message("the kernel killed the command for lack of memory");
    }
    attribute_to_full_disk(sandbox, exit);
  }
  return exit;
}

void TaskRunner::attribute_to_full_disk(const Sandbox& sandbox, pb::AttemptExit& exit) {
  const uint64_t free_bytes = free_space_.measure_bytes();
  const bool reports_no_space = exit.stderr_tail().find("No space left on device") != std::string::npos;
  if (free_space_.was_full_since(std::min(sandbox.started_at_us, get_time_us() - kFullDiskMemoryUs)) ||
      (reports_no_space && free_bytes < kNearlyFullFileSystemBytes)) {
    exit.set_outcome(pb::OUTCOME_DISK_FULL);
    exit.set_message(
        fmt::format("the command failed while the worker's file system was full; {} bytes are free now", free_bytes));
  }
}

void TaskRunner::age_oom_kills() { older_oom_kill_count_ = recent_oom_kill_count_.exchange(read_oom_kill_count()); }

absl::Status link_own_program(const std::filesystem::path& worker_directory) {
  const std::filesystem::path link_path = worker_directory / "bin" / "handoff";
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_errno_status(error.value(), "/proc/self/exe");
  if (std::filesystem::equivalent(program, link_path, error)) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(link_path.parent_path()));
  ::unlink(link_path.c_str());
  return ::symlink(program.c_str(), link_path.c_str()) == 0 ? absl::OkStatus()
                                                            : make_errno_status(errno, link_path.string());
}

pb::AttemptExit make_error_exit(const absl::Status& status) {
  const int error_number = get_errno(status);
  pb::AttemptExit exit;
  exit.set_outcome(error_number == ENOSPC || error_number == EDQUOT ? pb::OUTCOME_DISK_FULL : pb::OUTCOME_WORKER_ERROR);
  exit.set_message(std::string(get_message(status)));
  return exit;
}

}  // namespace handoff::worker
