# Repair went round the full stores for ever

## Found by

An independent tester of the stores (a model).

## How it showed

Five small stores had no room, and a large one had plenty. An extent stayed at one copy.

## Cause

The full stores had the fewest extents, so they came first. Repair tried one each second, and each rested for 3 s.

## Fix

The leader remembers each store's failures for ten minutes or until it succeeds, and tries the stores with the fewest
first. A refusal for room counts at once, and any other failure from the second on.

## What else was tried or weighed

Preferring stores that aren't short of room was there already, and misses a store that is empty and too small. A longer
rest only moves the number of stores at which the circle closes, and delays the only store that would do.

## Test

`repair_tries_each_full_store_once_before_it_tries_any_again`, in `crates/proto/tests/proto/repairs.rs`.

## Cost

None.
