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

The store dies with rank 0 if no launcher hosts it. So the last rank hosts a referee, to which each rank then proposes the store's answer, or its own if the
store is gone. If the referee lives, all get its answer. If the store lives, all propose the same, and a referee that is dead or out of reach does no harm.

## What is still open

The survivors can differ if some lose both the store and the referee during one vote: the first and the last rank die together, or the network parts the ranks.
A referee on every rank would cover more deaths, for a round trip to each. Nothing covers a partition. A rank that is cut off after the vote's last message
can't tell whether the others have got theirs, so it could only apply, refuse, or wait for ever, and each of the first two is wrong in one of those runs.

## Rejected

Stopping whenever the store is silent only moves the gap to between two ranks' questions. The cluster can't be the referee, since a reader's credential can't
write to it, and `apply` works without it. A second `TCPStore` has no timeout for its answers, so a paused last rank would hold up the others for ever.

## Test

In `python/tests/torch_sync/test_halfway.py`: `test_the_survivors_of_a_death_in_the_vote_hold_one_version`, `test_they_do_so_even_if_the_groups_store_has_died_too`,
and `test_a_survivor_follows_what_the_store_decided_before_it_died`, in which the store's process really exits.
The case of `test_they_do_so_without_the_referee` that also loses the store is expected to fail.

## Cost

In each `fetch` and `apply` of a group, one round trip to the group's store, two on its first rank, and one connection to the last rank. A group's first has two more votes.
The last rank listens on a port. A rank that a firewall keeps from it waits 10 s, once.

## How it ended

No protocol closes this gap, so it is a limit of the fault model, and the store's decision and the referee [are deleted](../private-votes.md#a-lost-outcome). A rank that can't learn the outcome raises and has no
version. `test_a_rank_that_cannot_learn_a_votes_outcome_raises_and_has_no_version` asserts that.
`test_that_rank_has_the_weights_of_the_others` is expected to fail.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.

We looked again for a rule that needs no third party. A rank in doubt could apply, but some ballot that it hasn't seen may be a refusal. A second vote shows it all ballots, but only moves the doubt to whether another rank got through the first.
So only the store's decision and the referee help, and only against deaths, after which the group can't vote again anyway. They weren't built a second time.
