# A hook for one layer passed the check of Megatron's recording

## Found by

Moving a test's hook from the first layer to the third. It flips a real tensor, and leaves a stand-in alone.

## How it showed

The publish succeeded, and that tensor differed from Bridge's export.

## Cause

The check gathers one tensor of each kind, and the recording saw nothing special in this one.

## Fix

A sample stands for its kind only in the code of the release that was checked. If the bridge, a mapping or a task's hook has any other function, all tensors are gathered and compared.

## Test

`test_a_hook_for_one_tensor_is_followed_computed_or_refused`. Another test shows that Bridge's own code takes no more gathers for more layers.

## Cost

One gathered export when such a source is made. Patches to Bridge's modules [are now found too](megatron-setting-changes-between-publishes.md).
