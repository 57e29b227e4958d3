# A node can forge weights

## Found by

The documents admitted it.

## How it showed

Bytes that differed from the published ones passed the check against their seal, which is what readers and repair rely on.

## Cause

A seal has a CRC-64 for each chunk, and anybody can choose bytes that have a given CRC. A voter can also send a request twice that it forwards to the leader.

## Fix

None was tried. It takes a cryptographic hash for each chunk, which is a new stored format. Readers take slices and changes of chunks, so they also couldn't check such a hash without pulling whole chunks.

## Test

`a_node_cannot_make_other_bytes_with_the_same_seal` in `crates/proto/tests/proto/scopes.rs`, an expected failure. It runs the check, and no dishonest node.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
