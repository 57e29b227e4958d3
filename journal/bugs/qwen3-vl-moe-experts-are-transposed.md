# vLLM refused a Qwen3-VL-MoE that was sent under its checkpoint's names

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A tiny Qwen3-VL-MoE was sent to `vllm serve` 0.36 with `names="checkpoint"`, as the adapters of TRL and verl send it. Each update was refused for the shape of its experts. Sending one tensor for each expert worked.

## Cause

The model's published files have the experts as (experts, in, out), and vLLM's loader always transposes them. transformers transposes them on loading only if their shape isn't the module's, so its reverse does nothing. `save_pretrained` writes the module's layout, and so does `names="checkpoint"`.

## Fix

Each worker works out which way round a version has its experts, and switches off its loader's transposition while it plans and loads one that has the module's layout. It judges all the experts together, against the sizes in the config. `gate_up_proj` is square if the hidden size is twice the inner one, and `down_proj` if they are equal, so one of them always tells. A version whose experts don't all fit one layout is refused.

Transposing in the trainer would have made versions differ from `save_pretrained`'s files, which a `Subscriber` reads.

## Test

`test_the_experts_of_qwen3_vl_are_loaded_either_way_round` and `test_experts_of_qwen3_vl_that_fit_neither_way_are_refused`, in `python/tests/stacks/test_vllm_tensors.py`. Both include square experts, and compare with a cold start from files in the published layout. They replace an expected failure that asked for a fix in the trainer.

That expected failure had 96 inner units, and the fix's tests dropped that size for 64, 128 and 256. At 96 they would have failed: on two ranks, a cold start on CPUs pads each rank's 48 units to 64, and an update didn't. That was [a bug of its own](cpu-experts-answer-wrongly-after-update.md), which dropping the size hid. Its test has 96 units.

## Cost

Two walks over the model's modules when a worker plans, and none for each update.
