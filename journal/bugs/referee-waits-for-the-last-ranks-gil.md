# A group's calls waited for what its last rank did after its own

## Found by

An independent tester of the PyTorch and vLLM fixes (a model).

## How it showed

The last rank's `apply(timeout=1)` returned, and it parsed a large text or was paused. The other ranks' calls then took up to 10 s. After such a wait, they never asked
the [referee](rank-dies-in-the-vote.md) again.

## Cause

The referee is a Python thread of the last rank, which left the call without waiting for the others' questions.

## Fix

The last rank stays until as many ranks have asked as in the vote before, for at most 2 s. A rank gives the referee up only if that has never answered it.

## Rejected

A native thread would help against the GIL, but not against a pause or an exit.

## Test

`test_no_rank_needs_the_last_once_that_has_left_the_call` and `test_a_referee_that_has_missed_one_question_is_asked_the_next`, in
`python/tests/torch_sync/test_halfway.py`.

## Cost

The last rank writes only once the slowest has asked. It waits 2 s once if a rank can't reach it, or has died in the vote.
