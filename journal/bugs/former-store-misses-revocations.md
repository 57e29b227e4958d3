# A store that had become a stager missed every revocation

## Found by

An independent tester of limits and security (a model).

## How it showed

A drained store was started again with a stager's credential. A reader that was revoked later went on reading new
versions through it, and its token opened the page.

## Cause

Revocations travelled only in the answers to heartbeats. The catalog still listed the node as a store, and refused the
heartbeats of its weaker credential.

## Fix

They now travel with every reply of the catalog, refusals included: see [the design](../revocations.md).

## Test

`test_a_store_that_has_become_a_stager_learns_of_revocations`, in `python/tests/faults/test_revocations.py`.

## Cost

Up to 10 bytes in each reply. The protocol changed.
