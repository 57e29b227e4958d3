# One subscriber's fetch was the vote for another's

## Found by

An independent tester of the connectors (a model).

## How it showed

With two subscribers on one group and one late rank, each rank updated another model, and both calls succeeded. A
subscriber that one rank had made anew also held one vote more than the others did.

## Cause

A vote named no model. Whether to compare keys was decided from what each rank remembered.

## Fix

Votes name the operation, the model and the subscriber: see [Ranks in the same call](../ranks-in-the-same-call.md). Each
says which keys its rank last compared, and all compare again if any needs to.

## Test

`test_one_subscribers_fetch_is_no_vote_for_anothers` and `test_one_rank_may_make_a_new_subscriber`, in
`python/tests/torch_sync/test_calls.py`.

## Cost

None.
