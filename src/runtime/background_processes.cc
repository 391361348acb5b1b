#include "runtime/background_processes.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>

#include "base/units.h"
#include "protocol/attempt_exit.h"
#include "runtime/absent_outputs.h"

namespace handoff::worker {
namespace {

// Polls the ProcessLauncher, because the worker's main thread adopts the orphans of all attempts.
class LauncherSubreaper final : public reaper::Subreaper {
 public:
  LauncherSubreaper(ProcessLauncher& launcher, ProcessHandle& handle) : launcher_(launcher), handle_(handle) {}

  std::optional<size_t> list_orphans(std::span<int> processes) override {
    const std::vector<pid_t> orphans = launcher_.list_orphans(handle_);
    std::copy_n(orphans.begin(), std::min(orphans.size(), processes.size()), processes.begin());
    return orphans.size();
  }

  Event wait_for_event() override {
    if (statuses_.empty() && has_orphans_) {
      launcher_.record_orphan_statuses(handle_);
      if (interval_us_ > 0 && handle_.wait_for_kill(interval_us_)) return {Event::Kind::kCancelled};
      interval_us_ = std::clamp(2 * interval_us_, kMillisecond, kPollIntervalUs);
      if (interval_us_ == kPollIntervalUs) launcher_.reap_leader(handle_);
      has_orphans_ = !launcher_.list_orphans(handle_).empty();
      statuses_ = launcher_.take_orphan_statuses(handle_);
    }
    if (!statuses_.empty()) {
      const auto status = statuses_.extract(statuses_.begin());
      return {Event::Kind::kExited, status.key(), status.mapped()};
    }
    if (!has_orphans_) return {Event::Kind::kFinished};
    return {launcher_.get_supervisor().are_tasks_frozen() ? Event::Kind::kPaused : Event::Kind::kWaited};
  }

 private:
  ProcessLauncher& launcher_;
  ProcessHandle& handle_;
  std::map<pid_t, int> statuses_;  // Taken from the launcher, and not yet returned.
  bool has_orphans_ = true;
  TimeUs interval_us_ = 0;
};

std::string describe_wait_status(int wait_status) {
  const int exit_code = reaper::get_shell_exit_code(wait_status);
  const int signal_number = get_fatal_signal(exit_code, 0);
  return signal_number > 0 && signal_number < NSIG ? fmt::format("was killed by signal {}", signal_number)
                                                   : fmt::format("exited with code {}", exit_code);
}

// Whether the files of out/ are all that the attempt delivers.
bool delivers_only_files(const Sandbox& sandbox) {
  if (const std::lock_guard lock(sandbox.puts_mutex); !sandbox.put_sources.empty()) return false;
  const pb::TaskSpec& spec = sandbox.get_spec();
  return !spec.keep_logs() && std::ranges::none_of(spec.optional_outputs(), [&](uint32_t index) {
    return is_output_absent(sandbox, static_cast<int>(index));
  });
}

}  // namespace

reaper::BackgroundPolicy get_background_policy(const pb::TaskSpec& spec) {
  return {spec.kills_background(), spec.ignores_background_exits(), spec.background_timeout_ms()};
}

reaper::Verdict wait_for_background_processes(ProcessLauncher& launcher, Sandbox& sandbox) {
  LauncherSubreaper subreaper(launcher, sandbox.process);
  const std::string output_directory = sandbox.get_working_directory() + "/out";
  const std::string list_path = sandbox.get_background_list_path();
  return reaper::wait_for_orphans(subreaper, get_background_policy(sandbox.get_spec()),
                                  get_time_us() - sandbox.started_at_us, {output_directory.c_str(), list_path.c_str()});
}

std::optional<TaskError> make_verdict_error(const Sandbox& sandbox, const reaper::Verdict& verdict) {
  using Kind = reaper::Verdict::Kind;
  const pb::TaskSpec& spec = sandbox.get_spec();
  if (verdict.kind == Kind::kSucceeded || (verdict.kind == Kind::kBackgroundPipeBroken && delivers_only_files(sandbox)))
    return std::nullopt;
  if (verdict.kind == Kind::kCancelled)
    return TaskError{.message = "the attempt was killed while it had background processes"};
  // A task can write to the report's FIFO, so the size is not trusted.
  const auto& bytes = verdict.process_names.bytes;
  const std::string_view names(bytes, std::ranges::find(bytes, '\0'));
  if (verdict.kind == Kind::kTimedOut) {
    const auto timeout_ms = static_cast<TimeUs>(spec.background_timeout_ms());
    return TaskError{
        pb::OUTCOME_BACKGROUND_TIMEOUT,
        fmt::format("the command exited with code 0, and background_timeout{} expired while it had left {} running. "
                    "If no output depends on them, end them in the command or set background = \"kill\"; otherwise "
                    "raise background_timeout",
                    timeout_ms == 0 ? "" : "=" + format_duration(timeout_ms * kMillisecond), names)};
  }
  return TaskError{.message = fmt::format(
                       "an output may be incomplete: the command exited with code 0 without waiting for {}, and "
                       "process {} {}. If that is harmless, as for `>(grep ...)` without a match, append `|| true` to "
                       "its command. After `kill $!`, add `wait $! || true`. background = \"unchecked\" ignores all "
                       "such exit codes",
                       names, verdict.process, describe_wait_status(verdict.wait_status))};
}

std::string read_background_processes(const Sandbox& sandbox) {
  return read_log(sandbox.get_background_list_path(), 0, sizeof(reaper::ProcessNames::bytes));
}

}  // namespace handoff::worker
