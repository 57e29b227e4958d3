# TRL and verl rounded an f32 tensor that the checkpoint renames

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

After TRL's first sync of a Hunyuan V3, with no training, the server's router had its bias rounded to bf16. That bias picks the experts, and all sides keep it in f32.

## Cause

The rule cast every name that didn't end like one of the module's other tensors. It was asked with the checkpoint's names, and transformers renames endings too:
`e_score_correction_bias` becomes `expert_bias`. The tester found seven more such families.

## Fix

The publisher tells the rule which of the module's tensors each name comes from, and a name is cast only if all those are matrices that may be.

## Rejected

Casting only names that end like a known matrix would leave renamed experts in f32, and they are most of such a model.

## Test

`test_a_buffer_that_the_checkpoint_renames_is_not_cast` in `python/tests/stacks/test_vllm_precision.py`.

## Cost

None.
