# Bytes that a store had were called lost

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A chain was handed over to a third store, base and all. When both old holders died, its earlier versions were called
lost, and compaction then freed the base.

## Cause

The new store listed only the new delta.

## Fix

A store lists every state that it fetches, and reports those that it keeps only as ancestors. See [freeing on
proof](../freeing-on-proof.md).

## Test

`the_versions_in_a_chain_that_was_handed_over_outlive_both_of_their_holders`, and the mutant `chain-hand-over-unlisted`.

## Cost

After a hand-over both holders read the chain back once, before the third copy is freed.
