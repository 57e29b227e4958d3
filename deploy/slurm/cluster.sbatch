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
# Each host has a pipe here, from which it hears the URL once the command starts, and then `delete` or `keep`.
pipes=$(mktemp -d)
# If this host is lost, the others find their verdict in a file of this name.
RESHARD_JOB_VERDICT=${RESHARD_JOB_DIR:-/var/tmp}/reshard-verdict-$(</proc/sys/kernel/random/uuid)
export RESHARD_JOB_VERDICT

on_host() {
    srun --nodes=1 --ntasks=1 --nodelist="$1" --job-name=reshard --gres=none --whole --cpu-bind=none "${@:2}"
}

# Prints a field of squeue. The id of an array's last task also names its siblings.
ask_slurm() {
    squeue --noheader --jobs="$SLURM_JOB_ID" --format="%A $1" "${@:2}" | awk -v id="$SLURM_JOB_ID" '$1 == id { print $2 }'
}

finish() {
    local code
    # A warning may interrupt it.
    while reshard job finish "$@"; code=$?; ((code > 128)); do :; done
    return "$code"
}

# Slurm lets a job run on without its first host, and so without this script. The first host that is left then ends it.
take_over() {
    local verdict=keep failed='' host job
    if [[ -n ${RESHARD_URL-} ]]; then finish >&2 && verdict=delete || failed=yes; fi
    for host; do on_host "$host" cp /dev/stdin "$RESHARD_JOB_VERDICT" <<<"$verdict" >&2 & done
    # Another host may be lost too.
    SECONDS=0
    while [[ -n $(jobs -r) ]] && ((SECONDS < 60)); do sleep 0.2; done
    # A job that was cancelled meanwhile must stay so.
    until job=$(ask_slurm %i --states=RUNNING); do sleep 1; done
    [[ -z $job ]] || { [[ -z $failed ]] && scontrol requeue "$job" >&2; } || scancel "$job"
    echo "$verdict"
}

# Prints the verdict of the host that takes over. Later hosts ask Slurm more rarely, to spare its controller.
stand_by() {
    local look left verdict
    for ((look = 1; ; look++)); do
        sleep 1
        if [[ -O $RESHARD_JOB_VERDICT ]] && read -r verdict <"$RESHARD_JOB_VERDICT"; then
            rm "$RESHARD_JOB_VERDICT"
            echo "$verdict" && return
        fi
        (($1 > 0 && look % (10 * $1) == 0)) || continue
        mapfile -t left < <(ask_slurm %N --states=RUNNING | xargs -r scontrol show hostnames)
        [[ ${left[0]} == "$SLURMD_NODENAME" ]] && take_over "${left[@]:1}" && return
    done
}

# Gives a host's node the first verdict, from this script or from `stand_by`.
relay() {
    local line
    while stand_by "$1" & read -r line; kill -KILL $!; [[ $line == *://* ]]; do export RESHARD_URL=$line; done
    echo "$line"
}

# Each host has a step of its own, since srun ends a whole step when one of its hosts reboots.
run_host() {
    local start=--keep pause=1
    local step="set -o pipefail; trap '' ${warnings[*]}; $(declare -f on_host ask_slurm finish take_over stand_by relay)
        exec reshard job node --index $1 --until-input-ends \$0 < <(exec 2>/dev/null; relay $1)"
    trap : "${warnings[@]}"
    until on_host "${hosts[$1]}" bash -c "$step" "$start"; do
        # The node has refused its settings, its folder or its port.
        case $? in 2 | 3 | 4) break ;; esac
        start=--again
        [[ -e $pipes/ended ]] || read -rt "$pause"
        [[ ! -e $pipes/ended ]] && kill -0 $$ || break
        [[ ! -e $pipes/url ]] || cat "$pipes/url" >&0
        pause=$((pause < 300 ? 2 * pause : pause))
    done
    rm -f "$pipes/$1.pipe"
}

tell_hosts() {
    local pipe
    for pipe in "$pipes"/*.pipe; do
        [[ ! -p $pipe ]] || echo "$1" 1<>"$pipe"
    done
}

end_nodes() {
    trap '' "${warnings[@]}"
    [[ -z $watchdog ]] || kill -KILL -- "-$watchdog" 2>/dev/null
    touch "$pipes/ended"
    tell_hosts "$verdict"
    # A host that is lost never answers.
    SECONDS=0
    while [[ -n $(find "$pipes" -type p) ]] && ((SECONDS < 60)); do sleep 0.2; done
    rm -rf "$pipes"
}

is_cancelled() {
    [[ $(ask_slurm %T) == COMPLETING ]]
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
echo "$RESHARD_URL" >"$pipes/url"
tell_hosts "$RESHARD_URL"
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
