# A delta was acknowledged on a base with a wrong bit

## Found by

An independent tester of release 0.3.0 (a model). The documents admitted it too.

## How it showed

One bit flipped in a base. Sparse versions went on being acknowledged, `status --check` passed, and one lost disk then
took them all.

## Cause

Nothing reads a base while deltas come on top of it, and a store couldn't mend a file without the other holder.

## Fix

Each file has [parity](../parity.md) that mends one bad block in each of its columns, so such a copy is still a copy.
Damage beyond that is [found before the next commit](damage-beyond-parity-is-inherited.md).

## What else was tried or weighed

Reading the chain back for each commit takes 9 GB for each store of the real job, so it came only later.

## Test

`a_block_of_each_file_may_rot_unnoticed_before_the_other_store_is_lost`, in
`crates/cli/tests/scenarios/chain_damage.rs`, and the simulation with the mutant `sim-parity-mends-nothing`.

## Cost

3.3% more disk, 0.1 s of processor time for each GB written, and a new format of the files.
