# Under FSDP1, trained base weights were left out of an adapter

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

A LoRA run that also trained its norms was accepted, and the worker's logits were off by 1.02.

## Cause

The check asked the state dict's tensors for `requires_grad`. FSDP1, like any state dict hook, gives detached ones.

## Fix

It asks the module's parameters, on every publish.

## Test

`test_a_trained_base_weight_is_refused_under_fsdp1` and `test_a_base_weight_that_is_thawed_later_is_refused_behind_a_hook`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

One walk of the modules in each publish of an adapter.
