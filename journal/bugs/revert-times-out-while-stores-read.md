# A large revert timed out by default

## Found by

The developer who made stores read a version back (a model), by reading that change.

## How it showed

A revert gave up after 15 s as a command, and 30 s in Python. A store with 9 GB of the version needs 45 s at 200 MB/s, and a new attempt starts the reading again.

## Cause

The defaults were those of a question to the catalog, from when a revert read nothing.

## Fix

A revert has a commit's defaults: 1,800 s and 600 s. `import`, `commit.wait`, `close` and the adapters had those already.

## Test

`test_a_revert_is_given_longer_than_a_question_to_the_catalog`, in `python/tests/faults/test_long_reverts.py`. A paused store stands in for a large version.

## Cost

While a holder is down and no other store can replace it, a revert waits that much longer before its `Timeout` names the holder.
