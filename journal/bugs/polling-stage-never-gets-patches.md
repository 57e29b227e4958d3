# A loop of short calls never got a sparse version

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A worker polled with `stage(after=n, timeout=0.05)`. It got whole versions, and never a sparse one of 1 GiB.

## Cause

A timeout threw away the patches that had been verified so far.

## Fix

Work that a timeout ends goes on as a task, and the next call continues it. [Loops of short calls](../short-calls.md) has
the options.

## Test

`crates/cli/tests/scenarios/patching/polling.rs`.

## Cost

Such work holds its version for 30 s, and the call that collects it may overrun a very short timeout to confirm it.
