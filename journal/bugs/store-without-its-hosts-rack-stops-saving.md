# A store without its host's rack stopped all saving

## Found by

A tester of the stores (a model).

## How it showed

Only one of a host's two stores had `--rack`. With every store up, `commit.wait()` hadn't returned after 90 s, and `status` named no cause.

## Cause

The leader called two copies crowded by their host's rack, and repair chose by each store's own. It found that the crowded holder fitted best, and had it copy to itself each second.

## Fix

The leader registers every store with [its host's place](../one-place-for-a-host.md). A host whose stores name two racks counts as no second rack, and fails the check by name. Repair never takes a holder for its own replacement in another rack.

## Test

`a_store_that_names_no_rack_is_in_that_of_its_host` and `a_host_whose_stores_name_two_racks_is_no_second_rack_and_fails_the_check` in `crates/leader/tests/leader/racks.rs`.

## Cost

While a host's stores name two racks, repair moves its copies to other hosts, and levelling brings them back afterwards.
