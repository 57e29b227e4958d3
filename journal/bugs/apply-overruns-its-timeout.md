# `apply` waited behind another thread's `apply` without a limit

## Found by

An independent tester (a model) who followed up the other testers' leads.

## How it showed

`apply(timeout=1)` took 15 s. In 0.3.0, a timeout of 10⁴⁰⁰ also raised `OverflowError`.

## Cause

The arrays' lock was taken before the timeout began.

## Fix

Every wait for that lock counts against the call's timeout, and the error names the other thread. A huge timeout means
no limit.

## Test

`test_apply_keeps_its_timeout_beside_another_threads_apply` in `python/tests/test_closing.py`.

## Cost

None.
