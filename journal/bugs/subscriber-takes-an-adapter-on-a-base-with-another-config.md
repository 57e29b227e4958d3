# A subscriber took an adapter on a base with other settings

**Found by** a tester (a model).

**How it showed.** The trainer's base had another `rope_theta` than the worker's. The strict fetch passed, and the logits had a relative error of 1.12.

**Cause.** The version has `base_config.json`, which vLLM compared and a `Subscriber` never staged.

**Fix.** A strict subscriber stages it, and compares it with its base's live config by the engines' list of free settings. Unlike an engine it doesn't accept its checkpoint's value too, since only the live one computes.

**Cost.** One more small file in each fetch of an adapter, and a copy of the config.

**Test.** `test_a_base_with_the_same_weights_and_other_settings_is_refused` in `python/tests/torch_sync/test_adapter_bases.py`.
