# Behind a sticky balancer, a send returned while other replicas kept old weights

## Found by

A developer (a model), by reading.

## How it showed

A balancer gave all of a trainer's calls to one replica, so [the probes](vllm-send-misses-replicas.md) met no other. When it later moved the trainer, `send_weights` took that for a restart, and returned while the first replica served its old version.

## Cause

The trainer knew only who answers now.

## Fix

In part. A trainer remembers the workers that its address has reached. If others answer, it waits up to a minute for the earlier ones to leave the model's readers, as a pod that is being replaced does. If they still answer the cluster, it refuses the address.

A replica that the balancer never gives to the trainer can't be found. The trainer, its replica and the cluster get the same bytes as with a proxy for one replica, which must work, and the hidden replica gets none.

| Option | Why not |
|---|---|
| Refuse forwarding headers, or a peer's address that isn't the trainer's | That refuses an ingress, a tunnel or a published port with one replica. |
| Wait for every listed reader | A replica that no trainer has called isn't listed, and an evaluator is. |
| Have each engine list itself as it starts | It knows neither the model nor who routes to it. |

## Test

`test_a_sticky_balancer_that_moves_the_trainer_is_refused_while_the_first_replica_runs`, and the expected failure after it, in `python/tests/stacks/test_vllm_server.py`.

## Cost

One listing of the readers when other workers answer.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.

TRL's trainer now also checks the labels of its samples, so a hidden replica can't give it any: see `test_samples_of_a_replica_that_a_balancer_has_hidden_are_refused` in `python/tests/stacks/test_trl.py`.
A setting for the number of replicas was weighed again and left out. Whoever knows that number can already give it to `wait_applied`, and the default would stay as it is.
