#!/usr/bin/env bash
# Runs one handoff worker in a Slurm allocation, with the allocation's CPUs, memory and time limit.
#
# Usage: HANDOFF_ACCESS=FILE sbatch --array 1-40 --cpus-per-task 16 --mem 64G --time 8:00:00 \
#          handoff-worker.sbatch [WORKER OPTION...]
# The worker's data goes to a new directory under HANDOFF_SCRATCH (default: $TMPDIR or /tmp), which must be a local
# disk. HANDOFF_IDLE_TIMEOUT (default: 10m) releases an allocation that has no work.
#SBATCH --job-name handoff-worker
#SBATCH --nodes 1
#SBATCH --ntasks 1
set -euo pipefail

directory=$(mktemp -d "${HANDOFF_SCRATCH:-${TMPDIR:-/tmp}}/handoff-XXXXXX")

# The worker's supervisor holds the lock until the tasks are dead. They may have left read-only directories.
remove_directory() {
  trap '' TERM
  flock --wait 1 "$directory/lock" true || true
  rm -rf "$directory" 2> /dev/null || { chmod -R u+rwX "$directory" && rm -rf "$directory"; }
}
trap remove_directory EXIT

options=(--directory "$directory" --name "$SLURMD_NODENAME-$SLURM_JOB_ID" --cpus "$SLURM_CPUS_ON_NODE")
options+=(--idle-timeout "${HANDOFF_IDLE_TIMEOUT:-10m}")
memory_mib=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
((memory_mib == 0)) || options+=(--memory "${memory_mib}MiB")

# The worker is to have exited this long before Slurm ends the allocation.
margin_seconds=15
if [[ $(squeue --noheader --job "$SLURM_JOB_ID" --Format TimeLimit | head -n 1) != UNLIMITED* ]]; then
  end_time=$(SLURM_TIME_FORMAT=%s squeue --noheader --job "$SLURM_JOB_ID" --Format EndTime | head -n 1)
  options+=(--time-limit "$((end_time - $(date +%s) - margin_seconds))s")
fi

# scancel and preemption send SIGTERM to every process, and SIGKILL after KillWait seconds. The worker drains for the
# first half of that time, and is killed if it still runs after two thirds. The rest is for removing the directory.
kill_wait_seconds=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')
[[ $* == *--drain-timeout* ]] || options+=(--drain-timeout "$((kill_wait_seconds * 500 + 1))ms")

echo "handoff worker ${options[*]} $*"
is_cancelled=false
trap is_cancelled=true TERM
handoff worker "${options[@]}" "$@" &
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
