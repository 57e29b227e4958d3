# TRL's fleet took samples of older versions, and other log-probabilities

**Found by** a reviewer (a model), by reading.

**How it showed.** With fewer `replicas` than the fleet has, a slow replica answered with an older version, and `max_staleness` was inexact. A replica without `--logprobs-mode processed_logprobs` biased the correction with no warning.

**Cause.** Requests demanded only some version, and the trainer answered TRL's question about the mode itself, since no replica is ready when TRL asks.

**Fix.** Each request demands the step of the last sync. The asynchronous trainer's rollout process reads that from shared memory. If TRL has asked for the mode, a request whose sampling changes the logits names the mode in a header, and a replica with another answers 400.

**Cost.** A request that reaches a slow replica waits for up to 5 s, and is then sent again. With `replicas=0` no step is demanded, since nothing may wait.

**Test.** `test_a_fleet_takes_no_sample_of_other_weights` and `test_a_fleets_replica_refuses_a_trainer_that_needs_other_logprobs` in `python/tests/stacks/test_trl.py`.
