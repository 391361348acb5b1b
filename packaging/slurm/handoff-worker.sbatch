#!/usr/bin/env bash
# Runs one handoff worker in a Slurm allocation, with the allocation's CPUs, memory and time limit.
#
# Usage: HANDOFF_ACCESS=FILE sbatch --array 1-40 --cpus-per-task 16 --mem 64G --time 8:00:00 \
#          handoff-worker.sbatch [WORKER OPTION...]
# The worker's data goes to a new directory under HANDOFF_SCRATCH (default: $TMPDIR or /tmp), which must be a local
# disk. HANDOFF_IDLE_TIMEOUT (default: 10m) releases an allocation that has no work. A WORKER OPTION overrides the
# allocation's value.
#SBATCH --job-name handoff-worker
#SBATCH --nodes 1
#SBATCH --ntasks 1
set -euo pipefail

# Tasks may have left read-only directories, or mounts, whose files are not the worker's.
remove_tree() {
  if findmnt --list --noheadings --output TARGET | grep --fixed-strings "/${1##*/}/" > /dev/null; then
    find "$1" -mindepth 1 -type d -exec mountpoint --quiet {} \; -prune \
      -o -type d -exec chmod u+rwX {} \; -o -exec rm -f {} +
  else
    rm -rf "$1" 2> /dev/null || { chmod -R u+rwX "$1" && rm -rf "$1"; }
  fi
}

# The script locks its directory before the worker starts. An unlocked one with a worker's files was left by a crash.
prefix=${HANDOFF_SCRATCH:-${TMPDIR:-/tmp}}/handoff-$SLURMD_NODENAME
for directory in "$prefix"-slurm-??????; do
  [[ -O $directory && ! -L $directory && -e $directory/identity ]] || continue
  exec 9< "$directory" || continue
  if flock --nonblock 9 && flock --nonblock "$directory/lock" true; then remove_tree "$directory" || true; fi
done
directory=$(mktemp -d "$prefix-slurm-XXXXXX")
exec 9< "$directory"
flock 9

# The worker's supervisor holds its lock until the tasks are dead.
remove_directory() {
  trap '' TERM
  flock --wait 1 "$directory/lock" true || true
  remove_tree "$directory"
}
trap remove_directory EXIT

options=(--directory "$directory")
worker_options=" $* "
# Adds the option $1 with the value $2, unless it is a WORKER OPTION.
add_default() {
  [[ $worker_options == *" $1"[\ =]* ]] || options+=("$1" "$2")
}
add_default --name "$SLURMD_NODENAME-$SLURM_JOB_ID"
add_default --cpus "$SLURM_CPUS_ON_NODE"
add_default --idle-timeout "${HANDOFF_IDLE_TIMEOUT:-10m}"
memory_mib=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
((memory_mib == 0)) || add_default --memory "${memory_mib}MiB"

# The worker is to have exited this long before Slurm ends the allocation.
margin_seconds=15
# The last element of an array has the id of the whole array. Any other job may have the variables of its submitter's.
job=$SLURM_JOB_ID
[[ ${SLURM_ARRAY_JOB_ID:-} != "$job" ]] || job+=_$SLURM_ARRAY_TASK_ID
if [[ $(squeue --noheader --job "$job" --Format TimeLimit) != UNLIMITED* ]]; then
  end_time=$(SLURM_TIME_FORMAT=%s squeue --noheader --job "$job" --Format EndTime)
  add_default --time-limit "$((end_time - $(date +%s) - margin_seconds))s"
else
  # Without a time limit, an idle worker would exit during an outage of the scheduler, and its last copies be deleted.
  add_default --time-limit "$((3650 * 86400))s"
fi

# scancel and preemption send SIGTERM to every process, and SIGKILL after KillWait seconds. The worker drains for the
# first half of that time, and is killed if it still runs after two thirds. The rest is for removing the directory.
kill_wait_seconds=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')
add_default --drain-timeout "$((kill_wait_seconds * 500 + 1))ms"

echo "handoff worker ${options[*]} $*"
is_cancelled=false
trap is_cancelled=true TERM
handoff worker "${options[@]}" "$@" 9<&- &
worker_id=$!
wait "$worker_id" && exit || exit_code=$?
$is_cancelled || exit "$exit_code"
trap '' TERM
for ((count = 0; count < kill_wait_seconds * 20 / 3; ++count)); do
  kill -0 "$worker_id" 2> /dev/null || break
  sleep 0.1
done
kill -KILL "$worker_id" 2> /dev/null || true
wait "$worker_id"
