# A pinned follower's `wait` returned another cluster's version

## Found by

An independent tester of the engines' fixes (a model).

## How it showed

An engine had version 1 of one cluster, and kept that cluster's URL. Its follower moved to a cluster whose pin named version 281.
`wait()` returned 1.

## Cause

The catalog had forgotten its own version 1, so it had no commit time to compare. The follower trusted any such number, and
counted it as behind. With a pin that counts only moves, here one.

## Fix

`wait` needs evidence: this follower has loaded the version, or the catalog has shown its number and commit time while the
engine had it. At first `/health` went on trusting such a version, for ever if no load succeeded. It now counts as a removed one, and gets the same time to be replaced.

## Test

`a_forgotten_version_ends_a_wait_only_if_it_is_known_to_be_this_clusters` and `a_forgotten_version_stays_ready_only_if_it_is_known_to_be_this_clusters`, in `crates/follow/src/state/tests.rs`.

## Cost

If a new follower's engine has a forgotten version of this very cluster, `wait` lasts until the next load, and the replica is unready if that keeps failing.
