# vLLM loaded another cluster's version of the same number

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A server had connected to one `reshard up`, and a later job found a second. Both had a model "policy". The job's `send_weights()` returned 1, 2 and 3 without an error,
while the server loaded the first cluster's versions of those numbers.

## Cause

An update named only a model and a number, and the trainer and the workers each find their cluster by themselves.

## Fix

The trainer's update also has the version's run and the time of its commit. A worker whose version differs in those raises `Conflict`, and keeps its weights.
If only its buffers have such a version, it pulls the cluster's anew.

## Rejected

A cluster's id would not tell a restored copy from its original. Sending the trainer's URL would give the workers its credential.

## Test

`test_a_trainer_on_another_cluster_is_refused` in `python/tests/stacks/test_vllm_server.py`.

## Cost

One question to the catalog on the sending rank, in each sync, before the engines need to be paused.
