# A store freed the only good base below a delta that it had lost

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

One store lost an old delta, and a bit went wrong in the other's base. Every file was right somewhere, but four versions
were gone 12 s after the start.

## Cause

Only the lost delta's header said that a later version rested on the base.

## Fix

The files that were there at a start stay if they lie below a gap, or below a delta that the leader says this store
lacks. [Freeing on proof](../freeing-on-proof.md) has the options, and [a later
bug](missing-permission-deletes-bases.md) showed for how long they must stay.

## Test

`the_only_good_base_is_kept_below_a_gap`, in `crates/cli/tests/scenarios/chain_damage.rs`, and the simulation with the
mutant `sim-base-freed-below-a-gap`.

## Cost

One list from the leader after each start, and old files stay until then.
