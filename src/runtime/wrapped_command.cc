#include "runtime/wrapped_command.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>

#include "base/file.h"
#include "runtime/background_processes.h"
#include "runtime/container_command.h"
#include "runtime/reaper/protocol.h"
#include "runtime/temporary_directory.h"

asm(".pushsection .rodata\n"
    "handoff_reaper_begin: .incbin \"" HANDOFF_REAPER_PATH
    "\"\n"
    "handoff_reaper_end:\n"
    ".popsection");
extern "C" const char handoff_reaper_begin[], handoff_reaper_end[];

namespace handoff::worker {
namespace {

// The words that job_keys.cc puts before shell text.
constexpr auto kShellWords = std::to_array<std::string_view>({"bash", "-euo", "pipefail", "-c"});

std::string get_path(const Sandbox& sandbox, std::string_view relative_path) {
  return fmt::format("{}/{}", sandbox.get_working_directory(), relative_path);
}

bool has_shell_words(const pb::TaskSpec& spec, int start) {
  return start >= 0 && start + std::ssize(kShellWords) < spec.arguments_size() &&
         std::equal(kShellWords.begin(), kShellWords.end(), spec.arguments().begin() + start);
}

// Returns the index of the command's first argument. The graphs of releases up to 0.4.0 do not store it, and show it
// only for a `command` string. For a list it is then 0, so the worker takes the wrapper for a part of the command.
int find_command_index(const pb::TaskSpec& spec) {
  if (!spec.has_wrapper() || spec.wrapper_length() != 0) return static_cast<int>(spec.wrapper_length());
  const int start = spec.arguments_size() - static_cast<int>(kShellWords.size()) - 1;
  return has_shell_words(spec, start) ? start : 0;
}

bool needs_reaper(const pb::TaskSpec& spec) { return spec.has_container() || find_command_index(spec) != 0; }

// Whether the task's value of a variable replaces that of the wrapper or the image.
bool is_restored_variable(const pb::TaskSpec& spec, const std::string& name) {
  if (!spec.has_container()) return reaper::is_restored_variable(name);
  return name == "PATH" ? find_task_variable(spec, name).has_value() : name != "JAVA_TOOL_OPTIONS";
}

// Whether `wrapper` is shell text that ends with `;` or `&&`, so that its own shell starts the reaper.
bool is_wrapper_a_preamble(const pb::TaskSpec& spec) {
  if (spec.has_container() || !has_shell_words(spec, 0)) return false;
  const std::string& script = spec.arguments(kShellWords.size());
  const std::string text(absl::StripTrailingAsciiWhitespace(script.substr(0, script.rfind("\"$@\""))));
  return text.ends_with(';') || text.ends_with("&&");
}

std::string format_request(const Sandbox& sandbox, const std::map<std::string, std::string>& variables,
                           std::span<const char* const> arguments) {
  const std::filesystem::path temporary_directory = get_real_temporary_directory(sandbox);
  std::vector<std::string> strings(reaper::kRequestStringCount);
  strings[reaper::kDefaultTemporaryDirectory] = choose_temporary_directory(sandbox);
  strings[reaper::kTemporaryDirectoryName] = temporary_directory.filename();
  if (sandbox.short_temporary_directory != sandbox.get_task_path(temporary_directory))
    strings[reaper::kTemporaryDirectoryLink] = sandbox.short_temporary_directory;
  strings[reaper::kJavaDirectoryOption] = format_java_options(variables.at("TMPDIR"), "");
  strings[reaper::kOtherJavaOptions] =
      variables.at("JAVA_TOOL_OPTIONS").substr(strings[reaper::kJavaDirectoryOption].size());
  const pb::TaskSpec& spec = sandbox.get_spec();
  if (!is_restored_variable(spec, "PATH") && spec.has_container())
    strings[reaper::kSearchPathPrefix] = sandbox.program_directory + ":";
  std::vector<reaper::ExpectedMount> mounts;
  if (spec.has_container()) {
    for (const ContainerMount& mount : list_expected_mounts(spec, sandbox.path)) {
      // Apptainer reports a source that is missing.
      struct stat status {};
      ::stat(mount.own_path.c_str(), &status);
      mounts.push_back({status.st_dev, status.st_ino, mount.is_read_only});
      strings.push_back(mount.inner_path);
    }
  }
  const size_t first_variable_index = strings.size();
  for (const auto& [name, value] : variables) {
    if (is_restored_variable(spec, name)) strings.push_back(name + "=" + value);
  }
  const reaper::RequestHeader header{get_background_policy(sandbox.get_spec()),
                                     static_cast<uint32_t>(strings.size() - first_variable_index),
                                     static_cast<uint32_t>(arguments.size()), static_cast<uint32_t>(mounts.size())};
  strings.insert(strings.end(), arguments.begin(), arguments.end());
  std::string request(reinterpret_cast<const char*>(&header), sizeof(header));
  request.append(reinterpret_cast<const char*>(mounts.data()), std::span(mounts).size_bytes());
  for (const std::string& text : strings) request.append(text).push_back('\0');
  return request;
}

absl::Status create_file(const std::string& path, std::string_view bytes, mode_t mode) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL, mode));
  return add_context(write_all(file.get(), bytes), path);
}

TaskError make_missing_report_error(const pb::TaskSpec& spec, bool has_started, const ProcessExit& exit) {
  const std::string subject =
      fmt::format("{} exited with code {}", spec.has_wrapper() ? "\"wrapper\"" : kContainerProgram, exit.exit_code);
  const pb::Outcome outcome = exit.exit_code == 0 ? pb::OUTCOME_MISSING_OUTPUT : pb::OUTCOME_FAILED;
  if (has_started) return {outcome, subject + " before the command and its background processes had ended"};
  if (spec.has_container())
    return {outcome, fmt::format("{} and {} start container {}; see stderr", subject,
                                 spec.has_wrapper() ? "did not" : "could not", spec.container().location())};
  return {outcome, fmt::format("{} without running the command. It must execute its arguments, which start with the "
                               "program {}, in the task's working directory and on the worker's machine",
                               subject, reaper::kProgramPath)};
}

}  // namespace

absl::Status install_reaper(const Sandbox& sandbox, const DiskClaim& claim_disk) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  if (!needs_reaper(spec)) return absl::OkStatus();
  const std::string_view program(handoff_reaper_begin, handoff_reaper_end);
  // The request has the arguments, the task's variables and a few of the worker.
  size_t size_bytes = program.size() + (1 << 10);
  for (const auto* strings : {&spec.arguments(), &spec.environment()}) {
    for (const std::string& text : *strings) size_bytes += text.size() + 1;
  }
  for (const pb::ExternalInput& input : spec.external_inputs())
    size_bytes += sizeof(reaper::ExpectedMount) + input.source().location().size() + 1;
  HANDOFF_RETURN_IF_ERROR(claim_disk(size_bytes));
  HANDOFF_RETURN_IF_ERROR(create_file(get_path(sandbox, reaper::kProgramPath), program, 0755));
  const std::string report_path = get_path(sandbox, reaper::kReportPath);
  // A wrapper may change the user, who need not be able to write anything else if the task has no outputs.
  if (::mkfifo(report_path.c_str(), 0) != 0 || ::chmod(report_path.c_str(), kUserFileMode) != 0)
    return make_errno_status(errno, "cannot create " + report_path);
  return absl::OkStatus();
}

absl::Status WrappedCommand::insert_reaper(const std::map<std::string, std::string>& variables,
                                           std::vector<const char*>& arguments) {
  if (!needs_reaper(sandbox_.get_spec())) return absl::OkStatus();
  const int command_index = find_command_index(sandbox_.get_spec());
  const std::string request = format_request(sandbox_, variables, std::span(arguments).subspan(command_index));
  HANDOFF_RETURN_IF_ERROR(create_file(get_path(sandbox_, reaper::kRequestPath), request, 0644));
  HANDOFF_ASSIGN_OR_RETURN(report_fifo_, open_file(get_path(sandbox_, reaper::kReportPath), O_RDONLY | O_NONBLOCK));
  // A container may have the working directory at another path, and a preamble may leave it.
  reaper_path_ = command_index != 0 && is_wrapper_a_preamble(sandbox_.get_spec())
                     ? get_path(sandbox_, reaper::kProgramPath)
                     : std::string(reaper::kProgramPath);
  arguments.resize(command_index);
  arguments.push_back(reaper_path_.c_str());
  return absl::OkStatus();
}

std::optional<TaskError> WrappedCommand::apply_report(ProcessExit& exit) {
  if (!report_fifo_.is_open() || exit.setup_error != 0 || exit.exec_error != 0) return std::nullopt;
  reaper::Report report;
  const bool has_started = ::read(report_fifo_.get(), &report, sizeof(report)) == sizeof(report);
  if (has_started && report.unexpected_mount_point.size > 0) {
    return TaskError{
        pb::OUTCOME_CONTAINER_UNAVAILABLE,
        fmt::format("the container has a mount at {} that is not the task's own or not read-only; remove that "
                    "target from APPTAINER_BIND and APPTAINER_MOUNT, also in \"wrapper\"",
                    report.unexpected_mount_point.get_view().substr(0, sizeof(report.unexpected_mount_point.bytes)))};
  }
  if (!has_started || !report.is_final) {
    if (exit.signal_number != 0 || exit.exit_code == reaper::get_shell_exit_code(SIGKILL)) return std::nullopt;
    return make_missing_report_error(sandbox_.get_spec(), has_started, exit);
  }
  static const reaper::MountView kOwnMountView = reaper::read_mount_view();
  sandbox_.has_worker_mounts = report.mount_view.namespace_inode != 0 && report.mount_view == kOwnMountView;
  has_termination_signal_ = report.verdict.has_termination_signal;
  if (exit.signal_number == 0 && (exit.exit_code == 0 || exit.exit_code == report.own_exit_code)) {
    const int status = report.command_wait_status;
    exit.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 0;
    exit.signal_number = WIFEXITED(status) ? 0 : WTERMSIG(status);
  }
  if (report.exec_error != 0) {
    const std::string& program = sandbox_.get_spec().arguments(find_command_index(sandbox_.get_spec()));
    const absl::Status status = make_errno_status(
        report.exec_error, fmt::format("cannot execute {} in the {}", program,
                                       sandbox_.get_spec().has_container() ? "container" : "wrapper"));
    return TaskError{pb::OUTCOME_FAILED, std::string(get_message(status))};
  }
  return make_verdict_error(sandbox_, report.verdict);
}

}  // namespace handoff::worker
