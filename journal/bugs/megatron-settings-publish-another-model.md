# Megatron's settings could make a version another model

## Found by

Changing each of a provider's 400 or so settings in turn, for GLM-4.5, DeepSeek-V3 and Qwen3-Next, and comparing Megatron's logits with those that transformers computes from the export.

## How it showed

16 settings were accepted and changed the logits with no change of a tensor's shape, besides four that only add noise in training. Among them were `softmax_scale`, `activation_func`, `layernorm_epsilon`, `rotary_base`, `no_rope_freq` and the router's score function.
With `USE_ACT_FUSION_FOR_DENSE=1` and interleaved experts, Bridge also undoes an interleaving that the dense MLPs don't have. By Megatron's source, `dense_grouped_gemm` without that variable is the reverse.

## Cause

The 15 settings that had to equal the bridge's were chosen by their names. Any for which the bridge had `None` was skipped, as were those that a model takes as arguments.

## Fix

The list now has all that the search found, and those that only Transformer Engine's kernels act on, such as windows and soft caps, which we took from Megatron's source. Only two settings that Megatron derives may be `None` in the bridge alone. For dense MLPs, Megatron's interleaving and Bridge's are compared.

We looked for a rule that needs no list.

| Rule | Why not |
|---|---|
| All settings must equal the bridge's | About 270 that we could run change no logit, and trainers set many of them. That is a longer list. |
| Those in Bridge's `CONFIG_MAPPING` must | It has dropout and losses, and lacks what a Hugging Face config can't say, which is the worst kind. |
| Compare logits when the source is made | It needs the whole model in transformers, and a tolerance for bf16. |

The releases are pinned, so a list can be complete, and the search is now a test that a new release must pass.

## Test

`test_no_setting_that_is_accepted_changes_what_the_weights_compute` and `test_unchecked_releases_settings_and_parameters_are_refused`. The settings of 66 default providers and builders' configs were also checked once for a wrong refusal, and had none.

## Cost

A trainer that overrides such a setting must give the bridge a config that has it. The search tries one setting at a time, and can't try the hundred or so that need CUDA or another setting.

## Since then

A model went through the names of all 400 or so settings that aren't on the list, and added about 30 that the search can't reach: those of sparse and compressed attention, hyper-connections, and sizes of which a shape shows only a sum or a product.
One of them needs no GPU. `moe_router_load_balancing_type` is text, so the search had never changed it, and `"sinkhorn"` scores experts otherwise. The others were judged by their names and Megatron's source, and none has run.
