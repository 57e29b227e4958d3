# A new leader told writers that sound stores were dead

## Found by

The simulation, when a longer heartbeat dealt its delays anew.

## How it showed

`a_far_load_that_spans_many_versions_is_followed_by_patches` sent 0.208 models over the link, where it sends 0.053. That happened on two of five seeds after the change. Before it, chains moved on one seed of eight, which still passed.

## Cause

Two stores went on reporting to the deposed leader for 3.6 s. The new one called them dead after 3 s, so the writer sent an extent whole to other stores, and levelling then moved chains back. No store had that extent's deltas since the far site's version.

## Fix

A store that a leader has never heard stays alive in the writers' list for the 8 s that it has for its first report, unless an earlier leader had found it silent.

## Test

`a_new_leader_gives_the_stores_time_to_find_it_before_writers_leave_them` in `crates/leader/tests/leader/upkeep.rs`.

## Cost

If a store vanishes together with the leader, writers race it with a stand-in for 8 s, where they did for 3.
