#!/usr/bin/env bash
# An inference job that brings its own stagers, for hosts with no reshard service. The voters and stores run
# outside Slurm, so versions outlive every job.
#
#   sbatch inference.sbatch python serve.py
#
# Slurm 22.05 refuses the `--gres=none` below in a job that asks for GPUs with `--gpus-per-node`.
#SBATCH --nodes=64
#SBATCH --ntasks-per-node=8
#SBATCH --gres=gpu:8
#SBATCH --exclusive
#SBATCH --mem=0
set -euo pipefail

urls=${RESHARD_URLS:-$HOME/reshard-urls}
folder=/var/tmp/reshard-$SLURM_JOB_ID
# After `sbatch --export=LIST`, steps would get only that list, and none of this script's variables.
export RESHARD_SOCKET=$folder/node.sock SLURM_EXPORT_ENV=ALL

# A stager ignores the warnings that are meant for the command, and ends at a line of input.
# shellcheck disable=SC2016 # Each host fills in its own name.
stager='trap "" HUP QUIT USR1 USR2 ALRM XCPU INT TERM
    reshard node --dir "$0" --url-file "$1" --listen 0.0.0.0:7400 --host-id "$SLURMD_NODENAME" \
        --until-input-ends < <(exec head -n 1 2>&-)
    rm -rf "$0"'
# Each stager's srun holds a lock on this file.
inputs=() running=$(mktemp)
end_stagers() {
    trap '' PIPE TERM
    for input in "${inputs[@]}"; do echo 1>&"$input" 2>/dev/null || true; done
    # A host that is lost never answers.
    flock --timeout 60 "$running" true || true
    rm -f "$running"
}
trap end_stagers EXIT
# Each host has a step of its own, since srun ends a whole step when one of its hosts reboots.
for host in $(scontrol show hostnames); do
    # Slurm may signal all of this script's descendants, and srun would answer SIGTERM by killing its stager.
    exec {input}> >(exec setsid --fork flock --shared "$running" \
        srun --overlap --nodes=1 --ntasks=1 --nodelist="$host" --gres=none --cpu-bind=none \
        bash -c "$stager" "$folder" "$urls/stager.url")
    inputs+=("$input")
done

# A reader that starts before its stager would pull its first version straight from the stores.
# shellcheck disable=SC2016
srun --overlap --ntasks="$SLURM_NNODES" --ntasks-per-node=1 --gres=none timeout 60 bash -c \
    'until [[ -S $RESHARD_SOCKET ]]; do sleep 0.2; done'

RESHARD_URL=$(<"$urls/reader.url") srun --overlap "$@"
