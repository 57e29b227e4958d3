# `close` hung behind a publish that was waiting

## Found by

An independent tester of the clients (a model).

## How it showed

`store.close(timeout=1)` waited for another thread's `publish`, up to 600 s. In a SIGTERM handler it waited for ever.

## Cause

`publish` kept the writer's lock while it waited for the previous commit. A signal's handler runs inside that wait, so
the lock could never be released.

## Fix

No call keeps that lock while it waits, and taking it counts against the timeout. Rust's `Writer::close` had also given
each of its two waits the whole timeout.

## Tried and rejected

Only a timeout on the lock. The handler would then fail after 600 s, and never wait for the commit that it was there to
save.

## Test

`test_close_keeps_its_timeout_beside_a_publish_that_waits` in `python/tests/test_closing.py`.

## Cost

None.
