# A store that came back empty at once was ready before repair

## Found by

An independent tester of the unreleased 0.4.0 (a model).

## How it showed

Stores were replaced one at a time on the word of `/readyz`. Each was back on an empty disk within 3 s, was ready at
once, and a pinned version was lost.

## Cause

Readiness trusted the count of copies, and the leader counts a store's copies for 3 s after its last heartbeat.

## Fix

A store that starts also waits until every node that holds an extent is alive and ready. Its old id is neither for long,
and stays a holder until repair has moved its copies.

## Test

`test_a_store_that_returns_empty_at_once_is_ready_only_when_it_has_its_copies`, in
`python/tests/faults/test_absent_disks.py`.

## Cost

A store that starts waits for other holders that are starting or stopping too.
