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

**Still open:** `PeftModel.from_pretrained` uses whichever base it is given, as does a vLLM that has had an update, and [a new `Publisher` names the old one again](new-publisher-forgets-that-the-base-changed.md) if its host lacks that one's files.

## Test

`test_an_adapter_names_its_base_only_while_it_has_that_one` in `python/tests/torch_sync/test_base_models.py`. `test_an_export_computes_as_a_trainer_whose_base_had_changed` there is the expected failure for a base that the loader is given.

## Cost

A publish whose samples have changed reads eight more elements of each of the base's tensors.
