# An update could touch a sleeping engine's weights

## Found by

An independent tester (a model).

## How it showed

It came from reading, and has not run on a GPU. vLLM sleeps by unmapping its weights, whose tensors keep their addresses. Planning copies those tensors, and a load writes them.

## Cause

The back end didn't know of sleep, and the manual told the caller to mind it. The label and the list of readers also kept the version after a sleep that dropped it.

## Fix

A worker notes each sleep and waking. While its weights sleep, an update is refused, and `init_weight_transfer_engine` plans nothing. A sleep of level 2 forgets the version.

## Test

`test_a_sleeping_engines_weights_are_left_alone`, in `python/tests/stacks/test_vllm_server.py`.
