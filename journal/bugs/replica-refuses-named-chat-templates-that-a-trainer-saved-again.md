# A replica refused named chat templates that a trainer had saved again

**Found by** an independent tester (a model), reading the fix for [stop tokens](replicas-of-one-version-stop-at-different-tokens.md), which caused it.

**How it showed.** A model was imported with a default template and one for tools, both in `tokenizer_config.json`, and served with `--load-format reshard`. The replica refused each version whose tokenizer had been saved again unchanged, as a TRL `Fleet` does.

**Cause.** transformers now saves all templates but the default in `additional_chat_templates/`, and the comparison left that folder out. So it also missed a real change there.

**Fix.** Both sides' files of that folder are read.

**Test.** `test_named_chat_templates_are_compared_wherever_they_are_saved`, in `python/tests/test_engine_settings.py`.
