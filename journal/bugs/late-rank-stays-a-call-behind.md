# A rank that was late once stayed a call behind, and split a replica

## Found by

An independent tester of the clients (a model).

## How it showed

One rank was late for a `fetch`, in a program that goes on after a `Timeout`. Its first fetch passed for the others'
second. With two subscribers of one model, its `policy.fetch` then voted with their `reference.fetch`. Both succeeded, and
each model had two versions. With one subscriber, every later save met a fetch and failed.

## Cause

A vote with unequal numbers of missed calls counts if the calls look alike, since it may be a retry. It then set all
numbers to 0. The ranks passed for being in step, so subscribers weren't compared, and none was known to be behind.

## Fix

A rank keeps what such a vote forgave, and subscribers are compared from then on. At the next call that differs, the rank
that is behind raises `Timeout` and catches up. [Ranks in the same call](../ranks-in-the-same-call.md) has the rules.
[A restart while a rank is behind](restart-passes-for-a-new-subscriber.md) remains open.

## Test

`python/tests/torch_sync/test_calls_after_lateness.py`.

## Cost

A ballot has a few more numbers, and there is no further collective. After a retry by only some ranks:

- If one of those makes its subscriber anew, the others raise `Timeout` once for each such retry. Until then it could as
  well have gone on to a second subscriber.
- Ranks that make different calls may get `Timeout` before `InvalidArgument`.
- Ranks that replace different subscribers of a model at once may get `InvalidArgument`, until all make theirs anew.
- If another rank then stays behind by as many calls, nothing tells which is behind. Calls that differ raise
  `InvalidArgument` on all ranks, until the program brings them into step.
