# A full store with third copies stopped the restarts that would give it room

## Found by

An independent tester of the fixes to the core (a model).

## How it showed

A model had `copies=3` on three stores, of which one was full. The guide's loop, which raises each store's `disk` in turn, never got past its first host. `status` called the full store `up`, so nothing said which to restart first.

## Cause

[`status --check-restart`](raising-the-disk-budget-hangs-the-restart.md) counted every missing third copy, and waited for every unsaved version. Both last until that store has room. A store's first `/readyz` counted those copies too.

## Fix

A third copy is no obstacle if the other two are within reach, and every store that could take it has just refused a copy for lack of room. Nor is its version, once every holder has read back what it has. One more restart leaves such an extent readable.
Those stores show as `FULL`, and `--check` still fails.

A refusal counts for 12 s, and ends with the store's next copy or its restart. So a restarted store fails the check until it has caught up, or has itself no room for more.

| Option | Why not |
|---|---|
| Pass once all stores are up | A restarted store is up before it has its copies. |
| Have the guide restart the full store first | With two full stores the loop stops after the first, and a scheduler chooses its own order. |

## Test

`test_it_passes_while_third_copies_wait_for_room` in `python/tests/faults/test_raised_budgets.py`, and `a_third_copy_holds_up_restarts_unless_every_store_that_could_take_it_is_full` in `crates/proto/tests/proto/racks.rs`.

## Cost

During such a restart those extents have one copy within reach, as those of a model with two copies do. The status has two more fields, which are left out while nothing waits for room.
