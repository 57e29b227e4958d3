# An export that was paused in its swap overwrites a later one

## Found by

Reading the code (a model).

## How it showed

An export is held up in its swap, while another export to the same prefix runs and succeeds. The first then replaces the weights or the config, and fails only at the index. Two adapters need no pause for that.

## Cause

A bucket has no lock. Only the writes of the index are conditional, and an adapter has no index.

## Fix

The swap takes a lock, which is an object that is created only if it is absent. It has no lease, since nothing could stop the writes of an export that outlasts one. The price is that somebody must delete it after an export has died within its swap.

Making every write conditional would not do. An export skips the small files that are there already, and a late write of those would still find what it expected.

## Test

`an_export_that_is_paused_in_its_swap_keeps_others_out`, in `crates/cli/tests/remote/bucket.rs`.
