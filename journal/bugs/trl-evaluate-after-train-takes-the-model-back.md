# A replaced TRL job took its model back

**Found by** an independent tester (a model), on real servers.

**How it showed.** A job ended `train()`, the next job claimed the model, and the first then called `evaluate()`. Its old weights became the newest version, and the live job got `Conflict`.

**Cause.** The end of training closed the trainer's stores. The next sync connected anew, and a new store's first writer claims the model.

**Fix.** The trainer keeps one store for its life, and closes only its publishers.

**Cost.** One idle connection after training.

**Test.** `test_a_replaced_trainer_that_syncs_after_its_training_leaves_the_model_to_its_successor` in `python/tests/stacks/test_trl.py`.
