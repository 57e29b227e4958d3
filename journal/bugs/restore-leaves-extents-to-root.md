# The restore left a voter without a store an `extents/` that it couldn't use

## Found by

An independent tester of the operator's tools (a model).

## How it showed

After "Restoring every node", such a voter was made a store, and stopped with `cannot lock the folder "/var/lib/reshard/extents": Permission denied`.

## Cause

The recipe made the folder as root, and that voter's backup had none to give it an owner. systemd changes owners only if the state folder itself has the wrong one.
The stand-in for `systemctl` always did, which hid this.

## Fix

The recipe gives the folder to `reshard`, and the stand-in follows systemd's rule. Real systemd wasn't run.

## Test

`scripts/recipes a_restored_voter_is_made_a_store_then_the_leader`.

## Cost

None.
