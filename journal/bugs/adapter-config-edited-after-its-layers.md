# An adapter's config that is edited after its layers were made

**Fixed.** PEFT reads a config when it makes the layers, and never again. We compare the trainer's config with the worker's, so a
config that no longer describes its own layers can pass. PEFT's `save_pretrained` writes the same wrong config.

[The fix for adapters](adapter-fetched-at-another-scale.md) refuses a LoRA layer whose alpha or scale its config can't give. Two edits were left:

- one that moves a value from one entry of `alpha_pattern` to another;
- any edit of another kind of adapter's config, such as LoHa's `alpha`.

**The fix.** We first meant to publish every layer's scale and compare those. That would not help an export or an engine's adapter slot, which read the config
alone. So a LoRA layer must now have exactly the alpha that PEFT's own matching of patterns gives it. PEFT has dozens of other kinds, each with its own formula, so those
publish the plain values that each layer keeps for the adapter, in `adapter_layers.json`, and the worker compares its own. Making each layer anew from the config would cover
both, but initialisations that read data and quantised bases can't be repeated on a stand-in.

Exports of other kinds got [a fix of their own](export-has-an-edited-adapter-config.md).

**Tests.** `test_an_edit_that_moves_an_alpha_to_another_layer_is_refused` and `test_an_edited_config_of_another_kind_is_refused_on_either_side` in `python/tests/torch_sync/test_adapter_configs.py`.
