#include "runtime/container_shell.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <span>
#include <string_view>

#include "base/file.h"
#include "runtime/container_orphans.h"
#include "runtime/container_reaper/orphan_record.h"
#include "runtime/temporary_directory.h"

namespace handoff::worker {
namespace {

// The scripts run in this order. A container has Bash, but not this program, and may have the working directory at
// another path. The variables of the shell that starts the command have a prefix, because the task may export any other
// name. The arguments are:
//   $0      the worker's PID namespace
//   $1      the path of the start marker, or ""
//   $2, $3  the real path of the temporary directory, and the worker's value of TMPDIR
//   $4      the short path of the temporary directory
//   $5      `background_timeout` in seconds, or 0 for background = "kill"
//   $6      1 if the timeout is at least the command's run time
//   $7...   the command
constexpr char kStartScript[] = R"sh([ -z "$1" ] || { echo > "$1" || echo > ".handoff/${1##*/}"; } 2>&- ||
  echo "handoff: the command starts without write access to $1" >&2
)sh";

// A container with a /tmp of its own gets its own link for the short path. A TMPDIR that the wrapper has set stays.
constexpr char kTemporaryDirectoryScript[] = R"sh(if [[ $TMPDIR == "$3" ]]; then
  [[ -d $2 ]] && TMPDIR=$2 || TMPDIR=$PWD/${2##*/}
  [[ $4 == "$2" || -e $4 ]] || { mkdir -p "${4%/*}" && ln -s "$TMPDIR" "$4"; } 2>&-
  [[ $4 -ef $TMPDIR ]] && TMPDIR=$4
fi
JAVA_TOOL_OPTIONS=${JAVA_TOOL_OPTIONS/"$3"/"${TMPDIR:-/tmp}"}
)sh";

// The command's processes inherit a pipe as descriptor 199, which reaches EOF when all have exited. Launchers such as
// Python's close it, so a new process also counts if it has the shell's `ulimit -x`, as in process_tag.h. A scan can
// miss the child of a process that exits meanwhile, so the wait ends after two empty scans. Counting iterations leaves
// out the time in which the task is frozen. An exported SHELLOPTS may have set -e and -u, which the command must keep,
// and BASH_ENV may have set IFS.
// The first line in the pipe is the command's exit code. The reaper is that of container_orphans.h. It writes a further
// line if it cannot record a failed process.
// The command is captured if it inherits a pipe or a socket that is not from the worker, other than as stdin: `conda
// run` reads its stdout until EOF, and `micromamba run` a further descriptor. Then the wait depends on descriptor 199
// alone, which the reaper holds, because the wrapper's own processes have the tag too.
// 119 is kTimeoutExitCode.
constexpr char kWaitScript[] = R"sh(handoff_is_captured=
if [[ $(readlink /proc/self/ns/pid 2>&-) == "$0" ]]; then
  [[ /proc/self/ns/mnt -ef $handoff_worker/ns/mnt && / -ef $handoff_worker/root ]] && { : > .handoff/same-mounts; } 2>&-
  for handoff_stream in /proc/self/fd/[1-9]*; do
    [[ -p $handoff_stream || -S $handoff_stream ]] || continue
    for handoff_file in "$handoff_worker"/fd/*; do [[ $handoff_file -ef $handoff_stream ]] && continue 2; done
    handoff_is_captured=1
  done
  [[ $handoff_is_captured ]] && { .handoff/reaper; } 2>&- || exec "${@:7}"
elif [[ $5 == 0 ]]; then
  exec "${@:7}"
fi
[[ $(ulimit -x) == unlimited ]] && ulimit -Sx "1$RANDOM$RANDOM"
handoff_earlier=(/proc/[0-9]*)
handoff_read_tag() {
  read -rd '' tag < "$1/limits"
  [[ $tag =~ "file locks"\ +([0-9a-z]+) ]] && tag=${BASH_REMATCH[1]}
}
handoff_find_processes() {
  names=
  for process in /proc/[0-9]*; do
    [[ " ${handoff_earlier[*]} " != *" $process "* && ! $process -ef /proc/self ]] || continue
    handoff_read_tag "$process" && [[ $tag == "$own_tag" ]] && read -r status < "$process/stat" || continue
    [[ $status != *" (reaper) "* ]] || continue
    fields=(${status##*) })
    ((fields[6] & 4)) && continue  # PF_EXITING, which a zombie has too.
    words=
    while read -rd '' word; do words+=${words:+ }${word//[[:cntrl:]]/ }; done < "$process/cmdline"
    ((${#names} < 700)) && names+="${names:+, }process ${process##*/} (${words::200})"
  done
  [[ -n $names ]]
} 2>&-
handoff_wait() {
  set +eu
  IFS=$' \t\n'
  TMOUT=0 read -r exit_code || { echo "handoff: the shell that waits for the command was killed" >&2; return 1; }
  ((exit_code == 0 && $1 > 0)) || return "$exit_code"
  failure=
  remaining_seconds=$(($2 && SECONDS > $1 ? SECONDS : $1))
  handoff_read_tag /proc/self 2>&- && own_tag=$tag
  while ! read -t 0 || { [[ ! $handoff_is_captured ]] && { handoff_find_processes || handoff_find_processes; }; }; do
    if ((remaining_seconds-- > 0)); then
      read -t 0 && sleep 1 || { read -rt 1 line; failure+=$line; }
      [[ $handoff_is_captured ]] && read -t 0 && break
      handoff_find_processes || { read -t 0 && continue; }
      { printf %s "${names:-processes that the container does not list}" > .handoff/background; } 2>&-
    else
      echo "handoff: background_timeout expired while the command had left ${names:-processes} running" >&2
      return 119
    fi
  done
  read -r line
  [[ $failure$line ]] || return 0
  echo "handoff: an output may be incomplete: a background process failed after the command had exited with code 0." \
    'If that is harmless, append `|| true` to its command' >&2
  return 1
}
handoff_run() {
  { .handoff/reaper; } 2>&- && exec .handoff/reaper "$(type -P "$1")" "$@" 199>&1 >&198 198>&-
  "$@" 199>&1 >&198 198>&- && echo 0 || echo $?
}
{ handoff_run "${@:7}" | handoff_wait "$5" "$6"; } 198>&1)sh";

// Precedes the Bash scripts for a command of sh, whose image need not have Bash. $0 is their text.
std::string format_bash_search_script() {
  return std::string(R"sh(command -v bash > /dev/null && exec bash -c "$0" "$@"; shift; )sh") + kStartScript +
         R"sh(shift 6; exec "$@")sh";
}

// Whether a word of `wrapper` shows that it joins its arguments into shell text, which would break the inserted script.
bool joins_arguments(std::span<const char* const> wrapper) {
  // The text of a string is the last word but one, as in job_keys.cc.
  const bool is_string = wrapper.size() > 1 && std::string_view(wrapper.back()) == "wrapper";
  const std::string_view start = wrapper[is_string ? wrapper.size() - 2 : 0];
  if (std::filesystem::path(start.substr(0, start.find(' '))).filename() == "ssh") return true;
  return std::ranges::any_of(
      wrapper, [](std::string_view word) { return word.find("$*") != word.npos && word.find("$@") == word.npos; });
}

// Returns the index of the command's first word if that is bash or sh, as for every `command` string. Nothing is
// inserted before any other list, because that may be the arguments of a tool or of an image's entry point.
std::optional<size_t> find_shell_index(const std::vector<const char*>& arguments, size_t wrapper_length) {
  if (wrapper_length >= arguments.size()) return std::nullopt;
  if (wrapper_length == 0 || joins_arguments({arguments.data(), wrapper_length})) {
    // In the graph of an earlier release, only the words that job_keys.cc puts before a string show its start. After a
    // wrapper that joins its arguments, the script makes a string fail, which would otherwise lose its quoting.
    constexpr auto kShellWords = std::to_array<std::string_view>({"bash", "-euo", "pipefail", "-c"});
    if (arguments.size() <= kShellWords.size() + 1) return std::nullopt;
    const size_t start = arguments.size() - kShellWords.size() - 1;
    return std::equal(kShellWords.begin(), kShellWords.end(), &arguments[start]) ? std::optional(start) : std::nullopt;
  }
  const std::filesystem::path program = std::filesystem::path(arguments[wrapper_length]).filename();
  return program == "bash" || program == "sh" ? std::optional(wrapper_length) : std::nullopt;
}

}  // namespace

absl::Status ContainerShell::insert_shell(std::vector<const char*>* arguments) {
  const pb::TaskSpec& spec = sandbox_.get_spec();
  const std::optional<size_t> shell_index =
      spec.has_wrapper() ? find_shell_index(*arguments, spec.wrapper_length()) : std::nullopt;
  if (!shell_index) return absl::OkStatus();
  auto shell = arguments->begin() + *shell_index;
  const bool is_bash = std::string_view(*shell).ends_with("bash");
  // A task with outputs fails anyway if its command does not run.
  if (sandbox_.get_declared_output_count() == 0) {
    start_marker_path_ = sandbox_.get_auxiliary_directory() + "/started";
    HANDOFF_RETURN_IF_ERROR(open_file(start_marker_path_, O_WRONLY | O_CREAT | O_TRUNC, kUserFileMode).status());
  }
  std::error_code error;
  static const std::string kOwnNamespace = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  const TimeUs timeout_us = spec.kills_background() ? 0 : compute_background_timeout(spec.background_timeout_ms(), 0);
  shell_arguments_ = {*shell,
                      "-c",
                      std::string(kContainerScriptPrefix) + std::to_string(::getpid()) + "\n" + kStartScript +
                          kTemporaryDirectoryScript + kWaitScript,
                      kOwnNamespace,
                      start_marker_path_,
                      get_real_temporary_directory(sandbox_),
                      choose_temporary_directory(sandbox_),
                      sandbox_.short_temporary_directory,
                      std::to_string(timeout_us / kSecond + (timeout_us % kSecond != 0 ? 1 : 0)),
                      spec.background_timeout_ms() == 0 ? "1" : "0"};
  if (!is_bash) shell_arguments_.insert(shell_arguments_.begin() + 2, format_bash_search_script());
  for (const std::string& argument : shell_arguments_) shell = arguments->insert(shell, argument.c_str()) + 1;
  return absl::OkStatus();
}

std::optional<TaskError> ContainerShell::find_error(const ProcessExit& process_exit) const {
  if (process_exit.exit_code == kTimeoutExitCode) {
    const std::string processes = read_background_processes(sandbox_);
    if (!processes.empty()) return make_background_timeout_error(sandbox_, processes);
  }
  if (process_exit.exit_code != 0 || process_exit.signal_number != 0) return std::nullopt;
  if (start_marker_path_.empty()) return find_failed_container_orphan(sandbox_);
  std::error_code error;
  // Only the command can have deleted the marker. In a read-only container, the shell names it on stderr instead.
  if (std::filesystem::file_size(start_marker_path_, error) != 0) return std::nullopt;
  constexpr size_t kSearchedBytes = 1 << 20;
  const std::string log = read_log(sandbox_.get_stderr_path(), kSearchedBytes, kSearchedBytes);
  if (log.find("write access to " + start_marker_path_) != std::string::npos) return std::nullopt;
  return TaskError{
      .message = "\"wrapper\" exited with code 0 without running the command, which it receives as separate arguments"};
}

}  // namespace handoff::worker
