# A cancelled job's command got no SIGTERM under `proctrack/cgroup`

## Found by

A developer (a model), in the first run of the Slurm tests under that setting.

## How it showed

The command ran on through the grace and was then killed, so a trainer that saves at SIGTERM saved nothing. Only its steps were told.

## Cause

The script relied on Slurm to signal its descendants, which `proctrack/linuxproc` does. `cgroup` and `pgid` signal only the script.

## Fix

Unless Slurm's settings say that it has done so, the script sends SIGTERM to each process of the command's group but `srun`, which would kill its step. Sending it always would tell a trainer twice, and the second may end it.

## Test

`test_a_cancelled_command_is_told_though_slurm_passes_it_by_and_the_next_job_gets_its_last_version` in `python/tests/schedulers/test_finishing.py`, under `pgid`. The tests of a cancelled job have also passed under `cgroup`. Slurm 22.05 has no `SignalChildrenProcesses`, so that case hasn't run.

## Cost

The first host needs `pgrep`. A process that has left the command's group isn't told.
