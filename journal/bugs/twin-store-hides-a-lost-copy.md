# A store that ran twice hid the loss of one of the two

## Found by

Two independent testers (models), one of whom tried set-ups from the field.

## How it showed

A store's folder was copied to another host, and both ran. New extents went to either. When one died, the other's heartbeats kept the
id alive and `status --check` passed. The next store's loss took acknowledged versions.

## Cause

The leader took any heartbeat with a store's id for that store, and registered its address again each time.

## Fix

The leader remembers which process last had each store's id. Before it takes a heartbeat from another address or process, it asks the
last one's address. If another process answers there with that id, the heartbeat is refused with `Conflict`, and its sender exits.
Comparing processes and not only addresses also catches a copy that advertises the original's address.

If the last holder is silent, the id passes on. Its inventory doesn't count for the new process, so repair makes up the difference.
Should the silent one return, it is the one that is refused.

## Test

`test_a_node_that_has_moved_keeps_its_id_when_its_old_host_returns[store]` in `python/tests/faults/test_copied_folders.py`.

## Cost

One question after each restart of a store. Stagers are not checked, since they keep nothing, and are often started from one image.
