# A woken trainer saves over a later trainer's checkpoint (open)

## Found by

The developer (a model) who made the rule for [replaced launches](../replaced-launches.md), while looking for the same mistake elsewhere.

## How it showed

Two connections save under the id `last` in the order old, new, old. `last` then names the old trainer's state, from which the next start would resume.

## Cause

Each save is a launch of its own, and a new launch always takes the model over.

## Fix

None yet, and none was built. Making each save continue its store's last launch would refuse a job that mixes blocking saves with saves in torch's saving process, which has
another connection. The first launch's id would have to travel to that process and back.

## Test

`test_a_replaced_trainers_save_does_not_become_the_last_checkpoint` in `python/tests/torch_sync/test_replaced.py` is expected to fail.
