# vLLM refuses a Qwen3-VL-MoE that is sent under its checkpoint's names

Open.

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

A tiny Qwen3-VL-MoE was sent to `vllm serve` 0.36 with `names="checkpoint"`, as the adapters of TRL and verl send it. Each update was refused for the shape of its experts. Sending one tensor for each expert worked.

## Cause

The model's published files have the experts as (experts, in, out), and vLLM's loader always transposes them. transformers transposes them on loading only if their shape isn't the module's, so its reverse does nothing. `save_pretrained` writes the module's layout, and so does `names="checkpoint"`.

The update can't be taken wrongly: no sizes make both `gate_up_proj` and `down_proj` square.

## What was weighed

No fix was run. Always transposing would make the version differ from `save_pretrained`'s files, and a `Subscriber` could no longer read those, or the versions that are stored already. A sound fix chooses the layout for each reader, or splits the experts for vLLM alone, as verl's own export does.

## Test

`test_the_experts_of_qwen3_vl_are_sent_as_vllms_loader_takes_them` in `python/tests/stacks/test_vllm_engine.py` is expected to fail.
