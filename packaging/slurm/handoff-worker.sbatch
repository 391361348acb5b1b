#!/usr/bin/env bash
# Runs one handoff worker in a Slurm allocation, with the allocation's CPUs, memory and time limit.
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
_handoff_memory_mib=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
((_handoff_memory_mib == 0)) || _handoff_add_default --memory "${_handoff_memory_mib}MiB"

# The worker is to have exited this long before Slurm ends the allocation.
_handoff_margin_seconds=15
# The last element of an array has the id of the whole array. Any other job may have the variables of its submitter's.
_handoff_job=$SLURM_JOB_ID
[[ ${SLURM_ARRAY_JOB_ID:-} != "$_handoff_job" ]] || _handoff_job+=_$SLURM_ARRAY_TASK_ID
if [[ $(squeue --noheader --job "$_handoff_job" --Format TimeLimit) != UNLIMITED* ]]; then
  _handoff_end_time=$(SLURM_TIME_FORMAT=%s squeue --noheader --job "$_handoff_job" --Format EndTime)
  _handoff_add_default --time-limit "$((_handoff_end_time - $(date +%s) - _handoff_margin_seconds))s"
else
  # Without a time limit, an idle worker would exit during an outage of the scheduler, and its last copies be deleted.
  _handoff_add_default --time-limit "$((3650 * 86400))s"
fi

# scancel and preemption send SIGTERM to every process, and SIGKILL after KillWait seconds. The worker drains for the
# first half of that time, and is killed if it still runs after two thirds. The rest is for removing the directory.
_handoff_kill_wait_seconds=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')
_handoff_add_default --drain-timeout "$((_handoff_kill_wait_seconds * 500 + 1))ms"
[[ $_handoff_worker_options == *" --directory"[\ =]* ]] || _handoff_options+=(--ephemeral)

echo "handoff worker ${_handoff_options[*]} $*"
_handoff_is_cancelled=false
trap _handoff_is_cancelled=true TERM
(
  for _handoff_option in errexit nounset pipefail; do
    [[ $_handoff_shell_options == *"$_handoff_option"* ]] || set +o "$_handoff_option"
  done
  exec handoff worker "${_handoff_options[@]}" "$@" 9<&-
) &
_handoff_worker_id=$!
wait "$_handoff_worker_id" && exit || _handoff_exit_code=$?
$_handoff_is_cancelled || exit "$_handoff_exit_code"
trap '' TERM
for ((_handoff_count = 0; _handoff_count < _handoff_kill_wait_seconds * 20 / 3; ++_handoff_count)); do
  kill -0 "$_handoff_worker_id" 2> /dev/null || break
  sleep 0.1
done
kill -KILL "$_handoff_worker_id" 2> /dev/null || true
wait "$_handoff_worker_id"
