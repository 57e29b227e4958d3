# A cancelled job waits out its grace for a stray helper

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A set-up script left a process in the background. The job's end took 41 s of a `KillWait` of 45 s, and not 1 s.

## Cause

The script waits for the command's whole process group, so that a wrapped trainer gets the grace. Under `proctrack/linuxproc` an orphan gets no SIGTERM.

## Fix

Open, and not tried. The script can't simply signal the group, since an `srun` in it would answer by killing a trainer that is saving.

## Test

None yet.

## Cost

The hosts are held for up to `KillWait`. Nothing is lost.
