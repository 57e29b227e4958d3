# A 4-bit model held garbage from its second update on

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

Each update of an AWQ or W4A16 model after the first succeeded, and left the previous bytes in every quantised layer,
repacked once more.

## Cause

The planned copies kept views of the parameters. vLLM's repacking for CPUs gives those new memory after every load, so
the copies went to the old.

## Fix

Each copy remembers its parameter and its offset, and is pointed at the parameter's present memory before every load.

## Test

The case `moved` of `test_an_update_equals_a_cold_start`, in `python/tests/stacks/test_vllm_engine.py`.

## Cost

One walk over the model's tensors in each pause.
