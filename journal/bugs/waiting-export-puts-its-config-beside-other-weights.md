# A waiting `--no-weights` put its config beside other weights

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A whole export filled the folder while `--no-weights` waited for its version. Both exited with 0.

## Cause

It looked for weights only before its wait, and took no lock.

## Fix

It is a `Replacement`, which looks again under the folder's lock.

## Test

`an_export_without_weights_looks_again_after_its_wait` in `crates/cli/tests/export_again.rs`.

## Cost

None.
