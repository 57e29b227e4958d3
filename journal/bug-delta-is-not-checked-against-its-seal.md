# No store checks a delta against its seal before the commit

## Found by

The documents admitted it.

## How it showed

Never seen. A writer that sent a wrong delta with a right checksum would have its version acknowledged, and both copies
would be unreadable.

## Cause

To check a delta a store needs the bytes before it, which aren't in its memory. Reading them takes 9 GB for each store
of the real job, in each commit.

## Fix

Open by design. The writer applies each delta and compares the result with the arrays, and offers it only if the old
bytes have the parent's digest. What is left is a fault in the writer's own memory between that proof and the delta's
checksum, and a writer that lies. Such a delta is never served, and the first rebuild ends its chain.

## What else was tried or weighed

A checksum of the result can't be worked out from the parent's and the delta, since deltas add to values and a CRC is
linear only in XOR.

## Test

The mutants `writer-delta-unproved` and `writer-trusts-its-snapshot`, and
`a_wrong_delta_with_a_right_checksum_is_never_served` in `crates/store/src/chain_tests.rs`. No client can be made to
send such a delta, so there is no expected failure.

## Cost

None.
