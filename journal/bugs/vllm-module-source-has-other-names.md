# vLLM refused a `ModuleSource` of Mixtral, DeepSeek V2 or Ernie 4.5

## Found by

An independent tester of the clients (a model), as a lead. A developer (a model) reproduced it with vLLM's loaders.

## How it showed

Every update failed, with an error such as `KeyError('layers.1.mlp.experts.down_proj')`. So did one from the module itself.

## Cause

transformers 5 keeps some tensors under other names than its checkpoints do, and only some of vLLM's loaders know both.

## Fix

If a model of transformers saves its tensors under other names, the trainer's engine publishes those, as the adapters for TRL and verl do.
It doesn't if the caller gives `names`, if the model has an adapter, or if saving does more than rearrange.

## Rejected

Trying the module's names first would leave a layerwise server unready. A list of the models that need it would be wrong for the next vLLM.

## Test

`test_a_model_is_sent_under_its_checkpoints_names`, in `python/tests/stacks/test_vllm_tensors.py`.

## Cost

Models such as Qwen3-MoE, whose own names vLLM does take, are now stored under their checkpoint's too, with a tensor for each expert.
