# A switch of PEFT's adapter went unnoticed

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

After `set_adapter`, a publisher with `names="checkpoint"` went on publishing the first adapter, and a subscriber went
on filling it.

## Cause

No tensor changes with a switch, and both the binding and the plan of names were kept for as long as the tensors were.

## Fix

The active adapters are part of each look. A subscriber follows them. A publisher refuses, since the
`adapter_config.json` that it stores is the first adapter's.

## Test

`test_a_switch_of_adapter_is_refused_by_a_publisher_and_followed_by_a_subscriber`, in
`python/tests/torch_sync/test_lora.py`.

## Cost

None.
