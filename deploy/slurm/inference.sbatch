#!/usr/bin/env bash
# An inference job that brings its own stagers, for hosts with no reshard service. The voters and stores run
# outside Slurm, so versions outlive every job.
#
#   sbatch inference.sbatch python serve.py
#
# RUN under Slurm 22.05, on one host with stand-ins for its GPUs; its `scancel` only against a stand-in. That release
# refuses the `--gres=none` below in a job that asks for GPUs with `--gpus-per-node`.
#SBATCH --nodes=64
#SBATCH --ntasks-per-node=8
#SBATCH --gres=gpu:8
#SBATCH --exclusive
#SBATCH --mem=0
set -euo pipefail

urls=${RESHARD_URLS:-$HOME/reshard-urls}
folder=/var/tmp/reshard-$SLURM_JOB_ID
export RESHARD_SOCKET=$folder/node.sock

# shellcheck disable=SC2016 # Each host fills in its own name.
srun --overlap --ntasks="$SLURM_NNODES" --ntasks-per-node=1 --gres=none --cpu-bind=none bash -c \
    'exec reshard node --dir "$0" --url-file "$1" --listen 0.0.0.0:7400 --host-id "$SLURMD_NODENAME"' \
    "$folder" "$urls/stager.url" &
stagers=$!
# srun would answer SIGTERM by killing its tasks. scancel passes the signal on, to every step but this script.
trap 'scancel --signal=TERM "$SLURM_JOB_ID"; wait $stagers || true' EXIT

# A reader that starts before its stager would pull its first version straight from the stores.
# shellcheck disable=SC2016
srun --overlap --ntasks="$SLURM_NNODES" --ntasks-per-node=1 --gres=none timeout 60 bash -c \
    'until [[ -S $RESHARD_SOCKET ]]; do sleep 0.2; done'

RESHARD_URL=$(<"$urls/reader.url") srun --overlap "$@"
