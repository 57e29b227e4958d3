# An export has an adapter's edited config

**Open.** It is what [an earlier fix](adapter-config-edited-after-its-layers.md) left.

If the config of an adapter other than LoRA is edited after its layers were made, its export computes otherwise than the trainer, as the folder of PEFT's `save_pretrained` does. A `Subscriber` refuses that version.

The publish could compare each value that a layer keeps with the config's setting of the same name. We didn't build that: a kind of adapter may rename a setting, derive it, or take it from a pattern,
so the comparison would both miss edits and refuse sound adapters. It needs a checked rule for each kind.

`test_the_export_of_an_edited_loha_computes_alike_or_is_refused`, in `python/tests/torch_sync/test_adapter_bases.py`, shows it.
