# Memory that is mapped twice passed behind a custom planner, and on a device

## Found by

A reader of the documents (a model), from their caveats.

## How it showed

A load into two mappings of the same memory succeeded, and one tensor overwrote the other.

## Cause

The check asks the planner for each tensor, and only torch's default planner is known to give the same one when asked twice. It then asks the kernel, which doesn't list a device's mappings.

## Fix

The tensors of a planner's `state_dict` are checked before anything is written. Others on the host are remembered weakly, and those that outlive the load are checked then.

Device tensors that torch didn't allocate go through host buffers, and are read back once all are written. If one differs, the call raises, and the target has no version.
A probe with marks would refuse before the write, but would disturb an engine that is serving, or another process that shares the memory.

Device tensors stay unchecked if a module's own loading code fills them, or a planner keeps them outside its `state_dict`. This has run only on the simulated device.

## Test

`test_a_file_mapped_twice_is_refused_behind_a_planner_of_the_callers_own` in `python/tests/torch_sync/test_checkpoint_loads.py`, and `test_device_memory_that_is_mapped_twice_is_refused` and the test after it in `python/tests/torch_sync/test_other_mappings.py`. The case with a hook is expected to fail.

## Cost

Device tensors that torch didn't allocate cross the bus twice in each apply.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
