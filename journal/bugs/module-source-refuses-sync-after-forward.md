# vLLM's trainer engine refused a sync after a forward pass

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

With a `ModuleSource` of an FSDP2 model, `send_weights` raised `InvalidArgument` if a pass without gradients had run
since the last sync.

## Cause

FSDP2 leaves the root gathered after a pass, and `named_parameters()` then gives the gathered copies.

## Fix

The adapter reads the shards, as a subscriber does.

## Test

`test_an_fsdp2_module_is_sent_after_a_forward_pass`, in `python/tests/stacks/test_vllm_server.py`.

## Cost

A shallow copy of the module tree for each sync.
