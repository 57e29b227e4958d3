# A force dropped a commit that had asked for its number

## Found by

An independent tester of the operator's tools (a model).

## How it showed

The survivor had the entry of an acknowledged commit, but hadn't heard that it was final. The trainer had passed `version=200`. After
the force the version and its pin were gone, and the stores had deleted both copies.

## Cause

Such entries are applied after the leap, where a number below the new band is a `Conflict`.

## Fix

The force rewrites the entry without its number, so it takes the first new one like any other. It does so only if the number would have
been accepted without the force, which it learns by applying the entries to a copy of the state. Otherwise a publish that was refused
would commit after all.

## Test

`a_commit_that_a_force_carries_over_gives_up_its_number_unless_that_was_refused`, in `crates/proto/tests`.

## Cost

None. The version doesn't have the number that it asked for, since the lost voters may have given that to other contents.
