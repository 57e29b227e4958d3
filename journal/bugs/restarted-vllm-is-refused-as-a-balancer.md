# A restarted vLLM was refused as a balancer

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

Only the first process of `vllm serve` got SIGKILL. After a restart, each `send_weights` waited 60 s and raised "reaches several replicas of vLLM". It had worked in 0.5.

## Cause

The [check for a balancer](sticky-balancer-hides-replicas.md) took the old server's orphaned worker, which was still listed, for a live replica.

## Fix

Such a worker [leaves the list](restarted-vllm-counts-as-two-replicas.md).

## Test

`test_workers_that_outlive_their_server_leave_the_list_of_readers` in `python/tests/stacks/test_vllm_data_parallel.py`.

## Cost

None beyond that fix's.
