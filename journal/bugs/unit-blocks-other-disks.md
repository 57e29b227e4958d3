# The systemd unit kept a node from writing to other disks

## Found by

An independent tester of the operator's tools (a model), by reading.

## How it showed

It was not run, since no test has a system's service manager. The guide lets `extents/`, `catalog/` and `spill/` be links to other disks, and has operators change `dir`.

## Cause

`ProtectSystem=strict` makes every path read-only but the unit's own folders.

## Fix

The unit has `ProtectSystem=full`. Listing the links under `ReadWritePaths` would not cover another `dir`, and would make mount points of folders that the guide moves aside.

## Test

`test_systemd_lets_a_node_write_to_other_disks`, in `python/tests/test_deploy.py`, which only reads the unit.

## Cost

Outside `/usr`, `/boot`, `/etc` and the home folders, only the permissions of the user `reshard` now limit where the node writes.
