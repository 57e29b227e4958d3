# Replicas of one version saw images differently

**Found by** an independent tester (a model), reading the fix for [stop tokens](replicas-of-one-version-stop-at-different-tokens.md).

**How it showed.** A fleet started with `--load-format reshard`. The next version had other settings for images, and its `generation_config.json` gained stop tokens that `config.json` had always listed. The early replica took it, and then answered otherwise than a new one under the same label.

**Cause.** No file of a processor was compared. The stop tokens of all files were one set, as in SGLang, but vLLM takes those of `config.json` only if there is no `generation_config.json`.

**Fix.** If both sides have a processor, its settings and its chat template are compared. Each is first saved and loaded again, as a trainer would, so that an older release's names for the settings don't count. vLLM's stop tokens are a second set, and its default for `skip_special_tokens` is compared too.

**Cost.** A replica loads a processor twice whenever its files have new bytes. A trainer that changes `max_pixels` now needs the replicas restarted, or the allowance that the error prints.

**Tests.** `test_a_trainer_may_save_a_processor_again_but_not_change_it` in `python/tests/stacks/test_fleet_settings.py`, and `test_a_stop_that_only_the_config_had_is_new_to_vllm` in `python/tests/test_engine_settings.py`.
