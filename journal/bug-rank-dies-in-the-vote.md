# A rank that dies in the vote can leave the survivors on two versions

## Found by

The documents admitted it.

## How it showed

The last collective before a write can end on some ranks and fail on others. The first apply the version and return. The
others raise `Unavailable`, which says to stop serving, as does every later call on any rank. The test makes one rank's
collective fail after it has ended.

## Cause

No exchange of messages lets all sides know that the last one arrived, so a further vote only moves the gap.

## Why it is open

We designed, and didn't build, a decision in the group's key-value store: the first rank to leave the collective writes
*go* or *stop*, and all follow it. It fails when the store's host is the rank that died, and it adds a round trip to
every fetch. It also gains little, since the dead rank's shard and the process group are gone either way, and the
replica must start again.

## Test

`test_the_survivors_of_a_death_in_the_vote_hold_one_version`, which is expected to fail, in
`python/tests/torch_sync/test_halfway.py`.
