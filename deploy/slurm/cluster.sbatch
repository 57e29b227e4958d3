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

mapfile -t hosts < <(scontrol show hostnames)
RESHARD_JOB_SECRET=$(head -c 32 /dev/urandom | base64)
RESHARD_JOB_HOSTS=$(printf "%s:${RESHARD_JOB_PORT:-7400}\n" "${hosts[@]}" | paste -sd,)
# After `sbatch --export=LIST`, steps would get only that list, and none of this script's variables.
export RESHARD_JOB_SECRET RESHARD_JOB_HOSTS SLURM_OVERLAP=1 SLURM_EXPORT_ENV=ALL
# The submitting shell's would be another cluster's.
unset RESHARD_SOCKET RESHARD_URL
# Each host has a pipe here, from which its node hears `delete` or `keep`. Nothing else ends a node.
pipes=$(mktemp -d)

finish() {
    local code
    # A warning may interrupt it.
    while reshard job finish "$@"; code=$?; ((code > 128)); do :; done
    return "$code"
}

# Each host has a step of its own, since srun ends a whole step when one of its hosts reboots.
run_host() {
    local flags=(--index "$1" --until-input-ends --keep) pause=1
    trap : "${warnings[@]}"
    until srun --nodes=1 --ntasks=1 --nodelist="${hosts[$1]}" --job-name=reshard --gres=none --whole --cpu-bind=none \
        reshard job node "${flags[@]}"; do
        # The node has refused its settings, its folder or its port.
        case $? in 2 | 3 | 4) break ;; esac
        flags=(--index "$1" --until-input-ends --again)
        [[ ! -e $pipes/ended ]] && ! read -rt "$pause" && kill -0 $$ || break
        pause=$((pause < 300 ? 2 * pause : pause))
    done
    rm -f "$pipes/$1.pipe"
}

end_nodes() {
    local pipe
    trap '' "${warnings[@]}"
    [[ -z $watchdog ]] || kill -KILL -- "-$watchdog" 2>/dev/null
    touch "$pipes/ended"
    for pipe in "$pipes"/*.pipe; do
        [[ ! -p $pipe ]] || echo "$verdict" 1<>"$pipe"
    done
    # A host that is lost never answers.
    SECONDS=0
    while [[ -n $(find "$pipes" -type p) ]] && ((SECONDS < 60)); do sleep 0.2; done
    rm -rf "$pipes"
}

is_cancelled() {
    [[ $(squeue --noheader --jobs="$SLURM_JOB_ID" --format=' %A %T') == *" $SLURM_JOB_ID COMPLETING"* ]]
}

# Slurm kills everything once a cancelled job's grace is over. So each version is archived as it comes, and the command
# is killed in time for the job's last step.
use_grace() {
    local grace
    grace=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')
    while finish --keep-open >/dev/null; do sleep 2; done &
    sleep "$((grace > 10 ? grace - 5 : grace / 2))"
    kill -KILL -- "-$command" 2>/dev/null
}

on_warning() {
    if [[ $1 != TERM ]] || ! is_cancelled; then
        kill "-$1" -- "-$command" 2>/dev/null
    elif [[ -z $watchdog ]]; then
        # Slurm has told the command's steps, and srun would answer a signal of its own by killing them.
        set -m
        use_grace &
        watchdog=$!
        set +m
        disown
    fi
}

heed_warnings_until_gone() {
    while kill -0 -- "$1" 2>/dev/null; do
        if ((heeded < ${#warned[@]})); then on_warning "${warned[heeded++]}"; else sleep 0.2; fi
    done
}

# From here on, each background job has a process group of its own, and no failure may skip the end.
set -m +e
warnings=(HUP INT QUIT USR1 USR2 ALRM TERM XCPU) warned=() heeded=0 watchdog='' verdict=delete
trap end_nodes EXIT
# A trap only takes note, since bash can lose track of its children if one runs commands during a wait.
# shellcheck disable=SC2064 # Each trap has its own signal's name.
for signal in "${warnings[@]}"; do trap "warned+=($signal)" "$signal"; done
for index in "${!hosts[@]}"; do
    mkfifo "$pipes/$index.pipe" || exit
    # Slurm may signal all of this script's descendants, and srun would answer SIGTERM by killing its node.
    (set -m && { run_host "$index" <>"$pipes/$index.pipe" & })
done

RESHARD_URL=$(reshard job url) || exit
export RESHARD_URL
unset RESHARD_JOB_SECRET
[[ -z ${RESHARD_JOB_ARCHIVE-}${RESHARD_JOB_MODELS-} ]] || reshard job resume || exit

((${#warned[@]} == 0)) || exit $((128 + $(kill -l "${warned[0]}")))
verdict=keep
"$@" &
command=$!
set +m
heed_warnings_until_gone "$command"
wait "$command"
status=$?
# A wrapper dies at SIGTERM, but the trainer that it has started gets the grace too.
if kill -0 -- "-$command" 2>/dev/null && is_cancelled; then
    warned+=(TERM)
    heed_warnings_until_gone "-$command"
fi

# The last versions of a command that has failed are archived too.
finish
case $? in
0) verdict=delete ;;
# No archive is known, so the job hasn't failed. None is ruled out either.
10) ;;
*) exit ;;
esac
exit "$status"
