# `job finish` drops a promised move

## Found by

An independent tester of the fixes to pins (a model).

## How it showed

A job's last `pin(move=True)` timed out, and said that the pin would move. `archive wait` and `job finish` exited with 0. The next job had no such pin, and the version was in no archive.

## Cause

[Claims](../claims-on-pins.md) brought this in. The catalog refused a waiting move once the job had ended, and only a caller that still waited heard of that. The archive's wait didn't know of such moves.

## Fix

A move that was logged before the job's end is settled as usual. The archive's status lists the versions that such moves wait for. `archive wait` and `job finish` wait for those first, and then for the uploads that they make due.

## Test

`test_the_next_job_gets_a_pin_whose_move_had_timed_out` in `python/tests/schedulers/test_finishing.py`.

## Cost

Both commands take as much longer as the read-back does. The status has a new field, `awaiting_pins`, which is left out when it is empty.
