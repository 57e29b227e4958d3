# A full rack stopped the restarts that would give it room

## Found by

An independent tester of the core (a model).

## How it showed

The smaller of two racks was full, so some extents had both copies in the other. The guide's loop, which raises each store's `disk` in turn, never got past its first host.

## Cause

[`status --check-restart`](raising-the-disk-budget-hangs-the-restart.md) counted copies that share a rack, and overdue repairs. Both last until the full rack has room.

## Fix

Neither is an obstacle to a restart now. Copies on two hosts outlast one node's stop, whichever racks they are in. And an extent that lacks a copy fails the check by that count, from the first moment and not only once its repair is overdue.
That also lets the loop past a drain that waits for room. `--check` still fails for both.

Leaving them out only while the other rack is short of room would need a guess at whether the next copy fits.

## Test

`test_it_passes_while_copies_wait_for_room_in_another_rack` in `python/tests/faults/test_raised_budgets.py`.

## Cost

None.
