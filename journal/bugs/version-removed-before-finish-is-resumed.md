# A job resumed a version that was removed before `upgrade --finish`

## Found by

An independent tester of the operator's tools (a model).

## How it showed

All nodes ran 0.6 at feature level 1, and the newest archived version was removed. After `--finish`, the next job resumed that version, though the manual said that a removed one supersedes nothing.

## Cause

At level 1 the log must replay as in 0.5, where `rm` leaves the archive alone. The manual didn't say that marks wait for `--finish`.

## Fix

The guide to upgrading and the changelog say so, and give the step: a `revert` after `--finish`. The behaviour is that of 0.5, and is unchanged.

Catching up in the entry that raises the level was weighed. The catalog can't tell a removed version from one that retention deleted, except for the very latest. Nor can it tell a removal under 0.6 from one under 0.5,
whose user may have freed room in the knowledge that the archive keeps the version as its newest.

## Test

None is new. `a_revert_is_due_and_repair_can_take_it_from_the_archive` in `crates/proto/tests/proto/archives.rs` covers the step.

## Cost

None.
