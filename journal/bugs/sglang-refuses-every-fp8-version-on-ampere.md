# SGLang refuses every FP8 version on Ampere

## Open

**Found by** a tester (a model).

**How it showed.** With Marlin's kernel stubbed, even the version that the engine had started from was refused for a tensor's shape. It hasn't run on such a GPU.

**Cause.** On a GPU without FP8, SGLang repacks each weight for Marlin into a parameter with no loader, and deletes its scales. Its own updates fail there too.

**What has changed.** The refusal names Marlin and the way out, and no longer blames the version. The engine still takes none.

**Proposed fix.** Load into layers in the checkpoint's form, and repack them into those that the graphs read. A loader fills all layers before any is processed, so that takes twice the weights on the GPU.

**Test.** `test_an_engine_that_has_packed_its_weights_for_marlin_takes_a_version` in `python/tests/stacks/test_sglang_live.py` is expected to fail. `test_an_engine_that_has_packed_its_weights_for_marlin_says_so` checks the refusal.
