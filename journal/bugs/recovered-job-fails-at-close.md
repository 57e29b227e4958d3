# A job that had recovered raised its old failure as it closed

## Found by

An independent tester who attacked the clients' fixes (a model).

## How it showed

Ranks followed the documented recipe, in which they hear of a failure by `all_reduce` and open again. All later steps
committed, and `store.close()` then raised. [The fix for `close`](close-returns-without-the-commit.md) had caused
it.

## Cause

An old commit was forgotten only if its own caller had had an error, and these ranks had none.

## Fix

A store keeps one commit for each model and rank, so a later publish takes an earlier one's place.

## Test

`test_a_failure_that_a_later_commit_has_overtaken_is_not_raised_at_the_end` in `python/tests/test_closing.py`.

## Cost

`close` says nothing of a collected writer's failure if its rank has published since.
That lost versions in silence, and [another rule](../closing.md) has replaced it.
