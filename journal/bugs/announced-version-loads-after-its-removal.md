# vLLM loaded a removed version that `init_info` had named

## Found by

An independent tester of the last fixes to the connectors (a model), by reading. A developer showed it on `vllm serve`.

## How it showed

`init_weight_transfer_engine` named a version to stage. That version was removed, and `update_weights` still loaded it.

## Cause

[The next update used the catalog's answer to that call](update-weights-loads-an-earlier-clusters-version.md), however old it was, so that a staged version loads without the cluster.

## Fix

The update asks the catalog again, and uses the old answer only if none comes within 3 s. Letting the answer expire was the other option. It would have loaded a version that was removed at once, and refused a sound one in a later outage.

## Test

`test_so_does_one_that_was_removed_after_the_workers_had_staged_it` in `python/tests/stacks/test_vllm_server.py`.

## Cost

With vLLM's own calls, such an update takes one more round trip on each rank, or 3 s while the cluster is away. A trainer's engine and a follower ask nothing more.
