# vLLM can't update a reward model with a bias

## Found by

A model, as a tester.

## How it showed

A `Qwen2ForSequenceClassification` with `score.bias` took no version, and was left with none.

## Cause

vLLM's adapter for classifiers makes a new parameter for the bias in each load, and the next reload refuses such a model. The learning was that next reload, and so was its fallback.

## Fix

The connector loads that one tensor into the parameter that the model has, and gives it one if it started without weights. Token classifiers have the same adapter.

## Test

"reward with a bias" in `test_vllm_answers.py`, from a checkpoint and from a dummy start.
