# A wrapped trainer's adapter config wasn't compared

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

A worker with another `lora_alpha` fetched from a trainer inside a wrapper with a child `module`, and was off by 0.294.

## Cause

Tensors are paired through such a wrapper. Configs were paired only by equal keys, and one without a partner was skipped.

## Fix

A config without an equal key is compared with every stored one of its name whose module contains its own or lies within it, wrappers aside. Refusing each config without a partner would also have refused a worker that has a further adapter of its own.

## Test

`test_configs_are_compared_through_a_wrapper_that_tensors_are_paired_through`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

None.
