# SGLang started from the store refuses Gemma 2

## Found by

A model, as a tester.

## How it showed

The server stayed unready, since no version had a tensor for `model.normalizer`. Falcon-H1 and BERT were refused alike. So was a checkpoint with tensors that its loader skips on purpose.

## Cause

A dummy start makes every floating-point tensor random, so each was demanded of the version. And without a checkpoint, any tensor that no rank read was taken for another model's.

## Fix

Small tensors are saved before a dummy start, a reset or a release, and restored before the next load, which overwrites those that a version has. Without a checkpoint, a tensor is still demanded if one that transformers saves of the config would fill it. A server that starts from the store has its config from the version, so it skips what a cold start of that version would.

## Test

`test_an_engine_without_a_checkpoint_tells_its_own_tensors_from_a_versions` and "a state space" in `test_sglang_live.py`.
