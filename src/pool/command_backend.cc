#include "pool/command_backend.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <map>

#include "base/child_process.h"
#include "base/file.h"
#include "base/random.h"

namespace handoff {
namespace {

// The logs of so many ended runs are kept.
constexpr size_t kMaxEndedLogCount = 100;

// Returns the boot id and the start time of a process, which tell it from a later one with the same id. Returns an
// empty string if the process has exited.
absl::StatusOr<std::string> identify_process(pid_t process_id) {
  constexpr size_t kStartTimeIndex = 19;  // Among the fields of proc_pid_stat(5) that follow the name.
  const absl::StatusOr<std::string> text = read_file(fmt::format("/proc/{}/stat", process_id));
  if (absl::IsNotFound(text.status()) || get_errno(text.status()) == ESRCH) return "";
  HANDOFF_RETURN_IF_ERROR(text.status());
  const std::vector<std::string> fields = absl::StrSplit(text->substr(text->rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeIndex || fields[0] == "Z") return "";
  HANDOFF_ASSIGN_OR_RETURN(std::string boot_id, read_file("/proc/sys/kernel/random/boot_id"));
  absl::StripAsciiWhitespace(&boot_id);
  return boot_id + "/" + fields[kStartTimeIndex];
}

class CommandBackend : public PoolBackend {
 public:
  explicit CommandBackend(BackendOptions options) : options_(std::move(options)) {}

  absl::StatusOr<std::string> start_allocation() override {
    const std::string id = generate_random_hex(4);
    std::vector<std::string> variables = copy_environment_without({"HANDOFF_ACCESS=", "HANDOFF_ALLOCATION="});
    variables.push_back("HANDOFF_ACCESS=" + options_.access_path.string());
    variables.push_back(fmt::format("HANDOFF_ALLOCATION={}/{}", options_.pool_name, id));
    // The shell searches PATH, and writes to the log why it cannot execute the command.
    std::vector<std::string> arguments = {"-c", R"(exec "$@")", "sh"};
    arguments.insert(arguments.end(), options_.arguments.begin(), options_.arguments.end());
    HANDOFF_ASSIGN_OR_RETURN(const pid_t process_id, spawn_program("/bin/sh", std::move(arguments),
                                                                   {.log_path = get_path(id, ".log"),
                                                                    .lifetime = ChildLifetime::kDetached,
                                                                    .environment = variables}));
    Run& run = runs_[id] = {.process_id = process_id, .started_at = get_time_us(), .is_child = true};
    HANDOFF_ASSIGN_OR_RETURN(run.identity, identify_process(process_id));
    HANDOFF_RETURN_IF_ERROR(
        write_file(get_path(id, ".process"), fmt::format("{} {} {}", process_id, run.started_at, run.identity)));
    return id;
  }

  absl::StatusOr<std::vector<Allocation>> list_allocations() override {
    if (!has_adopted_runs_) HANDOFF_RETURN_IF_ERROR(adopt_runs());
    std::vector<Allocation> allocations;
    for (auto& [id, run] : runs_) {
      HANDOFF_RETURN_IF_ERROR(update_run(run));
      if (!run.has_ended) allocations.push_back({.id = id, .run_us = get_time_us() - run.started_at});
    }
    return allocations;
  }

  TimeUs get_min_list_interval() const override { return 0; }

  absl::Status cancel_allocations(std::span<const std::string> ids) override {
    for (const std::string& id : ids) {
      if (!runs_.contains(id)) continue;
      Run& run = runs_.at(id);
      HANDOFF_RETURN_IF_ERROR(update_run(run));
      if (!run.has_ended) ::kill(-run.process_id, std::exchange(run.was_signaled, true) ? SIGKILL : SIGTERM);
    }
    return absl::OkStatus();
  }

  std::string describe_failure(const std::string& id) override {
    std::vector<std::string> parts;
    if (runs_.contains(id) && runs_.at(id).has_ended && runs_.at(id).is_child) {
      const int status = runs_.at(id).wait_status;
      parts.push_back(WIFEXITED(status) ? fmt::format("exit code {}", WEXITSTATUS(status))
                                        : fmt::format("signal {}", WTERMSIG(status)));
    } else {
      parts.emplace_back("the command must pass the variable HANDOFF_ALLOCATION on to its worker");
    }
    if (std::string log = describe_log(get_path(id, ".log")); !log.empty()) parts.push_back(std::move(log));
    return absl::StrJoin(parts, "; ");
  }

  void forget_allocation(const std::string& id) override {
    if (runs_.erase(id) == 0) return;
    std::error_code ignored_error;
    std::filesystem::remove(get_path(id, ".process"), ignored_error);
    add_ended_log(id);
  }

 private:
  struct Run {
    pid_t process_id = 0;
    TimeUs started_at = 0;
    std::string identity;
    bool is_child = false;  // Of this process, and not of an earlier pool.
    bool was_signaled = false;
    bool has_ended = false;
    int wait_status = 0;
  };

  std::filesystem::path get_path(const std::string& id, const char* extension) const {
    return options_.directory / (id + extension);
  }

  static absl::Status update_run(Run& run) {
    if (run.has_ended) return absl::OkStatus();
    if (run.is_child) {
      run.has_ended = ::waitpid(run.process_id, &run.wait_status, WNOHANG) != 0;
    } else {
      HANDOFF_ASSIGN_OR_RETURN(const std::string identity, identify_process(run.process_id));
      run.has_ended = identity.empty() || identity != run.identity;
    }
    return absl::OkStatus();
  }

  void add_ended_log(const std::string& id) {
    ended_ids_.push_back(id);
    if (ended_ids_.size() <= kMaxEndedLogCount) return;
    std::error_code ignored_error;
    std::filesystem::remove(get_path(ended_ids_.front(), ".log"), ignored_error);
    ended_ids_.pop_front();
  }

  absl::Status adopt_runs() {
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(options_.directory));
    for (const std::filesystem::path name : names) {
      if (name.extension() != ".log") continue;
      const std::string id = name.stem();
      const absl::StatusOr<std::string> text = read_file(get_path(id, ".process"));
      if (!absl::IsNotFound(text.status())) HANDOFF_RETURN_IF_ERROR(text.status());
      const std::vector<std::string> fields = absl::StrSplit(text.value_or(""), ' ');
      Run& run = runs_[id];
      run.has_ended = fields.size() != 3 || !absl::SimpleAtoi(fields[0], &run.process_id) ||
                      !absl::SimpleAtoi(fields[1], &run.started_at);
      run.identity = fields.back();
      HANDOFF_RETURN_IF_ERROR(update_run(run));
      if (run.has_ended) forget_allocation(id);
    }
    has_adopted_runs_ = true;
    return absl::OkStatus();
  }

  const BackendOptions options_;
  std::map<std::string, Run> runs_;  // By ID.
  std::deque<std::string> ended_ids_;
  bool has_adopted_runs_ = false;
};

}  // namespace

std::unique_ptr<PoolBackend> make_command_backend(BackendOptions options) {
  return std::make_unique<CommandBackend>(std::move(options));
}

}  // namespace handoff
