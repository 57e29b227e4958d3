# The export of an adapter that was folded into its base loaded as another model

## Found by

An independent tester of the clients' and connectors' fixes (a model).

## How it showed

A trainer kept one `Publisher`, and folded its LoRA into the base, as ReLoRA does. `AutoPeftModel.from_pretrained` opened the export without a warning, and its logits were off by 0.9.

## Cause

`adapter_config.json` still named the base that the trainer began with. Only a `Subscriber` compares [the samples](publisher-keeps-stale-samples-of-adapted-weights.md).

## Fix

When the samples change, the `Publisher` compares the base with its first ones, by a worker's rule. While they differ, the config names the base `<changed in training>`, so a loader that goes by the name fails.

| Option | Verdict |
|---|---|
| Refuse the publish | The version is right for workers that have the new base. |
| Name no base | Tried. PEFT then asks the hub for a model called "None". |
| Put the new base into the version | Its tensors would change in mid-run. `merge_lora` gives all of them from the start. |

**Left open at first:** `PeftModel.from_pretrained` uses whichever base it is given, as does a vLLM that has had an update, and [a new `Publisher` names the old one again](new-publisher-forgets-that-the-base-changed.md) if its host lacks that one's files.

## How it ended

[Exact digests](../base-digests.md) replaced the samples. The name stays only while the named files have every tensor of the base. A loader that is handed a base is on its own, as with PEFT's own files.

## Test

`test_a_publisher_names_the_base_into_which_its_adapter_was_folded`, in `python/tests/torch_sync/test_base_models.py`.
`test_a_loader_that_is_handed_a_base_uses_it_as_with_pefts_own_files`, beside it, shows what remains.

## Cost

A publish whose samples have changed reads eight more elements of each of the base's tensors.
