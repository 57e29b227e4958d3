# A failed vLLM update split pipeline stages

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

A version lacked a tensor of stage 1. That stage was put back, stage 0 kept the new weights, and the server stayed
ready.

## Cause

Each rank decided alone whether to take its load back.

## Fix

The ranks vote before any lets go of its old weights. A rank that has no copy to go back to becomes unready.

## Test

`test_a_first_load_that_fails_on_one_rank_is_taken_back_on_all`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

One more exchange between the workers in each pause.
