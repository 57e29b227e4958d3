# Any local user could read the catalog's newest entries

## Found by

An independent tester of launches and credentials (a model).

## How it showed

The node's folder existed with mode 755 before `init`. User 65534 found names, pins and `meta` in `catalog/log.tail`.

## Cause

That file and its folder followed the umask.

## Fix

Both are made private, and at each start a node takes the rights of other users from `catalog/` and `extents/`. A umask
for the whole node would also have narrowed the folders of its socket.

## Test

`test_other_users_cannot_enter_a_nodes_parts` in `python/tests/faults/test_format.py`.

## Cost

A backup must run as root, or as the node's user.
