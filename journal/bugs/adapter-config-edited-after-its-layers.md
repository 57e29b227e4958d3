# An adapter's config that is edited after its layers were made

**Open.** PEFT reads a config when it makes the layers, and never again. We compare the trainer's config with the worker's, so a
config that no longer describes its own layers can pass. PEFT's `save_pretrained` writes the same wrong config.

[The fix for adapters](adapter-fetched-at-another-scale.md) refuses a LoRA layer whose alpha or scale its config can't give. Two edits are left:

- one that moves a value from one entry of `alpha_pattern` to another;
- any edit of another kind of adapter's config, such as LoHa's `alpha`.

**A rule that would end it.** Publish each layer's own scale beside the config, and compare those. That needs no knowledge of
how a kind of adapter matches patterns. It is not built.

**Test.** `test_an_edit_that_moves_an_alpha_to_another_layer_is_refused` in `python/tests/torch_sync/test_adapter_configs.py`.
