#include "runtime/container_wait.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <string_view>

#include "base/file.h"

namespace handoff::worker {
namespace {

constexpr auto kShellArguments = std::to_array<std::string_view>({"bash", "-euo", "pipefail", "-c"});

// The container has Bash, but not this program. $0 is the worker's PID namespace, and $1 and $2 are the
// paths of the start and idle markers; the container may have the working directory at another path. The command's
// processes inherit a pipe as descriptor 199, which identifies them and reaches its end when all have exited. Python
// closes it in its children, so a new process with the shell's stderr, or with an open file or its working directory in
// the sandbox, counts too. The timeouts are those of BackgroundWaiter. The first 10 idle seconds are for a sleeping
// writer, and count towards none.
// A monitoring loop is often runnable on a busy machine, so work also requires CPU time, in ticks of 10 ms per second.
// The `sleep` that such a loop leaves when it is killed may hold an output, or the pipe of a writer.
constexpr char kScript[] = R"sh([[ -z $1 ]] || { echo > "$1" || echo > ".handoff/${1##*/}"; } 2>&- ||
  echo "handoff: the command starts without write access to $1" >&2
[[ $(readlink /proc/self/ns/pid) == "$0" ]] && exec "${@:3}"
is_writer() {
  local line fields
  read -r line < "$1/stat" || return
  [[ $1/exe -ef /bin/sleep && $line == *' (sleep) '* ]] && return 1
  fields=(${line##*) })
  local used_ticks=$((fields[11] + fields[12] + fields[13] + fields[14] - cpu_ticks[${1##*/}]))
  ((cpu_ticks[${1##*/}] += used_ticks))
  [[ $fields == D || $fields == R && used_ticks -ge 3 || used_ticks -ge 25 ]] && return
  ((!has_closed_pipes)) && [[ -p $1/fd/0 ]] && read -t 0 < "$1/fd/0" && return
  while read -r line; do [[ $line == l?w*" -> $directory/out/"* ]] && return; done <<< "$(ls -l "$1/fd")"
  return 1
}
earlier_processes=(/proc/[0-9]*)
is_task_process() {
  [[ $1/fd/199 -ef /proc/self/fd/0 ]] && return
  [[ ! $1 -ef /proc/self && " ${earlier_processes[*]} " != *" $1 "* ]] || return
  [[ $1/fd/2 -ef /proc/$$/fd/2 && ! -c $1/fd/2 ]] && return
  local path=$1/cwd
  until [[ $path/.handoff -ef .handoff ]]; do
    [[ -d $path/.. && ! $path/.. -ef $path ]] || break
    path+=/..
  done
  [[ $path/.handoff -ef .handoff || $(ls -l "$1/fd" 2>&-) == *" -> $directory/"* ]]
}
find_task_process() {
  for process in /proc/[0-9]*; do is_task_process "$process" && return; done
}
has_processes_after_one_second() {
  read -rt 1
  (($? > 128)) && return
  for _ in {1..10}; do find_task_process && sleep 0.1 || return; done
}
list_outputs() {
  local path paths=()
  while IFS=$'\t' read -r path _; do paths+=("$path"); done < .handoff/outputs.tsv
  ((${#paths[@]} > 0)) && ls -lLR --full-time "${paths[@]}" || true
}
find_writer() {
  [[ -e /proc/self ]] || return 0
  for process in /proc/[0-9]*; do is_task_process "$process" && is_writer "$process" && return; done
}
kill_orphaned_sleeps() {
  local process descriptors status=1
  for process in /proc/[0-9]*; do
    [[ $process/exe -ef /bin/sleep ]] && is_task_process "$process" || continue
    descriptors=$(ls -l "$process/fd")
    [[ ${descriptors/ 199 -> } == *" -> $1"* ]] || continue
    [[ $(< "$process/stat") == *' (sleep) '?' 1 '* ]] && kill -KILL "${process##*/}" && status=0
  done
  return "$status"
}
wait_for_writers() {
  read -r exit_code
  ((exit_code == 0)) || return "$exit_code"
  local deadline=$((30 + 11 * SECONDS)) idle_count=0 sleep_count=0 writer_count=0 directory=$(pwd -P)
  local has_closed_pipes=0 unchanged_count=0 listing= previous_listing
  while has_processes_after_one_second; do
    previous_listing=$listing listing=$(list_outputs 2>&-)
    [[ $listing == "${previous_listing:-$listing}" ]] && ((++unchanged_count)) || unchanged_count=0
    if ! { find_writer || { ((unchanged_count == 0)) && find_task_process; }; } 2>&-; then
      if ((sleep_count++ < 10)); then
        ((++deadline))
      elif ((++idle_count >= 5 && unchanged_count >= 15)); then
        if ((!has_closed_pipes)) && [[ -n $listing ]] && kill_orphaned_sleeps pipe: 2>&-; then
          has_closed_pipes=1 idle_count=0 unchanged_count=0 deadline=$((deadline + 15))
          continue
        fi
        { true > "$1"; } 2>&-
        kill_orphaned_sleeps "$directory/out/" 2>&-
        return 0
      fi
    elif idle_count=0; ((SECONDS > deadline)); then
      echo "handoff: an output may be incomplete: the command exited with code 0, and its background process" \
        "($(tr '\0' ' ' < "$process/cmdline")) is still running; let the command wait for that process or end it" >&2
      return 1
    elif ((++writer_count >= 15)); then
      kill_orphaned_sleeps pipe: 2>&-
    fi
  done
  return 0
}
set -o pipefail
{ { "${@:3}" 199>&1 >&198 198>&-; echo $?; } | wait_for_writers "$2"; } 198>&1)sh";

}  // namespace

absl::Status ContainerWait::insert_shell(const Sandbox& sandbox, std::vector<const char*>* arguments) {
  if (!sandbox.get_spec().has_wrapper() || arguments->size() <= kShellArguments.size()) return absl::OkStatus();
  const auto shell = arguments->end() - 1 - kShellArguments.size();
  if (!std::equal(kShellArguments.begin(), kShellArguments.end(), shell)) return absl::OkStatus();
  idle_marker_path_ = sandbox.get_auxiliary_directory() + "/idle";
  // A task with outputs fails anyway if its command does not run.
  if (sandbox.get_declared_output_count() == 0) {
    start_marker_path_ = sandbox.get_auxiliary_directory() + "/started";
    HANDOFF_RETURN_IF_ERROR(open_file(start_marker_path_, O_WRONLY | O_CREAT | O_TRUNC, kUserFileMode).status());
  }
  std::error_code error;
  static const std::filesystem::path kOwnNamespace = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  arguments->insert(
      shell, {"bash", "-c", kScript, kOwnNamespace.c_str(), start_marker_path_.c_str(), idle_marker_path_.c_str()});
  return absl::OkStatus();
}

bool ContainerWait::was_command_skipped(const Sandbox& sandbox) const {
  std::error_code error;
  // Only the command can have deleted the marker. In a read-only container, the shell names it on stderr instead.
  if (start_marker_path_.empty() || std::filesystem::file_size(start_marker_path_, error) != 0) return false;
  constexpr size_t kSearchedBytes = 1 << 20;
  const std::string log = read_log(sandbox.get_stderr_path(), kSearchedBytes, kSearchedBytes);
  return log.find("write access to " + start_marker_path_) == std::string::npos;
}

bool ContainerWait::has_idle_timeout_expired() const { return ::access(idle_marker_path_.c_str(), F_OK) == 0; }

}  // namespace handoff::worker
