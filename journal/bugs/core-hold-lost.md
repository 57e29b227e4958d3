# One fault of 30 s deleted a running reader's version

## Found by

An independent tester of the core (a model).

## How it showed

In two ways, each after 30 s.

- Two stager hosts advertised one address, as any two without `--listen` do. One was cut off, and its readers lost their versions.
- A reader's container had a route, but reached only its node's socket. The node was stopped.

## Cause

A node's id as a holder followed from its address. The other host's renewals left the hold out, which passed for a restart of the first.
In the second case, a reader counted as unable to take a hold over only if it had no route at all.

## Fix

The id follows from the host's id, [its kernel and its address](commits-vms-share-a-holder.md), the device and inode of the socket's folder, and the socket's name. So two processes share it only if they
see each other's [claims](paused-reader-whose-node-dies.md). Those also cover the second case, since no hold depends on its reader's network any more.

The node's own id would not do: it changes with a new disk, and a cloned folder shares it.

## Test

`test_a_stager_does_not_end_the_holds_of_another_that_has_its_address` in `python/tests/faults/test_holds.py`, and those of the claims.

## Cost

A host that reboots comes back as another holder, so the holds that it had then last their hour.
