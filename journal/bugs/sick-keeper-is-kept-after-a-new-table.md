# A sick keeper is waited for if its extents are dealt again during a sync

## Found by

`a_sick_far_keeper_is_left_in_every_sync_and_taken_back_once_it_is_well`, which failed when a few bytes more in each request dealt the simulation's delays anew.

## How it showed

A far site has 12 hosts, and one of them has a link of 4 kB/s. Its neighbours usually take a whole version in 2 to 3 virtual seconds. On 11 of 445 seeds, one of them took 22 to 77 s. Every read was right.

## Cause

A host finds the [last keeper](sick-far-keeper-delays-its-site.md) by its missing parcels' routes. The leader levels a site's buckets every 30 s, and a new table changes the routes, but not the requests that are out.
The host then watched the new keeper, which it had never asked, while its request stayed with the sick one. No other rule leaves a keeper at a far site.

My first guesses were that a sick relay hid the keeper, and that the second keeper fetched from the first. Printing a stuck host's requests beside its routes showed the cause at once.

## Fix

The keeper that is being asked for a parcel counts as its first, whatever the table now says. Those 11 seeds take 2.0 to 5.7 s.

Three of them still take over 5 s, and so do five other seeds, which take 5.9 to 6.5 s exactly as before. That has not been traced.

## Tests

`the_last_keeper_is_left_also_after_a_new_table_has_taken_its_extent`, in `crates/transfer/src/schedule/far/tests.rs`.
