# No store checked a delta against its seal before the commit

## Found by

The documents admitted it.

## How it showed

Never seen. A writer that sent a wrong delta with a right checksum would have had its version acknowledged, and both copies
would have been unreadable. That takes a fault in the writer's memory between its proof of the delta and the delta's checksum.

## Cause

To check a delta a store needs the bytes before it, which aren't in its memory.

## Fix

A store now [reads each chain before a commit](damage-beyond-parity-is-inherited.md), so it also applies the deltas and compares the result with the seal.
A delta that fails goes into quarantine. When the writer offers it again, the store asks for the whole extent.

A checksum of the result can't be worked out from the parent's and the delta, since deltas add to values and a CRC is
linear only in XOR. Taking the delta's checksum before the writer's proof would be cheap, but wouldn't cover the seal itself.

## Test

`a_wrong_delta_with_a_right_checksum_is_not_confirmed_and_is_not_taken_again` in `crates/store/src/chain_tests.rs`, with the mutant `chain-confirms-a-wrong-delta`.

## Cost

Each commit applies all of a chain's deltas once, on up to four threads of each store, also with memory durability. `--trust-disk` leaves that out.
