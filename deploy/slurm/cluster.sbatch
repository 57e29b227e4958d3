#!/usr/bin/env bash
# A job that brings a whole cluster, and deletes it at its end. docs/operations/jobs.md is the guide.
#
#   sbatch --nodes=8 --gres=gpu:8 cluster.sbatch ./train-and-serve.sh
#
# The command runs once, on the first host, with the admin's $RESHARD_URL. It starts its own steps with srun.
# With $RESHARD_JOB_ARCHIVE and $RESHARD_JOB_MODELS, those models last from one job to the next.
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail
(($#)) || { echo "usage: sbatch --nodes=N cluster.sbatch COMMAND..." >&2 && exit 2; }

RESHARD_JOB_SECRET=$(head -c 32 /dev/urandom | base64)
RESHARD_JOB_HOSTS=$(scontrol show hostnames | sed "s/$/:${RESHARD_JOB_PORT:-7400}/" | paste -sd,)
export RESHARD_JOB_SECRET RESHARD_JOB_HOSTS SLURM_OVERLAP=1
# The submitting shell's would be another cluster's.
unset RESHARD_SOCKET

# The step outlives the loss of any host.
# shellcheck disable=SC2016 # Each host fills in its own number.
srun --ntasks="$SLURM_NNODES" --ntasks-per-node=1 --gres=none --whole --cpu-bind=none --export=ALL --label \
    --no-kill --kill-on-bad-exit=0 --wait=0 bash -c 'exec reshard job node --index "$SLURM_NODEID"' &
nodes=$!
# srun would answer SIGTERM by killing its tasks. scancel passes the signal on, to every step but this script.
trap 'scancel --signal=TERM "$SLURM_JOB_ID" || true; wait $nodes || true' EXIT

RESHARD_URL=$(reshard job url)
export RESHARD_URL
unset RESHARD_JOB_SECRET

[[ -z ${RESHARD_JOB_ARCHIVE-}${RESHARD_JOB_MODELS-} ]] || reshard job resume
# The last versions of a command that has failed are archived too.
status=0
"$@" || status=$?
reshard job finish
exit "$status"
