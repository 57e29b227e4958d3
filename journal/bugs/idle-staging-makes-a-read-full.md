# An idle buffer of the same version made a read `Full`

## Found by

An independent tester of the clients (a model).

## How it showed

One reader had fetched half of a model. Another then wanted all of it, which fitted the host's budget, and got `Full` on
every try.

## Cause

Making room spared every staging of the version that was asked for, since other readers might still come for it.

## Fix

Those stagings are spared only until both memory and the spill disk have refused. Then they go too, unless a reader has
them, and the read waits once more for the room.

## Test

`an_idle_staging_of_the_same_version_gives_way` in `crates/cli/tests/scenarios/node_ties.rs`, and the mutant
`idle-staging-keeps-its-room`.

## Cost

A read that really doesn't fit gets `Full` after 4 s, no longer 2 s.
