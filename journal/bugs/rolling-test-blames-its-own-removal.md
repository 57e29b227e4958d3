# The test of rolling restarts blamed the cluster for the load's own removal

## Found by

CI, which refused a commit for it. It failed again in the first of our own runs on a loaded machine.

## How it showed

`growing_draining_and_restarting_fail_no_commit_and_no_read` listed calls that had ended in `version 140 of model "chaos-value" was lost before it was saved: it was removed`. The record check found no violation.

## Cause

Our first guess was a version lost in a drain. But only a user's removal gives that reason, and the load has a client that removes an older version now and then.
When saving trails by two versions, as it does while a store restarts, that client can pick an unsaved one. Removing an unsaved version makes it lost, as the guarantees say.
The record check knew that rule. This test has a list of its own of the errors that the load brings on itself, which was older than unsaved versions.

## Fix

The test was wrong. It now excuses a loss only if its reason is a removal, and the record shows that the load had begun to remove that very version of that model. Any other loss still fails it.
It also passes over a last line that the load's end has cut short, as the record check does.

Two models that didn't write the change have read it, and found the excuse narrow. It also covers a removal that failed, since one that timed out may have taken effect.
