# A mistaken force made the stalest log rank first

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A voter was forced against a live majority, and rightly never led. After a later loss, `--dry-run` gave it term 1048578
against the survivor's 2. The guide chose it, and two of three versions were gone.

## Cause

A force raises the term by 2^20 at once, and keeps nothing of where the log ended.

## Fix

`--dry-run` refuses to rank a log whose force hasn't led, and says how to choose. Subtracting 2^20 was the first idea,
but that gives the term of the last vote, which may be above the last entry's.

## Test

`test_a_force_that_has_never_led_outranks_no_survivor` in `python/tests/faults/test_forced_entries.py`.

## Cost

None.
