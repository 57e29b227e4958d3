# `up` never started again after a voter was removed

## Found by

An independent tester who followed others' leads (a model).

## How it showed

One of `up`'s voters was drained, stopped and removed, as the guide says. Every later `up` waited 120 s for that node, and
then stopped the others and exited.

## Cause

`up` waited until each of its first three nodes voted, and a removed voter never does again.

## Fix

It waits until each node is ready and is no learner. A voter becomes ready only by catching up, for which it must be a member,
or when the leader tells it that it was removed. The leader reads its members after its nodes' readiness, so a voter that is
founding or joining can't pass for a removed one. The removed node comes back as a store, and `up` lists it so.

The other option was to read the stopped voters' logs, and start a node without `--voter` if the newest has no seat for it. A
learner has no seat there either, and would have stayed one for ever. A removal in a log may also not be committed yet.

## Test

`a_removed_voter_comes_back_as_a_store`, in `crates/cli/tests/up.rs`.

## Cost

None.
