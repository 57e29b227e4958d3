# A version is called lost while a store that has it is away

## Found by

An independent tester of the core (a model).

## How it showed

A pinned version was saved in two racks. One was switched off for half a minute, and the other then lost its disks. `get` and `revert` said that the version was lost. It read back exactly once the first rack returned.

## Cause

Repair had moved the absent rack's copy, so the catalog no longer named that store. A store that wasn't named counted as gone after 20 s of silence.

## Fix

A saved version is beyond repair only once every store has reported, has been replaced, or is drained. That needs no racks: any store that repair has passed over may still have its files.

Counting only the stores of other racks would have fixed the script and left that case. Unsaved versions keep the old rule, so one dead store doesn't hold up a trainer's `Lost`.

## Test

`test_a_version_isnt_lost_while_a_store_that_repair_has_replaced_is_away` in `python/tests/faults/test_lost_versions.py`.

## Cost

While a dead store is neither drained nor removed, a read of a saved version that has no copy times out, where it got `NotFound`.
