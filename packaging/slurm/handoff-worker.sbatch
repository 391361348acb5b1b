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
trap 'rm -rf "$directory"' EXIT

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

# scancel signals the worker itself, which then drains. This shell stays to remove the directory.
trap : TERM
echo "handoff worker ${options[*]} $*"
handoff worker "${options[@]}" "$@"
