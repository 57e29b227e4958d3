# TRL trained on another model's samples

**Found by** an independent tester (a model), on real servers.

**How it showed.** The trainer's URL led to the last run's server. The real replica met `replicas=1` at each step and got no request, and `train()` ended with no warning.

**Cause.** The trainer only checked that a label was a number. Numbers and steps repeat across models, so no check of those alone would do.

**Fix.** The tag that travels with each token now has the model. The trainer names its fleets' models in `X-Reshard-Model`, and a replica checks each part of its answer against that. The trainer also refuses a label below its last version, in case a proxy drops the header.

**Cost.** None.

**Test.** `test_a_fleet_takes_no_sample_of_other_weights` in `python/tests/stacks/test_trl.py`, and `test_a_request_that_names_its_models_gets_no_token_of_another` in `python/tests/test_least_step.py`.
