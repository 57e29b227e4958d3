# SGLang's embeddings named an older version

**Found by** an independent tester of fleets (a model).

**How it showed.** With two HTTP processes, 58 of 192 embeddings had the new weights and an old label.

**Cause.** An embedding got the label of its HTTP process, which changed only when a follower or a probe called that process.

**Fix.** The scheduler puts its label in each batch of embeddings, and the HTTP process uses that one. The message has no field for it, so it travels in the finish reason, and is taken out again.

**Test.** `test_an_embedding_names_its_version_in_a_process_that_no_follower_has_called`, in `python/tests/stacks/test_sglang_embeddings.py`.

**Cost.** Three more hooks into SGLang.
