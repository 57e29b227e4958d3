# `status` can't say that the voters wait for `format`

## Found by

An independent tester of deployments (a model).

## How it showed

A cluster of 0.4.0 had a voter whose store held no extent. After the upgrade the catalog was down, and `status` only
timed out.

## Cause

An empty `extents/` gets no label, since it may be a mount point. The node then holds back its voter too, and hangs up
on callers.

## Fix

A waiting node answers a call to the catalog with its reason, under the code `node_waiting`. A timeout names that reason beside the last failure, which is mostly another voter's lack of a leader.
The caller still counts the node as silent, so a retired original doesn't keep it from asking the stores where the voters have moved.

The catalog still waits for `reshard format`. Running the voter alone meanwhile was weighed, but `format` needs the folder's lock, and the store needs that command in any case.

## Test

`test_status_says_why_the_voters_wait`, in `python/tests/faults/test_format.py`.

## Cost

`connect` now succeeds if all voters wait, and the first call times out. `format` takes 2 s longer there.
