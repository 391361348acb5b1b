#!/usr/bin/env bash
# Runs one handoff worker in a Slurm allocation, with the allocation's CPUs, memory, GPUs and time limit.
#
# Usage: HANDOFF_ACCESS=FILE sbatch --array 1-40 --cpus-per-task 16 --mem 64G --time 8:00:00 \
#          handoff-worker.sbatch [WORKER OPTION...]
# The worker's data goes to a new directory under HANDOFF_SCRATCH (default: $TMPDIR or /tmp), which must be a local
# disk. HANDOFF_IDLE_TIMEOUT (default: 10m) releases an allocation that has no work. A WORKER OPTION overrides the
# allocation's value. The script never removes a --directory that is passed as one.
#SBATCH --job-name handoff-worker
#SBATCH --nodes 1
#SBATCH --ntasks 1

# Tasks inherit the environment, and Bash changes an exported variable or function when the script sets its name.
# So each name has the prefix _handoff_, and SHELLOPTS is restored for the worker.
_handoff_shell_options=$SHELLOPTS
set -euo pipefail

# Tasks may have left read-only directories, or mounts, whose files are not the worker's.
_handoff_remove_tree() {
  if findmnt --list --noheadings --output TARGET | grep --fixed-strings "/${1##*/}/" > /dev/null; then
    find "$1" -mindepth 1 -type d -exec mountpoint --quiet {} \; -prune \
      -o -type d -exec chmod u+rwX {} \; -o -exec rm -f {} +
  else
    rm -rf "$1" 2> /dev/null || { chmod -R u+rwX "$1" && rm -rf "$1"; }
  fi
}

# Runs a Slurm command without the submitter's variables, which Slurm takes as options.
_handoff_run_slurm() (
  for _handoff_name in "${!SLURM_@}" "${!SCONTROL_@}" "${!SRUN_@}"; do
    [[ $_handoff_name == @(SLURM_CONF|SLURM_CONF_SERVER|SLURM_JWT) ]] || unset "$_handoff_name"
  done
  SLURM_TIME_FORMAT=%s exec "$@" < /dev/null
)

# Repeats a command for up to ten minutes while the Slurm controller is busy or down.
_handoff_retry() {
  local _handoff_delay_seconds _handoff_exit_code=0
  for _handoff_delay_seconds in 1 2 4 8 15 30 60 120 180 180; do
    "$@" && return || _handoff_exit_code=$?
    ((_handoff_exit_code != 127)) || return 127
    sleep "$_handoff_delay_seconds"
  done
  "$@"
}

# The last element of an array has the id of the whole array. Any other job may have the variables of its submitter's.
_handoff_job=$SLURM_JOB_ID
[[ ${SLURM_ARRAY_JOB_ID:-} != "$_handoff_job" ]] || _handoff_job+=_$SLURM_ARRAY_TASK_ID

# Sets the variables of the last command below from the controller's record of this job. Variables such as
# SLURM_MEM_PER_NODE are no substitute, because they may come from a job that has submitted this one. Fails unless the
# job is running.
_handoff_query_job() {
  local _handoff_now _handoff_text
  # The clock is read first, so that a suspension during the query cannot shorten the result.
  _handoff_now=$(date +%s)
  _handoff_text=$(_handoff_run_slurm scontrol --details show job "$_handoff_job") || return
  _handoff_text=$(LC_ALL=C awk -v now="$_handoff_now" -v cpus="$SLURM_CPUS_ON_NODE" '
    function parse_mib(text) { return text * (text ~ /T$/ ? 1048576 : text ~ /G$/ ? 1024 : 1) }
    # The name of the job is on the first line, and all other free text follows the fields that matter.
    NR > 1 {
      for (i = 1; i <= NF; ++i) if (split($i, pair, "=") == 2 && !(pair[1] in field)) field[pair[1]] = pair[2]
    }
    END {
      if (field["JobState"] != "RUNNING") {
        print "the job has JobState=" field["JobState"] > "/dev/stderr"
        exit 1
      }
      gsub(/\([^)]*\)/, "", field["GRES"])
      for (i = split(field["GRES"], resources, ","); i > 0; --i) {
        if (resources[i] ~ /^gpu:/) gpus += parts[split(resources[i], parts, ":")]
      }
      # Mem is 0 on a cluster that does not allocate memory. The request counts there.
      memory = field["Mem"] + 0
      if (!memory && sub(/^gres.gpu[:=]/, "", field["MemPerTres"])) memory = gpus * field["MemPerTres"]
      if (!memory) memory = parse_mib(field["MinMemoryNode"]) + cpus * parse_mib(field["MinMemoryCPU"])
      is_preempted = field["PreemptTime"] ~ /^[0-9]+$/
      has_end = field["EndTime"] ~ /^[0-9]+$/ && (is_preempted || field["TimeLimit"] != "UNLIMITED")
      # The worker is to have exited 15 s before the end. It needs a limit even in an unlimited allocation: otherwise it
      # would exit when idle during an outage of the scheduler, and its last copies would be deleted.
      seconds = has_end ? field["EndTime"] - now - 15 : 3650 * 86400
      printf "%d %d %d %s\n", memory, gpus, (seconds > 1 ? seconds : 1), (is_preempted ? "drain" : "")
    }' <<< "$_handoff_text") || return
  read -r _handoff_memory_mib _handoff_gpu_count _handoff_limit_seconds _handoff_drain_word <<< "$_handoff_text"
}

# Prints the input of --follow-time-limit. The allocation's end moves with a suspension, a preemption and `scontrol
# update`. So this asks every two minutes, just before the worker's last drain, and on SIGCONT, which ends a suspension.
_handoff_print_time_limits() {
  set +e
  local _handoff_printer_id=$BASHPID _handoff_notice_id='' _handoff_seconds _handoff_is_continued=false
  trap _handoff_is_continued=true CONT
  trap 'kill $(jobs -p) 2> /dev/null' EXIT
  _handoff_seconds=$((_handoff_limit_seconds - _handoff_kill_wait_seconds / 2 - 5))
  while true; do
    # Slurm announces a preemption with a GraceTime only to job steps, by SIGTERM. This step does nothing but receive it.
    if [[ $_handoff_has_preemption == true && -z $_handoff_notice_id ]]; then
      {
        _handoff_run_slurm srun --jobid "$SLURM_JOB_ID" --job-name handoff-notice --overlap --nodes 1 --ntasks 1 \
          --cpus-per-task 1 --mem 0 --gres none --mpi none --quiet sleep infinity
        kill -CONT "$_handoff_printer_id"
      } >&2 &
      _handoff_notice_id=$!
    fi
    sleep $((_handoff_seconds < 5 ? 5 : _handoff_seconds > 120 ? 120 : _handoff_seconds)) >&2 &
    if ! $_handoff_is_continued && wait $!; then
      kill -0 "$_handoff_notice_id" 2> /dev/null || _handoff_notice_id=''
    else
      kill $! 2> /dev/null
    fi
    _handoff_is_continued=false
    _handoff_seconds=0
    _handoff_query_job || continue
    echo "${_handoff_limit_seconds}s $_handoff_drain_word"
    _handoff_seconds=$((_handoff_limit_seconds - _handoff_kill_wait_seconds / 2 - 5))
  done
}

_handoff_configuration=$(_handoff_retry _handoff_run_slurm scontrol show config)
_handoff_kill_wait_seconds=$(awk '$1 == "KillWait" { print $3 }' <<< "$_handoff_configuration")
_handoff_has_preemption=$(awk '$1 == "PreemptMode" && $3 != "OFF" { print "true" }' <<< "$_handoff_configuration")
_handoff_retry _handoff_query_job

# The script locks its directory before the worker starts. An unlocked one with a worker's files was left by a crash.
_handoff_prefix=${HANDOFF_SCRATCH:-${TMPDIR:-/tmp}}/handoff-$SLURMD_NODENAME
for _handoff_directory in "$_handoff_prefix"-slurm-??????; do
  [[ -O $_handoff_directory && ! -L $_handoff_directory && -e $_handoff_directory/identity ]] || continue
  exec 9< "$_handoff_directory" || continue
  if flock --nonblock 9 && flock --nonblock "$_handoff_directory/lock" true; then
    _handoff_remove_tree "$_handoff_directory" || true
  fi
done
_handoff_directory=$(mktemp -d "$_handoff_prefix-slurm-XXXXXX")
exec 9< "$_handoff_directory"
flock 9

# The worker's supervisor holds its lock until the tasks are dead.
_handoff_remove_directory() {
  trap '' TERM
  kill "${_handoff_printer_id:-}" 2> /dev/null || true
  flock --wait 1 "$_handoff_directory/lock" true || true
  _handoff_remove_tree "$_handoff_directory"
}
trap _handoff_remove_directory EXIT

_handoff_options=()
_handoff_worker_options=" $* "
# Adds the option $1 with the value $2, unless it is a WORKER OPTION.
_handoff_add_default() {
  [[ $_handoff_worker_options == *" $1"[\ =]* ]] || _handoff_options+=("$1" "$2")
}
_handoff_add_default --directory "$_handoff_directory"
_handoff_add_default --name "$SLURMD_NODENAME-$SLURM_JOB_ID"
_handoff_add_default --cpus "$SLURM_CPUS_ON_NODE"
_handoff_add_default --idle-timeout "${HANDOFF_IDLE_TIMEOUT:-10m}"
((_handoff_memory_mib == 0)) || _handoff_add_default --memory "${_handoff_memory_mib}MiB"
if ((_handoff_gpu_count > 0)) && [[ $_handoff_worker_options != *" --resource"[\ =]gpu=* ]]; then
  _handoff_options+=(--resource "gpu=$_handoff_gpu_count")
fi
exec 8< /dev/null
if [[ $_handoff_worker_options != *" --time-limit"[\ =]* ]]; then
  _handoff_options+=(--time-limit "${_handoff_limit_seconds}s" --follow-time-limit)
  exec 8< <(exec 9<&- && _handoff_print_time_limits)
  _handoff_printer_id=$!
fi

# scancel and preemption send SIGTERM to every process, and SIGKILL after KillWait seconds. The worker drains for the
# first half of that time, and is killed if it still runs after two thirds. The rest is for removing the directory.
_handoff_add_default --drain-timeout "$((_handoff_kill_wait_seconds * 500 + 1))ms"
[[ $_handoff_worker_options == *" --directory"[\ =]* ]] || _handoff_options+=(--ephemeral)

echo "handoff worker ${_handoff_options[*]} $*"
_handoff_is_cancelled=false
trap _handoff_is_cancelled=true TERM
(
  for _handoff_option in errexit nounset pipefail; do
    [[ $_handoff_shell_options == *"$_handoff_option"* ]] || set +o "$_handoff_option"
  done
  exec handoff worker "${_handoff_options[@]}" "$@" <&8 8<&- 9<&-
) &
_handoff_worker_id=$!
wait "$_handoff_worker_id" && exit || _handoff_exit_code=$?
$_handoff_is_cancelled || exit "$_handoff_exit_code"
trap '' TERM
# On a busy node each iteration takes much longer than its sleep, so the clock ends the loop too.
SECONDS=0
for ((_handoff_count = 0; _handoff_count < _handoff_kill_wait_seconds * 20 / 3; ++_handoff_count)); do
  if ((SECONDS > _handoff_kill_wait_seconds * 2 / 3)) || ! kill -0 "$_handoff_worker_id" 2> /dev/null; then break; fi
  sleep 0.1
done
kill -KILL "$_handoff_worker_id" 2> /dev/null || true
wait "$_handoff_worker_id"
