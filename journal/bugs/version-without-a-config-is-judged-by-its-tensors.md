# A version without a config is judged by its tensors

**Open.** An engine with another `rope_theta` serves such a version, and the packages that remote code imports are never compared.

**Found by** a reviewer of the documents (a model).

**Cause.** The version doesn't have the facts. A trainer that publishes a plain dict of tensors has told nobody how it computes with them.

**What was tried.**

| Option | Verdict |
|---|---|
| Refuse a version without `config.json` | It refuses every trainer that gives vLLM a dict or a generator of tensors, as vLLM's own interface has them do. |
| Compare with the model's last version that had a config | Retention deletes that version, so two replicas would judge one version differently. An import before a training run also says nothing sure about the trainer. |
| Compare the versions of imported packages | A trainer and an engine have different releases of torch and transformers in ordinary use, so this refuses all remote code. |

A cold start of such a version takes the operator's config too, so replicas with the same files agree with it and with each other. What can differ is the trainer. A `Publisher` of a transformers model adds the config by itself, and any other takes it as `files=`.

**Test.** `test_a_version_without_a_config_is_not_taken_for_any_model_of_its_shapes`, in `python/tests/test_engine_settings.py`, is expected to fail.
