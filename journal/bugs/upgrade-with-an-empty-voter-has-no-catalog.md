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

None yet: this is open, and nothing was tried for lack of time. The node's log gives the cause, and `reshard format`
mends it. A waiting node should give each caller its reason.

## Test

`test_status_says_why_the_voters_wait`, an expected failure, in `python/tests/faults/test_format.py`.

## Cost

None yet.
