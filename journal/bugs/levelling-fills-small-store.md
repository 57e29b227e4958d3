# Levelling filled a small store to the brim

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

A small store joined two that had eight pinned dense versions. Levelling filled it to 99%, where the guide says three
quarters.

## Cause

A move was costed as one version of a chain, and moved all of them.

## Fix

It is costed as all the versions that it moves: each whole extent in full, and each delta by its version's stored bytes.

## Test

`a_chain_goes_only_to_a_store_that_has_room_for_all_its_versions`, in `crates/proto/tests/proto/levelling.rs`.

## Cost

A small store may stay below its share.
