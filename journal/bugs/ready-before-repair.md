# `/readyz` passed before repair

## Found by

An independent tester of the operator's tools (a model), from reading.

## How it showed

A store that had just started said "ready" while extents had one copy. Kubernetes' disruption budget would then let the next
pod go, so replacing volumes one after another could lose both copies.

## Cause

Readiness asked only whether the node reached the leader and its voter had recovered.

## Fix

A store is not ready until the leader has once said, since its start, that it has read its files back, that its voter votes,
and that every extent has two copies. It asks only when it is probed, and at most once a second.

| Other option | Why not |
|---|---|
| Ask at every probe, for ever | Each answer is a walk over all extents, and one lost store would make every pod unready. |
| Wait for all of `status --check` | A rollout that raises the limit of full stores would stop at its first pod. |

## Test

`a_store_that_has_started_is_not_ready_while_an_extent_has_one_copy`, in `crates/cli/tests/readiness.rs`. It has not run on Kubernetes.

## Cost

A rollout waits for each store's repair and read-back. It stops while a version is lost, until that version is removed.
