# A rank that dies in the vote can leave the survivors on two versions

## Found by

The documents admitted it.

## How it showed

The last collective before a write can end on some ranks and fail on others. The first applied the version and returned.
The others raised `Unavailable`. The tests make one rank's collective fail after it has ended.

## Cause

No exchange of messages lets all sides know that the last one arrived, so a further vote only moves the gap.

## Fix

The first rank to get past the last vote writes *go* or *stop* in the group's key-value store, and all follow that. A rank
whose collective failed applies on *go*, since that shows that every rank had the version. A rank whose collective ended
raises on *stop*. The key names the launch and the vote, so a store that outlives a restart misleads nobody.

## What is still open

If the store dies too, as it does with rank 0 when no launcher hosts it, each rank goes by its own collective. The survivors
then have no way to reach each other. One that ended its vote can't tell this from a run in which all did, and one that
failed can't tell it from a run in which none did. Stopping whenever the store is silent only moves the gap to between two
ranks' questions. The cluster could decide in its place, but a reader's credential can't write to it.

## Test

`test_the_survivors_of_a_death_in_the_vote_hold_one_version`, and `test_they_do_so_even_if_the_groups_store_has_died_too`,
which is expected to fail, in `python/tests/torch_sync/test_halfway.py`.

## Cost

One round trip to the group's store in each `fetch` and `apply` of a group, and two on its first rank.
