# A hopeless publish could still delete unarchived versions

## Found by

An independent tester of the core's fixes (a model).

## How it showed

A writer couldn't reach one store, and its publish lacked 140 MB. Eight of another team's versions yielded, which freed 0.3 MB. [A fix](lease-never-yields-while-a-store-is-down.md) had caused that.
With no fault, the same happened if that team opened a writer for each save or archived every second version, or if 103 MB were published on stores of 100 MB.

## Cause

The leader counted the room of the store that the writer couldn't reach. It [saw a shared base](hopeless-publish-deletes-sparse-due-versions.md) only between consecutive publishes of one writer.

## Fix

A rank names the hosts that don't answer it, and their room doesn't count. A model's versions of one layout share a base whatever lies between them.

**Open:** the first version of each model still counts with its base, though a retained version may rest on that. So a publish that misses by less than twice the yielding models' size can make them yield in vain.
Only the stores know where they have compacted. Leaving the base out would refuse publishes that could fit, so the leader must ask them. That isn't built.

## Test

`the_room_of_a_store_that_the_rank_cannot_reach_does_not_count` and `versions_that_share_a_base_free_it_only_once`, in `crates/proto/tests/proto/room.rs`. `a_base_that_a_retained_version_rests_on_counts_as_no_room` is expected to fail.

## Cost

If a deleted dense version lies between two sparse ones that would yield, the leader counts too little, and may refuse a publish that could fit.
