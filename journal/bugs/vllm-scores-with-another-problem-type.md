# vLLM scored with another `problem_type`

**Found by** an independent tester (a model).

**How it showed.** transformers sets `problem_type` at a reward model's first step. A replica took that version and scored 0.001, where a fresh engine of its export gave -6.736.

**Cause.** The key was listed as a setting of training, but both engines pick a classifier's activation by it.

**Fix.** It is compared, and `single_label_classification` equals none, since that is the engines' default.

A search of both engines' source for reads of every free key found more of the kind, which are now compared too:

- A classifier's `id2label`, which names its answers, and whether it classifies sequences or tokens.
- The special tokens of the families that compute with them: RoBERTa's positions, the n-grams of LongCat and Qwen 4, and the tokens around some models' images.
- `initializer_range` in two families that scale by it.

Comparing special tokens everywhere was rejected, since trainers rewrite them in ordinary runs. Noting which keys a model reads at its start would be no better: some 40 of SGLang's models read `pad_token_id` for a `padding_idx`. Applying `problem_type` in the load would need a setter in each engine's pooler and in SGLang's HTTP server. The search read source, and compared no answers. A model with its own code isn't covered by the list of families.

**Cost.** A reward model's replica must start from an export, or with that key overridden.

**Test.** `test_a_label_or_a_token_that_shows_in_answers_is_compared`, in `python/tests/test_engine_settings.py`.
