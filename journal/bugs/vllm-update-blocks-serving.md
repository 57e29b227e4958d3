# vLLM stopped answering while an update waited for the cluster

## Found by

An independent tester (a model).

## How it showed

With the cluster frozen, `update_weights` for a version that wasn't staged held up every completion, while `/health` gave 200.

## Cause

A worker runs each call between two steps, and this one waited there for a hold and a pull. `init_weight_transfer_engine` did the same for its connection.

## Fix

The waits run on other threads, and the core [serves until they have ended](../vllm-core.md#waiting-without-stopping). A [streamed load](vllm-streamed-load-waits-for-the-cluster.md) still waits.

## Test

`test_the_server_answers_while_a_call_waits_for_the_cluster`, in `python/tests/stacks/test_vllm_server.py`.
