# A revert was acknowledged with its copies in one rack

## What happened

After `configure(copies=3)`, or after the stores had restarted with other racks, `revert` returned at once. An independent check of the disks then found the new version on two stores, or in one rack.

## Cause

Commits and saving had learned to [wait for repair](../racks.md) in those cases. A revert makes a saved version by a third path, which checked only that the holders were on different hosts.

## Fix

A revert and a promotion ask the same question as saving, before and after the holders confirm. The test is `a_revert_waits_for_the_racks_and_for_a_third_copy`.
