# A killed job lost pins after a wait had passed

## Found by

An independent tester of the fixes to the archive and to imports (a model).

## How it showed

A job that published nothing changed an older version's pins, waited for the archive, and was killed. The next job had the old pins.

## Cause

Pins count in the newest version's manifest, and a resumed version without a pin wasn't due.

## Fix

A change of pins makes the resumed version due.

[A record of pins](../archived-pins.md) has since replaced this code.

## Test

`test_pins_outlast_a_kill_and_the_removal_of_the_resumed_version` in `python/tests/schedulers/test_resuming.py`.

## Cost

Such a job uploads that version then, and not at its end.
