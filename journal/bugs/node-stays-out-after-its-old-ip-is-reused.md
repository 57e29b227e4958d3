# The catalog stayed down once pods had swapped addresses

## Found by

An independent tester of deployments (a model).

## How it showed

All nodes restarted with each other's addresses, and their names followed 10 s later. Two minutes on there was no
leader.

## Cause

Connections are pooled by name. One that had reached the wrong node was used again after each refusal, so the name was
never looked up again.

## Fix

Voters' names that are in use are looked up every 5 s in the background, and a pooled connection to an address that the
name has left is closed. A node that is asked for another store refuses and hangs up.

Hanging up alone wouldn't do for the catalog, whose requests don't say which voter they mean. A limit on a connection's
age was simpler, but would stop a running cluster whenever its name server failed. Looking up every peer on the data
lane would mean about a million lookups for each sync of 1,000 hosts.

## Test

`test_the_cluster_returns_once_its_names_are_right` in `python/tests/faults/test_names.py`.

## Cost

One system call for each request to a voter, and one lookup in 5 s for each name in use.
