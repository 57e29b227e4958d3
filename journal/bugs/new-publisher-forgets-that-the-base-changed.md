# A new Publisher forgot that an adapter's base had changed

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

Training moved a ResNet's batch norms, and the trainer called `eval()` before each publish. A `Publisher` that was made after that, or after a refusal, committed the adapter. The worker's logits were off by 0.23.

## Cause

[The watch](adapter-leaves-out-batch-norms-that-training-changed.md) began anew with each `Publisher`, and no trainer can know what a worker's base is.

## Fix

The version has eight values from rank 0's part of each of the base's tensors, and a strict `Subscriber` compares those that it holds before it applies. A model that was refused stays refused by later publishers, until one has `relaunch=True`.

| Option | Verdict |
|---|---|
| Only keep the watch with the model | It sees nothing from before the first `Publisher`, or from before a restart. |
| Send a checksum of each tensor | A worker with another dtype or sharding couldn't compare it. |
| Send values with their coordinates, and allow for rounding to 16 bits | Chosen. A batch norm's count of steps is compared exactly. |

A worker misses a change of under 0.8%, or of a few elements. Quantised weights aren't compared, and those that the adapter would be merged into [only roughly](adapter-of-another-base-is-still-fetched.md).

A loader of the export goes by the base that `adapter_config.json` names. So a `Publisher` also compares its samples with that checkpoint's files, if its host has them, and [takes the name out](folded-adapters-export-is-another-model.md) if they differ.
We saved and loaded tiny models of about 280 families. None was taken for changed, and about 250 had tensors that could be compared by their names.
vLLM compares the samples with its own checkpoint's files in the same way, until its first update.

**Left open at first:** PEFT's loader knows nothing of the samples if it is given a base, or if the trainer's host lacks the named one's safetensors files. And vLLM compares nothing after an update, which changes its base by design, or if either base is quantised, which may rescale its norms.

Putting the changed buffers into the adapter's file was tried. PEFT loads them, and then computes as the trainer. But they overwrite the base, so `disable_adapter()` and every other adapter on it then answer wrongly.
Nor can a `Publisher` tell when to refuse: only the loader knows which base it will use.

## How it ended

[Exact digests](../base-digests.md) replaced the samples. A base whose files aren't on the host loses its name. vLLM compares after an update too, and refuses what it can't compare. We dropped the expected failure for a loader that is handed the old base, since no code of ours runs there.

## Test

`test_one_flipped_bit_in_any_tensor_is_another_base`, in `python/tests/torch_sync/test_base_models.py`.

## Cost

A version has about 250 bytes more for each tensor of the base. A worker compares them once, and again if they or its own base change. One that means to use another base needs `strict=False`.
A new `Publisher` reads eight elements of each tensor from the base's files, and so does each rank of vLLM for its first adapter.
