# Kubernetes's scheduler left a test's pod unplaced

## Found by

One of three runs of a script that installs the chart on the tests' control plane, on a busy machine.

## How it showed

The founder waited for 150 s for `reshard-store-1`, whose pod never got a machine. All other pods ran.

## Cause

It is inferred from the logs. The scheduler tried the pod several times in its first second, each time with "not found", and never again. It seems to have missed the event of the pod's claim.
It then looks at such a pod only after five minutes, and the tests wait for four.

## Fix

The tests' scheduler gets `--pod-max-in-unschedulable-pods-duration=1s`, so its next periodic look takes the pod up again. The race couldn't be forced, so the fix hasn't been seen to end one.

## Test

`python/tests/schedulers/test_kubernetes.py` runs with the flag.

## Cost

Nothing in the product.
