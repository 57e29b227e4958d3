# A fetch filled copies of DTensors

## Found by

An independent tester of the connectors (a model).

## How it showed

A hook split a sharded weight for `state_dict()`, which makes copies. The fetch filled those and returned, and the model
stayed old.

## Cause

The check for copies that nothing else keeps looked only at values of exactly the class `torch.Tensor`.

## Fix

It looks at the plain tensors behind every kind of value. A first version stood in for them with `.data`, which has a
version counter of its own, so a cache that goes by the counter stayed old; an existing test caught that.

## Test

`test_dtensor_copies_that_nothing_keeps_are_refused` and `test_copies_of_other_classes_are_refused_too`, in
`python/tests/torch_sync/test_computing.py`.

## Cost

None after the first call.
