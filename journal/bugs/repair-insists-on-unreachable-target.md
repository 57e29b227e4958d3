# Repair insisted on a store that couldn't reach the source

## Found by

An independent tester of the stores (a model).

## How it showed

The link between the emptiest store and the last holder was broken. Extents stayed at one copy, though a third store
could reach the holder.

## Cause

A source that didn't answer was never held against the target.

## Fix

Failures are [counted](repair-circles-among-full-stores.md) for each pair of a target and a source, so the other
extents of that source go elsewhere at once. Levelling rests such a target too.

## What else was tried or weighed

Counting for each extent would have every extent wait for its own two timeouts. Counting for each target would keep a
store from the sources that it can reach.

## Test

`repair_turns_away_from_stores_that_cannot_reach_the_source_or_keep_failing`, in `crates/proto/tests/proto/repairs.rs`.

## Cost

After two failures, a holder's damaged copy may be made again on another store and not in place.
