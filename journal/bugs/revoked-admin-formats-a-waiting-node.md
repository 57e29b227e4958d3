# A revoked administrator formatted a waiting node

## Found by

An independent tester of launches and credentials (a model).

## How it showed

A store restarted without its disk. `format --lose-data` with a revoked URL exited with 0.

## Cause

A waiting node took orders before it had loaded its revocations.

## Fix

Before it obeys, it reads its folder's list and asks the leader for the catalog's, since the folder may be the disk that
is missing. With neither a list nor a leader it obeys, because that is how a new cluster begins.

## Test

`test_a_waiting_node_refuses_a_revoked_admin` in `python/tests/faults/test_format.py`.

## Cost

Without a leader, `format HOST:PORT` can take up to 5 s longer.
