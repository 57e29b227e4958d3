# After one failed update, the replies of Ray's executor lagged a call

## Found by

An independent tester (a model).

## How it showed

With vLLM 0.35 and the base class of Ray's executor, every call after a failed update got one rank's reply to the call before.

## Cause

We [raise on the last rank alone](../vllm-staging.md#what-the-tests-found), but did so only for the executor named "mp". Ray's is a subclass under another name.

## Fix

The rule goes by the executor's class. It also covers two more calls that fail on all ranks: a draft's update, and a question with a bad argument.

## Test

`test_the_server_works_on_after_each_kind_of_failed_call`, in `python/tests/stacks/test_vllm_server.py`. The server there names its executor by its class. Ray's own needs GPUs, and has not run.
