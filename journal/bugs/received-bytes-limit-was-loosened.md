# A test allowed a reader 2.25 times its view

## Found by

An independent reader of the history (a model).

## How it showed

After a dense step or a new layout, the test of random readers allowed 2.25 times the view, where its limit was
otherwise 1.25.

## Cause

In 0.3.0, whole pieces could be on their way when it turned out that no deltas led to the version, and the view was then
pulled again.

## Fix

The limit is 1.25 again. The product needed no further change: no read in 24 seeds passed it, on a machine with three
times as much work as cores.

## Test

`random_readers_get_exact_bytes_and_steady_ones_get_few` in `crates/cli/tests/scenarios/patching/random.rs`.

## Cost

None.
