# FSDP2 went on computing with the old weights

## Found by

An independent tester of the connectors (a model). The case of `named_parameters()` was suspected from reading.

## How it showed

After a layer's `.to()` or `to_empty()`, `fetch` returned and `state_dict()` showed the new weights, but the forward
pass used the old ones. With a dict as the target, a root that was still gathered kept its old copy, or the fetch filled
that copy and the weights went back when FSDP2 dropped it.

## Cause

FSDP2's hooks were skipped, since they change no values. But one drops the gathered copies, and another points FSDP2's
own buffer at the parameter's present memory.

## Fix

After a write, both are done for every FSDP2 parameter whose memory was written, which works for dicts too. A gathered
copy in a dict stands for its shard, and a part of one is refused.

The first version knew only the copies that FSDP2 had at the moment. With `reshard_after_forward=2` it makes a new one
in each pass, so a dict kept one that was no longer recognised. Copies are now remembered for as long as their memory
lives.

## Test

`test_fsdp2_gathers_from_the_tensors_that_were_filled` and `test_a_dict_of_a_gathered_fsdp2_module_reaches_its_shards`,
in `python/tests/torch_sync/test_computing.py`.

## Cost

In a process that uses FSDP2, each call walks its parameters, and `apply` runs the hook that `load_state_dict` would.
