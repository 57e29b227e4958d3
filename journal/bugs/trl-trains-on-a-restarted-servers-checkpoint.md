# TRL trained on samples of a restarted server's checkpoint

**Found by** an independent tester who worked as a user (a model).

**How it showed.** The server was killed between a sync and its generation. That step's samples were 4.2 off the trainer's log-probabilities, and `train()` ended cleanly.

**Cause.** TRL's client repeats a request until the server is back, and nothing checked which weights had answered.

**Fix.** After each generation, `synced` checks that the same engines have the last version. If not, it sends that again, and generates again. A fleet's address may be a balancer's, so `published` has each answer name its weights, and repeats a request that names no version. That first fix missed prompts with images, for which vLLM names none, and `AsyncGRPOTrainer`, which has a client of its own. So a fleet's requests also carry a header that has a replica with no version refuse them.

**Test.** `test_samples_of_a_server_that_has_lost_the_last_sync_are_made_again`, in `python/tests/stacks/test_trl.py`.

**Cost.** One call to the workers after each generation.
