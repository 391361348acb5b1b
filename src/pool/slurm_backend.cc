#include "pool/slurm_backend.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/child_process.h"
#include "base/file.h"
#include "base/shell_quote.h"

namespace handoff {
namespace {

constexpr char kWorkerScript[] =
#include "pool/slurm_script.inc"
    ;

// Returns the nonempty lines of the stdout and stderr of a Slurm command, or an error with them.
absl::StatusOr<std::vector<std::string>> run_slurm_command(std::vector<std::string> command) {
  // Slurm takes these variables as options, which would hide the pool's jobs or change what sbatch submits.
  std::vector<std::string> variables = copy_environment_without(
      {"SQUEUE_", "SCANCEL_", "SCONTROL_",
       "SLURM_CLUSTERS=", "SLURM_TIME_FORMAT=", "SBATCH_ARRAY_INX=", "SBATCH_CLUSTERS=", "SBATCH_WAIT="});
  const std::string program = command[0];
  if (program == "squeue") variables.emplace_back("SLURM_TIME_FORMAT=%s");
  const FileDescriptor output(::memfd_create("slurm-output", MFD_CLOEXEC));
  if (output.get() < 0) return make_errno_status(errno, "memfd_create");
  const std::string output_path = get_descriptor_path(output.get());
  // Slurm's commands have timeouts of their own, but sbatch retries without a limit while the queue is full. In a
  // session of its own, the command is not interrupted by the Ctrl-C that stops the pool.
  command.insert(command.begin(), {"timeout", "100"});
  HANDOFF_ASSIGN_OR_RETURN(
      const pid_t process_id,
      spawn_program("/usr/bin/env", std::move(command),
                    {.log_path = output_path, .lifetime = ChildLifetime::kDetached, .environment = variables}));
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(process_id, &status, 0)) < 0) return make_errno_status(errno, "waitpid");
  HANDOFF_ASSIGN_OR_RETURN(const std::string text, read_file(output_path));
  std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  if (status == 0) return lines;
  return absl::UnavailableError(fmt::format("{} has failed with exit code {}: {:.600}", program,
                                            WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status),
                                            absl::StrJoin(lines, " | ")));
}

class SlurmBackend : public PoolBackend {
 public:
  explicit SlurmBackend(BackendOptions options)
      : options_(std::move(options)), job_name_("handoff-" + options_.pool_name) {}

  absl::StatusOr<std::string> start_allocation() override {
    const std::filesystem::path script_path = options_.directory / "worker.sbatch";
    HANDOFF_RETURN_IF_ERROR(replace_file_durably(script_path, build_script()));
    std::vector<std::string> command = {"sbatch", "--nodes=1", "--ntasks=1"};
    command.insert(command.end(), options_.arguments.begin(), options_.arguments.end());
    // A requeued job would start again although the pool may no longer need it.
    command.insert(command.end(), {"--job-name=" + job_name_, "--no-requeue", "--parsable", script_path});
    command.insert(command.end(), options_.worker_arguments.begin(), options_.worker_arguments.end());
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> lines, run_slurm_command(std::move(command)));
    // The line ID[;CLUSTER] may come with the messages of a site's plugins.
    for (const std::string& line : lines) {
      std::string id = line.substr(0, line.find(';'));
      if (!id.empty() && std::ranges::all_of(id, absl::ascii_isdigit)) return id;
    }
    return absl::UnavailableError(fmt::format("sbatch has printed no job id: {:.600}", absl::StrJoin(lines, " | ")));
  }

  absl::StatusOr<std::vector<Allocation>> list_allocations() override {
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> lines,
                             run_slurm_command({"squeue", "--all", "--me", "--noheader", "--name=" + job_name_,
                                                "--format=job %i %T %V %S %r"}));
    const int64_t now_seconds = get_unix_time_ms() / 1000;
    std::vector<Allocation> allocations;
    for (const std::string& line : lines) {
      const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
      // A job that is COMPLETING has no worker any more, and a hung node can keep it in that state for hours.
      if (fields.size() != 6 || fields[0] != "job" || fields[2] == "COMPLETING") continue;
      Allocation& allocation = allocations.emplace_back(Allocation{.id = fields[1], .state = parse_state(fields[2])});
      if (fields[2] == "PENDING" && fields[5] != "None" && fields[5] != "Priority" && fields[5] != "Resources")
        allocation.pending_reason = fields[5];
      int64_t submit_seconds = 0;
      int64_t start_seconds = 0;
      if (!absl::SimpleAtoi(fields[3], &submit_seconds)) submit_seconds = now_seconds;
      if (allocation.state == Allocation::State::kQueued || !absl::SimpleAtoi(fields[4], &start_seconds))
        start_seconds = now_seconds;
      allocation.queued_us = std::max<int64_t>(0, start_seconds - submit_seconds) * kSecond;
      allocation.run_us = std::max<int64_t>(0, now_seconds - start_seconds) * kSecond;
    }
    return allocations;
  }

  TimeUs get_min_list_interval() const override { return 2 * kSecond; }

  absl::Status cancel_allocations(std::span<const std::string> ids) override {
    std::vector<std::string> command = {"scancel", "--quiet"};
    command.insert(command.end(), ids.begin(), ids.end());
    return run_slurm_command(std::move(command)).status();
  }

  std::string describe_failure(const std::string& id) override {
    const absl::StatusOr<std::vector<std::string>> lines = run_slurm_command({"scontrol", "show", "job", id});
    if (!lines.ok()) return std::string(get_message(lines.status()));
    std::vector<std::string> parts;
    std::string log;
    for (const std::string& line : *lines) {
      absl::string_view text = absl::StripAsciiWhitespace(line);
      if (absl::ConsumePrefix(&text, "StdErr=")) log = describe_log(std::string(text));
      for (const std::string& word : std::vector<std::string>(absl::StrSplit(text, ' '))) {
        if (word.starts_with("JobState=") || word.starts_with("ExitCode=") || word.starts_with("NodeList=") ||
            (word.starts_with("Reason=") && word != "Reason=None"))
          parts.push_back(word);
      }
    }
    return absl::StrJoin(parts, " ") + (log.empty() ? "" : "; " + log);
  }

 private:
  static Allocation::State parse_state(const std::string& name) {
    if (name == "RUNNING") return Allocation::State::kRunning;
    return name == "SUSPENDED" || name == "STOPPED" ? Allocation::State::kSuspended : Allocation::State::kQueued;
  }

  // The variables are set in the script, so that they reach the worker with any --export. A node that does not see this
  // program at the same path uses the one on its PATH.
  std::string build_script() const {
    std::error_code ignored_error;
    return fmt::format(
        "#!/usr/bin/env bash\n"
        "export HANDOFF_ACCESS={0} HANDOFF_ALLOCATION={1}/$SLURM_JOB_ID\n"
        "if [[ -x {2} ]]; then hash -p {2} handoff; fi\n"
        "{3}",
        quote_for_shell(options_.access_path), options_.pool_name,
        quote_for_shell(std::filesystem::read_symlink("/proc/self/exe", ignored_error)), kWorkerScript);
  }

  const BackendOptions options_;
  const std::string job_name_;
};

}  // namespace

std::unique_ptr<PoolBackend> make_slurm_backend(BackendOptions options) {
  return std::make_unique<SlurmBackend>(std::move(options));
}

}  // namespace handoff
