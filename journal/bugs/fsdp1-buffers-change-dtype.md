# Publishing or fetching an FSDP1 model changed the dtype of its live buffers

## Found by

An independent tester of the PyTorch and vLLM adapters (a model).

## How it showed

With `MixedPrecision(buffer_dtype=torch.bfloat16)`, a `Publisher` or `Subscriber` left the model's buffers in f32. Its next
forward pass raised a dtype error, or computed in another precision.

## Cause

State dicts were taken with `keep_vars=True`, because detaching a DTensor is slow. So hooks got the live tensors, and FSDP1's
casts each buffer of the dict by setting its `data`.

## Fix

A module that has a state dict hook or a saving method which isn't known to be harmless is asked for an ordinary state dict.

## Test

`test_fsdp1s_buffers_keep_their_dtype`, in `python/tests/torch_sync/test_computing.py`.

## Cost

One more walk over such a model's modules in each call, and the detaching. Plain modules and FSDP2 pay nothing.
