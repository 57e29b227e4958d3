# The test of holders' deaths fails when its shell ends

## Found by

A developer (a model), who ran the test many times under load.

## How it showed

`test_only_a_holders_own_death_ends_its_hold` failed in 2 of 35 runs, then in none of 68, and later in 2 of 21. Two paused readers had lost their holds, which looked like a deletion under a reader.

## Cause

The test, and not the system. Each time the failures were the first two runs of a loop in the background. When the shell that had started the loop ended, the loop's process group was orphaned.
If such a group has a stopped member, the kernel sends all of it SIGHUP and SIGCONT. That killed the holders, so their holds rightly ended. The inner pytest lived on as the first process of its PID namespace.

Two searches for a race in the claims' code found nothing, since there was none. The clue was that no later run ever failed.

## Fix

Each fault test runs in a session of its own, which no shell's end can orphan.

## Test

Start the test in the background, and end the shell 45 s later. Before the fix it failed under `timeout`, with both holders dead of SIGHUP, and under `nohup`, with both awake. Now both pass.

## Cost

None.
