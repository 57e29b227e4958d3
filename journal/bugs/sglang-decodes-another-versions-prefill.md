# SGLang's decoder gave its own label to another version's prefill

**Found by** a model, by reading, while it fixed [the same in vLLM](../outside-caches.md#remote-prefill).

**How it showed.** It hasn't been run, since SGLang's transfers need GPUs. With `--disaggregation-mode`, an answer had the decoder's label and step, whatever weights had made its prompt's KV cache and its first token.

**Cause.** The servers load at different moments, and nothing that they exchanged named a version.

**Fix.** The prefill server writes its version and step into spare columns of the metadata that goes with the KV cache. If they aren't the decoder's, the first token's span names them, so a demanded step is checked against them too. The later tokens are then as with `running=keep`.

**Limits.** A request that is prefilled again after a load has no new token to name that by, and keeps only the labels of its earlier ones. Nor is a decoder's own prefix cache, if it has one, told apart.

**Test.** `test_a_decoder_names_the_version_that_has_prefilled`, in `python/tests/stacks/test_sglang.py`.
