# vLLM's old label passed for a number of the next model

**Found by** an independent check (a model).

**How it showed.** An engine loaded version 2 of one model, and was then initialised for another. `start_weight_update` and `finish_weight_update("2")`, with no `update_weights`
between them, succeeded. The engine served the first model's weights as version 2.

**Cause.** A caller's label is accepted if it equals the engine's, and a label has no model in it.

**Fix.** An update that loads nothing is refused while the label is a number from before the engine was last initialised anew. Setting the label to `unknown` at that
point was the other way, but the engine goes on answering from known weights, and those answers should keep their number.

**Test.** `test_an_old_label_does_not_pass_for_a_number_of_the_next_model` in `python/tests/stacks/test_vllm_server.py`.
