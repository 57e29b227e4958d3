# `store.close()` succeeded though pinned publishes never committed

## Found by

An independent tester of launches (a model).

## How it showed

A job called `store.writer(...).publish(pin=...)` four times, and closed its store. Nothing was raised or logged, and only the
last pin existed.

## Cause

Each opening fenced the commit before it. The store kept one commit for each model and rank, so the next publish hid the failure.
That was the recorded cost of [an earlier fix](recovered-job-fails-at-close.md).

## Fix

An opening first waits for its store's last publish, if every rank has made it. The store keeps each writer's commit until it is
saved or a caller has been told why not. [Closing](../closing.md) has the rule.

## Test

`test_a_new_writer_lets_its_stores_last_publish_commit` and
`test_a_failure_that_no_rank_has_seen_is_raised_despite_later_commits`, in `python/tests/test_closing.py`.

## Cost

`store.writer` takes as long as the commit before it. With several ranks it then also sends its opening twice.
