# A cancelled job waits out its grace for a stray helper

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A set-up script left a process in the background. The job's end took 41 s of a `KillWait` of 45 s, and not 1 s.

## Cause

The script waits for the command's whole process group, so that a wrapped trainer gets the grace. Under `proctrack/linuxproc` an orphan gets no SIGTERM.

## Fix

The script adopts its descendants' orphans, through `reshard job adopt` (Linux's `PR_SET_CHILD_SUBREAPER`). Slurm then finds the helper, and tells it once like every other process. The loops that run the nodes' `srun` are made orphans before that, so Slurm still passes them by.

| Option | Why it wasn't built |
|---|---|
| Signal the group | An `srun` in it would kill a trainer that is saving, and a second SIGTERM may end a trainer too. |
| Don't wait for earlier orphans | One may be the `srun` of a trainer that is saving. |
| Let the command adopt | A program that reaps only its own children would collect zombies. |

The first try handed on the script's functions with `declare -f`. Bash 5.2 prints `1<>` as `<>`, so no node heard a word. The script now runs its own file again.

## Test

`test_a_wrapped_trainer_gets_the_grace_and_a_stray_helper_is_told_too` in `python/tests/schedulers/test_finishing.py`.

## Cost

A daemon that the command has started gets SIGTERM together with the trainer. So does an orphaned `srun`, which then kills its step as the command's own does. A helper that ignores SIGTERM still gets the whole grace. If `reshard` is the Python package's command, the job's command inherits Python's ignoring of SIGXFSZ.
