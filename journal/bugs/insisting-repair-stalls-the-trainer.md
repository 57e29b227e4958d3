# Repair took the trainer's room during an outage

## Found by

An independent tester of a fix (a model), before any release had the bug.

## How it showed

One of three stores with less than the planned `--disk` died. Repair filled the others with idle models' second copies, and nothing committed until the store was back.

## Cause

[A store that is insisted on](wiped-tight-store-never-refills.md) took whatever fitted.

## Fix

It leaves room for one publish, where other copies leave room for two. In one run each of the tester's script, every publish then committed with 76 and 78 MiB. With 74 MiB none did in 100 s, starting right at the kill. The tester had seen that stall before the first fix too, once for 110 s.

## Test

`a_copy_that_is_insisted_on_still_leaves_room_for_one_publish` in `crates/store/src/chain_tests.rs`.

## Cost

On such stores some idle extents keep one copy during the outage, and `status --check` says so.
