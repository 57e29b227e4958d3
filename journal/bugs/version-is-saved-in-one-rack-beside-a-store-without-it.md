# A version was saved in one rack beside a store that named none

## Found by

A tester of the core (a model).

## How it showed

A host had two stores, and the one with the lower id had no `--rack`, or had been drained and stopped before the racks were named. A new version was acknowledged on two stores that both named rack a, and was lost with it.

## Cause

`Racks::new` gave a host the rack of its lowest id, drained or not, so that host passed for a rack of its own.

## Fix

The leader registers every store with [its host's place](../one-place-for-a-host.md).

## Test

`a_store_that_names_no_rack_is_in_that_of_its_host` and `a_drained_store_that_is_down_does_not_keep_its_host_out_of_its_rack` in `crates/leader/tests/leader/racks.rs`.

## Cost

The leader groups its stores by host at each tick.
