# A killed server leaves its export running

## Found by

Killing a server with `--load-format reshard` while it waited for a first version.

## How it showed

Its `reshard export --no-weights` went on waiting, with no end unless a timeout was set.

## Cause

Only the follower asked the kernel for a signal at its parent's death.

## Fix

Every command that such a server runs starts in that way.

## Test

`test_a_server_that_is_killed_as_it_waits_for_a_version_leaves_no_process`, in `python/tests/test_engine_starting.py`.
