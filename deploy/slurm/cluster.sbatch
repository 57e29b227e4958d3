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

warnings=(HUP INT QUIT USR1 USR2 ALRM TERM XCPU)

on_host() {
    srun --nodes=1 --ntasks=1 --nodelist="$1" --job-name=reshard --gres=none --whole --cpu-bind=none "${@:2}"
}

# Prints a field of this job. The id of an array's last task also names its siblings.
ask_slurm() {
    squeue --noheader --jobs="$SLURM_JOB_ID" --states=RUNNING,SUSPENDED,COMPLETING --Format="JobID: ,$1: " |
        awk -v id="$SLURM_JOB_ID" '$1 == id { print $2 }'
}

slurm_setting() {
    scontrol show config | awk -v name="$1" '$1 == name { print $3 }'
}

finish() {
    local code
    # A warning may interrupt it.
    while reshard job finish "$@"; code=$?; ((code > 128)); do :; done
    return "$code"
}

# Each host has a step of its own, since srun ends a whole step when one of its hosts reboots.
run_host() {
    local flags=(--index "$1" --until-input-ends --keep) pause=1
    until on_host "${hosts[$1]}" reshard job node "${flags[@]}"; do
        # The node has refused its settings, its folder or its port.
        case $? in 2 | 3 | 4) break ;; esac
        flags=(--index "$1" --until-input-ends --again)
        [[ ! -e $pipes/ended ]] && ! read -rt "$pause" && kill -0 $$ || break
        pause=$((pause < 300 ? 2 * pause : pause))
    done
}

# Slurm lets a job run on without this script's host. So every other host listens for the script, and cancels the job if
# the script is silent and Slurm has given up its host too. It archives what it can, but deletes nothing.
stand_by() {
    local scripts_host=$1 index=$2 line is_lost patience=10 has_tried=''
    while true; do
        if read -rt "$patience" line; then
            [[ $line != end ]] || return
            RESHARD_URL=$line patience=10 has_tried=''
            continue
        fi
        (($? > 128)) || sleep "$patience"
        # All of a large job's hosts would otherwise keep asking Slurm at once.
        patience=$((10 + index))
        is_down "$scripts_host" && is_lost=yes || is_lost=''
        # Slurm may be unable to end this step on a host that it has given up.
        ! is_over && ! is_down "$SLURMD_NODENAME" || return
        [[ -n $is_lost || -n $RESHARD_URL && -z $has_tried ]] || continue
        # A shutdown of the script's host kills all nodes. One that still runs keeps this one out.
        if [[ -n $RESHARD_URL ]]; then reshard job node --index "$index" --again --salvage </dev/null & fi
        if [[ -n $is_lost ]]; then
            give_up "$scripts_host"
        else
            # If that host is rebooting, Slurm will end the job by itself.
            archive_without_script </dev/null &
            has_tried=yes
        fi
    done
}

# A controller that doesn't answer proves nothing. A requeued job has the same id.
is_over() {
    local state run
    state=$(ask_slurm State 2>&1) && run=$(ask_slurm RestartCnt) || { [[ $state == *'Invalid job id'* ]]; return; }
    [[ $state == *COMPLETING || $run != "$job_run" ]]
}

is_down() {
    local left
    left=$(ask_slurm NodeList | xargs -r scontrol show hostnames)
    [[ -n $left ]] && ! grep -qFx "$1" <<<"$left"
}

archive_without_script() {
    local deadline=$((SECONDS + 60)) error
    until error=$(reshard status 2>&1 >/dev/null); do
        # The hosts that are left may be too few to elect a leader.
        ((SECONDS < deadline)) || { echo "Too few nodes answer to archive anything. $error" && return; }
        sleep 1
    done
    reshard job finish --keep-open
}

give_up() {
    local log
    # The job's output went through the lost host.
    log=$(scontrol show job "$job_id" | sed -n 's/^ *StdErr=//p')
    [[ ! -w $log ]] || exec &>>"$log"
    echo "The job has lost its script's host, $1, and will be cancelled. The folder on $SLURMD_NODENAME stays in ${RESHARD_JOB_DIR:-/var/tmp}."
    [[ -z $RESHARD_URL ]] || archive_without_script </dev/null
    # The script may have been heard again meanwhile.
    read -rt 1 || is_over || scancel "$job_id"
}

# Prints a line every 2 s, which is the URL once the command has started.
beat() {
    until [[ -e $pipes/ended ]]; do
        kill -0 $$ && echo "$(<"$pipes/url")" || return
        read -rt 2
    done 2>/dev/null
    echo end
}

# Starts a host's listener, and sets `step`. A shutdown of this host kills every step that has an srun here. So this
# step's srun gets SIGKILL, which it can't pass on, and the listener lasts until it ends or the job does.
start_listener() {
    local said=$pipes/step$1 group
    # shellcheck disable=SC2016
    local listener='trap "" $0 PIPE {34..64}
        echo "reshard-step=$SLURM_STEP_ID"
        stand_by "$@" &>/dev/null
        [[ -z $(jobs -p) ]] || kill -KILL 0'
    : >"$said"
    set -m
    (
        beat | RESHARD_URL=$(<"$pipes/url") on_host "${hosts[$1]}" --job-name=reshard-standby --mpi=none \
            bash -c "$listener" "${warnings[*]}" "$SLURMD_NODENAME" "$1" >"$said"
    ) &
    group=$!
    set +m
    disown
    # A site's prolog may print lines of its own first.
    until step=$(grep -oP 'reshard-step=\K\d+' "$said") || ! kill -0 -- "-$group" 2>/dev/null; do sleep 0.2; done
    # srun has a child that would kill the step if it outlived srun.
    kill -STOP -- "-$group" 2>/dev/null && kill -KILL -- "-$group"
}

# Unlike srun, sattach leaves the step alone when it is killed.
talk_to_listener() {
    local line link tries
    exec {line}> >(exec sattach "$SLURM_JOB_ID.$step" &>/dev/null)
    link=$!
    beat >&"$line"
    # A host that is lost never answers.
    for ((tries = 0; tries < 25; tries++)); do kill -0 "$link" && sleep 0.2; done
    # It would pass on the end of its input, and the listener would never hear another line.
    kill -KILL "$link"
    wait "$link"
    exec {line}>&-
} 2>/dev/null

run_standby() {
    local step='' steps pause=0
    [[ ${hosts[$1]} != "$SLURMD_NODENAME" ]] || return
    trap : PIPE
    export -f ask_slurm is_over is_down archive_without_script stand_by give_up
    # Slurm's variables for these may be those of the job that has submitted this one.
    until job_id=$(ask_slurm JobArrayID) && job_run=$(ask_slurm RestartCnt); do
        [[ ! -e $pipes/ended ]] && kill -0 $$ && sleep 1 || return
    done
    export job_id job_run
    while [[ ! -e $pipes/ended ]] && kill -0 $$ && ! is_down "${hosts[$1]}"; do
        if [[ -n $step ]] && steps=$(squeue --noheader --steps --jobs="$SLURM_JOB_ID" --format=%i); then
            grep -qFx "$job_id.$step" <<<"$steps" || step=''
        fi
        if [[ -z $step ]]; then
            # A job may have only so many steps.
            read -rt "$pause"
            pause=$((pause < 300 ? 2 * pause + 1 : pause))
            [[ -e $pipes/ended ]] || start_listener "$1"
        fi
        [[ -z $step ]] || talk_to_listener
        [[ -e $pipes/ended ]] || read -rt 1
    done
}

# Runs a function that reads the pipe of this name, from the pipe's first line on. It is an orphan, since Slurm may
# signal all of this script's descendants, and srun would answer SIGTERM by killing its step.
start_apart() {
    local pipe=$pipes/$1.pipe
    mkfifo "$pipe"
    (
        set -m +e
        {
            trap : "${warnings[@]}"
            until read -rt 1; do kill -0 $$ || { rm -rf "$pipes" && exit; }; done
            "${@:2}"
            rm -f "$pipe"
        } &
    ) <>"$pipe"
}

tell_hosts() {
    local pipe
    for pipe in "$pipes/${2-}"*.pipe; do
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
    [[ $(ask_slurm State) == COMPLETING ]]
}

# Slurm kills everything once a cancelled job's grace is over. So each version is archived as it comes, and the command
# is killed in time for the job's last step.
use_grace() {
    local grace
    grace=$(slurm_setting KillWait)
    # Exit code 4 is for a version that a slow bucket has skipped.
    while finish --keep-open >/dev/null || (($? == 4)); do sleep 2; done &
    sleep "$((grace > 10 ? grace - 5 : grace / 2))"
    kill -KILL -- "-$command" 2>/dev/null
}

# With these settings, Slurm tells only a cancelled job's steps and this script.
tell_command() {
    [[ $(slurm_setting ProctrackType) =~ cgroup|pgid && $(slurm_setting SignalChildrenProcesses) != yes ]] || return
    # srun would answer by killing its step.
    pgrep --pgroup "$command" --list-name | awk '$2 != "srun" { print $1 }' | xargs -r kill -TERM 2>/dev/null
}

# Slurm may start this job while an earlier one still uses its grace to archive.
await_ending_jobs() {
    local ending now grace
    grace=$(slurm_setting KillWait)
    SECONDS=0
    # A job that outlasts its grace is stuck, and archives nothing more.
    while ((SECONDS < grace + 5 && ${#warned[@]} == 0)); do
        if now=$(squeue --noheader --all --user="$UID" --states=COMPLETING --Format=JobID:); then
            [[ -v ending || -z $now ]] || echo "Waiting for jobs that may still be archiving: ${now//$'\n'/ }" >&2
            ending=$(grep -Fx "${ending-$now}" <<<"$now")
            [[ -n $ending ]] || return
        fi
        sleep 1
    done
}

# Prints a word for each model that this job keeps in its archive. All users can see it in a step's name.
lasting_models() {
    local model archive=${RESHARD_JOB_ARCHIVE-}
    tr , '\n' <<<"${RESHARD_JOB_MODELS-}" | while IFS= read -r model; do
        [[ -z $model ]] || md5sum <<<"${archive%/} $model" | cut -c-8
    done
}

# A job that uploads the last versions of these models may take far longer than its grace. One whose command has submitted
# this job may not even have begun that.
await_predecessors() {
    local steps jobs said=''
    while ((${#warned[@]} == 0)); do
        if steps=$(squeue --noheader --all --user="$UID" --steps --format='%A %j') &&
            jobs=$(squeue --noheader --all --user="$UID" --states=RUNNING,SUSPENDED --Format='JobID: ,JobArrayID: '); then
            steps=$(grep -F ' reshard-finish-' <<<"$steps"$'\n'"${RESHARD_JOB_AFTER-}" | grep -Ff <(lasting_models))
            jobs=$(awk 'NR == FNR { ids[$1]; next } $1 in ids { print $2 }' <(echo "$steps") - <<<"$jobs")
            [[ -n $jobs ]] || return
            [[ $jobs == "$said" ]] || echo "Waiting for jobs that have yet to archive these models: ${jobs//$'\n'/ }" >&2
            said=$jobs
        fi
        sleep 2
    done
}

# Ends the script at a warning, and this part of its start too. bash would run no trap during a command in the foreground.
unless_warned() {
    local child
    "$@" &
    child=$!
    while kill -0 "$child" 2>/dev/null && ((${#warned[@]} == 0)); do sleep 0.1; done
    if ((${#warned[@]})); then
        disown "$child" 2>/dev/null
        kill -KILL "$child" 2>/dev/null
        exit $((128 + $(kill -l "${warned[0]}")))
    fi
    wait "$child"
}

on_warning() {
    if [[ $1 != TERM ]] || ! is_cancelled; then
        # Slurm would have told only the script that the command stands for, and srun would pass it on to its tasks.
        kill "-$1" "$command" 2>/dev/null
    elif [[ -z $watchdog ]]; then
        tell_command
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

main() {
    # From here on, each background job has a process group of its own, and no failure may skip the end.
    set -m +e
    warned=() heeded=0 watchdog='' verdict=delete sign=''
    trap end_nodes EXIT
    # A trap only takes note, since bash can lose track of its children if one runs commands during a wait.
    # shellcheck disable=SC2064 # Each trap has its own signal's name.
    for signal in "${warnings[@]}"; do trap "warned+=($signal)" "$signal"; done
    tell_hosts start

    unless_warned reshard job url >"$pipes/admin" || exit
    RESHARD_URL=$(<"$pipes/admin")
    export RESHARD_URL
    unset RESHARD_JOB_SECRET
    if [[ -n ${RESHARD_JOB_ARCHIVE-}${RESHARD_JOB_MODELS-} ]]; then
        await_predecessors
        await_ending_jobs
        unless_warned reshard job resume || exit
        # A job that the command submits would inherit these, and go back to the same versions.
        unset RESHARD_JOB_IDS
        sign=reshard-finish-$(lasting_models | head -n 100 | paste -sd-)
        export RESHARD_JOB_AFTER="$SLURM_JOB_ID $sign"
    fi

    ((${#warned[@]} == 0)) || exit $((128 + $(kill -l "${warned[0]}")))
    verdict=keep
    echo "$RESHARD_URL" >>"$pipes/url"
    tell_hosts '' standby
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

    # This step tells later jobs to wait. It ends with its input, and so with this script.
    [[ -z $sign ]] || exec 9> >(on_host "$SLURMD_NODENAME" --job-name="$sign" --mpi=none cat &>/dev/null)
    # The last versions of a command that has failed are archived too.
    finish
    case $? in
    0) verdict=delete ;;
    # The voters are silent in a job that has no archive.
    10) ;;
    *) exit ;;
    esac
    exit "$status"
}

if [[ $1 == --pipes ]]; then
    pipes=$2
    main "${@:3}"
fi

mapfile -t hosts < <(scontrol show hostnames)
RESHARD_JOB_SECRET=$(head -c 32 /dev/urandom | base64)
RESHARD_JOB_HOSTS=$(printf "%s:${RESHARD_JOB_PORT:-7400}\n" "${hosts[@]}" | paste -sd,)
# After `sbatch --export=LIST`, steps would get only that list, and none of this script's variables.
export RESHARD_JOB_SECRET RESHARD_JOB_HOSTS SLURM_OVERLAP=1 SLURM_EXPORT_ENV=ALL
# The submitting shell's would be another cluster's.
unset RESHARD_SOCKET RESHARD_URL
# Each host has a pipe here, from which its node hears `delete` or `keep`. Nothing else ends a node.
pipes=$(mktemp -d)
touch "$pipes/url"
for index in "${!hosts[@]}"; do
    start_apart "$index" run_host "$index"
    start_apart "standby$index" run_standby "$index"
done
# `main` adopts what the command leaves in the background, which Slurm might otherwise never signal.
exec reshard job adopt "$BASH" -- "${BASH_SOURCE[0]}" --pipes "$pipes" "$@"
