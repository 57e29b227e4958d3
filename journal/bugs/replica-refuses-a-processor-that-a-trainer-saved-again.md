# A replica refused a processor that a trainer had saved again

**Found by** an independent tester (a model), reading the fix for [stop tokens](replicas-of-one-version-stop-at-different-tokens.md), which caused it.

**How it showed.** A vision model was imported with its template in `chat_template.json`, as transformers 4 saves it, and served with `--load-format reshard`. The replica refused each version whose processor had been saved again unchanged, as a TRL `Fleet` does.

**Cause.** Only the tokenizer's template was compared. A tokenizer reads the `chat_template.jinja` that the trainer writes, but not `chat_template.json`.

**Fix.** If both sides have a processor, [its template is compared](replicas-of-one-version-see-images-differently.md), since vLLM prefers that one. For a request with tools it takes the tokenizer's, which may then differ unnoticed. Comparing that too would refuse the ordinary run again.

**Test.** `test_a_trainer_may_save_a_processor_again_but_not_change_it`, in `python/tests/stacks/test_fleet_settings.py`.
