# Compaction overdraws the disk budget

This bug is open.

## Found by

A checker that sampled the stores' disks under load (a model). It saw this in 3 of 421 samples.

## How it shows

Two stores with `--disk` of 12 MiB take sparse steps of a model of 8 MiB. For a moment, one store's extent files take over 16 MiB. Nothing is lost.

## Cause

A new base must be on the disk before the old chain may go. A store may exceed its budget by that one extent, since
[a store that was full of deltas never compacted](bug-full-of-deltas-never-compacts.md).

## What a fix would take

A store would keep room for its largest extent free within the budget. On a budget as small as this one, it would then refuse publishes that
now commit. That has not been tried. Until then, leave room for one extent beyond `--disk`.

## Test

`test_a_store_that_compacts_stays_within_its_disk_budget` in `python/tests/faults/test_chains.py` is expected to fail.
