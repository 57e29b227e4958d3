# The scrub waited for a pass that never came

## Found by

The simulation, on a seed whose delays a longer heartbeat had dealt anew.

## How it showed

A pinned version's base was damaged on one store, and nothing had read it 175 s later. Its scrub had been due after 27 s.

## Cause

The scrub leaves a chain to the pass that follows its commit, for up to 15 minutes. It took any version that a leader had asked about for such a one. Repair asks about versions that were saved long ago.

## Fix

Only a commit makes the scrub wait.

## Test

`the_scrub_awaits_no_pass_for_a_version_that_only_repair_has_asked_about` in `crates/store/src/chain_tests/passes.rs`.

## Cost

An unsaved version that repair has copied may be read twice.
