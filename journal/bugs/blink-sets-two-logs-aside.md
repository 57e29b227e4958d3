# Two followers set sound logs aside

## Found by

An independent tester of the fixes to recovery and saving (a model).

## How it showed

Two of three voters restarted while reads of their logs gave `EIO` for 7 s. Both set their logs aside, and the catalog stayed down.

## Cause

The fix for a voter that stays out after its thin disk has filled sets an unreadable log aside if a leader answers. A leader answers for some seconds after it has lost its majority.

## Fix

The voter must first have been away for longer than any leader's lease.

## Test

`test_two_followers_whose_logs_cannot_be_read_for_a_while_keep_them` in `python/tests/faults/test_failed_syncs.py`.

## Cost

A voter with an unreadable log returns after 30 s, and not 2 s.
